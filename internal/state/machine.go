// Package state is the replicated state machine of one cluster: keys, leases,
// recorded replies, epoch, routes and retained changes. It does no I/O and reads no clock.
//
// A primary turns each command into Changes, and a standby receives them. Both
// then call applyEffects, so the two clusters cannot disagree on what a Change means.
package state

import (
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// Command is one command in a cluster's log. Exactly one of its pointers, slices and revisions is set, except that
// Upgrade may accompany a Restart, an Init or a Takeover. A build that is too old for it refuses the whole command.
type Command struct {
	// Token lets the proposing node find the caller that waits for the Result.
	Token       uint64                       `field:"1"`
	Request     *kv.Request                  `field:"2"`
	Mirror      *replication.ChangeBatch     `field:"3"`
	Tick        *lease.Tick                  `field:"4"`
	Acknowledge *replication.Acknowledgement `field:"5"`
	Control     *replication.Command         `field:"6"`
	// MaxDatabaseBytes is the proposing node's limit for Request, or 0 for DefaultMaxDatabaseBytes.
	// It is in the log so that replicas agree even if their flags differ.
	MaxDatabaseBytes int64 `field:"7"`
	// MaxRetainedBytes, unless 0, is the proposing node's limit on the retained changes, in addition to the link's.
	MaxRetainedBytes int64 `field:"20"`
	// Compact is an automatic compaction up to this revision.
	Compact kv.Revision `field:"21"`
	// HoldHistory changes no state. It tells every node that a verification is reading this revision.
	HoldHistory kv.Revision `field:"22"`
	// Version is 0 in a command of release v0.1.0. EncodeCommand sets it. Later rules depend on
	// Control.GetFeatureVersion.
	Version uint32          `field:"8"`
	Restart *RestartCommand `field:"9"`
	// UnixMicroseconds is the proposer's clock, for a Control or Restart command. It only makes identifiers and
	// revision bumps unique.
	UnixMicroseconds int64    `field:"10"`
	Upgrade          *Upgrade `field:"11"`
	// Writes takes the place of Request for several writes, from feature version 4 on.
	Writes []*kv.Request `field:"30"`
	// AcquireApplyLock and ReleaseApplyLocks change no state. They order the exclusive writes of all nodes.
	AcquireApplyLock  uint64   `field:"31"`
	ReleaseApplyLocks []uint64 `field:"32"`

	// isUnversioned marks a command from a log of release v0.1.0, whose replay must give the result that it had then.
	isUnversioned bool
}

// Result is the outcome of a Command.
type Result struct {
	Response *kv.Response
	// Writes answers Command.Writes, unless Error is set.
	Writes *replication.WriteResults
	// Error has kv.CodeRefused if the command does not fit the cluster's role or epoch.
	Error *kv.Error
	// The result may leave the cluster only once Sequence is visible in the copy from Origin.
	Sequence replication.Sequence
	Origin   replication.SeedID
}

// Local is the replicated state that belongs to this cluster and is not mirrored.
type Local struct {
	// Origin is the seed that this copy came from, or 0 for the original.
	Origin replication.SeedID `field:"1"`
	// Acknowledged is how far the other cluster is known to be.
	Acknowledged replication.Position `field:"2"`
	// NeedsAcknowledgement is true from the start of sync mode on this cluster until every change
	// made in it is visible. SyncLowerBound is the position at that start.
	NeedsAcknowledgement bool                 `field:"3"`
	SyncLowerBound       replication.Position `field:"4"`
	// UnacknowledgedCompactions holds, in order, the compactions that may not be visible yet.
	// Its elements are never overwritten.
	UnacknowledgedCompactions []UnacknowledgedCompaction `field:"5"`
	// FirstUncertain, unless 0, is the first mirrored revision that is uncertain and that no revision bump has
	// followed. It is set from feature version 3 on.
	FirstUncertain kv.Revision `field:"6"`
}

// UnacknowledgedCompaction says that the compaction revision is Previous until Sequence is visible.
type UnacknowledgedCompaction struct {
	Sequence replication.Sequence `field:"1"`
	Previous kv.Revision          `field:"2"`
}

// Machine is one replica's state. Only the mvcc.Store in it is safe for concurrent use.
type Machine struct {
	name       kv.ClusterName
	control    replication.Control
	position   replication.Position
	compaction kv.Revision
	local      Local
	keys       *mvcc.Store
	leases     *lease.Table
	replies    *dedup.Table
	// Invariant: while the link is retaining, retained holds (local.Acknowledged, position].
	retained changeLog

	// The rest is not replicated: a restored replica starts without it.
	pinnedSeed        *Image
	expiredLeaseCount int64
	producedBytes     int64
	// maxLeaseCount, if not 0, lowers MaxLeaseCount in a test.
	maxLeaseCount int
	// scratch spares each write the allocation of what does not outlast it. It is zero between two writes.
	scratch struct {
		change replication.Change
		reply  replication.Reply
		events [4]kv.Event
	}
}

// NewStandby returns the state of a new cluster that serves nothing until it is initialized or seeded.
func NewStandby(name kv.ClusterName) *Machine {
	return &Machine{
		name:     name,
		position: replication.Position{Revision: 1},
		keys:     mvcc.New(),
		leases:   lease.NewTable(0),
		replies:  dedup.NewTable(replication.Position{}),
	}
}

// NewPrimary returns the state of a new standalone cluster with an empty keyspace, whose id is not known yet.
func NewPrimary(name kv.ClusterName) *Machine {
	m := NewStandby(name)
	m.createKeyspace(0)
	return m
}

// Apply executes one committed command. If IsSeedCompletedBy(command), the caller
// must first replace the machine with the one loaded from that seed.
func (m *Machine) Apply(command *Command) Result {
	var result Result
	switch {
	case command.Request != nil:
		result.Response, result.Error = m.applyRequest(command)
	case len(command.Writes) > 0:
		result.Writes, result.Error = m.applyWrites(command)
	case command.Mirror != nil:
		result.Error = m.applyMirror(command.Mirror)
	case command.Tick != nil:
		result.Error = m.applyTick(*command.Tick, command.isUnversioned)
	case command.Compact != 0:
		result.Error = m.applyCompaction(command.Compact)
	case command.HoldHistory != 0, command.AcquireApplyLock != 0, len(command.ReleaseApplyLocks) > 0:
	case command.Acknowledge != nil:
		m.applyAcknowledgement(command.Acknowledge)
	case command.Control != nil && command.Control.Init != nil:
		result.Error = m.applyInit(command)
	case command.Control != nil:
		result.Error = m.applyControl(command)
	case command.Restart != nil:
		m.applyRestart(command)
	case command.Upgrade != nil:
		result.Error = m.applyUpgrade(command.Upgrade)
	default:
		result.Error = kv.NewError(kv.CodeInvalidRequest, "log command has no known field set")
	}
	result.Sequence, result.Origin = m.position.Sequence, m.local.Origin
	return result
}

func (m *Machine) checkPrimary() *kv.Error {
	if m.control.IsPrimary(m.name) {
		return nil
	}
	return kv.NewError(kv.CodeRefused, "cluster %s is not the primary: it is %s at epoch %d",
		m.name, m.control.Phase, m.control.Configuration.Epoch)
}

// emit completes a change made on this cluster, whose events are already in m.keys.
func (m *Machine) emit(change *replication.Change) {
	change.Epoch, change.Branch = m.control.Configuration.Epoch, m.control.Lineage.GetCurrent().ID
	change.Position = replication.Position{Sequence: m.position.Sequence + 1, Revision: m.keys.GetRevision()}
	m.applyEffects(change)
	m.position = change.Position
	change.Digest = m.getDigest()
	m.producedBytes += int64(getChangeSize(change))
	if !m.control.Link.IsRetaining() {
		return
	}
	m.retainChange(change)
	// The epoch change of a handover must reach the other cluster.
	if change.Configuration == nil {
		m.limitRetention(m.control.Link.RetentionBytes)
	}
}

// applyEffects applies everything in change but its key events.
func (m *Machine) applyEffects(change *replication.Change) {
	if change.EvictWritersBefore != 0 {
		m.replies.Evict(change.EvictWritersBefore, change.Reply == nil || change.Reply.Sequence == 0)
	}
	if change.Reply != nil {
		m.replies.Record(change.Reply, change.Position)
	}
	if change.Granted != nil {
		m.leases.Put(*change.Granted)
	}
	if change.Revoked != 0 {
		m.leases.Delete(change.Revoked)
	}
	renewed := kv.RenewRequest{IDs: change.Renewed, RenewalIDs: change.RenewalIDs, SendClocks: change.SendClocks}
	for i := range m.leases.VisitIDs(renewed.IDs) {
		m.leases.Renew(renewed.GetRenewal(i))
	}
	if change.LeaseClock != 0 {
		m.leases.SetClock(change.LeaseClock)
		if change.LeaseClock >= m.control.LockDelayEnd {
			m.control.LockDelayEnd = 0
		}
	}
	if change.LockDelayEnd != 0 {
		m.control.LockDelayEnd = change.LockDelayEnd
	}
	if change.Compaction != 0 {
		m.compact(change.Compaction, change.Position.Sequence)
	}
	if change.NewBranch != nil {
		m.control.Lineage = m.control.Lineage.With(*change.NewBranch)
		m.local.FirstUncertain = 0
	}
	if change.Bump != 0 && m.control.GetFeatureVersion() >= version.Version4 {
		// A lost history may have acknowledged a renewal of any lease.
		m.leases.RestartTTLs()
	}
	// A standalone primary's disks may predate a migration, whose routes must continue to outrank its own.
	keepsRoutes := m.control.Configuration.Mode == replication.ModeStandalone &&
		m.control.GetFeatureVersion() >= version.Version3
	if change.Bump != 0 && !keepsRoutes {
		m.control.Routes = m.control.Routes.Bump(change.Bump)
	}
	m.control.FeatureVersion = max(m.control.FeatureVersion, change.FeatureVersion)
	if change.Route != nil {
		m.control.Routes = m.control.Routes.With(*change.Route)
	}
	if change.Configuration != nil {
		m.enterEpoch(*change.Configuration, change.Position)
	}
}

func (m *Machine) compact(revision kv.Revision, sequence replication.Sequence) {
	unacknowledged := m.local.UnacknowledgedCompactions
	for len(unacknowledged) > 0 && unacknowledged[0].Sequence <= m.local.Acknowledged.Sequence {
		unacknowledged = unacknowledged[1:]
	}
	m.local.UnacknowledgedCompactions = nil
	if m.local.NeedsAcknowledgement {
		m.local.UnacknowledgedCompactions = append(slices.Clip(unacknowledged),
			UnacknowledgedCompaction{Sequence: sequence, Previous: m.compaction})
	}
	m.compaction = revision
}

func (m *Machine) getDigest() replication.Digest {
	return replication.Digest(m.keys.GetDigest() + m.leases.GetDigest())
}

// InspectLease answers an InspectLeaseRequest at the machine's position.
func (m *Machine) InspectLease(request *kv.InspectLeaseRequest) kv.Lease {
	stored, found := m.leases.Get(request.ID)
	if !found {
		return kv.Lease{ID: request.ID}
	}
	result := kv.Lease{
		ID: request.ID, TTLSeconds: stored.TTLSeconds, RemainingSeconds: m.leases.GetRemainingSeconds(stored),
		GrantID: stored.GrantID,
	}
	if request.WithKeys {
		result.Keys = m.keys.GetLeaseKeys(request.ID)
	}
	return result
}

// CaptureLeases returns a function that answers a ListLeasesRequest at the machine's position. That function needs no
// lock.
func (m *Machine) CaptureLeases() func() []kv.Lease {
	listLeases := m.leases.Capture()
	return func() (result []kv.Lease) {
		for _, stored := range listLeases() {
			result = append(result, kv.Lease{ID: stored.ID, TTLSeconds: stored.TTLSeconds})
		}
		return result
	}
}
