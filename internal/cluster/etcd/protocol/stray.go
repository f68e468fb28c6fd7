package protocol

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/replication"
)

// Fork says that a standby which is still in Link, or in a handover that ended it, holds nothing up to Revision that
// the primary lacks and the operator has not discarded.
type Fork struct {
	Link     uint64
	Revision int64
	// IsDiscarded means that the operator has named Revision.
	IsDiscarded bool
}

func (f Fork) raise(link uint64, revision int64) Fork {
	if f.Link == link && f.Revision >= revision {
		return f
	}
	return Fork{Link: link, Revision: revision}
}

// getReplayedRevision returns the last revision that a replay has reproduced exactly, or 0.
func (s State) getReplayedRevision() int64 {
	switch {
	case s.isCursorStopped():
		return -s.Cursor.Revision
	case s.isCursorMisplaced():
		return s.Cursor.Revision - 1
	}
	return s.Cursor.Revision
}

// GetSharedRevision returns a revision through which erasing the standby s loses nothing. primary is the other
// cluster's epoch.
func (s State) GetSharedRevision(primary Epoch) int64 {
	shared, link, fork := s.getReplayedRevision(), s.Epoch.Link, primary.Fork
	if link == primary.Link && s.Cursor.Revision == 0 {
		shared = max(primary.Base, s.CursorModRevision)
	}
	// A handover's replay is misplaced if a stray revision took the place of the seal, which the primary cannot know.
	isFollowed := fork.Link == link || fork.Link < link && link < primary.Link
	if isFollowed && (fork.IsDiscarded || !s.isCursorMisplaced()) {
		shared = max(shared, fork.Revision)
	}
	return shared
}

// CheckAbandoned returns nil if the cluster of s can never again follow or take over, because primary has replaced its
// link outside sync mode.
func (s State) CheckAbandoned(primary State) error {
	if !primary.IsPrimary() || primary.Epoch.DecidedMode == replication.ModeSync || s.Epoch.Link >= primary.Epoch.Link {
		return fmt.Errorf("%w: the %s is in link %d, which the %s has not ended", ErrRefused, s.Side, s.Epoch.Link,
			primary.Side)
	}
	return nil
}

// PlanDiscard returns the primary's step that lets a seed erase standby through revision, or nil if it is done.
// A standby from another seed has other writes at those revisions, which the operator has not seen.
func (s State) PlanDiscard(standby State, seed replication.SeedID, revision int64) (*Step, error) {
	if standby.Epoch.Seed != seed {
		return nil, fmt.Errorf("%w: the %s has seed %d, expected %d", ErrRefused, standby.Side, standby.Epoch.Seed,
			seed)
	}
	if standby.GetSharedRevision(s.Epoch) >= revision {
		return nil, nil
	}
	step := newStep(s, WorkNone, s.Epoch.Mode)
	step.Next.Fork = Fork{Link: standby.Epoch.Link, Revision: revision, IsDiscarded: true}
	return step, s.requirePrimary(s.Epoch.GetDecidedEpoch())
}

// ListStrayEvents returns the clients' events of a revision that only a standby holds. It omits the end of a lease and
// a misplaced replay, because the primary lacks no write of theirs.
func (r Revision) ListStrayEvents() []*mvccpb.Event {
	if r.deletesEpoch() {
		return r.GetClientEvents()
	}
	isReplay := slices.ContainsFunc(r.Events,
		func(event *mvccpb.Event) bool { return string(event.Kv.Key) == cursorKey })
	isLeaseEnd := slices.ContainsFunc(r.Events, func(event *mvccpb.Event) bool { return isAnchor(event.Kv.Key) }) &&
		!slices.ContainsFunc(r.Events, func(event *mvccpb.Event) bool { return event.Type == mvccpb.PUT })
	if isReplay || isLeaseEnd {
		return nil
	}
	return r.GetClientEvents()
}

// IsMirrored reports whether a standby holds the same version of key as its primary.
func IsMirrored(key []byte) bool { return string(key) != cursorKey }

// NewForeignKeysRequest returns the read that FindForeignKey decodes.
func NewForeignKeysRequest() *pb.TxnRequest {
	// The ranges omit the identities.
	request := &pb.TxnRequest{Success: []*pb.RequestOp{
		newRange(epochKey, ""), newRange(ReservedStart, identityPrefix), newRange(identityEnd, leaseKeysStart),
		newRange(leaseKeysStart, anchorEnd), newRange(anchorEnd, "\x00"),
	}}
	for _, operation := range request.Success {
		operation.GetRequestRange().Limit = 3 // The cursor, the epoch and one more.
	}
	return request
}

// FindForeignKey returns a reserved key that no migration has written, or nil.
func FindForeignKey(response *pb.TxnResponse) []byte {
	hasEpoch := response.Responses[0].GetResponseRange().Count > 0
	for _, result := range response.Responses {
		for _, pair := range result.GetResponseRange().Kvs {
			value, _ := cutRevertedPrefix(pair.Value)
			isOwn := string(pair.Key) == cursorKey || isAnchor(pair.Key) ||
				strings.HasPrefix(string(pair.Key), recordPrefix) ||
				string(pair.Key) == epochKey && decodeValue(pair.Key, value, new(Epoch)) == nil
			if !hasEpoch || !isOwn {
				return pair.Key
			}
		}
	}
	return nil
}
