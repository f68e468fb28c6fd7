//go:build faults

package audit_test

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	rootPrefix     = "/audit/"
	dataPrefix     = rootPrefix + "data/"
	leasePrefix    = rootPrefix + "lease/"
	keptPrefix     = rootPrefix + "kept/"
	counterKey     = dataPrefix + "counter"
	transactionKey = dataPrefix + "transaction"
	// largePrefix has the keys with padded values, and burstKey gets thousands of concurrent puts.
	largePrefix = rootPrefix + "large/"
	burstKey    = rootPrefix + "burst"
	// resourcePrefix has one key for each lock, which its holders write.
	resourcePrefix = dataPrefix + "resource/"

	lockPrefix = rootPrefix + "lock/"
	// busyLockName nearly always has waiters, and idleLockName is often free.
	busyLockName = lockPrefix + "busy"
	idleLockName = lockPrefix + "idle"
	electionName = lockPrefix + "election"
	// cancelledLockName is acquired with short timeouts and with leases that never expire.
	cancelledLockName = lockPrefix + "cancelled"

	// copySuffix ends the second key and value of a transaction.
	copySuffix = "-copy"
)

type operationKind string

const (
	kindPut            operationKind = "put"
	kindCompareAndSwap operationKind = "compare-and-swap"
	kindGuardedPut     operationKind = "guarded put"
	kindDelete         operationKind = "delete"
	kindRead           operationKind = "linearizable read"
	kindMonotonicRead  operationKind = "monotonic read"
	// kindTransaction puts Key and a copy, and returns the previous version of Key and then both new ones.
	kindTransaction operationKind = "transaction"
	// kindRevoke ends Lease, to which Key may be attached.
	kindRevoke           operationKind = "revoke"
	kindSerializableRead operationKind = "serializable read"
	kindHistoricalRead   operationKind = "historical read"
	kindPagedRead        operationKind = "paged read"
	kindLeaderRead       operationKind = "leader read"
	// kindKeyRead is a linearizable read of exactly Key, which servers batch. No other key starts with Key.
	kindKeyRead operationKind = "key read"
	// kindWatchStart is the creation of a watch from now, which starts after Revision.
	kindWatchStart operationKind = "watch start"
	// In the remaining kinds, Key is the contender's. The Revision of an acquisition is its fencing token.
	kindLock     operationKind = "lock"
	kindTryLock  operationKind = "try lock"
	kindCampaign operationKind = "campaign"
	kindProclaim operationKind = "proclaim"
)

type outcome string

const (
	outcomeAcknowledged outcome = "acknowledged"
	outcomeUnknown      outcome = "unknown"
	// outcomeRejected is an error that promises no effect.
	outcomeRejected       outcome = "rejected"
	outcomeCompacted      outcome = "compacted"
	outcomeFutureRevision outcome = "future revision"
	// outcomeLeaseNotFound is a rejection which states that the operation's lease has ended.
	outcomeLeaseNotFound outcome = "lease not found"
)

// entry is one version of a key. Version 0 is a deletion.
type entry struct {
	Key, Value                           string
	CreateRevision, ModRevision, Version int64
}

// operation is one request and its reply. All times are offsets from the start of the run.
type operation struct {
	Client string
	Kind   operationKind
	// Key is a prefix for a read. Value is unique in the run.
	Key, Value string
	Lease      int64
	// ExpectedRevision is the mod revision of Key for a compare-and-swap, and the create revision of GuardKey for a
	// guarded put or a proclaim.
	ExpectedRevision int64
	GuardKey         string
	// HasRandomValue is set for a lock of the library, which chooses the key's value. That of a stock lock is empty.
	HasRandomValue bool
	// MustSucceed is set if the client promises to retry through every injected fault.
	MustSucceed bool
	// IsUnauthorized is set if the client lacks a client certificate.
	IsUnauthorized bool
	// ReadRevision is the revision of a historical read, and a lower bound on that of a paged read.
	ReadRevision int64

	Start, End time.Duration
	Outcome    outcome
	Error      string
	Revision   int64
	// HadEffect is false for a failed compare, a delete of no key, and a read.
	HadEffect bool
	Entries   []entry
}

func (o *operation) isRead() bool { return strings.HasSuffix(string(o.Kind), " read") }

func (o *operation) isAcquisition() bool {
	return o.Kind == kindLock || o.Kind == kindTryLock || o.Kind == kindCampaign
}

type eventBatch struct {
	ReceivedAt time.Duration
	Events     []entry
}

// progressRecord says that a watch had reported a cursor of Revision before the time Before.
type progressRecord struct {
	Before   time.Duration
	Revision int64
}

type watchRecord struct {
	Client, Prefix string
	StartRevision  int64
	// IsSingleKey makes Prefix a key, with which no other key starts.
	IsSingleKey             bool
	SkipsPuts, SkipsDeletes bool
	Batches                 []eventBatch
	Progress                []progressRecord
	// WithPrevious requests Previous: for each event, the version that it replaced, or a zero entry.
	WithPrevious bool
	Previous     []entry
	// Cursor is the revision through which the watch must have delivered every event.
	Cursor      int64
	IsCompacted bool
	Error       string
}

