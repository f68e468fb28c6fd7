package store

import "time"

// SetLogSyncObserver is that method of the node's Raft group. Call it before Run.
func (n *Node) SetLogSyncObserver(observe func(time.Duration)) { n.raft.SetLogSyncObserver(observe) }
