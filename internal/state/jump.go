package state

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// minJumpLength is the length of a jump if the proposer's clock is behind the revision.
const minJumpLength = 1 << 16

// jumpRevision moves a primary past every revision that a lost history can have assigned. unixMicroseconds
// is the proposer's clock: no cluster assigns a revision each microsecond, so it is ahead of any such history.
// firstUncertain is that of replication.Gap.
func (m *Machine) jumpRevision(unixMicroseconds int64, isLossless bool, firstUncertain kv.Revision) {
	revision := max(m.position.Revision+minJumpLength, kv.Revision(unixMicroseconds))
	parent := m.control.Lineage.GetCurrent().ID
	branch := replication.Branch{ID: max(parent+1, replication.BranchID(unixMicroseconds)), Parent: parent, Base: m.position, IsLossless: isLossless}
	if m.control.GetFeatureVersion() >= version.Version3 {
		branch.BaseDigest, branch.HasBaseDigest, branch.FirstUncertain = m.getDigest(), true, firstUncertain
		// With a clock that was set back, every restore of one backup would count to the same id.
		for branch.ID = replication.BranchID(max(1, unixMicroseconds)); m.control.WithRecentLineage().Lineage.Includes(branch.ID); {
			branch.ID++
		}
	}
	m.keys.Jump(revision, firstUncertain)
	m.emit(&replication.Change{Jump: revision, FirstUncertain: firstUncertain, NewBranch: &branch})
}

// getJumpTime returns the argument of jumpRevision for a Control command.
func (m *Machine) getJumpTime(logged *Command) int64 {
	if m.control.GetFeatureVersion() < version.Version3 {
		return logged.UnixMicroseconds
	}
	return max(logged.UnixMicroseconds, int64(logged.Control.MinRevision))
}

// repeatShortJump jumps again before a Resume if the jump at the restart ended below the command's MinRevision.
func (m *Machine) repeatShortJump(logged *Command) {
	isResuming := m.control.ClaimsAuthority(m.name) && m.control.Restart.ID == logged.Control.Resume
	if isResuming && m.position.Revision < logged.Control.MinRevision && m.control.GetFeatureVersion() >= version.Version3 {
		m.jumpRevision(m.getJumpTime(logged), false, 0)
	}
}
