package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// A Change holds effects, unless they are much larger than their cause. It then holds the operation or the lease,
// the standby computes the effects, and the digest checks them. See journal/large-revisions.md.

// version3MaxScanCount is kv.MaxWriteScanCount before feature version 4.
const version3MaxScanCount = 10_000_000

// executeOp runs the operation of request, and stores its effects or the operation itself in change.
func (m *Machine) executeOp(
	command *Command, spaceErr error, change *replication.Change,
) (result kv.OpResult, err error) {
	op := &command.Request.Op
	environment := mvcc.Environment{
		Compaction: m.compaction, PutRefusal: spaceErr, MaxReplyBytes: kv.MaxWriteReplyBytes,
		EventBuffer: m.scratch.events[:0],
	}
	if op.Put == nil || op.Put.Lease != 0 {
		environment.HasLease = m.leases.Contains
	}
	if command.isUnversioned {
		// Release v0.1.0 refused no write for its size.
		var omittedBytes int
		if result, change.Events, omittedBytes, err = m.keys.ExecuteUnrefused(op, environment); omittedBytes > 0 {
			change.Reply = dedup.OmitResponse(change.Reply, omittedBytes)
			err = change.Reply.Error
		}
		return result, err
	}
	maxEffectBytes := command.Request.GetSize() + replication.MaxAmplificationBytes
	environment.MaxScanCount, environment.MaxEventBytes = kv.MaxWriteScanCount, maxEffectBytes
	if m.control.GetFeatureVersion() < version.Version4 {
		environment.MaxScanCount = version3MaxScanCount
	}
	environment.ChargesAllWork = m.control.GetFeatureVersion() >= version.Version3
	expected, owner := command.Request.ExpectedLease, command.Request.LeaseOwner
	if (expected != nil || owner != 0) && m.control.GetFeatureVersion() >= version.Version3 {
		environment.HasLease = func(id kv.LeaseID) bool {
			stored, found := m.findLease(id, owner)
			return found && (expected == nil || id != expected.ID || stored.GrantID == expected.GrantID)
		}
	}
	if op.Txn != nil || m.control.GetFeatureVersion() >= version.Version5 {
		environment.LeasedPutRefusal = m.checkLockDelay()
	}
	sizeBefore := m.keys.GetPutBytes()
	if result, change.Events, err = m.keys.Execute(op, environment); err != nil {
		return result, err
	}
	if m.hasOmittedEvents(change) || getEventsSize(change.Events)+dedup.GetResultCost(&result) > maxEffectBytes {
		change.Operation, change.Events, change.OmitsEvents = op, nil, true
	}
	if environment.ChargesAllWork {
		change.OmittedBytes = getOmittedBytes(change, &result, m.keys.GetPutBytes()-sizeBefore)
	}
	return result, nil
}

// getOmittedBytes returns Change.OmittedBytes. putBytes is the size of the versions that the change added, which
// exceeds its operation if that keeps values. No node frees them until the standby has acknowledged the change.
func getOmittedBytes(change *replication.Change, result *kv.OpResult, putBytes int64) int64 {
	if change.Operation == nil {
		return int64(getResultOverhead(result))
	}
	return max(putBytes, int64((&kv.Request{Op: *change.Operation}).GetSize()))
}

// getResultOverhead returns the size of result apart from its keys, which dedup.GetReplySize lacks.
func getResultOverhead(result *kv.OpResult) int {
	return dedup.GetResultCost(result) - result.GetSize()
}

// revokeLease deletes the keys of lease id, and stores that in change.
func (m *Machine) revokeLease(id kv.LeaseID, isUnversioned bool, change *replication.Change) {
	maxEventBytes := replication.MaxAmplificationBytes
	if isUnversioned {
		maxEventBytes = 0 // condenseChange needs their size.
	}
	change.Revoked, change.Events = id, m.keys.DeleteLeaseKeys(id, maxEventBytes)
	change.OmitsEvents = m.hasOmittedEvents(change)
}

func (m *Machine) hasOmittedEvents(change *replication.Change) bool {
	return len(change.Events) == 0 && m.keys.GetRevision() != m.position.Revision
}

// recomputeEffects applies the key events that change omits. It returns change with its whole reply, or nil if the
// operation fails.
func (m *Machine) recomputeEffects(change *replication.Change) *replication.Change {
	if change.Operation == nil {
		m.keys.DeleteLeaseKeys(change.Revoked, mvcc.NoEvents)
		return change
	}
	result, _, err := m.keys.Execute(change.Operation,
		mvcc.Environment{Compaction: m.compaction, HasLease: m.leases.Contains, MaxEventBytes: mvcc.NoEvents})
	if err != nil {
		return nil
	}
	if change.Reply != nil && change.Reply.Response == nil && change.Reply.Error == nil {
		change = new(*change)
		change.Reply = new(*change.Reply)
		change.Reply.Response = &kv.Response{Revision: m.keys.GetRevision(), Result: result}
	}
	return change
}

// retainChange adds the applied change to m.retained, which refers to no part of it afterwards.
func (m *Machine) retainChange(change *replication.Change) {
	m.scratch.change = *change
	m.condenseChange(&m.scratch.change)
	m.retained.add(&m.scratch.change)
	m.scratch.change = replication.Change{}
}

// condenseChange gives change the form in which it is retained and mirrored. It modifies nothing that change points to.
func (m *Machine) condenseChange(change *replication.Change) {
	if change.Reply != nil && change.Reply.Sequence != 0 {
		if change.Operation != nil && change.Reply.Response != nil {
			change.Reply = new(*change.Reply)
			change.Reply.Response = nil
		}
		return
	}
	// Only a change that release v0.1.0 made can be too large. It keeps its size, so that replay breaks the link where
	// it broke then.
	if change.Reply != nil {
		change.Reply = dedup.BoundReply(change.Reply)
	}
	if eventBytes := getEventsSize(change.Events); eventBytes > kv.MaxRequestBytes+replication.MaxAmplificationBytes {
		if change.Revoked == 0 {
			change.Operation = m.keys.InferOperation(change.Events)
		}
		change.Events, change.OmitsEvents, change.OmittedBytes = nil, true, int64(eventBytes)
	}
}
