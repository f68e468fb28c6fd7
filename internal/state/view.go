package state

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// View is an immutable summary of a Machine, together with what one node has
// heard from the other cluster. It decides what the node may show to clients.
type View struct {
	Name              kv.ClusterName
	Control           replication.Control
	Position          replication.Position
	Digest            replication.Digest
	Local             Local
	LeaseClock        replication.LeaseTime
	LeaseCount        int
	LongestTTL        time.Duration
	ExpiredLeaseCount int64
	LeaseDeferral     lease.Deferral
	RetainedBytes     int64
	// ProducedBytes sums what each change that this replica has made would add to RetainedBytes, with or without a
	// link.
	ProducedBytes int64
	// DatabaseBytes is the size that Command.MaxDatabaseBytes limits.
	DatabaseBytes int64
	// PutBytes is Keys.GetPutBytes at Position.
	PutBytes int64
	// Keys may be ahead of Position: read it only at GetVisible's revision.
	Keys *mvcc.Store
	// PinnedSeed is the image that OpenLink pinned, or nil.
	PinnedSeed *Image
	Peer       PeerState

	compaction kv.Revision
	retained   changeLog
}

// PeerState is what one node has heard from the other cluster. It is not replicated.
type PeerState struct {
	// Confirmation is the latest reply to Confirm.
	Confirmation replication.Confirmation
	// Acknowledgement is the highest position that the other cluster has reported since Confirmation.Branch changed.
	Acknowledgement replication.Acknowledgement
	// matched is the highest acknowledgement whose digest equals that of this cluster's own change.
	// After a restore from a backup, the other cluster holds a different change at the same sequence.
	matched replication.Acknowledgement
	// deferred is an acknowledgement that is ahead of this node. Later ones do not
	// replace it, so a node that stays behind still reaches one that it can match.
	deferred replication.Acknowledgement
	// seedID is this cluster's own seed when the acknowledgements were last matched.
	seedID replication.SeedID
}

// RecordAcknowledgement notes a position of the other cluster, in any order of arrival.
func (p *PeerState) RecordAcknowledgement(next replication.Acknowledgement) {
	current := &p.Acknowledgement
	if next.SeedID > current.SeedID ||
		next.SeedID == current.SeedID && next.Position.Sequence > current.Position.Sequence {
		*current = next
	}
}

// RecordConfirmation notes a reply to Confirm.
func (p *PeerState) RecordConfirmation(confirmation replication.Confirmation) {
	// A restored cluster continues on a new branch, from a lower sequence. p.matched stays, because it has become
	// visible.
	if confirmation.Branch.ID != p.Confirmation.Branch.ID {
		p.Acknowledgement, p.deferred = replication.Acknowledgement{}, replication.Acknowledgement{}
	}
	p.Confirmation = confirmation
	if holdsStream(&confirmation) {
		p.RecordAcknowledgement(replication.Acknowledgement{
			SeedID: confirmation.SeedID, Epoch: confirmation.Configuration.Epoch, Position: confirmation.Position,
			Digest: confirmation.Digest,
		})
	}
}

func holdsStream(confirmation *replication.Confirmation) bool {
	link := replication.Link{State: confirmation.LinkState}
	return confirmation.Phase == replication.PhaseReady && !confirmation.IsUnverified && link.IsRetaining()
}

// matchAcknowledgements advances peer.matched.
func (m *Machine) matchAcknowledgements(peer *PeerState) {
	// After restores, a lost life of the other cluster may have used this seed's number, or a higher one.
	seedID := m.control.Link.SeedID
	if seedID != peer.seedID && peer.seedID != 0 {
		*peer = PeerState{Confirmation: peer.Confirmation}
	}
	peer.seedID = seedID
	if peer.Acknowledgement.SeedID != seedID {
		peer.Acknowledgement = replication.Acknowledgement{}
	}
	for _, next := range [...]replication.Acknowledgement{peer.deferred, peer.Acknowledgement} {
		if followsSeed(&m.control, next.SeedID) && m.retained.holdsChange(next.Position, next.Digest) {
			peer.matched = next
		}
	}
	if peer.deferred.SeedID != peer.Acknowledgement.SeedID || peer.deferred.Position.Sequence <= m.position.Sequence {
		peer.deferred = peer.Acknowledgement
	}
}

// GetView summarizes the machine. The next call must get the view's Peer, with any later news recorded in it.
func (m *Machine) GetView(peer PeerState) *View {
	m.matchAcknowledgements(&peer)
	return &View{
		Name: m.name, Control: m.control, Position: m.position, Digest: m.getDigest(), Local: m.local,
		LeaseClock: m.leases.GetClock(), LeaseCount: m.leases.GetCount(), ExpiredLeaseCount: m.expiredLeaseCount,
		RetainedBytes: m.retained.byteCount, Keys: m.keys, PinnedSeed: m.pinnedSeed, Peer: peer,
		LeaseDeferral: m.leases.GetDeferral(), compaction: m.compaction, retained: m.retained,
		DatabaseBytes: m.keys.GetSize(m.compaction), ProducedBytes: m.producedBytes,
		LongestTTL: m.leases.GetLongestTTL(), PutBytes: m.keys.GetPutBytes(),
	}
}

