package store

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// GetControl returns the cluster's migration state, as far as this node has applied it. The caller must not modify it.
func (n *Node) GetControl() *replication.Control { return &n.current.Load().Control }

// CloseLibrarySessions ends every session but those of stock etcd clients, and but the idle ones if keepsIdle.
func (n *Node) CloseLibrarySessions(keepsIdle bool) {
	var closing []*session
	n.sessions.visitSessions(func(group string) bool { return group != "" }, func(s *session) {
		if s.active || !keepsIdle {
			closing = append(closing, s)
		}
	})
	for _, s := range closing {
		s.Close()
	}
}

// GetUnusableReason returns why the node can neither answer nor relay a request, or "".
func (n *Node) GetUnusableReason() string {
	v := n.current.Load()
	canRelay := v.Control.Link.State != replication.LinkNone && !n.health.disconnected.Load()
	switch {
	case n.raft.GetState().Recovering:
		return "node " + n.config.Name + " has not caught up with its cluster"
	case v.Control.Phase == replication.PhaseEmpty:
		return kv.NewEmptyClusterError(v.Name).Message
	case !v.Control.IsUsable() && !canRelay:
		return "cluster " + string(v.Name) +
			" has no copy that is known to be current, and reaches no other cluster; see `cutover status`"
	}
	return ""
}
