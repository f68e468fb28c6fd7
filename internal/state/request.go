package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

// applyRequest checks role, deduplication and fence, in that order, and then executes.
func (m *Machine) applyRequest(command *Command) (*kv.Response, *kv.Error) {
	if err := m.checkPrimary(); err != nil {
		return nil, err
	}
	defer m.limitRetention(command.MaxRetainedBytes)
	request := command.Request
	if request.Renew != nil {
		return m.renewLeases(request.Renew), nil
	}
	recorded, err := m.replies.Lookup(request)
	if err != nil {
		return nil, err
	}
	if recorded != nil {
		return recorded.Response, recorded.Error
	}
	if route := m.control.Routes.Get(request.Group); request.GroupEpoch != 0 && request.GroupEpoch < route.Epoch {
		err := kv.NewError(kv.CodeFenced, "group %q has moved to %s: group epoch %d is older than %d",
			request.Group, route.Home, request.GroupEpoch, route.Epoch)
		err.Assignment = kv.Assignment{Cluster: route.Home, Epoch: route.Epoch}
		return nil, err
	}
	if request.Floor > m.position.Revision {
		return nil, NewMinRevisionError(m.name, request.Floor, m.position.Revision)
	}

	defer m.clearScratch()
	m.scratch.reply = replication.Reply{ID: request.ID, OldestPending: request.OldestPending}
	change := &replication.Change{Reply: &m.scratch.reply}
	if command.isUnversioned {
		change.EvictWritersBefore = m.replies.GetUnversionedEvictionCutoff(m.position.Revision)
	} else {
		change.Reply.Sequence, change.EvictWritersBefore = m.position.Sequence+1, m.replies.GetEvictionCutoff()
	}
	response := &kv.Response{}
	if err := m.executeWrite(command, change, response); err != nil {
		change.Reply.Error = kv.ConvertError(err)
	} else {
		response.Revision = m.keys.GetRevision()
		change.Reply.Response = response
	}
	m.emit(change)
	return change.Reply.Response, change.Reply.Error
}

// clearScratch releases the slabs that the last write's events and reply refer to.
func (m *Machine) clearScratch() {
	m.scratch.reply = replication.Reply{}
	clear(m.scratch.events[:])
}

// NewMinRevisionError reports a client that has seen a revision that the primary never assigned.
func NewMinRevisionError(cluster kv.ClusterName, lowerBound, revision kv.Revision) *kv.Error {
	return kv.NewError(kv.CodeUnavailable,
		"the client has seen revision %d, but cluster %s is at revision %d: it holds another keyspace",
		lowerBound, cluster, revision)
}

func (m *Machine) executeWrite(command *Command, change *replication.Change, response *kv.Response) (err error) {
	request, spaceErr := command.Request, m.checkSpace(command.MaxDatabaseBytes)
	switch {
	case m.control.IsFrozen:
		return kv.NewError(kv.CodePermissionDenied,
			"cluster %s refuses writes, because cutover snapshot has prepared its replacement", m.name)
	case request.Grant != nil:
		if err := cmp.Or(spaceErr, m.checkLeaseCount()); err != nil {
			return err
		}
		if change.Granted, err = m.prepareLease(request, command.isUnversioned); err == nil {
			response.Leases = []kv.Lease{
				{ID: change.Granted.ID, TTLSeconds: change.Granted.TTLSeconds, GrantID: change.Granted.GrantID},
			}
			response.LeaseClock = time.Duration(m.leases.GetClock())
		}
	case request.Revoke != nil:
		if stored, found := m.findLease(request.Revoke.ID, request.LeaseOwner); !found ||
			request.Revoke.ChecksGrant && request.Revoke.GrantID != stored.GrantID {
			return kv.NewError(kv.CodeLeaseNotFound, "lease %d not found", request.Revoke.ID)
		}
		m.revokeLease(request.Revoke.ID, command.isUnversioned, change)
	case request.Compact != nil:
		revision := request.Compact.Revision
		if revision > m.position.Revision {
			return kv.NewError(kv.CodeFutureRevision, "cannot compact at revision %d: the store is at revision %d",
				revision, m.position.Revision)
		}
		if revision < 0 || m.compaction > 0 && revision <= m.compaction {
			return kv.NewCompactedError(revision, m.compaction)
		}
		if m.control.GetFeatureVersion() >= version.Version4 {
			// A client that subtracts from the current revision means to keep that many.
			revision = m.keys.CountBackAcrossGaps(revision)
		}
		if revision > m.compaction {
			change.Compaction = revision
		}
	default:
		response.Result, err = m.executeOp(command, spaceErr, change)
	}
	return err
}

