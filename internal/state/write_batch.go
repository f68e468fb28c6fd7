package state

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// applyWrites applies each of command.Writes as if it were a command of its own. No write changes the cluster's role,
// so either all of them are refused or none is.
func (m *Machine) applyWrites(command *Command) (*replication.WriteResults, *kv.Error) {
	if err := m.checkPrimary(); err != nil {
		return nil, err
	}
	single, results := *command, make([]replication.WriteResult, len(command.Writes))
	for index := range m.visitWrites(command.Writes) {
		single.Request = command.Writes[index]
		results[index].Response, results[index].Error = m.applyRequest(&single)
	}
	return &replication.WriteResults{Results: results}, nil
}
