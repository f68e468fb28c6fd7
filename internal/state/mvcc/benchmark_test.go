package mvcc

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

var benchmarkKeyCount = flag.Int("keys", 2_000_000, "number of keys in the benchmarks' stores")

// benchmarkValue makes a key and its value 500 bytes.
var benchmarkValue = make([]byte, 480)

func formatBenchmarkKey(index int) []byte {
	return fmt.Appendf(nil, "state/%05d/%08d", index/200, index)
}

func makeRandomKeys() [][]byte {
	keys := make([][]byte, 1<<20)
	for i := range keys {
		keys[i] = formatBenchmarkKey(rand.IntN(*benchmarkKeyCount))
	}
	return keys
}

func loadStore(b *testing.B) *Store {
	loader := NewLoader(2)
	var page []kv.KeyValue
	for index := range *benchmarkKeyCount {
		page = append(page, kv.KeyValue{
			Key: formatBenchmarkKey(index), Value: benchmarkValue, CreateRevision: 2, ModRevision: 2, Version: 1,
		})
		if len(page) == 2000 || index == *benchmarkKeyCount-1 {
			if err := loader.AddBase(page); err != nil {
				b.Fatal(err)
			}
			page = page[:0]
		}
	}
	return loader.Finish()
}

func applyPut(store *Store, key []byte) {
	store.Apply([]kv.Event{{KV: kv.KeyValue{Key: key, Value: benchmarkValue, Version: 1}}})
}

func BenchmarkLoad(b *testing.B) {
	for b.Loop() {
		loadStore(b)
	}
}

func BenchmarkWrite(b *testing.B) {
	store, keys := loadStore(b), makeRandomKeys()
	for name, write := range map[string]func(key []byte){
		"apply": func(key []byte) { applyPut(store, key) },
		"put": func(key []byte) {
			executeOp(b, store, kv.Op{Put: &kv.PutRequest{Key: key, Value: benchmarkValue}})
		},
		"insert": func(key []byte) { applyPut(store, fmt.Appendf(nil, "%s/%d", key, store.GetRevision())) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				write(keys[i%len(keys)])
			}
			store.Trim(store.GetRevision())
		})
	}
}

func BenchmarkRead(b *testing.B) {
	store, keys := loadStore(b), makeRandomKeys()
	for index := range 50_000 {
		lockKey := fmt.Appendf(nil, "lock/%x", rand.Uint64())
		applyPut(store, lockKey)
		if index%10_000 != 0 {
			deleteKeys(b, store, kv.KeyRange{Key: lockKey})
		}
		for _, key := range [][]byte{[]byte("frequent"), keys[index], keys[index+50_000]} {
			applyPut(store, key)
		}
	}
	for _, test := range []struct {
		name    string
		request kv.RangeRequest
	}{
		{"random key", kv.RangeRequest{}},
		{"key with 50000 versions", kv.RangeRequest{Keys: kv.SingleKey("frequent")}},
		{"lock with 50000 deleted keys",
			kv.RangeRequest{Keys: kv.Prefix("lock/"), SortBy: kv.FieldCreateRevision, Limit: 1}},
		{"100 keys and the count of all", kv.RangeRequest{Keys: kv.Prefix("state/"), Limit: 100}},
	} {
		for _, lag := range []kv.Revision{0, 100, 200_000} {
			b.Run(fmt.Sprintf("%s/lag=%d", test.name, lag), func(b *testing.B) {
				request := test.request
				for i := 0; b.Loop(); i++ {
					if test.request.Keys.Key == nil {
						request.Keys.Key = keys[i%len(keys)]
					}
					if _, err := store.Read(&kv.Op{Range: &request}, store.GetRevision()-lag, 0); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
	b.Run("scan all history", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			for after := store.GetHistoryLowerBound(); after < store.GetRevision(); {
				_, after, _ = store.ScanHistory(after, store.GetRevision(), 1<<20)
			}
		}
	})
	b.Run("scan all keys", func(b *testing.B) {
		for b.Loop() {
			for from := []byte{}; from != nil; {
				_, from, _ = store.ScanKeys(2, from, 1<<20)
			}
		}
	})
}

// BenchmarkWriteDuringTrim reports the latency of writes while Trim removes a quarter
// of the keys, or relocates the records that survive overwrites of 40% of them.
func BenchmarkWriteDuringTrim(b *testing.B) {
	for name, prepare := range map[string]func(*testing.B, *Store, [][]byte){
		"remove": func(b *testing.B, store *Store, _ [][]byte) {
			deleteKeys(b, store, kv.KeyRange{
				Key: formatBenchmarkKey(0), End: formatBenchmarkKey(*benchmarkKeyCount / 4),
			})
		},
		"relocate": func(_ *testing.B, store *Store, keys [][]byte) {
			for _, key := range keys {
				applyPut(store, key)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				store, keys := loadStore(b), makeRandomKeys()
				prepare(b, store, keys)
				measureWritesDuringTrim(b, store, keys)
			}
		})
	}
}

func measureWritesDuringTrim(b *testing.B, store *Store, keys [][]byte) {
	runtime.GC()
	var finished atomic.Bool
	start := time.Now()
	go func() {
		store.Trim(store.GetRevision())
		finished.Store(true)
	}()
	var latencies []time.Duration
	for i := 0; i == 0 || !finished.Load(); i++ {
		writeStart := time.Now()
		applyPut(store, keys[i%len(keys)])
		latencies = append(latencies, time.Since(writeStart))
		time.Sleep(50 * time.Microsecond)
	}
	b.ReportMetric(time.Since(start).Seconds(), "trim-s")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(slices.Max(latencies).Microseconds()), "max-µs")
}
