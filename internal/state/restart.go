package state

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// RestartCommand records that the cluster's quorum has restarted, with too few running members to verify its disks.
type RestartCommand struct {
	// Keyspace is the id for a keyspace that release v0.1.0 created without one. Every backup of a cluster gets the
	// same.
	Keyspace kv.KeyspaceID `field:"1"`
	// FirstUncertain, unless 0, is the first revision whose log entry is not known to have been committed before the
	// restart.
	FirstUncertain kv.Revision `field:"2"`
}

// applyRestart makes a cluster that could serve unverified. A primary bumps its revision at once,
// so that no change that it makes can be mistaken for one that it has lost.
func (m *Machine) applyRestart(logged *Command) {
	command, unixMicroseconds := logged.Restart, logged.UnixMicroseconds
	isUpgrade := logged.Upgrade != nil && m.control.IsOutdated()
	if isUpgrade {
		// No rule of this version concerns a mirrored change, so each cluster may take it by itself.
		m.control.FeatureVersion = version.Oldest
	}
	if m.control.Phase != replication.PhaseReady {
		return
	}
	m.control.Link.Keyspace = cmp.Or(m.control.Link.Keyspace, command.Keyspace)
	restart := &m.control.Restart
	if !m.control.IsUnverified() {
		restart.Position = m.position
		if m.control.GetFeatureVersion() >= version.Version3 {
			restart.Branch, restart.HasBranch = m.control.Lineage.GetCurrent().ID, true
		}
	}
	if !restart.HasDigest && m.control.GetFeatureVersion() >= version.Version4 {
		restart.Digest, restart.HasDigest = m.getDigest(), true
	}
	restart.ID = max(restart.ID+1, replication.RestartID(unixMicroseconds))
	if m.control.ClaimsAuthority(m.name) {
		m.bumpRevision(unixMicroseconds, false, command.FirstUncertain)
		if isUpgrade {
			m.emit(&replication.Change{FeatureVersion: logged.Upgrade.Version})
		}
		return
	}
	// A mirrored change was committed by the other cluster, whatever this log shows.
	firstOwn := max(command.FirstUncertain, m.local.Acknowledged.Revision+1)
	if command.FirstUncertain != 0 && firstOwn <= m.position.Revision &&
		m.control.GetFeatureVersion() >= version.Version3 {
		restart.FirstUncertain = cmp.Or(restart.FirstUncertain, firstOwn)
	}
}

// getVerifiedPosition returns position, without the revision bumps that an unverified cluster has made.
func getVerifiedPosition(control *replication.Control, position replication.Position) replication.Position {
	if control.IsUnverified() {
		return control.Restart.Position
	}
	return position
}

func (m *Machine) resume(id replication.RestartID) {
	if m.control.Phase == replication.PhaseReady && m.control.Restart.ID == id {
		m.control.Restart = replication.Restart{}
	}
}

// resumeIfFollowed verifies a primary whose standby has applied its revision bump, before feature version 5. From then
// on only the orchestrator does: a lagging standby lacks the same writes and epochs as a reverted primary.
func (m *Machine) resumeIfFollowed(acknowledged replication.Position) {
	if m.control.GetFeatureVersion() < version.Version5 && m.control.ClaimsAuthority(m.name) &&
		acknowledged == m.position {
		m.resume(m.control.Restart.ID)
	}
}

// checkStandby returns nil if the cluster may apply and acknowledge the changes of seedID.
func checkStandby(name kv.ClusterName, control *replication.Control, seedID replication.SeedID) *kv.Error {
	if control.IsUnverified() {
		return kv.NewError(kv.CodeRefused,
			"cluster %s has restarted, and confirms nothing until the orchestrator has verified its disks", name)
	}
	return checkLink(name, control, seedID)
}

func (m *Machine) fence(command *replication.FenceCommand) {
	link := &m.control.Link
	if !m.control.HoldsCopy() || m.control.Configuration != command.Configuration || link.SeedID != command.SeedID ||
		link.Keyspace != command.Keyspace {
		return
	}
	m.control.Phase = replication.PhaseFenced
	m.breakLink()
	if m.control.GetFeatureVersion() >= version.Version3 &&
		command.LaterEpoch > max(command.Configuration.Epoch, m.control.LaterEpoch) {
		m.control.LaterEpoch = command.LaterEpoch
	}
}

func (m *Machine) getCopy() replication.Copy {
	visible := m.position
	if m.local.NeedsAcknowledgement {
		visible = maxPosition(m.local.SyncLowerBound, m.local.Acknowledged)
	}
	return m.control.GetCopy(m.getFingerprint(), visible)
}

// discard erases a copy that cannot serve, if it still ends at the position that the operator was shown.
func (m *Machine) discard(expected replication.Position) *kv.Error {
	if m.control.Phase == replication.PhaseEmpty {
		return nil
	}
	if actual := m.getCopy().History.Position; m.control.Phase == replication.PhaseReady || actual != expected {
		return kv.NewError(kv.CodeRefused, "cluster %s is %s at revision %d, expected fenced at revision %d", m.name,
			m.control.Phase, actual.Revision, expected.Revision)
	}
	m.erase()
	return nil
}

// erase makes the cluster empty. It keeps the orchestrator generation, and the seed's number, under which a node may
// still have an image staged.
func (m *Machine) erase() {
	m.releasePinnedSeed()
	generation, seedID := m.control.Generation, m.control.Link.SeedID
	*m = *NewStandby(m.name)
	m.control.Generation, m.control.Link.SeedID = generation, seedID
}
