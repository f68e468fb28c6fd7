package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// leasePreparer makes the leases of one mirror's revisions exist on the standby until their anchors are renewed there.
type leasePreparer struct {
	Site
	standby protocol.Side
	// anchors is nil until a revision needs it.
	anchors protocol.AnchorSet
}

// prepareLeases takes the primary's next revisions, and sets their DirectLeases.
func (p *leasePreparer) prepareLeases(ctx context.Context, revisions []protocol.Revision) (err error) {
	var reusedIDs []int64
	for index, revision := range revisions {
		reusedIDs = append(reusedIDs, revision.ListReusedIDs()...)
		if revisions[index].DirectLeases, err = p.listDirectLeases(ctx, revision); err != nil {
			return err
		}
	}
	// The standby's earlier lease with a reused id may be about to expire. An overdue one is gone after the renewal.
	if len(reusedIDs) > 0 {
		_, err = p.Clusters[p.standby].Renew(ctx, reusedIDs)
	}
	return err
}

func (p *leasePreparer) listDirectLeases(ctx context.Context, revision protocol.Revision) ([]protocol.Lease, error) {
	directIDs := p.anchors.Add(revision)
	if len(directIDs) > 0 && p.anchors == nil {
		response, err := p.Clusters[p.standby.GetOther()].Txn(ctx, protocol.NewAnchorSetRequest(revision.Number-1))
		if err != nil {
			return nil, err
		}
		p.anchors = protocol.ParseAnchorSet(response)
		directIDs = p.anchors.Add(revision)
	}
	var leases []protocol.Lease
	for _, leaseID := range directIDs {
		ttl, err := p.anchorDirectLease(ctx, leaseID)
		if err != nil {
			return nil, err
		}
		leases = append(leases, protocol.Lease{ID: leaseID, TTL: ttl})
	}
	return leases, nil
}

// anchorDirectLease returns the TTL for the standby. It anchors no id with a record, which would revive an ended lease.
func (p *leasePreparer) anchorDirectLease(ctx context.Context, leaseID int64) (int64, error) {
	primary := p.standby.GetOther()
	state, err := p.ReadState(ctx, primary, leaseID)
	if err == nil && state.IsPrimary() && state.Epoch.HasLink() && state.AnchorTTL == 0 && state.RecordedTTL == 0 {
		err = p.anchorChunk(ctx, state.Epoch, []int64{leaseID})
	}
	if err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		return 0, err
	}
	lease, err := p.Clusters[primary].InspectLease(ctx, leaseID, false)
	if lease.GetGrantedTTL() == 0 {
		return maxAwaitedSeconds, err // It has ended, and only has to outlast the replay of that.
	}
	return lease.GrantedTTL, err
}
