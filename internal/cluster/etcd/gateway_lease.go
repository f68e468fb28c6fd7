package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// standbyCheckTimeout bounds the wait of a grant for the standby, which may then still have the id's earlier lease.
	standbyCheckTimeout = time.Second
	// maxDrainDuration is the age from which a drain holds no revocation. It leaves time to end the drain and to revoke
	// within the 2 s that a write may wait.
	maxDrainDuration = 1500 * time.Millisecond
)

// Grant grants and anchors a lease. The anchor takes a revision, unlike etcd's own grant.
func (g *Gateway) Grant(ctx context.Context, requested protocol.Lease) (protocol.Lease, error) {
	if requested.ID == protocol.AbsentLeaseID {
		return protocol.Lease{}, rpctypes.ErrGRPCLeaseExist
	}
	// accepted is requested with the TTL that was sent to the primary.
	var lease, accepted protocol.Lease
	// grantEpoch is the one in which lease was granted, or nil. After a change of epoch, a second grant of a chosen id
	// on the same cluster would fail.
	var grantEpoch *protocol.Epoch
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, _ Cluster) (err error) {
		if grantEpoch == nil || grantEpoch.Primary != epoch.Primary {
			grantEpoch = nil
			if accepted, err = g.checkChosenID(ctx, epoch, requested); err != nil {
				return err
			}
			if lease, err = g.sendGrant(ctx, epoch, accepted); err != nil {
				return err
			}
			grantEpoch = &epoch
		}
		err = g.completeGrant(ctx, *grantEpoch, epoch, lease, accepted)
		if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) || errors.Is(err, rpctypes.ErrGRPCLeaseExist) &&
			requested.ID == 0 {
			grantEpoch = nil
			return errRetry
		}
		return err
	})
	if err != nil {
		return protocol.Lease{}, err
	}
	if requested.ID == 0 {
		return lease, nil // The id is new, so the standby's TTL starts with the anchor's replay.
	}
	// Only a renewal proves how long the standby keeps the lease: it may hold an older lease with this id.
	ttls, err := g.Renew(ctx, []int64{lease.ID})
	if err != nil {
		return protocol.Lease{}, err
	}
	lease.TTL = ttls[0]
	if lease.TTL == 0 {
		return protocol.Lease{}, rpctypes.ErrGRPCLeaseNotFound
	}
	return lease, nil
}

// sendGrant grants a lease on the primary of epoch. It never repeats a chosen id after an unknown outcome: the first
// grant could arrive after the lease has ended, and a client that saw no error could not allow for that.
func (g *Gateway) sendGrant(
	ctx context.Context, epoch protocol.Epoch, requested protocol.Lease,
) (protocol.Lease, error) {
	sent := requested
	if requested.ID == 0 && epoch.Mode != protocol.ModeTransparent {
		sent.ID = g.chooseLeaseID()
	}
	lease, err := g.Clusters[epoch.Primary].Grant(ctx, sent)
	switch {
	case err == nil:
		return lease, nil
	case requested.ID == 0 && errors.Is(err, rpctypes.ErrGRPCLeaseExist):
		return lease, errRetry
	case requested.ID != 0 && isOutcomeUnknown(err):
		return lease, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
	}
	return lease, g.confirmResult(ctx, epoch, err)
}

// chooseLeaseID counts from a random serial, so two processes share an id only if their ranges overlap.
func (g *Gateway) chooseLeaseID() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.LeaseSerial == 0 {
		g.LeaseSerial = rand.Uint64()
	}
	g.LeaseSerial++
	return protocol.NewLeaseID(g.LeaseSerial)
}

