package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func (m *Machine) getFingerprint() replication.Fingerprint {
	return replication.Fingerprint{Position: m.position, Digest: m.getDigest()}
}

// compareCopy records whether the cluster's history includes the other cluster's copy.
func (m *Machine) compareCopy(command *replication.CompareCommand) {
	if m.control.GetFeatureVersion() < version.Version3 || command.End == m.control.Comparison.End {
		return
	}
	comparison := replication.Comparison{
		End: command.End, Acknowledged: m.local.Acknowledged, RestartID: m.control.Restart.ID,
	}
	if own, found := m.retained.findFingerprint(command.End.Position.Sequence); found {
		comparison.Match = replication.MatchFingerprints(own, command.End)
	} else if command.SeedID == m.control.Link.SeedID &&
		command.End.Position.Sequence <= m.local.Acknowledged.Sequence {
		// That copy has acknowledged this or a later change, with a matching digest.
		comparison.Match = replication.MatchEqual
	}
	m.control.Comparison = comparison
}

// checkPrevious refuses a change that continues other contents than the cluster's. Applying it would destroy an intact
// fork.
func (m *Machine) checkPrevious(previous replication.Fingerprint) *kv.Error {
	own := m.getFingerprint()
	if previous == own || previous == (replication.Fingerprint{}) || m.control.GetFeatureVersion() < version.Version3 {
		return nil
	}
	return kv.NewError(kv.CodeRefused,
		"change %d continues revision %d with digest %x, but cluster %s has revision %d with digest %x",
		own.Position.Sequence+1, previous.Position.Revision, previous.Digest, m.name, own.Position.Revision, own.Digest)
}

// findLoss returns the visible changes that a seed from primary would erase.
func (m *Machine) findLoss(primary replication.History) (replication.Loss, bool) {
	own := m.control.WithRecentLineage().GetCopy(m.getFingerprint(), m.getCopy().Visible)
	if m.control.GetFeatureVersion() >= version.Version3 {
		return own.FindLoss(primary)
	}
	own.History.DroppedBranch = 0
	return own.FindLossByLineage(primary)
}
