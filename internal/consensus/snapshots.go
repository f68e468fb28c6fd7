package consensus

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
)

// snapshotReceiver is the loop's state for a follower that the leader's log no
// longer reaches. Raft's snapshot message is only an offer with a minimum index: the
// follower fetches a checkpoint on its own connection, and then steps the offer.
type snapshotReceiver struct {
	isFetching bool
	// offer is the newest snapshot message.
	offer *raftpb.Message
	// fetched is on disk, and has not been given to Raft yet.
	fetched *fetchedCheckpoint
}

type fetchRequest struct {
	// leader is the source of last resort, or 0 if none is known.
	leader       nodeID
	minimumIndex uint64
}

// fetchResult has a nil checkpoint if the transfer failed.
type fetchResult struct {
	checkpoint *fetchedCheckpoint
}

func (l *loop) handleSnapshotOffer(offer *raftpb.Message) {
	status := l.replica.raft.BasicStatus()
	offered := getSnapshotID(offer.GetSnapshot())
	if offer.GetTerm() < status.GetTerm() || offered.Index <= status.GetCommit() {
		// Raft answers these without needing the data.
		l.replica.step(offer)
		return
	}
	l.snapshots.offer = offer
	switch {
	case l.snapshots.fetched != nil:
		l.stepFetchedSnapshot()
	case !l.snapshots.isFetching:
		l.snapshots.isFetching = true
		l.fetchRequests <- fetchRequest{leader: nodeID(offer.GetFrom()), minimumIndex: offered.Index}
	}
}

func (l *loop) handleFetchResult(result *fetchResult) {
	l.snapshots.isFetching = false
	l.snapshots.fetched = result.checkpoint
	if result.checkpoint != nil {
		l.stepFetchedSnapshot()
	}
}

// stepFetchedSnapshot answers the newest offer with the fetched checkpoint,
// which may be another than the one offered.
func (l *loop) stepFetchedSnapshot() {
	offer, fetched := l.snapshots.offer, l.snapshots.fetched
	if offer.GetTerm() < fetched.sourceTerm {
		// The acknowledgement would be false if this leader lacks the checkpoint's
		// entries. Only a leader of sourceTerm or later is sure to hold them.
		return
	}
	offer.Snapshot = newSnapshot(fetched.id)
	offer.Snapshot.Metadata.ConfState = newConfState(l.replica.members)
	l.replica.step(offer)
	l.flush()
}

// takeAcceptedSnapshot returns the data of the snapshot in a storage message, if it has one.
func (l *loop) takeAcceptedSnapshot(message *raftpb.Message) *checkpoint {
	if message.GetSnapshot() == nil {
		return nil
	}
	accepted := &l.snapshots.fetched.checkpoint
	l.snapshots.fetched = nil
	return accepted
}

// releaseObsoleteSnapshot deletes a fetched checkpoint that the log has overtaken.
func (l *loop) releaseObsoleteSnapshot(commitIndex uint64) {
	if fetched := l.snapshots.fetched; fetched != nil && fetched.id.Index <= commitIndex {
		l.snapshots.fetched = nil
		l.applier.queue.push(applyTask{obsolete: &fetched.checkpoint})
	}
}

// fetchSnapshots performs the loop's transfers, one at a time.
func (n *Node) fetchSnapshots(ctx context.Context, requests <-chan fetchRequest) error {
	for {
		select {
		case request := <-requests:
			fetched, err := n.fetchCheckpoint(ctx, request)
			if err != nil {
				return err
			}
			n.inbox.push(event{fetched: &fetchResult{checkpoint: fetched}})
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
