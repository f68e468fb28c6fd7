package mux

import (
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// The Go runtime cannot preempt a copy, and a garbage collection that waits for one stalls the
// whole process. The functions here keep a reply of hundreds of MiB from being copied at once.

const (
	// maxCopyBytes is the size of one uninterruptible copy.
	maxCopyBytes = 256 << 10
	// keyValueOverheadBytes bounds the encoding of a kv.KeyValue, apart from its key and value.
	keyValueOverheadBytes = 56
	// changeOverheadBytes covers the encoding of a put's replication.Change, apart from its event.
	changeOverheadBytes = 96
	// requestOverheadBytes covers the encoding of a put's kv.Request, apart from its key and value.
	requestOverheadBytes = 128
)

// EstimateSize returns the capacity to reserve for encoding value. It is 0 unless value carries keys and values.
// A buffer that grows by append instead allocates five times its final size.
func EstimateSize(value any) (size int) {
	switch value := value.(type) {
	case *kv.Response:
		size = estimateResultSize(&value.Result)
	case *kv.Request:
		if put := value.Op.Put; put != nil {
			size = len(put.Key) + len(put.Value) + requestOverheadBytes
		}
	case *kv.Update:
		for _, batch := range value.Watches {
			size += estimateEventsSize(batch.Events)
		}
	case *replication.StageSeedRequest:
		if value.Chunk != nil {
			size = EstimateSize(value.Chunk)
		}
	case *replication.SeedChunk:
		size = estimatePairsSize(value.Chunk.Base) + estimateEventsSize(value.Chunk.History)
		for i := range value.Following {
			size += EstimateSize(&value.Following[i])
		}
	case *replication.ChangeBatch:
		for i := range value.Changes {
			size += changeOverheadBytes + estimateEventsSize(value.Changes[i].Events)
		}
		for i := range value.Following {
			size += EstimateSize(&value.Following[i])
		}
	}
	return size
}

func estimateEventsSize(events []kv.Event) (size int) {
	for i := range events {
		size += estimatePairSize(&events[i].KV) + estimatePairSize(events[i].Previous)
	}
	return size
}

func estimatePairsSize(pairs []kv.KeyValue) (size int) {
	for i := range pairs {
		size += estimatePairSize(&pairs[i])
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
	return size + estimatePairsSize(pairs)
}

// appendPreemptibly is append for a destination with enough capacity. The stack check at the
// start of each call is a preemption point, which a loop around append would lack.
func appendPreemptibly(destination, source []byte) []byte {
	if half := len(source) / 2; len(source) > maxCopyBytes {
		return appendPreemptibly(appendPreemptibly(destination, source[:half]), source[half:])
	}
	return append(destination, source...)
}
