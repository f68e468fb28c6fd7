package state

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// A lost history may have granted a lock that this one shows as free, or released one that it shows as held.
// So every lease ends, and no lock is granted until each former holder has seen its lease lapse. See
// journal/lock-delay.md.

// endLeasesOfLostHistory follows the revision bump of a takeover. longestTTL bounds the TTL of the leases that this
// copy lacks.
func (m *Machine) endLeasesOfLostHistory(longestTTL time.Duration) {
	for _, stored := range m.leases.Capture()() {
		longestTTL = max(longestTTL, time.Duration(stored.TTLSeconds)*time.Second)
		change := &replication.Change{}
		m.revokeLease(stored.ID, false, change)
		m.emit(change)
	}
	end := m.leases.GetDeadlineAfter(replication.GetLockDelay(longestTTL))
	m.emit(&replication.Change{LockDelayEnd: max(end, m.control.LockDelayEnd)})
}

// checkLockDelay returns the error of a write that would put a key with a lease, or nil. A plain put can be a lock
// too, together with a later read.
func (m *Machine) checkLockDelay() error {
	if m.control.LockDelayEnd == 0 {
		return nil
	}
	remaining := m.control.GetRemainingLockDelay(m.leases.GetClock())
	err := kv.NewError(kv.CodeLockDelay, "no key may be put with a lease for another %v: "+
		"the cluster has lost writes, and a lock may still have a holder from that history",
		remaining.Round(time.Second/10))
	err.RetryAfter = remaining
	return err
}

// CheckLeasedPut keeps a plain put with a lease out of the log while the lock delay of version 4 would not refuse it.
// No replica records this answer, so code may be the final kv.CodeLockDelay only if no copy of the request exists.
// After kv.CodeOverloaded the library repeats the request. put may be nil.
func (v *View) CheckLeasedPut(put *kv.PutRequest, code kv.Code) *kv.Error {
	if put == nil || put.Lease == 0 || v.Control.LockDelayEnd == 0 ||
		v.Control.GetFeatureVersion() >= version.Version5 {
		return nil
	}
	err := kv.NewError(code, "no key may be put with a lease during the lock delay after a loss of writes")
	err.RetryAfter = time.Second
	return err
}

// checkLockWaiter refuses the read with which a contender of clientv3 looks for an older key, during a lock delay.
// No contender can have joined since the delay began, so this one has lost its key. Election.Campaign does not check
// that, and would take the empty result for its victory. request may be nil.
func (v *View) checkLockWaiter(request *kv.RangeRequest) error {
	if v.Control.LockDelayEnd == 0 || request == nil || request.MaxCreateRevision == 0 ||
		request.SortBy != kv.FieldCreateRevision || !request.Descending || request.Limit != 1 {
		return nil
	}
	err := kv.NewError(kv.CodeCompacted, "the contender after revision %d has lost its key: the cluster has lost "+
		"writes, and has revoked every lease", request.MaxCreateRevision)
	err.CompactRevision = v.GetVisible().Revision
	return err
}
