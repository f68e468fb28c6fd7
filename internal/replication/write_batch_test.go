package replication

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func isInvalid(err error) bool {
	return err != nil && kv.ConvertError(err).Code == kv.CodeInvalidRequest
}

func TestWriteBatchIsBoundedInItsRequestAndItsReply(t *testing.T) {
	newPut := func(valueBytes int) kv.Op {
		return kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}}
	}
	newWrite := func(op kv.Op) *kv.Request { return &kv.Request{ID: kv.RequestID{Writer: 1, Sequence: 1}, Op: op} }
	newTxn := func(read kv.RangeRequest) *kv.Request {
		return newWrite(kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{newPut(0)}, Else: []kv.Op{{Range: &read}}}})
	}
	for name, test := range map[string]struct {
		write    *kv.Request
		maxCount int
	}{
		"small puts":       {newWrite(newPut(100)), 256},
		"medium puts":      {newWrite(newPut(10 << 10)), 25},
		"large puts":       {newWrite(newPut(16 << 10)), 15},
		"an oversized put": {newWrite(newPut(256 << 10)), 0},
		"reads of one key": {newTxn(kv.RangeRequest{Keys: kv.SingleKey("key")}), 20},
		"limited ranges":   {newTxn(kv.RangeRequest{Keys: kv.Prefix("key"), Limit: 5}), 4},
		"counts":           {newTxn(kv.RangeRequest{Keys: kv.Prefix("key"), CountOnly: true}), 256},
		"a whole range":    {newTxn(kv.RangeRequest{Keys: kv.Prefix("key")}), 0},
		"deleted values": {
			newWrite(kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("key"), ReturnPrevious: true}}), 0,
		},
		"a read":       {newWrite(kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}), 0},
		"no id":        {&kv.Request{Op: newPut(0)}, 0},
		"no operation": {newWrite(kv.Op{}), 0},
	} {
		for _, count := range []int{test.maxCount, test.maxCount + 1} {
			_, err := (&WriteBatch{Writes: slices.Repeat([]*kv.Request{test.write}, count)}).Validate()
			if isValid := count > 0 && count <= test.maxCount; isValid && err != nil || !isValid && !isInvalid(err) {
				t.Errorf("%s: a batch of %d has the error %v, and the most allowed are %d", name, count, err,
					test.maxCount)
			}
		}
	}
	if (&BatchUsage{}).TryAdd(newWrite(newPut(16 << 10))) {
		t.Error("a relay's batch takes a put of 16 KiB, which a receiver before feature version 5 refuses")
	}
	other := newWrite(newPut(0))
	other.Group = "other"
	if _, err := (&WriteBatch{Writes: []*kv.Request{newWrite(newPut(0)), other}}).Validate(); !isInvalid(err) {
		t.Errorf("a batch of two groups has the error %v", err)
	}
}
