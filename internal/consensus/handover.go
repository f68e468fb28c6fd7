package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// transferTimeout covers Raft's own limit of one election timeout, and the successor's election.
	transferTimeout = 2 * electionTicks * tickInterval
	// resignInterval separates a leader's attempts to resign, during which it accepts no commands.
	resignInterval = time.Second
)

// ErrNotTransferred is returned by TransferLeadership when the node is still the leader.
var ErrNotTransferred = errors.New("no peer has taken over the leadership")

// TransferLeadership makes the peer named successor the leader, or, if successor is empty, the
// connected peer with a current log and the lowest delay. It returns nil once this node is not the leader, at once on
// a follower. Commands wait meanwhile, for at most one election timeout.
func (n *Node) TransferLeadership(ctx context.Context, successor string) error {
	id, _ := n.getMembers().findID(successor)
	if successor != "" && (!n.getMembers().isVoter(id) || id == n.getMembers().self) {
		return fmt.Errorf("successor %q is not another voter among %q", successor, n.getMembers().getNames())
	}
	current := n.leadership.Load()
	if current.leader != n.getMembers().self {
		return nil
	}
	n.inbox.push(event{successor: &id})
	select {
	case <-current.changed:
		return nil
	case <-time.After(transferTimeout):
		return ErrNotTransferred
	case <-ctx.Done():
		return ctx.Err()
	case <-n.stopped:
		return ErrStopped
	}
}

// transferLeadership starts a transfer to successor, or, if that is 0, to the best follower.
// It returns the peer that it chose, or 0 if this node does not lead or has no connected follower.
func (l *loop) transferLeadership(successor nodeID) nodeID {
	if l.replica.raft.BasicStatus().RaftState != raft.StateLeader {
		return 0
	}
	if successor == 0 {
		// Among followers that held the entries committed a tick ago, one that can lead comes first, and then the
		// lowest delay.
		var best *peerProgress
		var bestMatch uint64
		l.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			record, match := l.progress.records[nodeID(id)], min(progress.Match, max(l.throttle.getRecentIndex(), 1))
			if record != nil && record.isConnected && !progress.IsLearner &&
				(match > bestMatch || match == bestMatch && best != nil && record.isBetterSuccessor(best)) {
				successor, best, bestMatch = nodeID(id), record, match
			}
		})
	}
	if successor != 0 {
		l.replica.raft.TransferLeader(uint64(successor))
	}
	return successor
}

// resignIfUnfit ends the term of a leader that cannot apply, or that l.progress finds unfit.
func (l *loop) resignIfUnfit(now time.Time) {
	isFetching, isUnfit := l.applier.isFetching.Load(), l.progress.mustResign()
	if !isFetching && !isUnfit || now.Sub(l.resignTime) < resignInterval {
		return
	}
	l.resignTime = now
	if l.progress.isDegraded {
		// A transfer would need the entries to arrive.
		l.replica.stepDown()
	} else if l.transferLeadership(0) == 0 {
		return
	}
	l.node.logger.Warn("giving up leadership", "links_late", l.progress.isDegraded, "disk_stalled",
		l.progress.own.isDiskStalled, "freeing_space", l.progress.own.space.IsFull,
		"fetching_checkpoint", isFetching, "lagging", l.node.isLagging(), "delay", time.Duration(l.node.delay.Load()))
	if isUnfit {
		l.progress.recordResignation()
	}
}
