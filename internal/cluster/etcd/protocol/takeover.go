package protocol

import (
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A standby that takes over keeps its stray revisions. Two kinds must not reach clients as they are: the revocation of
// a lease on which a holder may still rely, and a misplaced replay, whose conditions were evaluated on another history.
// See journal/etcd-standby-revocations.md.

// OutlastedKey exists on a standby that is about to take over. No holder relies on a lease that has ended there before
// its mod_revision. A takeover puts it before its own compaction, and the operator after any other.
const OutlastedKey = ReservedStart + "outlasted"

// NewOutlastedRequest returns the put of OutlastedKey on a standby in epoch.
func NewOutlastedRequest(epoch Epoch) *pb.TxnRequest {
	return addFence(epoch, &pb.TxnRequest{Success: []*pb.RequestOp{newPut(OutlastedKey, nil, 0)}})
}

// NewOutlastedRead returns the read of OutlastedKey at revision, where 0 means the latest.
func NewOutlastedRead(revision int64) *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{newPastRange(OutlastedKey, revision)}}
}

// ProposalCounts are the metrics of the proposals that one member has made.
type ProposalCounts struct{ Pending, Failed int64 }

// IsIdle reports whether a member has no queue of revocations, given its counts before and after a linearizable read.
// Such a queue has a pending proposal, except in the instant after one has ended.
func IsIdle(before, after ProposalCounts) bool { return before.Pending == 0 && after == before }

// isCursorStopped reports whether a takeover or a bridge has ended the replays. Cursor.Revision is then a negated
// lower bound.
func (s State) isCursorStopped() bool { return s.Cursor.Revision < 0 }

// GetLastCommonRevision returns a revision through which the standby s has no stray revision.
func (s State) GetLastCommonRevision() int64 {
	if s.Cursor.Revision == 0 {
		return s.CursorModRevision
	}
	return s.getReplayedRevision()
}

// HasStrayRevision reports whether s is of a standby in sync mode that has a revision of its own.
func (s State) HasStrayRevision() bool {
	return s.Epoch.IsSync() && !s.IsPrimary() && s.Revision > s.GetLastCommonRevision()
}

// GetMisplacedBound returns the last revision of the standby s that may be a misplaced replay, or 0 if none can be.
func (s State) GetMisplacedBound() int64 {
	bound := s.CursorModRevision
	if s.isCursorStopped() {
		bound--
	}
	// A stray revision precedes it.
	if !s.HasStrayRevision() || bound < s.GetLastCommonRevision()+2 {
		return 0
	}
	return bound
}

// guardCursor makes the operations of a takeover from s conditional on the absence of later replays, one of which may
// be misplaced. Otherwise it stops the cursor, so that a running mirror cannot fail the next attempt too.
func (s State) guardCursor(operations []*pb.RequestOp) []*pb.RequestOp {
	if s.isCursorStopped() {
		return operations
	}
	return []*pb.RequestOp{newNested(&pb.TxnRequest{
		Compare: []*pb.Compare{compareModRevision(cursorKey, s.CursorModRevision)},
		Success: operations,
		Failure: []*pb.RequestOp{s.newCursorStop()},
	})}
}

func (s State) newCursorStop() *pb.RequestOp {
	stopped := Cursor{Link: s.Cursor.Link, Revision: -s.GetLastCommonRevision(), IsClosed: true}
	return newPut(cursorKey, encodeValue(stopped), 0)
}

// StrayEffects is what a takeover must repair. The zero value has nothing.
type StrayEffects struct {
	// LastSuspectRevision is the last that may be a former leader's revocation.
	LastSuspectRevision int64
	// MisplacedRevision is that of a misplaced replay with clients' events, or 0.
	MisplacedRevision int64
	// misplacedKeys maps each key to repair that is unchanged since to its mod_revision, or to 0 if it is deleted.
	misplacedKeys map[string]int64
	// firstRevertedRevision is the first mod_revision of a key that a revert gives back.
	firstRevertedRevision int64
	// leaseEndCount counts the revisions before the misplaced replay that hold no client's write, and endedKeys has the
	// keys that they have deleted.
	leaseEndCount int64
	endedKeys     map[string]bool
}

