package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// applyMirror applies the changes of batch that continue this cluster's stream.
func (m *Machine) applyMirror(batch *replication.ChangeBatch) *kv.Error {
	if err := checkStandby(m.name, &m.control, batch.SeedID); err != nil {
		return err
	}
	for i := range m.visitChanges(batch.Changes) {
		change := &batch.Changes[i]
		if change.Position.Sequence <= m.position.Sequence {
			continue
		}
		epoch := m.control.Configuration.Epoch
		if m.control.IsPrimary(m.name) || change.Epoch != epoch || change.Position.Sequence != m.position.Sequence+1 {
			return kv.NewError(kv.CodeRefused,
				"change %d of epoch %d does not continue cluster %s, which is at sequence %d of epoch %d with "+
					"primary %s",
				change.Position.Sequence, change.Epoch, m.name, m.position.Sequence, epoch,
				m.control.Configuration.Primary)
		}
		if branch := m.control.Lineage.GetCurrent().ID; change.Branch != branch {
			return kv.NewError(kv.CodeRefused, "change %d continues branch %d, but cluster %s is on branch %d",
				change.Position.Sequence, change.Branch, m.name, branch)
		}
		if err := m.checkPrevious(batch.GetPrevious(i)); err != nil {
			return err
		}
		// The other cluster made this change, so it holds all of ours.
		m.local.NeedsAcknowledgement = false
		if !m.applyMirroredChange(change) {
			m.control.Phase = replication.PhaseDiverged
			return kv.NewError(kv.CodeRefused,
				"cluster %s diverged at change %d (revision %d): digest is %x, expected %x",
				m.name, change.Position.Sequence, change.Position.Revision, m.getDigest(), change.Digest)
		}
		m.position = change.Position
		m.acknowledge(change.Position)
		if batch.NextGap != nil && i == len(batch.Changes)-1 {
			m.announceGap(*batch.NextGap)
		}
	}
	return nil
}

// announceGap records that the last mirrored revision is uncertain, and precedes gap.
func (m *Machine) announceGap(gap replication.Gap) {
	m.keys.AnnounceGap(gap)
	// In sync mode a lost history has exposed no revision that this cluster lacked.
	if m.control.Configuration.Mode != replication.ModeSync && m.control.GetFeatureVersion() >= version.Version3 {
		m.local.FirstUncertain = gap.FirstUncertain
	}
}

// applyMirroredChange reports whether the state after change matches the primary's.
func (m *Machine) applyMirroredChange(change *replication.Change) bool {
	if len(change.Events) > 0 {
		for i := range change.Events {
			if change.Events[i].KV.ModRevision != m.position.Revision+1 {
				return false
			}
		}
		m.keys.Apply(change.Events)
	}
	if change.OmitsEvents {
		change = m.recomputeEffects(change)
		if change == nil {
			return false
		}
	}
	if change.Bump != 0 {
		m.keys.Bump(change.Bump, change.FirstUncertain)
	}
	m.applyEffects(change)
	return m.keys.GetRevision() == change.Position.Revision && m.getDigest() == change.Digest
}

// followsSeed reports whether the cluster holds a prefix of the change stream of seedID.
func followsSeed(control *replication.Control, seedID replication.SeedID) bool {
	return control.Phase == replication.PhaseReady && control.Link.IsRetaining() && control.Link.SeedID == seedID
}

func checkLink(name kv.ClusterName, control *replication.Control, seedID replication.SeedID) *kv.Error {
	if followsSeed(control, seedID) {
		return nil
	}
	return kv.NewError(kv.CodeRefused, "cluster %s does not follow seed %d: it is %s, and its link is %s with seed %d",
		name, seedID, control.Phase, control.Link.State, control.Link.SeedID)
}

func (m *Machine) applyAcknowledgement(acknowledgement *replication.Acknowledgement) {
	if !followsSeed(&m.control, acknowledgement.SeedID) {
		return
	}
	m.control.Link.State = replication.LinkFollowing
	m.releasePinnedSeed()
	m.acknowledge(minPosition(acknowledgement.Position, m.position))
	m.resumeIfFollowed(acknowledgement.Position)
}

func (m *Machine) acknowledge(position replication.Position) {
	m.local.Acknowledged = maxPosition(m.local.Acknowledged, position)
	m.retained.dropThrough(m.local.Acknowledged.Sequence)
	m.control.Lineage = m.control.Lineage.TrimBefore(m.local.Acknowledged.Sequence)
}

func (m *Machine) closeLink(state replication.LinkState) {
	m.control.Link.State = state
	m.retained = changeLog{}
	m.releasePinnedSeed()
}

func minPosition(a, b replication.Position) replication.Position {
	if a.Sequence <= b.Sequence {
		return a
	}
	return b
}

func maxPosition(a, b replication.Position) replication.Position {
	if a.Sequence >= b.Sequence {
		return a
	}
	return b
}
