package store

import (
	"strings"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// noRoomLimit is a Command.MaxDatabaseBytes that even an empty database has reached.
const noRoomLimit = -1

var errNoRoom = kv.NewError(kv.CodeNoSpace, "a quorum of the nodes has no memory or disk for more puts until it has "+
	"freed compacted history; write more slowly, or if this lasts, free disk space or delete keys and compact")

// putBudget lets the puts on keys reach maxPutBytes before the next measurement. The zero value sets no limit.
type putBudget struct {
	keys        *mvcc.Store
	maxPutBytes int64
	// roomBytes is the room of a quorum at the measurement.
	roomBytes int64
}

// newPutBudget grants half of roomBytes, because the peers' reports are up to two measurements old.
// With needsRevision it admits at least one put.
func newPutBudget(v *state.View, roomBytes int64, needsRevision bool) *putBudget {
	grantedBytes := roomBytes / 2
	if needsRevision {
		grantedBytes = max(grantedBytes, 1)
	}
	return &putBudget{keys: v.Keys, maxPutBytes: v.PutBytes + grantedBytes, roomBytes: roomBytes}
}

func (b *putBudget) isExhausted(v *state.View) bool { return b.keys == v.Keys && b.roomBytes <= 0 }

// lowerLimit returns the Command.MaxDatabaseBytes that keeps the puts after v within b and limitBytes.
func (b *putBudget) lowerLimit(v *state.View, limitBytes int64) int64 {
	if b.keys != v.Keys {
		return limitBytes
	}
	if remainingBytes := b.maxPutBytes - v.PutBytes; remainingBytes > 0 {
		return min(limitBytes, v.DatabaseBytes+remainingBytes)
	}
	return noRoomLimit
}

// dropRefusedValues keeps the values of puts that cannot succeed out of the log. The writes are still proposed: one may
// be a retry with a recorded reply, or a transaction whose other branch runs.
func dropRefusedValues(command *state.Command) {
	if command.MaxDatabaseBytes != noRoomLimit {
		return
	}
	if command.Request != nil {
		command.Request = copyWithoutValues(command.Request)
	}
	writes := command.Writes
	command.Writes = nil
	for _, write := range writes {
		command.Writes = append(command.Writes, copyWithoutValues(write))
	}
}

func copyWithoutValues(request *kv.Request) *kv.Request {
	copied := *request
	copied.Op = copyOpWithoutValues(request.Op)
	return &copied
}

func copyOpWithoutValues(op kv.Op) kv.Op {
	if op.Put != nil {
		op.Put = new(*op.Put)
		op.Put.Value = nil
	}
	if op.Txn != nil {
		op.Txn = new(*op.Txn)
		for _, branch := range []*[]kv.Op{&op.Txn.Then, &op.Txn.Else} {
			ops := *branch
			*branch = nil
			for _, nested := range ops {
				*branch = append(*branch, copyOpWithoutValues(nested))
			}
		}
	}
	return op
}

// explainRefusals replaces each error of result that names a limit which only the budget has lowered.
func (n *Node) explainRefusals(v *state.View, command *state.Command, result *state.Result) {
	if command.MaxDatabaseBytes >= n.config.Space.getDatabaseLimit(v) {
		return
	}
	explain := func(err **kv.Error) {
		if *err != nil && (*err).Code == kv.CodeNoSpace && !strings.HasSuffix((*err).Message, "leases") {
			*err = errNoRoom
		}
	}
	explain(&result.Error)
	if result.Writes != nil {
		for index := range result.Writes.Results {
			explain(&result.Writes.Results[index].Error)
		}
	}
}