// IsReady reports whether the cluster holds a usable copy.
func (v *View) IsReady() bool { return v.Control.IsUsable() }

// IsPrimary reports whether the node should propose writes to its own cluster.
func (v *View) IsPrimary() bool { return v.Control.IsPrimary(v.Name) && !v.IsSuperseded() }

// IsAuthoritative reports whether the cluster's own log holds every acknowledged
// write and no other cluster can take authority from it.
func (v *View) IsAuthoritative() bool { return v.IsPrimary() && !v.Local.NeedsAcknowledgement }

// NeedsTicks reports whether the cluster's leader should advance the lease clock.
func (v *View) NeedsTicks() bool {
	return v.IsPrimary() && (v.LeaseCount > 0 || v.Control.LockDelayEnd != 0)
}

// GetClockSample returns the input of lease.Grace.
func (v *View) GetClockSample() lease.ClockSample {
	return lease.ClockSample{
		Clock: v.LeaseClock, Branch: v.Control.Lineage.GetCurrent(), HasLeases: v.LeaseCount > 0,
		IsUnverified: v.Control.IsUnverified(),
	}
}

// SharesStream reports whether this cluster and the one that sent confirmation
// hold prefixes of one change stream.
func (v *View) SharesStream(confirmation *replication.Confirmation) bool {
	history := replication.History{Lineage: v.Control.Lineage, Position: v.Position}
	return v.IsReady() && holdsStream(confirmation) && followsSeed(&v.Control, confirmation.SeedID) &&
		history.CanShareStream(confirmation.Branch, confirmation.Position)
}

// IsSuperseded reports whether the other cluster is the primary and will never
// send this one another change: after a forced rollback, a broken link, a fork or retire.
func (v *View) IsSuperseded() bool {
	peer, own := &v.Peer.Confirmation, v.Control.Configuration
	return peer.Phase == replication.PhaseReady && !peer.IsUnverified && peer.Configuration.Primary != v.Name &&
		own.Mode != replication.ModeStandalone &&
		peer.Configuration.Epoch >= own.Epoch && peer.SeedID >= v.Control.Link.SeedID && !v.SharesStream(peer)
}

// GetPeerPosition returns how far the other cluster reports to be. It may be ahead of this one.
func (v *View) GetPeerPosition() replication.Position {
	return v.getAcknowledgedPosition(&v.Peer.Acknowledgement)
}

// getSharedPosition returns the last change that both clusters are known to hold.
func (v *View) getSharedPosition() replication.Position {
	return v.getAcknowledgedPosition(&v.Peer.matched)
}

func (v *View) getAcknowledgedPosition(acknowledgement *replication.Acknowledgement) replication.Position {
	if !followsSeed(&v.Control, acknowledgement.SeedID) {
		return v.Local.Acknowledged
	}
	return maxPosition(v.Local.Acknowledged, acknowledgement.Position)
}

// GetVisible returns the last position that clients may see. A forced rollback
// can discard changes after it, and never one up to it.
func (v *View) GetVisible() replication.Position {
	if !v.Local.NeedsAcknowledgement {
		return getVerifiedPosition(&v.Control, v.Position)
	}
	return minPosition(getVerifiedPosition(&v.Control, v.Position),
		maxPosition(v.Local.SyncLowerBound, v.getSharedPosition()))
}

// Visibility says whether a Result may leave the cluster.
type Visibility uint8

// The states of a result.
const (
	VisibilityPending Visibility = iota
	VisibilityDone
	// VisibilityAbandoned means that this copy will never expose the result: a forced rollback may have discarded it.
	VisibilityAbandoned
)

// GetVisibility returns the state of a result that this node has applied.
func (v *View) GetVisibility(result Result) Visibility {
	switch {
	case !v.IsReady() || v.Local.Origin != result.Origin:
		return VisibilityAbandoned
	case v.GetVisible().Sequence >= result.Sequence:
		return VisibilityDone
	case v.IsSuperseded():
		return VisibilityAbandoned
	}
	return VisibilityPending
}

// GetCompaction returns the compaction revision at the visible position.
func (v *View) GetCompaction() kv.Revision {
	for _, unacknowledged := range v.Local.UnacknowledgedCompactions {
		if unacknowledged.Sequence > v.GetVisible().Sequence {
			return unacknowledged.Previous
		}
	}
	return v.compaction
}

// GetFirstWatchableRevision returns the lowest start revision of a watch that gets every event.
func (v *View) GetFirstWatchableRevision() kv.Revision {
	compaction := v.GetCompaction()
	if compaction != 0 && compaction == v.Control.Restore.IncompleteRevision {
		return compaction + 1
	}
	return compaction
}

