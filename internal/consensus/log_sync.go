package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// SetLogSyncObserver makes observe, which must not block, get the duration of each synced write of the log. Call it
// before Run.
func (n *Node) SetLogSyncObserver(observe func(time.Duration)) { n.observeLogSync = observe }

func (n *Node) appendAndSync(state *raftpb.HardState, entries []*raftpb.Entry) error {
	start := time.Now()
	err := n.disk.AppendLog(state, entries, true)
	if n.observeLogSync != nil {
		n.observeLogSync(time.Since(start))
	}
	return err
}