// checkChosenID returns the lease to grant for requested. An ended lease may still occupy its id in a way that etcd's
// own check does not show. The standby's cannot be replaced, so the new one takes a shorter TTL from it, and is refused
// for a longer one.
func (g *Gateway) checkChosenID(ctx context.Context, epoch protocol.Epoch, requested protocol.Lease,
) (protocol.Lease, error) {
	if requested.ID == 0 || epoch.FencedTerm == 0 && !epoch.HasLink() {
		return requested, nil
	}
	state, err := g.confirmEpoch(ctx, epoch, requested.ID)
	if err != nil || state.AnchorTTL != 0 || state.HasTombstone {
		// With a tombstone, a client that repeats its grant would keep the cleanup revoking.
		return requested, cmp.Or(err, rpctypes.ErrGRPCLeaseExist)
	}
	if !state.MayBeReused(requested.ID) {
		return requested, nil
	}
	standby, earlierTTL := g.Clusters[epoch.Primary.GetOther()], state.RecordedTTL
	isShorter := state.MayOutlast(requested)
	if isShorter || earlierTTL < requested.TTL {
		// Only a standby that has replayed the earlier grant can show that its lease has expired.
		isCurrent, err := g.waitForReplay(ctx, epoch, state.Revision)
		if err != nil {
			return requested, err
		}
		if isCurrent {
			earlier, err := standby.InspectLease(ctx, requested.ID, false)
			if isCurrent = err == nil; isCurrent {
				earlierTTL = earlier.GrantedTTL
			}
		}
		if isShorter && (!isCurrent || earlierTTL > requested.TTL) {
			return requested, rpctypes.ErrGRPCLeaseExist
		}
	}
	if earlierTTL == 0 {
		return requested, nil
	}
	if epoch.IsSync() {
		// The bridge renews it before the replay. An overdue lease would delay that, and with it every client.
		_, _ = standby.Renew(ctx, []int64{requested.ID})
	}
	return protocol.Lease{ID: requested.ID, TTL: min(requested.TTL, earlierTTL)}, nil
}

// waitForReplay reports whether the standby of epoch reaches revision within standbyCheckTimeout.
func (g *Gateway) waitForReplay(ctx context.Context, epoch protocol.Epoch, revision int64) (bool, error) {
	for deadline := g.Clock.GetTime() + standbyCheckTimeout; g.GetEpoch() == epoch; {
		state, err := g.observeState(ctx, epoch.Primary.GetOther(), 0)
		if position, found := state.GetPosition(epoch); err == nil && found && position >= revision {
			return true, nil
		}
		if g.Clock.GetTime() >= deadline {
			return false, nil
		}
		if err := g.Clock.Sleep(ctx, idleInterval); err != nil {
			return false, err
		}
	}
	return false, errRetry
}

// completeGrant returns nil once lease, which was granted in grantEpoch, exists for clients in epoch.
func (g *Gateway) completeGrant(ctx context.Context, grantEpoch, epoch protocol.Epoch, lease, requested protocol.Lease,
) error {
	if epoch.Mode == protocol.ModeTransparent {
		if epoch == grantEpoch {
			return g.confirmResult(ctx, epoch, nil)
		}
		// A cleanup may have ended the lease, which had no anchor.
		if exists, err := g.checkLease(ctx, epoch, lease.ID); exists || err != nil {
			return err
		}
		return rpctypes.ErrGRPCLeaseNotFound
	}
	response, err := g.executeFenced(ctx, epoch, protocol.NewAnchorRequest(epoch, lease, requested))
	if err != nil {
		return err
	}
	// A reconciliation may have anchored the lease first.
	hadAnchor, hadTombstone := protocol.ParseAnchorResponse(response)
	if hadTombstone || hadAnchor && grantEpoch.RequiresAnchors() {
		return rpctypes.ErrGRPCLeaseExist
	}
	return nil
}

