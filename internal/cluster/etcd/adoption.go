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

// maxAwaitedSeconds is the longest TTL of an unanchored lease that a retire waits for. It revokes the others.
const maxAwaitedSeconds = 60

// AnchorLeases anchors the primary's leases. epoch is in protocol.ModeAdopting, in which gateways anchor later grants,
// so every acknowledged lease has an anchor afterwards. It restarts the TTLs of the leases, and is safe to repeat.
func (s Site) AnchorLeases(ctx context.Context, epoch protocol.Epoch) error {
	if err := s.requireEpoch(ctx, epoch, protocol.ModeAdopting); err != nil {
		return err
	}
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
	return s.executeInEpoch(ctx, epoch, protocol.NewAdoptionRequest(epoch, leases))
}

// EndUnanchoredLeases returns once the primary has none of the leases that ended while it was the standby. In
// protocol.ModeTransparent a former holder could renew one. epoch is in protocol.ModeStandalone. It is safe to repeat.
func (s Site) EndUnanchoredLeases(ctx context.Context, epoch protocol.Epoch) error {
	if err := s.requireEpoch(ctx, epoch, protocol.ModeStandalone); err != nil {
		return err
	}
	leaseIDs, err := s.listUnanchoredLeases(ctx, epoch.Primary)
	if err != nil {
		return err
	}
	for _, leaseID := range leaseIDs {
		if err := s.endUnanchoredLease(ctx, epoch, leaseID); err != nil {
			return fmt.Errorf("end lease %x, which has no anchor: %w", leaseID, err)
		}
	}
	return nil
}

// endUnanchoredLease spares a lease that a gateway anchors meanwhile. It prefers to wait, because a revocation
// cannot be fenced: one that is delayed would end a later lease with the same id.
func (s Site) endUnanchoredLease(ctx context.Context, epoch protocol.Epoch, leaseID int64) error {
	primary := s.Clusters[epoch.Primary]
	for {
		lease, err := primary.InspectLease(ctx, leaseID, true)
		if err != nil || lease.GrantedTTL == 0 {
			return err
		}
		if slices.ContainsFunc(lease.Keys, func(key []byte) bool { return !protocol.IsReserved(key) }) {
			return nil // An ended lease has no client key, so this one belongs to a client that bypasses the gateways.
		}
		isRevocable := lease.GrantedTTL > maxAwaitedSeconds
		if isRevocable {
			err = s.executeInEpoch(ctx, epoch, protocol.NewAnchorRequest(epoch, protocol.Lease{ID: leaseID}))
		}
		if err != nil {
			return err
		}
		state, err := s.ReadState(ctx, epoch.Primary, leaseID)
		switch {
		case err != nil || state.AnchorTTL != 0:
			return err
		case isRevocable:
			return primary.Revoke(ctx, leaseID)
		}
		if err := s.Clock.Sleep(ctx, idleInterval); err != nil {
			return err
		}
	}
}

// DeleteAnchors leaves only the epoch key. epoch is in protocol.ModeTransparent. It is safe to repeat.
func (s Site) DeleteAnchors(ctx context.Context, epoch protocol.Epoch) error {
	if err := s.requireEpoch(ctx, epoch, protocol.ModeTransparent); err != nil {
		return err
	}
	leases, err := s.listLeases(ctx, epoch.Primary)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(leases, protocol.MaxAnchorCount) {
		if err := s.executeInEpoch(ctx, epoch, protocol.NewAnchorDeletionRequest(epoch, chunk)); err != nil {
			return err
		}
	}
	return nil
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

// requireEpoch returns nil if the primary has entered epoch, and that is in mode.
func (s Site) requireEpoch(ctx context.Context, epoch protocol.Epoch, mode protocol.Mode) error {
	state, err := s.ReadState(ctx, epoch.Primary, 0)
	if err == nil && (state.Epoch != epoch || epoch.Mode != mode) {
		return fmt.Errorf("%w: the %s is in epoch %d with mode %d, expected epoch %d with mode %d", protocol.ErrRefused,
			epoch.Primary, state.Epoch.Number, state.Epoch.Mode, epoch.Number, mode)
	}
	return err
}

func (s Site) executeInEpoch(ctx context.Context, epoch protocol.Epoch, fenced *pb.TxnRequest) error {
	response, err := s.Clusters[epoch.Primary].Txn(ctx, fenced)
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: the %s has left epoch %d", protocol.ErrRefused, epoch.Primary, epoch.Number)
	}
	return err
}