// Add takes the standby's next revision. It returns the read of the anchors that a suspect one has deleted, which
// ParseTTLs decodes, or nil.
func (e *StrayEffects) Add(revision Revision) (*pb.TxnRequest, error) {
	var cursor Cursor
	var anchorReads []*pb.RequestOp
	for _, event := range revision.Events {
		switch key := event.Kv.Key; {
		case string(key) == cursorKey && event.Type == mvccpb.PUT:
			if err := decodeValue(key, event.Kv.Value, &cursor); err != nil {
				return nil, err
			}
		case isAnchor(key) && event.Type == mvccpb.DELETE:
			anchorReads = append(anchorReads, newPastRange(string(key), revision.Number-1))
		}
		delete(e.misplacedKeys, string(event.Kv.Key))
	}
	if events := revision.GetClientEvents(); cursor.Revision > 0 && cursor.Revision != revision.Number &&
		len(events) > 0 {
		e.planRepair(events, cursor.Revision, revision.Number)
	} else if e.MisplacedRevision == 0 && len(revision.ListStrayEvents()) == 0 {
		e.addLeaseEnd(events)
	}
	if cursor == (Cursor{}) && len(anchorReads) > 0 && revision.Number <= e.LastSuspectRevision {
		return &pb.TxnRequest{Success: anchorReads}, nil
	}
	return nil, nil
}

func (e *StrayEffects) addLeaseEnd(events []*mvccpb.Event) {
	if e.leaseEndCount++; e.endedKeys == nil {
		e.endedKeys = map[string]bool{}
	}
	for _, event := range events {
		e.endedKeys[string(event.Kv.Key)] = true
	}
}

// planRepair takes the events of the replay that was meant for firstStray, and has been applied at revision.
//
// The revert of a delete gives the key a new create_revision, and so a later position in a lock's queue. So a replay
// that deletes is kept if it can count as preceding the stray revisions, where its conditions held. One that only
// deletes leaves no revision behind, and just the stray puts of its keys must return. One that also puts can precede
// only the ends of leases, which have no conditions and leave no revision either.
func (e *StrayEffects) planRepair(events []*mvccpb.Event, firstStray, revision int64) {
	e.MisplacedRevision, e.misplacedKeys, e.firstRevertedRevision = revision, map[string]int64{}, firstStray
	hasDelete, canPrecede := false, e.leaseEndCount == revision-firstStray
	for _, event := range events {
		key := string(event.Kv.Key)
		if event.Type == mvccpb.DELETE {
			e.misplacedKeys[key], hasDelete = 0, true
		} else {
			e.misplacedKeys[key], e.firstRevertedRevision = revision, 0
			canPrecede = canPrecede && !e.endedKeys[key]
		}
	}
	if hasDelete && canPrecede {
		clear(e.misplacedKeys)
	}
}

func newPastRange(key string, revision int64) *pb.RequestOp {
	operation := newRange(key, "")
	operation.GetRequestRange().Revision = revision
	return operation
}

// ListMisplacedKeys returns the keys that still show that the replay is misplaced.
func (e *StrayEffects) ListMisplacedKeys() []string { return slices.Sorted(maps.Keys(e.misplacedKeys)) }

// NewPreviousRequest returns the read of key before the misplaced replay.
func (e *StrayEffects) NewPreviousRequest(key string) *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{newPastRange(key, e.MisplacedRevision-1)}}
}

// NewRevertRequest returns the write that gives key the value in the response to NewPreviousRequest, on a standby in
// epoch. It deletes a key whose lease has ended since, or whose delete stands. It is safe to repeat.
func (e *StrayEffects) NewRevertRequest(epoch Epoch, key string, previous *pb.TxnResponse) *pb.TxnRequest {
	revert := newDelete(key, "")
	switch pairs := previous.Responses[0].GetResponseRange().Kvs; {
	case len(pairs) == 0 || pairs[0].ModRevision < e.firstRevertedRevision:
	case pairs[0].Lease == 0:
		revert = newPut(key, pairs[0].Value, 0)
	default:
		revert = newNested(&pb.TxnRequest{
			Compare: []*pb.Compare{compareValue(getAnchorKey(pairs[0].Lease), pb.Compare_GREATER, int64(0))},
			Success: []*pb.RequestOp{newPut(key, pairs[0].Value, pairs[0].Lease)},
			Failure: []*pb.RequestOp{revert},
		})
	}
	return addFence(epoch, &pb.TxnRequest{
		Compare: []*pb.Compare{compareModRevision(key, e.misplacedKeys[key])}, Success: []*pb.RequestOp{revert},
	})
}