func (m *Machine) prepareLease(request *kv.Request, isUnversioned bool) (*replication.Lease, error) {
	id, ttlSeconds := request.Grant.ID, max(request.Grant.TTLSeconds, lease.MinTTLSecondsBeforeVersion4)
	if m.control.GetFeatureVersion() >= version.Version4 {
		ttlSeconds = max(ttlSeconds, lease.MinTTLSeconds)
	}
	if ttlSeconds > lease.MaxTTLSeconds {
		return nil, kv.NewError(kv.CodeLeaseTTLTooLarge, "lease TTL of %d s exceeds the maximum of %d s", ttlSeconds,
			int64(lease.MaxTTLSeconds))
	}
	if id != 0 && m.leases.Contains(id) {
		return nil, kv.NewError(kv.CodeLeaseExists, "lease %d already exists", id)
	}
	identity := binary.LittleEndian.AppendUint64(nil, uint64(request.ID.Writer))
	identity = binary.LittleEndian.AppendUint64(identity, uint64(request.ID.Sequence))
	for attempt := uint64(0); id == 0 || m.leases.Contains(id); attempt++ {
		id = kv.LeaseID(xxh3.HashSeed(identity, attempt) >> 1)
	}
	granted := m.leases.NewLease(id, ttlSeconds)
	// A replica that replays a grant of v0.1.0 must agree with one whose checkpoint, which has no groups, holds it.
	if !isUnversioned {
		granted.Group = lease.HashGroupName(request.Group)
	}
	if request.Grant.ID != 0 && m.control.GetFeatureVersion() >= version.Version3 {
		granted.GrantID = replication.ComputeGrantID(request.ID)
	}
	switch {
	case m.control.GetFeatureVersion() < version.Version5:
	case request.LeaseOwner != 0:
		granted.GrantID = request.LeaseOwner.MarkGrant(granted.GrantID)
	case request.Grant.ID == 0:
		granted.GrantID = kv.UnownedGrantID
	}
	return &granted, nil
}

// findLease omits a lease that owner may not use.
func (m *Machine) findLease(id kv.LeaseID, owner kv.LeaseOwner) (_ replication.Lease, isFound bool) {
	stored, isFound := m.leases.Get(id)
	if !owner.MayUse(stored.GrantID) && m.control.GetFeatureVersion() >= version.Version5 {
		return replication.Lease{}, false
	}
	return stored, isFound
}

// renewLeases emits a change even if no lease exists. In sync mode its visibility
// proves that this cluster was still the primary when it said so.
func (m *Machine) renewLeases(request *kv.RenewRequest) *kv.Response {
	response := &kv.Response{
		Revision: m.position.Revision, Leases: make([]kv.Lease, len(request.IDs)),
		LeaseClock: time.Duration(m.leases.GetClock()),
	}
	renewed := request.IDs
	if len(request.Owners) > 0 {
		renewed = slices.Clone(renewed)
	}
	for i, id := range m.leases.VisitIDs(request.IDs) {
		owner := request.GetRenewal(i).Owner
		stored, isFound := m.findLease(id, owner)
		response.Leases[i] = kv.Lease{ID: id, TTLSeconds: stored.TTLSeconds, GrantID: stored.GrantID}
		if owner != 0 && !isFound && m.leases.Contains(id) {
			renewed[i] = 0 // No lease has this ID.
		}
	}
	m.emit(&replication.Change{Renewed: renewed, RenewalIDs: request.RenewalIDs, SendClocks: request.SendClocks})
	return response
}

func (m *Machine) applyTick(tick lease.Tick, isUnversioned bool) *kv.Error {
	if err := m.checkPrimary(); err != nil {
		return err
	}
	if tick.From != m.leases.GetClock() {
		return kv.NewError(kv.CodeRefused, "tick starts at %d, but the lease clock reads %d", tick.From,
			m.leases.GetClock())
	}
	m.emit(&replication.Change{LeaseClock: tick.From + replication.LeaseTime(min(tick.Elapsed, lease.MaxTick))})
	expiredCount, keyCount := 0, m.keys.GetStats().KeyCount
	for id := range m.leases.DrainExpired(tick.Deferral) {
		change := &replication.Change{}
		m.revokeLease(id, isUnversioned, change)
		m.emit(change)
		m.expiredLeaseCount++
		expiredCount++
		if m.isTickFull(tick, expiredCount, keyCount-m.keys.GetStats().KeyCount) {
			break
		}
	}
	return nil
}