// lockHold is an interval in which Client was entitled to act as the holder.
type lockHold struct {
	Client, Name string
	Token        int64
	Start, End   time.Duration
}

// observerRecord lists what one observer of the election received.
type observerRecord struct {
	Client  string
	Leaders []entry
}

type compactionRecord struct {
	Revision       int64
	Start, End     time.Duration
	IsAcknowledged bool
}

// stepResult is an operator's step as its caller or the orchestrator's audit log reports it.
type stepResult struct{ Step, Outcome, Identity string }

// refusalRecord is a step that must be refused with a message that contains ExpectedText.
type refusalRecord struct {
	Step, ExpectedText string
	IsRefused          bool
	Message            string
}

type leaseRecord struct {
	Client, Key string
	// ValidUntil is the send time of the last confirmed grant or renewal, plus the TTL, or else of a revocation.
	ValidUntil time.Duration
	// IsAbandoned is false if the holder renewed the lease to the end of the run.
	IsAbandoned bool
	// ReportedEndedAt is the arrival of the first reply which said that the lease does not exist, or 0.
	ReportedEndedAt time.Duration
}

// renewalRecord is one answer on a keepalive stream. GrantedTTL is 0 if Lease was never granted.
type renewalRecord struct {
	Client               string
	Lease, AnsweredLease int64
	GrantedTTL, TTL      time.Duration
}

type faultRecord struct {
	Start, End time.Duration
	// IsCovered is true if P5 bounds the waits during this fault alone.
	IsCovered bool
}

// lossRecord is an operator's command that declares the loss of the latest writes, and starts a branch of the history.
type lossRecord struct {
	Name string
	// The branch must continue from one revision between MinKeptRevision and MaxKeptRevision.
	MinKeptRevision, MaxKeptRevision int64
	// MayRenumber permits the last kept writes to get new revisions, in the same order, above all lost ones.
	MayRenumber bool
	// FailedAt precedes the failure of the previous primary, and ServedAt follows the first reply from the branch.
	FailedAt, ServedAt time.Duration
	// BaseRevision is the first readable revision of the branch, and BaseEntries the state at it.
	BaseRevision int64
	BaseEntries  []entry
}

type record struct {
	// FirstRevision is the first revision of a key under rootPrefix. It is set before the load starts.
	FirstRevision int64
	// HasHiddenRevisions is set for a migration of etcd, in which grants and steps take revisions without events.
	HasHiddenRevisions bool
	Operations         []operation
	Renewals           []renewalRecord
	Watches            []watchRecord
	Holds              []lockHold
	Leases             []leaseRecord
	Faults             []faultRecord
	// MemberPauses has the faults that paused the leader of an etcd primary.
	MemberPauses []faultRecord
	// FaultsSince is the Unix time in microseconds at which faults were first allowed, or 0.
	FaultsSince int64
	// StartedAt is the Unix time in microseconds from which the durations count, or 0 while no fault is allowed.
	StartedAt   int64
	Observers   []observerRecord
	Compactions []compactionRecord
	Refusals    []refusalRecord
	// Steps lists the steps whose outcome reached their caller.
	Steps, AuditLog []stepResult
	// Overrides has the period of each "recover --primary" that is not among Losses. It revokes every lease.
	Overrides []faultRecord
	Losses    []lossRecord
	// LostDeletions lists the deletions that a restore has lost.
	LostDeletions []entry
	// BackupAt is when the backup of a restore began, or 0. What was seen before is common to all branches.
	BackupAt time.Duration
	// BackupEndedAt is when that backup was complete, or 0.
	BackupEndedAt time.Duration
	// LastBackupWrite is the highest surviving revision of a write that was in flight during the backup of a lossy
	// restore, or 0.
	LastBackupWrite int64
	// FinalRevision and FinalEntries are read from the target after the source is gone.
	FinalRevision int64
	FinalEntries  []entry
}

type recorder struct {
	startedAt time.Time
	hasFaults atomic.Bool
	mutex     sync.Mutex
	record    record
}

func (r *recorder) allowFaults() {
	r.updateRecord(func(r *record) { r.FaultsSince = cmp.Or(r.FaultsSince, time.Now().UnixMicro()) })
	r.updateRecord(func(record *record) { record.StartedAt = r.startedAt.UnixMicro() })
	r.hasFaults.Store(true)
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startedAt) }

// beginFault returns the function that records the fault's end.
func (r *recorder) beginFault(isCovered bool) (end func()) {
	start := r.getTime()
	return func() {
		fault := faultRecord{start, r.getTime(), isCovered}
		r.updateRecord(func(r *record) { r.Faults = append(r.Faults, fault) })
	}
}

func (r *recorder) updateRecord(update func(*record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.record)
}
