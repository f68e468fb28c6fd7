package state

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// applyCompaction compacts up to revision, but keeps the history that the standby has not acknowledged.
func (m *Machine) applyCompaction(revision kv.Revision) *kv.Error {
	if err := m.checkPrimary(); err != nil {
		return err
	}
	revision = min(revision, getCompactionLimit(&m.control, &m.local, m.position))
	if revision > m.compaction {
		m.emit(&replication.Change{Compaction: revision})
	}
	return nil
}

// GetCompactionLimit returns the highest revision that Command.Compact would compact to.
func (v *View) GetCompactionLimit() kv.Revision {
	return getCompactionLimit(&v.Control, &v.Local, v.Position)
}

func getCompactionLimit(control *replication.Control, local *Local, position replication.Position) kv.Revision {
	if control.Link.IsRetaining() {
		return min(position.Revision, local.Acknowledged.Revision)
	}
	return position.Revision
}
