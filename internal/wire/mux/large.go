package mux

import "github.com/zorvanne/cutover/kv"

// The Go runtime cannot preempt a copy, and a garbage collection that waits for one stalls the
// whole process. The functions here keep a reply of hundreds of MiB from being copied at once.

const (
	// maxCopyBytes is the size of one uninterruptible copy.
	maxCopyBytes = 256 << 10
	// keyValueOverheadBytes bounds the encoding of a kv.KeyValue, apart from its key and value.
	keyValueOverheadBytes = 56
)

// EstimateSize returns the capacity to reserve for encoding value. It is 0 unless value is a *kv.Response or a *kv.Update.
func EstimateSize(value any) (size int) {
	switch value := value.(type) {
	case *kv.Response:
		size = estimateResultSize(&value.Result)
	case *kv.Update:
		for _, batch := range value.Watches {
			for i := range batch.Events {
				size += estimatePairSize(&batch.Events[i].KV) + estimatePairSize(batch.Events[i].Previous)
			}
		}
	}
	return size
}

func estimatePairSize(pair *kv.KeyValue) int {
	if pair == nil {
		return 0
	}
	return len(pair.Key) + len(pair.Value) + keyValueOverheadBytes
}

func estimateResultSize(result *kv.OpResult) (size int) {
	var pairs []kv.KeyValue
	switch {
	case result.Range != nil:
		pairs = result.Range.KVs
	case result.Delete != nil:
		pairs = result.Delete.Previous
	case result.Txn != nil:
		for i := range result.Txn.Results {
			size += estimateResultSize(&result.Txn.Results[i])
		}
	}
	for i := range pairs {
		size += estimatePairSize(&pairs[i])
	}
	return size
}

// appendPreemptibly is append for a destination with enough capacity. The stack check at the
// start of each call is a preemption point, which a loop around append would lack.
func appendPreemptibly(destination, source []byte) []byte {
	if half := len(source) / 2; len(source) > maxCopyBytes {
		return appendPreemptibly(appendPreemptibly(destination, source[:half]), source[half:])
	}
	return append(destination, source...)
}
