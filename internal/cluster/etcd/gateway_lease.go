package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// Grant grants and anchors a lease. It takes a revision, unlike etcd's own grant.
func (g *Gateway) Grant(ctx context.Context, requested protocol.Lease) (protocol.Lease, error) {
	if requested.ID == protocol.AbsentLeaseID {
		return protocol.Lease{}, rpctypes.ErrGRPCLeaseExist
	}
	var lease protocol.Lease
	// isGranted is indexed by side. After a change of epoch, a second grant of a chosen id would fail.
	var isGranted [2]bool
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		if !isGranted[epoch.Primary] {
			granted, err := primary.Grant(ctx, requested)
			if err != nil {
				return g.confirmResult(ctx, epoch, err)
			}
			lease, isGranted = granted, [2]bool{}
			isGranted[epoch.Primary] = true
		}
		response, err := g.executeFenced(ctx, epoch, protocol.NewAnchorRequest(epoch, lease))
		if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			isGranted[epoch.Primary] = false
			return errRetry
		}
		if err == nil && !response.Responses[0].GetResponseTxn().Succeeded {
			return rpctypes.ErrGRPCLeaseExist
		}
		return err
	})
	if err != nil {
		return protocol.Lease{}, err
	}
	// Only a renewal proves how long the standby keeps the lease: it may hold an older lease with this id.
	lease.TTL, err = g.Renew(ctx, lease.ID)
	if err == nil && lease.TTL == 0 {
		err = rpctypes.ErrGRPCLeaseNotFound
	}
	return lease, err
}

// Renew returns the number of seconds from the start of the call for which the lease now lasts, or 0 if it has ended.
func (g *Gateway) Renew(ctx context.Context, leaseID int64) (int64, error) {
	var ttl int64
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		ttls, err := primary.Renew(ctx, []int64{leaseID})
		if err == nil && epoch.IsSync() {
			primaryTTL := ttls[0]
			ttls, err = g.Clusters[epoch.Primary.GetOther()].Renew(ctx, []int64{leaseID})
			ttls = append(ttls, primaryTTL)
		}
		if err != nil {
			return errRetry
		}
		state, err := g.confirmEpoch(ctx, epoch, leaseID)
		if err != nil {
			return err
		}
		ttl = min(state.AnchorTTL, ttls[0], ttls[len(ttls)-1])
		if ttl == 0 && state.AnchorTTL != 0 {
			return errRetry // The standby lacks the lease: the mirror is behind, or a detach will follow.
		}
		return nil
	})
	return ttl, err
}

// Revoke ends a lease. etcd cannot fence that, so one that arrives after a handover is a stray revision.
func (g *Gateway) Revoke(ctx context.Context, leaseID int64) error {
	hasExisted := false
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		if epoch.Mode == protocol.ModeDraining {
			return errRetry
		}
		state, err := g.confirmEpoch(ctx, epoch, leaseID)
		switch {
		case err != nil:
			return err
		case state.AnchorTTL == 0 && hasExisted:
			return nil
		case state.AnchorTTL == 0:
			return rpctypes.ErrGRPCLeaseNotFound
		case g.getEpoch() == epoch:
			hasExisted = true
			_ = primary.Revoke(ctx, leaseID) // The next attempt reads the outcome from the anchor.
		}
		return errRetry
	})
}
