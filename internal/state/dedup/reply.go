package dedup

import (
	"cmp"
	"fmt"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	replyOverheadBytes = 128
	// resultOverheadBytes is what each op of a transaction adds to a reply, even without a key.
	resultOverheadBytes = 32
)

// GetReplySize returns the size of reply as release v0.1.0 counted it, on which the replay of its log depends.
func GetReplySize(reply *replication.Reply) int {
	size := replyOverheadBytes + int(reply.OmittedBytes)
	if reply.Response != nil {
		size += reply.Response.Result.GetSize()
	}
	return size
}

// GetResultCost returns the approximate memory that a record of result takes.
func GetResultCost(result *kv.OpResult) int {
	if result.Txn == nil {
		return result.GetSize()
	}
	cost := 0
	for i := range result.Txn.Results {
		cost += resultOverheadBytes + GetResultCost(&result.Txn.Results[i])
	}
	return cost
}

// getReplyCost returns 0 for a reply that is exempt from the budgets.
func getReplyCost(reply *replication.Reply) int {
	cost := replyOverheadBytes + int(reply.OmittedBytes)
	if reply.Response != nil {
		cost += GetResultCost(&reply.Response.Result)
	}
	if reply.Error != nil {
		cost += len(reply.Error.Message)
	}
	if cost <= maxExemptReplyBytes && reply.ID.Sequence == reply.OldestPending {
		return 0
	}
	return cost
}

// BoundReply returns reply, or OmitResponse's if it exceeds kv.MaxWriteReplyBytes, as one from release v0.1.0 can.
func BoundReply(reply *replication.Reply) *replication.Reply {
	if reply.Response != nil {
		if size := reply.Response.Result.GetSize(); size > kv.MaxWriteReplyBytes {
			return OmitResponse(reply, size)
		}
	}
	return reply
}

// OmitResponse returns a copy of reply with an unknown-outcome error instead of a response of byteCount bytes.
func OmitResponse(reply *replication.Reply, byteCount int) *replication.Reply {
	omitted := *reply
	omitted.Response, omitted.Error, omitted.OmittedBytes = nil, newDiscardedError(reply.ID), int64(byteCount)
	return &omitted
}

// storedReply holds a reply in one pointer-free allocation. The original is several objects for the
// collector to mark, and its keys and values alias a whole batch, chunk or slab.
type storedReply struct {
	id       kv.RequestID
	sequence replication.Sequence
	// size is the original's GetReplySize, and cost its share of a replyBudget.
	size, cost int
	encoded    []byte
}

func compareReplies(a, b storedReply) int {
	return cmp.Or(cmp.Compare(a.id.Writer, b.id.Writer), cmp.Compare(a.id.Sequence, b.id.Sequence))
}

func encodeReply(reply *replication.Reply) storedReply {
	const putReplyBytes = 64
	reply = BoundReply(reply)
	return storedReply{
		id: reply.ID, sequence: reply.Sequence, size: GetReplySize(reply), cost: getReplyCost(reply),
		encoded: codec.V2.Append(make([]byte, 0, putReplyBytes), reply),
	}
}

func (s storedReply) decodeInto(reply *replication.Reply) {
	if err := codec.V2.Unmarshal(s.encoded, reply); err != nil {
		panic(fmt.Sprintf("dedup: stored reply to write %d of writer %d: %v", s.id.Sequence, s.id.Writer, err))
	}
}
