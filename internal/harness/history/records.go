package history

import (
	"math"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// ClientID identifies one incarnation of a client in one Writer. It is never 0.
type ClientID uint32

// WatchID identifies one watch, from its start revision to its end, in one Writer. It is never 0.
type WatchID uint32

// ScanID identifies one scan in one Writer. It is never 0.
type ScanID uint32

// OperationID identifies an operation in the whole history. It is never 0.
// It is also the write ID that the values of a write carry.
type OperationID uint64

// CorruptValue stands for a value whose bytes do not match the write ID that it carries.
const CorruptValue OperationID = math.MaxUint64

// OperationType says which request an Invocation describes.
type OperationType uint8

// The operation types, with the fields of Invocation and Reply that each uses.
// Every reply that came from the store sets Reply.Revision to kv.Response.Revision.
const (
	// Get reads Scope, a ScopeKey. The read of a cas is a Get. Reply: Items (0 or 1).
	Get OperationType = iota + 1
	// Range reads Scope in key order, with From and Limit. Reply: Items, More.
	Range
	// Page is a Range that is part of a watch's initial read, and has no latency limit.
	// Later pages set From and Revision.
	Page
	// Put writes all of Keys in one revision, attached to Lease if that is not 0.
	Put
	// Delete deletes those of Keys that exist, in one revision. Reply: DeletedCount.
	Delete
	// Swap writes Keys[0] if its mod revision equals Revision (0 if it must not
	// exist), and otherwise ends with OutcomeConflict.
	Swap
	// Lock is ONE transaction: if no key exists under the lock's prefix (create revision
	// of the range == 0), put <prefix><lease in hex> with Lease; otherwise write nothing
	// and end with OutcomeConflict. Keys[0] is the lock. Reply.Revision is the fencing
	// token. The value of a lock key is not checked.
	Lock
	// Unlock deletes the key of lock Keys[0] if its create revision equals Revision,
	// the fencing token, and otherwise ends with OutcomeConflict.
	Unlock
	// Grant creates a lease with TTL. Reply: Lease.
	Grant
	// Renew renews Leases. Reply: MissingLeases.
	Renew
	// Revoke ends Lease.
	Revoke
)

var operationNames = map[OperationType]string{
	Get: "get", Range: "range", Page: "page", Put: "put", Delete: "delete", Swap: "swap",
	Lock: "lock", Unlock: "unlock", Grant: "grant", Renew: "renew", Revoke: "revoke",
}

func (t OperationType) String() string { return operationNames[t] }

// Invocation is a request.
type Invocation struct {
	Type   OperationType
	Client ClientID
	// Scheduled is the open-loop arrival time, from which latency runs. Zero means
	// now, which suits a request that follows another, such as the swap of a cas.
	Scheduled time.Time
	// Keys are the distinct keys of a write.
	Keys []Key
	// Scope is what a read covers.
	Scope Scope
	// From, if HasFrom, is the lowest key that a Range or Page may return. With
	// ExcludeFrom, the read starts just after it, as a page after the first does.
	From                 Key
	HasFrom, ExcludeFrom bool
	// Limit is the most keys that a Range or Page returns; 0 means no limit.
	Limit int
	// Monotonic marks a read that was not sent as linearizable.
	Monotonic bool
	// Revision is the revision that a read asks for (0 for the current one), or the
	// revision that a Swap or Unlock compares with.
	Revision kv.Revision
	Lease    kv.LeaseID
	Leases   []kv.LeaseID
	TTL      time.Duration
}

// Outcome says how an operation ended.
type Outcome uint8

// The outcomes. An operation that has no Return counts as OutcomeUnknown.
const (
	OutcomeOK Outcome = iota + 1
	// OutcomeConflict is a failed comparison of a Swap, Lock or Unlock.
	OutcomeConflict
	// OutcomeLeaseNotFound is kv.CodeLeaseNotFound for Invocation.Lease.
	OutcomeLeaseNotFound
	// OutcomeRejected is any other error that guarantees that the request had no effect.
	OutcomeRejected
	// OutcomeUnknown is every other error: a timeout, a cancellation, a closed
	// client, kv.CodeUnavailable or kv.CodeUnknownOutcome.
	OutcomeUnknown
)

var outcomeNames = map[Outcome]string{
	OutcomeOK: "ok", OutcomeConflict: "conflict", OutcomeLeaseNotFound: "lease not found",
	OutcomeRejected: "rejected", OutcomeUnknown: "unknown outcome",
}

func (o Outcome) String() string { return outcomeNames[o] }

// hasRevision reports whether a reply with outcome o shows the state at its revision.
func (o Outcome) hasRevision() bool { return o == OutcomeOK || o == OutcomeConflict }

// Reply is the end of an operation.
type Reply struct {
	Outcome  Outcome
	Revision kv.Revision
	// Items are in the order received.
	Items        []Item
	More         bool
	DeletedCount int
	Lease        kv.LeaseID
	// MissingLeases are the leases of a Renew that the store did not have.
	MissingLeases []kv.LeaseID
}

// Item is one key of a read, an event or a scan: a kv.KeyValue with the key and the
// value as numbers. A delete event sets only Key and ModRevision; Version 0 marks it.
type Item struct {
	Key            Key
	Value          OperationID
	CreateRevision kv.Revision
	ModRevision    kv.Revision
	Version        int64
	Lease          kv.LeaseID
}

// ClientFault is a scenario event that targets one client.
type ClientFault uint8

// The client faults.
const (
	// FaultKill goes on the client that replaces a killed one: call BeginFault and
	// EndFault right after its StartClient. The killed client gets CrashClient.
	FaultKill ClientFault = iota + 1
	FaultPause
	FaultPartition
	FaultDelay
)

// WatchEnd says why a watch ended.
type WatchEnd uint8

// The reasons. The watches of a crashed client need no EndWatch; every other watch does.
const (
	// WatchDrained claims that the watch has delivered every event up to the revision
	// passed to EndWatch. Use it for slow consumers too, after lifting their rate limit.
	WatchDrained WatchEnd = iota + 1
	// WatchCompacted is a compacted error. The resynchronized watch is a new OpenWatch.
	WatchCompacted
	// WatchCanceled means that the generator closed the watch without draining it.
	WatchCanceled
	// WatchFailed is any other error, which violates P3.
	WatchFailed
	// WatchBehind means that the watch had not reached the revision passed to EndWatch after DrainTimeout.
	WatchBehind
)

// Scan describes a read of all keys of one cluster at one revision.
type Scan struct {
	Site     int
	Cluster  kv.ClusterName
	Revision kv.Revision
	// Final marks a scan after the load has stopped, which must include every
	// write that was sent before Manifest.LoadEnd and acknowledged within DrainTimeout
	// of it: let a standby catch up first.
	// The scan of the source before it is retired is not final.
	Final bool
}
