package mux

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// A queued message is charged for its size, so its buffer must not be much larger.
func TestPayloadCapacityFollowsSize(t *testing.T) {
	for range 3 {
		for size := 0; size <= 2*maxPooledBytes; size += 1 + size/3 {
			payload := acquirePayload(size)
			if capacity := cap(*payload); capacity < size || capacity > max(4*size, 2<<smallPayloadBits) {
				t.Fatalf("acquirePayload(%d) has capacity %d", size, capacity)
			}
			releasePayload(payload)
		}
	}
}

// The estimate of a seed's page is a little over 1 MiB, and its encoding a little under.
func TestPageOfASeedIsNotCopiedInTheQueue(t *testing.T) {
	pair := kv.KeyValue{Key: make([]byte, 20), Value: make([]byte, 480)}
	for pairCount := 100; pairCount < 8000; pairCount += 50 {
		chunk := &replication.SeedChunk{Chunk: replication.Chunk{Base: slices.Repeat([]kv.KeyValue{pair}, pairCount)}}
		message := EncodeMessage(codec.V2, Header{}, chunk)
		encoded := message.payload
		if message.trimPayload(); message.payload != encoded {
			t.Fatalf("a page of %d bytes in a buffer of %d was copied", message.GetSize(), cap(*encoded))
		}
	}
}
