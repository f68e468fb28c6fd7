package protocol

import (
	"bytes"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Revision holds all events of one revision, in order. A key can occur twice.
type Revision struct {
	Number int64
	Events []*mvccpb.Event
	// DirectLeases have no anchor, and a key in Events. Only a bridge sets it.
	DirectLeases []Lease
}

// GetClientEvents returns the events that are not on reserved keys.
func (r Revision) GetClientEvents() []*mvccpb.Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(event *mvccpb.Event) bool { return IsReserved(event.Kv.Key) })
}

// HasEpoch reports whether the revision changes the epoch.
func (r Revision) HasEpoch() bool {
	return slices.ContainsFunc(r.Events, func(event *mvccpb.Event) bool { return string(event.Kv.Key) == epochKey })
}

// KeyCounter returns the number of keys in [start, end) that the primary had at revision.
type KeyCounter func(start, end []byte, revision int64) (int64, error)

// Replay reproduces one revision on the standby. It is safe to lose, repeat, reorder or delay any part of it.
type Replay struct {
	// Grants precede Transaction. They have no guard but the proposal's term. A lease without an anchor is invisible to
	// clients until a retire, which ends that term first.
	Grants      []Lease
	Transaction *pb.TxnRequest
	// Cursor is the one that Transaction writes.
	Cursor Cursor
}

const (
	// branchWidth is the most operations in one branch. etcd's limit of 128 applies to the sum along a path of nested
	// transactions, and four levels hold more than fits into a request.
	branchWidth = 30
	// minRangeDeleteCount is the shortest run of deletes for which a read of the primary pays.
	minRangeDeleteCount = 256
)

// newReplay returns the replay of revision on the side standby, where previous is the cursor before it.
func newReplay(standby Side, previous Cursor, revision Revision, countKeys KeyCounter) (Replay, error) {
	replay := Replay{Grants: revision.DirectLeases, Cursor: Cursor{Link: previous.Link, Revision: revision.Number}}
	events := make([]*mvccpb.Event, 0, len(revision.Events))
	for _, event := range revision.Events {
		switch pair := event.Kv; {
		case string(pair.Key) == cursorKey:
			continue
		case string(pair.Key) == epochKey && event.Type == mvccpb.DELETE:
			return Replay{}, fmt.Errorf("%w at revision %d", ErrKeysDeleted, revision.Number)
		case string(pair.Key) == epochKey:
			var epoch Epoch
			if err := decodeValue(pair.Key, pair.Value, &epoch); err != nil {
				return Replay{}, err
			}
			if epoch.Link != previous.Link && epoch.Primary != standby {
				return Replay{}, ErrNoLink
			}
			replay.Cursor.IsClosed = epoch.Primary == standby
		case isAnchor(pair.Key) && event.Type == mvccpb.PUT:
			lease := Lease{ID: pair.Lease}
			if err := decodeValue(pair.Key, pair.Value, &lease.TTL); err != nil {
				return Replay{}, err
			}
			replay.Grants = append(replay.Grants, lease)
		}
		events = append(events, event)
	}
	operations, err := listOperations(Revision{Number: revision.Number, Events: events}, countKeys)
	if err != nil {
		return Replay{}, fmt.Errorf("count the keys before revision %d: %w", revision.Number, err)
	}
	// After a stray revision one more replay applies, at another revision. Stopping there takes both comparisons.
	guard := []*pb.Compare{compareValue(cursorKey, pb.Compare_EQUAL, previous)}
	if previous.Revision != 0 {
		guard = append(guard, compareModRevision(cursorKey, previous.Revision))
	}
	operations = append(nestOperations(operations), newPut(cursorKey, encodeValue(replay.Cursor), 0))
	replay.Transaction = &pb.TxnRequest{Compare: guard, Success: operations}
	return replay, nil
}

// listOperations returns operations that yield the events of revision in order.
func listOperations(revision Revision, countKeys KeyCounter) ([]*pb.RequestOp, error) {
	var operations []*pb.RequestOp
	var putKeys [][]byte
	for _, event := range revision.Events {
		if event.Type == mvccpb.PUT {
			putKeys = append(putKeys, event.Kv.Key)
		}
	}
	for events := revision.Events; len(events) > 0; {
		if pair := events[0].Kv; events[0].Type == mvccpb.PUT {
			operations, events = append(operations, newPut(string(pair.Key), pair.Value, pair.Lease)), events[1:]
			continue
		}
		length := 1
		for length < len(events) && events[length].Type == mvccpb.DELETE && !IsReserved(events[length].Kv.Key) &&
			bytes.Compare(events[length-1].Kv.Key, events[length].Kv.Key) < 0 {
			length++
		}
		deletes, err := mergeDeletes(events[:length], putKeys, revision.Number, countKeys)
		if err != nil {
			return nil, err
		}
		operations, events = append(operations, deletes...), events[length:]
	}
	return operations, nil
}

// mergeDeletes uses a range delete for each part of run, which is in key order, whose span held no other key.
// No span includes one of putKeys, which the revision puts: the count before it says nothing about an earlier put, and
// v2 refuses a later one as a duplicate key.
func mergeDeletes(run []*mvccpb.Event, putKeys [][]byte, revision int64,
	countKeys KeyCounter,
) ([]*pb.RequestOp, error) {
	if len(run) < minRangeDeleteCount {
		operations := make([]*pb.RequestOp, len(run))
		for index, event := range run {
			operations[index] = newDelete(string(event.Kv.Key), "")
		}
		return operations, nil
	}
	start, end := string(run[0].Kv.Key), string(run[len(run)-1].Kv.Key)+"\x00"
	if !slices.ContainsFunc(putKeys, func(key []byte) bool { return string(key) >= start && string(key) < end }) {
		keyCount, err := countKeys([]byte(start), []byte(end), revision-1)
		if err != nil {
			return nil, err
		}
		if keyCount == int64(len(run)) {
			return []*pb.RequestOp{newDelete(start, end)}, nil
		}
	}
	first, err := mergeDeletes(run[:len(run)/2], putKeys, revision, countKeys)
	if err != nil {
		return nil, err
	}
	second, err := mergeDeletes(run[len(run)/2:], putKeys, revision, countKeys)
	return append(first, second...), err
}

// nestOperations shapes operations for the checks of etcd's public API. Those accept a delete of a key that the same
// transaction has put only in a later sibling transaction, so a branch ends where a delete follows a put.
func nestOperations(operations []*pb.RequestOp) []*pb.RequestOp {
	for {
		var branches []*pb.RequestOp
		start := 0
		for end := 1; end <= len(operations); end++ {
			if end == len(operations) || end-start == branchWidth ||
				operations[end-1].GetRequestPut() != nil && operations[end].GetRequestDeleteRange() != nil {
				branches = append(branches, newNested(&pb.TxnRequest{Success: operations[start:end]}))
				start = end
			}
		}
		if len(branches) <= 1 {
			return operations
		}
		operations = branches
	}
}
