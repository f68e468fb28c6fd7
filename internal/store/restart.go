package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// replayedRevisions lists the log entries that took a revision while the node was recovering. It is no longer than the
// log.
type replayedRevisions struct {
	mutex   sync.Mutex
	entries []replayedEntry
}

type replayedEntry struct {
	index         uint64
	firstRevision kv.Revision
}

func (r *replayedRevisions) add(index uint64, firstRevision kv.Revision) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.entries = append(r.entries, replayedEntry{index, firstRevision})
}

// findFirstAfter returns the first revision of the entries after index, or 0 if they took none.
func (r *replayedRevisions) findFirstAfter(index uint64) kv.Revision {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if first := slices.IndexFunc(r.entries, func(entry replayedEntry) bool { return entry.index > index }); first >= 0 {
		return r.entries[first].firstRevision
	}
	return 0
}

func (r *replayedRevisions) clearIfRecovered(raft *consensus.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !raft.GetState().Recovering {
		r.entries = nil
	}
}

// newRestartCommand implements consensus.Config.NewRestartCommand.
func (n *Node) newRestartCommand(details consensus.Restart) []byte {
	restart := &state.RestartCommand{
		Keyspace: kv.KeyspaceID(n.GetInstance()), FirstUncertain: n.replayed.findFirstAfter(details.VerifiedIndex),
	}
	upgrade := n.current.Load().GetRestartUpgrade()
	return state.EncodeCommand(n.format,
		state.Command{Restart: restart, Upgrade: upgrade, UnixMicroseconds: details.Time.UnixMicro()})
}

// finishRecovery implements consensus.Config.OnRecovered.
func (n *Node) finishRecovery() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.replayed.clearIfRecovered(n.raft)
	n.publishView()
}

// runStandaloneResume resumes a restarted standalone primary, which has no other party to wait for.
func (n *Node) runStandaloneResume(ctx context.Context) {
	for ctx.Err() == nil {
		v := n.current.Load()
		timeout := time.Hour
		if v.Control.CanResumeAlone(v.Name) {
			timeout = replication.StandaloneResumeDelay
		}
		if wakeup.WaitForSignal(ctx, v.role.Done(), timeout) == nil && v.role.Err() == nil &&
			v.Control.CanResumeAlone(v.Name) {
			// Every node proposes it, and an error means that the role has changed or the node is stopping.
			_, _ = n.commit(ctx, state.Command{Control: &replication.Command{Resume: v.Control.Restart.ID}},
				v.role.Done())
		}
	}
}
