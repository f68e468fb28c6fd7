package state

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// RestartCommand records that the cluster's quorum has restarted, with too few running members to vouch for its disks.
type RestartCommand struct {
	// Keyspace is the id for a keyspace that release v0.1.0 created without one. Every backup of a cluster gets the same.
	Keyspace kv.KeyspaceID `field:"1"`
	// FirstUncertain, unless 0, is the first revision whose log entry is not known to have been committed before the restart.
	FirstUncertain kv.Revision `field:"2"`
}

// applyRestart makes a cluster that could serve unproven. A primary jumps at once,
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
	if !m.control.IsUnproven() {
		if restart.Position = m.position; m.control.GetFeatureVersion() >= version.Version3 {
			restart.Branch, restart.HasBranch = m.control.Lineage.GetCurrent().ID, true
		}
	}
	if !restart.HasDigest && m.control.GetFeatureVersion() >= version.Version4 {
		restart.Digest, restart.HasDigest = m.getDigest(), true
	}
	restart.ID = max(restart.ID+1, replication.RestartID(unixMicroseconds))
	if m.control.ClaimsAuthority(m.name) {
		m.jumpRevision(unixMicroseconds, false, command.FirstUncertain)
		if isUpgrade {
			m.emit(&replication.Change{FeatureVersion: logged.Upgrade.Version})
		}
		return
	}
	// A mirrored change was committed by the other cluster, whatever this log shows.
	firstOwn := max(command.FirstUncertain, m.local.Acknowledged.Revision+1)
	if command.FirstUncertain != 0 && firstOwn <= m.position.Revision && m.control.GetFeatureVersion() >= version.Version3 {
		restart.FirstUncertain = cmp.Or(restart.FirstUncertain, firstOwn)
	}
}

// getProvenPosition returns position, without the jumps that an unproven cluster has made.
func getProvenPosition(control *replication.Control, position replication.Position) replication.Position {
	if control.IsUnproven() {
		return control.Restart.Position
	}
	return position
}

func (m *Machine) resume(id replication.RestartID) {
	if m.control.Phase == replication.PhaseReady && m.control.Restart.ID == id {
		m.control.Restart = replication.Restart{}
	}
}

// resumeIfFollowed proves a primary whose standby has applied its jump. That standby
// holds nothing that the primary lacks, and can apply no change of a lost history any more.
func (m *Machine) resumeIfFollowed(acknowledged replication.Position) {
	if m.control.ClaimsAuthority(m.name) && acknowledged == m.position {
		m.resume(m.control.Restart.ID)
	}
}

// checkStandby returns nil if the cluster may apply and acknowledge the changes of seedID.
func checkStandby(name kv.ClusterName, control *replication.Control, seedID replication.SeedID) *kv.Error {
	if control.IsUnproven() {
		return kv.NewError(kv.CodeRefused, "cluster %s has restarted, and confirms nothing until the orchestrator has vouched for its disks", name)
	}
	return checkLink(name, control, seedID)
}

func (m *Machine) fence(command *replication.FenceCommand) {
	link := &m.control.Link
	if !m.control.HoldsCopy() || m.control.Configuration != command.Configuration || link.SeedID != command.SeedID || link.Keyspace != command.Keyspace {
		return
	}
	m.control.Phase = replication.PhaseFenced
	m.breakLink()
	if m.control.GetFeatureVersion() >= version.Version3 && command.LaterEpoch > max(command.Configuration.Epoch, m.control.LaterEpoch) {
		m.control.LaterEpoch = command.LaterEpoch
	}
}

func (m *Machine) getCopy() replication.Copy {
	released := m.position
	if m.local.Gated {
		released = maxPosition(m.local.GateFloor, m.local.Acknowledged)
	}
	return m.control.GetCopy(m.getFingerprint(), released)
}

// discard erases a copy that cannot serve, if it still ends at the position that the operator was shown.
func (m *Machine) discard(expected replication.Position) *kv.Error {
	if m.control.Phase == replication.PhaseEmpty {
		return nil
	}
	if actual := m.getCopy().History.Position; m.control.Phase == replication.PhaseReady || actual != expected {
		return kv.NewError(kv.CodeRefused, "cluster %s is %s at revision %d, expected fenced at revision %d", m.name, m.control.Phase, actual.Revision, expected.Revision)
	}
	m.erase()
	return nil
}

// erase makes the cluster empty. It keeps the ballot, and the seed's number, under which a node may still have an image staged.
func (m *Machine) erase() {
	m.releasePinnedSeed()
	ballot, seedID := m.control.Ballot, m.control.Link.SeedID
	*m = *NewStandby(m.name)
	m.control.Ballot, m.control.Link.SeedID = ballot, seedID
}
