package mvcc

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestEstimateFollowsTheKeysThatAWriteCovers(t *testing.T) {
	const keyCount, largeBytes = 20_000, 1 << 20
	store := New()
	fillStore(t, store, keyCount, 8)
	putKey(t, store, []byte("large"), strings.Repeat("v", largeBytes))
	for index := range keyCount {
		putKey(t, store, append([]byte("d"), formatWideKey(index)...), "")
	}
	beforeDelete := store.GetRevision()
	deleteKeys(t, store, kv.Prefix("d"))
	all, one, large := kv.Prefix("k"), kv.KeyRange{Key: formatWideKey(0)}, kv.SingleKey("large")
	put := makePut([]byte("key"), "value")
	guard := func(keys kv.KeyRange, failure kv.RangeRequest) kv.Op {
		return kv.Op{Txn: &kv.TxnRequest{
			If: []kv.Compare{{Keys: keys}}, Then: []kv.Op{put}, Else: []kv.Op{{Range: &failure}},
		}}
	}
	for name, test := range map[string]struct {
		op            kv.Op
		expected      time.Duration
		minReplyBytes int64
	}{
		"put":                {put, putTime, 0},
		"compare and swap":   {guard(one, kv.RangeRequest{Keys: one}), putTime, 0},
		"compare of a range": {guard(all, kv.RangeRequest{Keys: one}), keyCount * scanTime, 0},
		"first key": {guard(one, kv.RangeRequest{Keys: all, Limit: 1, SortBy: kv.FieldCreateRevision}),
			keyCount * scanTime, 0},
		"count": {guard(one, kv.RangeRequest{Keys: all, CountOnly: true}), rangeTime, 0},
		"deleted keys": {guard(one, kv.RangeRequest{Keys: kv.Prefix("d"), Revision: beforeDelete, CountOnly: true}),
			keyCount * scanTime, 0},
		"range": {guard(one, kv.RangeRequest{Keys: all}),
			keyCount*(scanTime+returnTime) + getCopyTime(kv.MaxWriteReplyBytes/unlikelyByteDivisor),
			keyCount * kv.KeyValueOverheadBytes},
		"large value": {guard(one, kv.RangeRequest{Keys: large}), getCopyTime(largeBytes), largeBytes},
		"kept value":  {kv.Op{Put: &kv.PutRequest{Key: large.Key, KeepValue: true}}, getCopyTime(largeBytes), 0},
		"delete":      {kv.Op{Delete: &kv.DeleteRequest{Keys: all}}, keyCount * deleteTime, 0},
	} {
		estimate := store.EstimateWrite(&test.op)
		if estimate.ApplyTime < test.expected || estimate.ApplyTime > 2*test.expected ||
			estimate.ReplyBytes < test.minReplyBytes || estimate.ReplyBytes > 2*test.minReplyBytes+maxUnmeasuredBytes {
			t.Errorf("%s: the estimate is %+v; expected %v and %d bytes, or up to twice that", name, estimate,
				test.expected, test.minReplyBytes)
		}
	}
}

func TestEstimateOfARevocationFollowsTheLeasesKeys(t *testing.T) {
	const leaseID, keyCount = 7, 10_000
	store := New()
	for index := range keyCount {
		store.Apply([]kv.Event{{KV: kv.KeyValue{Key: formatWideKey(index), Lease: leaseID, Version: 1}}})
	}
	requireTime := func(id kv.LeaseID, expected time.Duration) {
		t.Helper()
		if actual := store.EstimateRevocation(id).ApplyTime; (actual - expected).Abs() > expected/5 {
			t.Fatalf("the estimate for lease %d is %v; expected %v, within a fifth", id, actual, expected)
		}
	}
	requireTime(leaseID, keyCount*deleteTime)
	requireTime(leaseID+1, 0)
	store.DeleteLeaseKeys(leaseID, NoEvents)
	requireTime(leaseID, 0)
}

func BenchmarkEstimateWrite(b *testing.B) {
	store := New()
	for index := range 200_000 {
		putKey(b, store, formatWideKey(index), "value")
	}
	put := makePut([]byte("key"), "value")
	guard := func(keys kv.KeyRange) kv.Op {
		return kv.Op{Txn: &kv.TxnRequest{
			If: []kv.Compare{{Keys: keys}}, Then: []kv.Op{put}, Else: []kv.Op{{Range: &kv.RangeRequest{Keys: keys}}},
		}}
	}
	for name, op := range map[string]kv.Op{
		"put": put, "compare and swap": guard(kv.KeyRange{Key: formatWideKey(7)}), "range": guard(kv.Prefix("k01")),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				store.EstimateWrite(&op)
			}
		})
	}
}
