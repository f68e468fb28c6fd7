package etcdmirror

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// formerLeader is the member of a cluster that has been paused while it led.
type formerLeader struct {
	pausedUntil time.Duration
	// queuedCount is the number of revocations that it has yet to propose.
	queuedCount int
	// hasRevoked is true once one has taken a revision.
	hasRevoked bool
}

func (c connection) ListMembers(ctx context.Context) ([]string, error) {
	return call(ctx, c, nil, func(*model) ([]string, error) { return []string{"member"}, nil })
}

func (c connection) CountProposals(ctx context.Context, _ string) (protocol.ProposalCounts, error) {
	return call(ctx, c, nil, func(*model) (protocol.ProposalCounts, error) {
		member := c.clusters[c.side].formerLeader
		if c.now < member.pausedUntil {
			return protocol.ProposalCounts{}, rpctypes.ErrGRPCTimeout
		}
		return protocol.ProposalCounts{Pending: int64(member.queuedCount)}, nil
	})
}

// pauseStandbyLeader pauses the standby's leader, which then revokes the leases that have expired in its memory. It
// spares a cluster that may be becoming the primary, where plain etcd loses those leases too.
func (s *simulation) pauseStandbyLeader(duration time.Duration) {
	side := s.getPrimary().GetOther()
	cluster := &s.clusters[side]
	state, paused := cluster.getState(side), cluster.model
	if !s.getRecord().Applied || s.isReconciling() || state.Epoch.Primary == side || cluster.isDestroyed {
		return
	}
	s.stepCounts["paused leader"]++
	cluster.formerLeader.pausedUntil = max(cluster.formerLeader.pausedUntil, s.now+duration)
	for _, leaseID := range slices.Sorted(maps.Keys(cluster.leases)) {
		if !cluster.isOverdue(leaseID, s.now+duration) || len(cluster.listLeaseKeys(leaseID)) == 0 {
			continue
		}
		cluster.formerLeader.queuedCount++
		s.schedule(duration+s.drawDuration(3*time.Second), func() {
			if cluster.model == paused {
				revision := cluster.getRevision()
				_ = cluster.revokeLease(leaseID)
				cluster.formerLeader.queuedCount--
				cluster.formerLeader.hasRevoked = cluster.formerLeader.hasRevoked || cluster.getRevision() > revision
			}
		})
	}
	s.startElection(side, 200*time.Millisecond)
}

// findMisplacedReplay returns the revision after the last replay that has taken its own, if that is a replay with
// clients' events, and otherwise 0.
func (m *model) findMisplacedReplay(side protocol.Side) int64 {
	for revision := m.getRevision(); revision > 1; revision-- {
		state := (&model{history: m.history[:revision+1]}).getState(side)
		switch events := (protocol.Revision{Events: m.history[revision].events}).GetClientEvents(); {
		case state.CursorModRevision != revision || state.Cursor.Revision < 0:
		case state.Cursor.Revision != revision && state.Cursor.Revision != 0 && len(events) > 0:
			return revision
		default:
			return 0
		}
	}
	return 0
}

// checkTakeover requires that the new primary side shows no misplaced replay, unless an automatic compaction has
// removed what preceded that.
func (s *simulation) checkTakeover(side protocol.Side) {
	cluster := &s.clusters[side]
	cluster.formerLeader.hasRevoked = false
	revision := cluster.findMisplacedReplay(side)
	if revision == 0 || cluster.automaticCompaction >= revision {
		return
	}
	s.stepCounts["reverted replay"]++
	if cluster.compaction < revision {
		s.reportViolation("wrong event: the %s has the misplaced revision %d in its history", side, revision)
	}
	for _, pair := range listClientPairs(cluster.history[cluster.getRevision()].pairs) {
		if pair.ModRevision == revision {
			s.reportViolation("wrong answer: key %s of the %s is from the misplaced revision %d", pair.Key, side,
				revision)
		}
	}
}

// isRevert reports whether a takeover may have written revision, to restore a key.
func (m *model) isRevert(revision int64) bool {
	past := &model{history: m.history[:revision+1]}
	return revision <= m.compaction && past.getState(protocol.Source).CursorModRevision != revision &&
		past.findMisplacedReplay(protocol.Source) != 0 && past.getState(protocol.Source).Cursor.Link != 0
}