// Renew returns for each lease the seconds from the start of the call for which it now lasts, or 0 if it has ended.
func (g *Gateway) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	var ttls []int64
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) (err error) {
		renewedIDs := leaseIDs
		if epoch.RequiresAnchors() {
			// An ended lease occupies its id, and delays a cleanup, until it expires. A client may go on renewing it.
			if renewedIDs, err = maskUnanchoredIDs(ctx, primary, leaseIDs); err != nil {
				return errRetry
			}
		}
		ttls, err = primary.Renew(ctx, renewedIDs)
		standbyTTLs, anchorTTLs := ttls, ttls
		if err == nil && epoch.IsSync() {
			standbyTTLs, err = g.renewOnStandby(ctx, epoch, renewedIDs)
		}
		if err == nil && epoch.RequiresAnchors() {
			anchorTTLs, err = g.confirmAnchors(ctx, epoch, leaseIDs)
		} else if err == nil {
			err = g.confirmResult(ctx, epoch, nil)
		}
		if err != nil {
			return errRetry
		}
		for index, anchorTTL := range anchorTTLs {
			ttls[index] = min(anchorTTL, ttls[index], standbyTTLs[index])
			if ttls[index] == 0 && anchorTTL != 0 {
				return errRetry // The standby lacks the lease: the mirror is behind, or a detach will follow.
			}
		}
		return nil
	})
	return ttls, err
}

// confirmAnchors returns the TTLs of the anchors of leaseIDs, once those may be exposed. Its last read also confirms
// epoch, because each further one would wait for the primary's backlog again.
func (g *Gateway) confirmAnchors(ctx context.Context, epoch protocol.Epoch, leaseIDs []int64) ([]int64, error) {
	lastIndex := max(0, len(leaseIDs)-protocol.MaxAnchorCount)
	ttls, err := readTTLs(ctx, g.Clusters[epoch.Primary], leaseIDs[:lastIndex], protocol.NewAnchorsRequest)
	if err != nil {
		return nil, err
	}
	// A live lease need not wait for the replay of later writes, which takes seconds for a large delete.
	getFirstRevision := protocol.GetUnchangedSince
	if lastIndex > 0 {
		getFirstRevision = getHeaderRevision // It covers the earlier reads too.
	}
	response, err := g.executeRead(ctx, epoch, protocol.NewAnchorsRequest(leaseIDs[lastIndex:]), getFirstRevision)
	if err != nil {
		return nil, err
	}
	lastTTLs, err := protocol.ParseTTLs(response)
	return append(ttls, lastTTLs...), err
}

// maskUnanchoredIDs returns leaseIDs with protocol.AbsentLeaseID in place of each that has no anchor.
func maskUnanchoredIDs(ctx context.Context, cluster Cluster, leaseIDs []int64) ([]int64, error) {
	ttls, err := readTTLs(ctx, cluster, leaseIDs, protocol.NewAnchorsRequest)
	maskedIDs := slices.Clone(leaseIDs)
	for index, ttl := range ttls {
		if ttl == 0 {
			maskedIDs[index] = protocol.AbsentLeaseID
		}
	}
	return maskedIDs, err
}

func readTTLs(ctx context.Context, cluster Cluster, leaseIDs []int64, newRequest func([]int64) *pb.TxnRequest,
) (ttls []int64, err error) {
	for chunk := range slices.Chunk(leaseIDs, protocol.MaxAnchorCount) {
		response, err := cluster.Txn(ctx, newRequest(chunk))
		if err != nil {
			return nil, err
		}
		chunkTTLs, err := protocol.ParseTTLs(response)
		if err != nil {
			return nil, err
		}
		ttls = append(ttls, chunkTTLs...)
	}
	return ttls, nil
}

// checkLease reports whether the lease exists in epoch, once that may be exposed. Its only error is errRetry.
func (g *Gateway) checkLease(ctx context.Context, epoch protocol.Epoch, leaseID int64) (exists bool, err error) {
	if epoch.RequiresAnchors() {
		state, err := g.confirmEpoch(ctx, epoch, leaseID)
		return state.AnchorTTL != 0, err
	}
	lease, err := g.Clusters[epoch.Primary].InspectLease(ctx, leaseID, false)
	if err != nil {
		return false, errRetry
	}
	return lease.GrantedTTL != 0, g.confirmResult(ctx, epoch, nil)
}

