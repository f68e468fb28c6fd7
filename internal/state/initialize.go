package state

import (
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// EncodeUnversionedInit returns the command that release v0.1.0 implied before the log of a
// cluster that it created as a primary. It leaves the keyspace id at 0, which means "not known yet".
func EncodeUnversionedInit(format codec.Format) []byte {
	return format.Marshal(&Command{Control: &replication.Command{Init: &replication.InitCommand{}}})
}

func (m *Machine) applyInit(command *Command) *kv.Error {
	switch keyspace := command.Control.Init.Keyspace; {
	case keyspace == 0 && !command.isUnversioned:
		return kv.NewError(kv.CodeInvalidRequest, "init needs a keyspace id other than 0")
	case m.control.IsRestoring():
		return kv.NewError(kv.CodeInvalidRequest, "cluster %s %s", m.name, replication.UnfinishedRestoreAdvice)
	case m.control.Phase == replication.PhaseEmpty:
		m.createKeyspace(keyspace)
		m.upgradeWithoutStandby(command.Upgrade)
	case m.control.Link.Keyspace != keyspace:
		return kv.NewError(kv.CodeRefused, "cluster %s already holds keyspace %d", m.name, m.control.Link.Keyspace)
	}
	return nil
}

// createKeyspace makes an empty cluster a standalone primary.
func (m *Machine) createKeyspace(keyspace kv.KeyspaceID) {
	m.control.Phase, m.control.Link.Keyspace = replication.PhaseReady, keyspace
	m.control.Configuration = replication.Configuration{Epoch: 1, Primary: m.name}
	m.control.Routes = replication.NewRoutes(m.name, 1)
}
