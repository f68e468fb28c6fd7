package store

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// newRestartCommand implements consensus.Config.NewRestartCommand.
func (n *Node) newRestartCommand() []byte {
	restart := &state.RestartCommand{Keyspace: kv.KeyspaceID(rand.Uint64() | 1)}
	return state.EncodeCommand(n.format, state.Command{Restart: restart, UnixMicroseconds: time.Now().UnixMicro()})
}

// runStandaloneResume resumes a restarted standalone primary, which has no other party to wait for.
func (n *Node) runStandaloneResume(ctx context.Context) {
	for ctx.Err() == nil {
		v := n.current.Load()
		timeout := time.Hour
		if v.Control.CanResumeAlone(v.Name) {
			timeout = replication.StandaloneResumeDelay
		}
		if wakeup.WaitForSignal(ctx, v.role.Done(), timeout) == nil && v.role.Err() == nil && v.Control.CanResumeAlone(v.Name) {
			// Every node proposes it, and an error means that the role has changed or the node is stopping.
			_, _ = n.commit(ctx, state.Command{Control: &replication.Command{Resume: v.Control.Restart.ID}}, v.role.Done())
		}
	}
}