// Revoke ends a lease. etcd cannot fence that, so one that arrives after a handover is a stray revision.
func (g *Gateway) Revoke(ctx context.Context, leaseID int64) error {
	hasExisted, isRechecked := false, false
	// revokedEpoch is the one in which etcd has applied the revocation, or nil. Another could end the id's next lease.
	var revokedEpoch *protocol.Epoch
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		if revokedEpoch != nil && revokedEpoch.Tenure == epoch.Tenure {
			return g.confirmResult(ctx, epoch, nil)
		}
		if epoch.Mode == protocol.ModeDraining {
			if g.getEpochAge() >= maxDrainDuration {
				g.endDrain(ctx, epoch)
			}
			return errRetry
		}
		start := g.Clock.GetTime()
		exists, err := g.checkLease(ctx, epoch, leaseID)
		switch {
		case err != nil:
			return err
		case !exists && hasExisted:
			return nil
		case !exists:
			return rpctypes.ErrGRPCLeaseNotFound
		case revokedEpoch != nil:
			return fmt.Errorf("%w: the next primary has a lease with this id", ErrUnknownOutcome)
		case g.GetEpoch() != epoch:
			return errRetry
		case epoch.HasLink() && !isRechecked && g.Clock.GetTime()-start >= drainDuration:
			// A whole drain may have passed. Under load every check is that slow, so it is repeated only once.
			isRechecked = true
			return errRetry
		}
		hasExisted = true
		switch err := primary.Revoke(ctx, leaseID); {
		case isOutcomeUnknown(err):
			// It may still arrive, and end a later lease with this id.
			return fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		case err != nil:
			return errRetry
		}
		revokedEpoch = &epoch
		return g.confirmResult(ctx, epoch, nil)
	})
}

// endDrain ends that of epoch, whose handover has lost its orchestrator or waits for a member. The caller tries again
// after an error.
func (g *Gateway) endDrain(ctx context.Context, epoch protocol.Epoch) {
	if state, err := g.observeState(ctx, epoch.Primary, 0); err == nil && state.Epoch == epoch {
		_ = g.writeStep(ctx, state.PlanDrainEnd())
		_, _ = g.observeState(ctx, epoch.Primary, 0) // PollEpoch finds the new epoch too, but later.
	}
}

// InspectLease answers with GrantedTTL 0 if the lease has ended.
func (g *Gateway) InspectLease(ctx context.Context, leaseID int64, withKeys bool) (*pb.LeaseTimeToLiveResponse, error) {
	var lease *pb.LeaseTimeToLiveResponse
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) (err error) {
		if lease, err = primary.InspectLease(ctx, leaseID, withKeys); err != nil {
			return g.confirmResult(ctx, epoch, err)
		}
		exists, err := g.checkLease(ctx, epoch, leaseID)
		if !exists {
			lease = &pb.LeaseTimeToLiveResponse{}
		}
		lease.Keys = slices.DeleteFunc(lease.Keys, protocol.IsReserved)
		return err
	})
	return lease, err
}

// ListLeaseIDs returns the leases that exist.
func (g *Gateway) ListLeaseIDs(ctx context.Context) ([]int64, error) {
	var leaseIDs []int64
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) (err error) {
		if !epoch.RequiresAnchors() {
			leaseIDs, err = primary.ListLeaseIDs(ctx)
			return g.confirmResult(ctx, epoch, err)
		}
		leases, err := g.listLeases(ctx, epoch.Primary)
		leaseIDs = nil
		for _, lease := range leases {
			if lease.TTL != 0 {
				leaseIDs = append(leaseIDs, lease.ID)
			}
		}
		return g.confirmResult(ctx, epoch, err)
	})
	return leaseIDs, err
}
