package mux

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestEstimateCoversPagesOfASeedAndOfChanges(t *testing.T) {
	pair := kv.KeyValue{
		Key: make([]byte, 30), Value: make([]byte, 500), CreateRevision: 1 << 20, ModRevision: 1 << 24, Version: 9,
	}
	events := slices.Repeat([]kv.Event{{KV: pair}}, 1000)
	chunk := &replication.SeedChunk{
		Chunk:     replication.Chunk{Base: slices.Repeat([]kv.KeyValue{pair}, 1000)},
		Following: []replication.SeedChunk{{Chunk: replication.Chunk{History: events}}},
	}
	changes := slices.Repeat([]replication.Change{{Events: events[:1]}}, 1000)
	batch := &replication.ChangeBatch{Changes: changes, Following: []replication.ChangeBatch{{Changes: changes}}}
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		for _, value := range []any{chunk, &replication.StageSeedRequest{Chunk: chunk}, batch} {
			if estimate, size := EstimateSize(value), len(format.Marshal(value)); estimate < size ||
				estimate > size*3/2 {
				t.Errorf("%v, %T: the estimate is %d bytes, and the encoding has %d", format, value, estimate, size)
			}
		}
	}
}
