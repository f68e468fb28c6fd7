package state

import (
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
	m.keys.Jump(revision, firstUncertain)
	m.emit(&replication.Change{Jump: revision, FirstUncertain: firstUncertain, NewBranch: &branch})
}