// GetTrimLimit returns the highest revision that may become the history lower bound.
// The other cluster's watches fall back to this one from its position.
func (v *View) GetTrimLimit() kv.Revision {
	limit := min(v.GetCompaction()-1, v.GetVisible().Revision)
	if v.Control.Link.IsRetaining() {
		limit = min(limit, v.Local.Acknowledged.Revision)
	}
	return limit
}

// GetPendingAcknowledgement returns the acknowledgement that the leader should log, or nil.
func (v *View) GetPendingAcknowledgement() *replication.Acknowledgement {
	seedID, position := v.Peer.Acknowledgement.SeedID, v.getSharedPosition()
	if !followsSeed(&v.Control, seedID) ||
		position == v.Local.Acknowledged && v.Control.Link.State == replication.LinkFollowing {
		return nil
	}
	return &replication.Acknowledgement{SeedID: seedID, Position: position}
}

// CanCompleteSeed reports whether a node that has staged progress may propose the completion of seedID.
// The sender's count of staged nodes may predate a loss of their disks.
func (v *View) CanCompleteSeed(seedID replication.SeedID, progress replication.SeedProgress) bool {
	return progress.SeedID == seedID && progress.Complete || followsSeed(&v.Control, seedID)
}

// GetConfirmation returns the reply to Confirm. The view must follow a read barrier.
func (v *View) GetConfirmation() *replication.Confirmation {
	return &replication.Confirmation{
		Phase: v.Control.Phase, Configuration: v.Control.Configuration,
		LinkState: v.Control.Link.State, SeedID: v.Control.Link.SeedID, Position: v.Position,
		Digest: v.Digest, Keyspace: v.Control.Link.Keyspace, Branch: v.Control.Lineage.GetCurrent(),
		IsUnverified: v.Control.IsUnverified(),
	}
}

// GetAcknowledgement returns this cluster's position in the stream of seedID.
func (v *View) GetAcknowledgement(seedID replication.SeedID) (*replication.Acknowledgement, error) {
	if err := checkStandby(v.Name, &v.Control, seedID); err != nil {
		return nil, err
	}
	return &replication.Acknowledgement{
		SeedID: seedID, Epoch: v.Control.Configuration.Epoch, Position: v.Position, Digest: v.Digest,
	}, nil
}

// ReadChanges returns about maxBytes of the retained changes that request asks for.
func (v *View) ReadChanges(request *replication.ReadChangesRequest, maxBytes int) (*replication.ChangeBatch, error) {
	if err := checkLink(v.Name, &v.Control, request.SeedID); err != nil {
		return nil, err
	}
	previous, _ := v.retained.findFingerprint(request.After)
	changes, err := v.retained.getPage(v.Keys, request.After, maxBytes)
	if err != nil {
		return nil, err
	}
	batch := &replication.ChangeBatch{
		SeedID: request.SeedID, Changes: changes, NeedsAcknowledgement: v.Local.NeedsAcknowledgement,
		Previous: previous,
	}
	if count := len(batch.Changes); count > 0 {
		if gap := v.Keys.FindUncertainGap(batch.Changes[count-1].Position.Revision); gap.To != 0 {
			batch.NextGap = new(gap)
		}
	}
	return batch, nil
}

// GetReadSequence returns the sequence that must be visible here before a
// linearizable read, or false if this cluster's copy cannot answer it.
// The confirmation must have been requested after the read arrived. So must a
// read barrier that precedes the view, unless IsSoleAuthority(confirmation).
func (v *View) GetReadSequence(confirmation *replication.Confirmation) (replication.Sequence, bool) {
	if !v.SharesStream(confirmation) {
		return 0, false
	}
	if configuration := v.Control.Configuration; configuration == confirmation.Configuration &&
		configuration.Mode == replication.ModeSync && configuration.Primary != v.Name {
		// In sync mode the standby holds every write that was acknowledged.
		return v.Position.Sequence, true
	}
	return confirmation.Position.Sequence, true
}

// IsSoleAuthority reports whether the cluster that sent confirmation held every
// acknowledged write at that time, whatever this cluster's log holds.
func (v *View) IsSoleAuthority(confirmation *replication.Confirmation) bool {
	return confirmation.Configuration.Primary != v.Name && confirmation.Configuration.Mode == replication.ModeAsync
}

// Read answers a read-only Op or a RevisionRequest at the visible position.
// onProgress is that of mvcc.Store.ReadWithin.
func (v *View) Read(request *kv.Request, onProgress func() error) (*kv.Response, error) {
	response := &kv.Response{Revision: v.GetVisible().Revision}
	if request.GetRevision != nil {
		return response, nil
	}
	err := v.checkLockWaiter(request.Op.Range)
	if err != nil {
		return nil, err
	}
	if response.Result, err = v.Keys.ReadWithin(&request.Op, response.Revision, v.GetCompaction(),
		request.GetMaxReplyBytes(), onProgress); err != nil {
		return nil, err
	}
	return response, nil
}
