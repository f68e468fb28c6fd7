package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// bumpRevision moves a primary past every revision that a lost history can have assigned. unixMicroseconds
// is the proposer's clock: no cluster assigns a revision each microsecond, so it is ahead of any such history.
// firstUncertain is that of replication.Gap.
func (m *Machine) bumpRevision(unixMicroseconds int64, isLossless bool, firstUncertain kv.Revision) {
	revision := max(m.position.Revision+replication.MinBumpLength, kv.Revision(unixMicroseconds))
	parent := m.control.Lineage.GetCurrent().ID
	branch := replication.Branch{
		ID: max(parent+1, replication.BranchID(unixMicroseconds)), Parent: parent, Base: m.position,
		IsLossless: isLossless,
	}
	if m.control.GetFeatureVersion() >= version.Version3 {
		branch.BaseDigest, branch.HasBaseDigest, branch.FirstUncertain = m.getDigest(), true, firstUncertain
		// With a clock that was set back, every restore of one backup would count to the same id.
		for branch.ID = replication.BranchID(max(1, unixMicroseconds)); m.control.WithRecentLineage().Lineage.Includes(
			branch.ID); {
			branch.ID++
		}
	}
	m.keys.Bump(revision, firstUncertain)
	m.emit(&replication.Change{Bump: revision, FirstUncertain: firstUncertain, NewBranch: &branch})
}

// getBumpTime returns the argument of bumpRevision for a Control command.
func (m *Machine) getBumpTime(logged *Command) int64 {
	if m.control.GetFeatureVersion() < version.Version3 {
		return logged.UnixMicroseconds
	}
	return max(logged.UnixMicroseconds, int64(logged.Control.MinRevision))
}

// repeatShortBump bumps the revision again before a Resume if the revision bump at the restart ended below the
// command's MinRevision.
func (m *Machine) repeatShortBump(logged *Command) {
	isResuming := m.control.ClaimsAuthority(m.name) && m.control.Restart.ID == logged.Control.Resume
	if isResuming && m.position.Revision < logged.Control.MinRevision &&
		m.control.GetFeatureVersion() >= version.Version3 {
		m.bumpRevision(m.getBumpTime(logged), false, 0)
	}
}
