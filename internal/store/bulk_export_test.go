package store

import (
	"context"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// BlockApply holds up the same entry on each of nodes, as a bulk write does, until unblock is called. A node that
// stopped at an earlier entry than the others would be lagging.
func BlockApply(nodes []*Node) (unblock func()) {
	unblock = func() {
		for _, n := range nodes {
			n.mutex.Unlock()
		}
	}
	// The applied index rises only after the mutex is released, so the views are compared too.
	differsFromFirst := func(n *Node) bool {
		return n.raft.GetState().AppliedIndex != nodes[0].raft.GetState().AppliedIndex ||
			n.GetView().Position != nodes[0].GetView().Position
	}
	for ; ; time.Sleep(5 * time.Millisecond) {
		for _, n := range nodes {
			n.mutex.Lock()
		}
		if !slices.ContainsFunc(nodes, differsFromFirst) {
			return unblock
		}
		unblock()
	}
}

// ExamineKeys examines every key again and again while isAdvancing returns true, until ctx ends. After BlockApply the
// node then sees a bulk write of any length on a machine of any speed.
func (n *Node) ExamineKeys(ctx context.Context, isAdvancing func() bool) (err error) {
	scan := &kv.Op{
		Txn: &kv.TxnRequest{If: []kv.Compare{{Keys: kv.Prefix(""), Field: kv.FieldVersion, Operator: kv.Greater}}},
	}
	for err == nil && wakeup.Sleep(ctx, 5*time.Millisecond) {
		if isAdvancing() {
			_, _, err = n.GetView().Keys.Execute(scan, mvcc.Environment{})
		}
	}
	return err
}
