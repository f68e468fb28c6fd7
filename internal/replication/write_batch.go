package replication

import "github.com/zorvanne/cutover/kv"

// The limits of a WriteBatch. They make it no larger than one write may be, in its request and in its reply.
const (
	maxBatchWriteCount = 256
	maxBatchBytes      = 256 << 10
	// A larger write would delay the others in a batch, and gains nothing if the sender can make concurrent calls.
	maxBatchedWriteBytes = 16 << 10
	// maxBatchValueCount bounds the keys that the results return. No key and its value exceed kv.MaxRequestBytes.
	maxBatchValueCount = kv.MaxWriteReplyBytes/kv.MaxRequestBytes - 1
)

// WriteBatch carries writes of one group to the other cluster, once. It exists from feature version 4 on.
type WriteBatch struct {
	// Epoch and Keyspace are those of ForwardRequest.
	Epoch    Epoch         `field:"1"`
	Keyspace kv.KeyspaceID `field:"2"`
	Writes   []*kv.Request `field:"3"`
}

// WriteResults answers a WriteBatch, with one result for each write, in order.
type WriteResults struct {
	Results []WriteResult `field:"1"`
}

// WriteResult has one field set.
type WriteResult struct {
	Response *kv.Response `field:"1"`
	Error    *kv.Error    `field:"2"`
}

// GetSize returns the sum of the responses' kv.OpResult.GetSize.
func (r *WriteResults) GetSize() (size int) {
	for _, result := range r.Results {
		if result.Response != nil {
			size += result.Response.Result.GetSize()
		}
	}
	return size
}

// BatchUsage is how much of its limits a WriteBatch takes. The zero value is that of an empty one.
type BatchUsage struct {
	WriteCount, ByteCount int
	valueCount            int64
	// AllowsLargeWrites lifts maxBatchedWriteBytes, which a receiver enforces before feature version 5.
	AllowsLargeWrites bool
}

// TryAdd counts request and returns true, if it is a write that fits.
func (u *BatchUsage) TryAdd(request *kv.Request) bool {
	size := request.GetSize()
	if !request.IsWrite() || request.ID.Writer == 0 || size > maxBatchedWriteBytes && !u.AllowsLargeWrites {
		return false
	}
	next := BatchUsage{u.WriteCount + 1, u.ByteCount + size, u.valueCount + countReturnedValues(&request.Op),
		u.AllowsLargeWrites}
	if next.WriteCount > maxBatchWriteCount || next.ByteCount > maxBatchBytes || next.valueCount > maxBatchValueCount {
		return false
	}
	*u = next
	return true
}

// countReturnedValues returns the most keys that the result of op can hold, or else more than maxBatchValueCount.
func countReturnedValues(op *kv.Op) int64 {
	const unbounded = maxBatchValueCount + 1
	switch {
	case op.Txn != nil:
		var counts [2]int64
		for branch, ops := range [...][]kv.Op{op.Txn.Then, op.Txn.Else} {
			for index := range ops {
				counts[branch] += countReturnedValues(&ops[index])
			}
		}
		return max(counts[0], counts[1])
	case op.Put != nil && op.Put.ReturnPrevious:
		return 1
	case op.Delete != nil && op.Delete.ReturnPrevious && op.Delete.Keys.IsSingleKey(), op.Range != nil &&
		op.Range.Keys.IsSingleKey():
		return 1
	case op.Range != nil && op.Range.CountOnly:
		return 0
	case op.Range != nil && op.Range.Limit > 0:
		return min(op.Range.Limit, unbounded)
	case op.Range != nil, op.Delete != nil && op.Delete.ReturnPrevious:
		return unbounded
	}
	return 0
}

// Validate returns the usage of b, or an error unless it holds only valid writes of one group, within the limits.
func (b *WriteBatch) Validate() (usage BatchUsage, err error) {
	if len(b.Writes) == 0 {
		return usage, kv.NewError(kv.CodeInvalidRequest, "WriteBatch.Writes is empty")
	}
	usage.AllowsLargeWrites = true
	for index, write := range b.Writes {
		if err := write.Validate(); err != nil {
			return usage, err
		}
		if write.Group != b.Writes[0].Group || write.Timeout != 0 || !usage.TryAdd(write) {
			return usage, kv.NewError(kv.CodeInvalidRequest,
				"element %d of WriteBatch.Writes is not a write of group %q with an id and no timeout, or exceeds "+
					"the batch's limits", index, b.Writes[0].Group)
		}
	}
	return usage, nil
}
