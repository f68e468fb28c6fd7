package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// AnchorLeases anchors the primary's leases. epoch is in protocol.ModeReconciling, in which gateways anchor later
// grants, so every acknowledged lease has an anchor afterwards. It restarts the TTLs of the leases, and is safe to
// repeat.
func (s Site) AnchorLeases(ctx context.Context, epoch protocol.Epoch) error {
	leaseIDs, err := s.listUnanchoredLeases(ctx, epoch.Primary)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(leaseIDs, protocol.MaxAnchorCount) {
		err := s.anchorChunk(ctx, epoch, chunk)
		for errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			err = s.anchorChunk(ctx, epoch, chunk) // One of the leases has just ended.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Site) anchorChunk(ctx context.Context, epoch protocol.Epoch, leaseIDs []int64) error {
	ttls, err := s.Clusters[epoch.Primary].Renew(ctx, leaseIDs)
	if err != nil {
		return err
	}
	var leases []protocol.Lease
	for index, ttl := range ttls {
		if ttl != 0 {
			leases = append(leases, protocol.Lease{ID: leaseIDs[index], TTL: ttl})
		}
	}
	return s.executeInEpoch(ctx, epoch, protocol.NewReconciliationRequest(epoch, leases))
}

// listUnanchoredLeases counts a tombstone as no anchor.
func (s Site) listUnanchoredLeases(ctx context.Context, side protocol.Side) ([]int64, error) {
	leaseIDs, err := s.Clusters[side].ListLeaseIDs(ctx)
	if err != nil {
		return nil, err
	}
	leases, err := s.listLeases(ctx, side)
	isAnchored := make(map[int64]bool, len(leases))
	for _, lease := range leases {
		isAnchored[lease.ID] = lease.TTL != 0
	}
	return slices.DeleteFunc(leaseIDs, func(leaseID int64) bool { return isAnchored[leaseID] }), err
}

func (s Site) executeInEpoch(ctx context.Context, epoch protocol.Epoch, fenced *pb.TxnRequest) error {
	response, err := s.Clusters[epoch.Primary].Txn(ctx, fenced)
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: the %s has left epoch %d", protocol.ErrRefused, epoch.Primary, epoch.Number)
	}
	return err
}
