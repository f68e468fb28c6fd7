package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// BlockApply holds up the next entry until ctx ends. While isAdvancing returns true it also examines every key
// again and again, so that the node sees a bulk write of any length on a machine of any speed.
func (n *Node) BlockApply(ctx context.Context, isAdvancing func() bool) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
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
