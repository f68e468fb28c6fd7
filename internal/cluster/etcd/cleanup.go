package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	// maxAwaitedSeconds is the longest TTL of an unanchored lease that a cleanup waits for. It has the others revoked.
	maxAwaitedSeconds = 60
	// maxRevocationCount bounds one proposal.
	maxRevocationCount = 2000
)

// errHasTombstones means that the bridges must revoke leases before the cleanup can continue.
var errHasTombstones = errors.New("a lease with a tombstone exists")

// waitForBridge polls until the primary has left the fenced term of epoch, or isDone, unless it is nil, returns true.
func (s Site) waitForBridge(ctx context.Context, epoch protocol.Epoch, isDone func() (bool, error)) error {
	for {
		state, err := s.ReadState(ctx, epoch.Primary, 0)
		if errors.Is(err, rpctypes.ErrGRPCLeaderChanged) {
			continue
		}
		if err == nil && state.Epoch != epoch {
			err = fmt.Errorf("%w: the %s has left epoch %d", protocol.ErrRefused, epoch.Primary, epoch.Number)
		}
		if err != nil || !state.IsInFencedTerm() {
			return err
		}
		if isDone != nil {
			if done, err := isDone(); done || err != nil {
				return err
			}
		}
		if err := s.Clock.Sleep(ctx, idleInterval); err != nil {
			return err
		}
	}
}

// waitForElection waits until the primary has left the fenced term, and then renews every lease once. etcd's new leader
// spreads the deadlines so that at most 750 fall into one second, which would extend dead holders' locks.
func (d *Director) waitForElection(ctx context.Context, epoch protocol.Epoch) error {
	err := d.waitForBridge(ctx, epoch, nil)
	if err != nil || epoch.FencedTerm >= protocol.UnfencedTerm || d.renewedNumber.Load() == epoch.Number {
		return err
	}
	if err = d.renewPrimary(ctx, epoch); err == nil {
		d.renewedNumber.Store(epoch.Number)
	}
	return err
}

func (s Site) waitForRevocations(ctx context.Context, epoch protocol.Epoch) error {
	return s.waitForBridge(ctx, epoch, func() (bool, error) {
		leaseIDs, err := s.listTombstonedLeases(ctx, epoch.Primary)
		return len(leaseIDs) == 0, err
	})
}

// endUnanchoredLeases returns nil once the primary has none of the leases that ended while it was the standby. It
// returns errHasTombstones if only their revocation is left. It is safe to repeat.
func (s Site) endUnanchoredLeases(ctx context.Context, epoch protocol.Epoch) error {
	leaseIDs, err := s.listEndedLeases(ctx, epoch.Primary)
	if err != nil {
		return err
	}
	longLeaseIDs, err := s.waitForShortLeases(ctx, epoch.Primary, leaseIDs)
	if err != nil {
		return fmt.Errorf("end the leases without an anchor: %w", err)
	}
	for chunk := range slices.Chunk(longLeaseIDs, protocol.MaxAnchorCount) {
		if err := s.executeInEpoch(ctx, epoch, protocol.NewTombstoneRequest(epoch, chunk)); err != nil {
			return err
		}
	}
	if leaseIDs, err = s.listTombstonedLeases(ctx, epoch.Primary); err == nil && len(leaseIDs) > 0 {
		return errHasTombstones
	}
	return err
}

// listEndedLeases returns the unanchored leases, except those that clients have granted on a member directly.
func (s Site) listEndedLeases(ctx context.Context, side protocol.Side) (endedIDs []int64, err error) {
	leaseIDs, err := s.listUnanchoredLeases(ctx, side)
	// A migration without an id was begun by v0.3.0, whose leases cannot be told from those.
	if err != nil || s.Migration == 0 {
		return leaseIDs, err
	}
	recordedTTLs, err := readTTLs(ctx, s.Clusters[side], leaseIDs, protocol.NewRecordsRequest)
	for index, recordedTTL := range recordedTTLs {
		if protocol.IsTagged(leaseIDs[index]) || recordedTTL != 0 {
			endedIDs = append(endedIDs, leaseIDs[index])
		}
	}
	return endedIDs, err
}

// waitForShortLeases returns once each of leaseIDs has ended or has a key, except those that it returns, whose TTL is
// too long to wait for.
func (s Site) waitForShortLeases(ctx context.Context, side protocol.Side, leaseIDs []int64) (longIDs []int64, _ error) {
	for pendingIDs := range slices.Chunk(leaseIDs, protocol.MaxAnchorCount) {
		for len(pendingIDs) > 0 {
			leases, err := s.Clusters[side].InspectLeases(ctx, pendingIDs)
			if err != nil {
				return nil, err
			}
			var shortIDs []int64
			for index, lease := range leases {
				switch {
				case lease.GrantedTTL == 0 || len(lease.Keys) > 0:
					// The key is the anchor of a grant that was in progress, or belongs to a direct client.
				case lease.GrantedTTL > maxAwaitedSeconds:
					longIDs = append(longIDs, pendingIDs[index])
				default:
					shortIDs = append(shortIDs, pendingIDs[index])
				}
			}
			if pendingIDs = shortIDs; len(pendingIDs) > 0 {
				if err := s.Clock.Sleep(ctx, renewalInterval); err != nil {
					return nil, err
				}
			}
		}
	}
	return longIDs, nil
}

// listTombstonedLeases returns the leases that exist although their id has a tombstone.
func (s Site) listTombstonedLeases(ctx context.Context, side protocol.Side) ([]int64, error) {
	anchors, err := s.listLeases(ctx, side)
	if err != nil {
		return nil, err
	}
	hasTombstone := map[int64]bool{}
	for _, anchor := range anchors {
		hasTombstone[anchor.ID] = anchor.TTL == 0
	}
	leaseIDs, err := s.Clusters[side].ListLeaseIDs(ctx)
	return slices.DeleteFunc(leaseIDs, func(leaseID int64) bool { return !hasTombstone[leaseID] }), err
}

// advanceCleanup makes the proposal that the cleanup of primary waits for, if any.
func (b *Bridge) advanceCleanup(ctx context.Context, primary protocol.State) error {
	transport, term := b.Transports[primary.Side], primary.Epoch.FencedTerm
	switch {
	case !primary.IsInFencedTerm():
		return nil
	case !primary.Epoch.IsRevoking:
		return transport.RaiseTerm(ctx, term)
	}
	leaseIDs, err := b.listTombstonedLeases(ctx, primary.Side)
	if err != nil || len(leaseIDs) == 0 {
		return err
	}
	return transport.Revoke(ctx, term, leaseIDs[:min(len(leaseIDs), maxRevocationCount)])
}

// deleteAnchors leaves only the epoch key. epoch is in protocol.ModeTransparent. It is safe to repeat.
func (s Site) deleteAnchors(ctx context.Context, epoch protocol.Epoch) error {
	for {
		page, err := s.Clusters[epoch.Primary].Txn(ctx, protocol.NewLeaseKeysRequest())
		if err != nil {
			return err
		}
		deletion := protocol.NewLeaseKeysDeletion(epoch, page)
		if deletion == nil {
			return nil
		}
		if err := s.executeInEpoch(ctx, epoch, deletion); err != nil {
			return err
		}
	}
}
