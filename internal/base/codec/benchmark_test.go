package codec_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func newEvent() kv.Event {
	return kv.Event{KV: kv.KeyValue{
		Key: bytes.Repeat([]byte("k"), 40), Value: bytes.Repeat([]byte("v"), 256),
		CreateRevision: 1_000_000, ModRevision: 5_000_000, Version: 7,
	}}
}

func newChangeBatch(changeCount int) *replication.ChangeBatch {
	batch := &replication.ChangeBatch{SeedID: 1}
	for range changeCount {
		batch.Changes = append(batch.Changes, replication.Change{
			Position: replication.Position{Sequence: 6_000_000, Revision: 5_000_000},
			Epoch:    2, Digest: 1 << 63, Events: []kv.Event{newEvent()},
			Reply: &replication.Reply{
				ID:       kv.RequestID{Writer: 1 << 63, Sequence: 900},
				Response: &kv.Response{Revision: 5_000_000, Result: kv.OpResult{Put: &kv.PutResponse{}}},
			},
		})
	}
	return batch
}

func BenchmarkCodec(b *testing.B) {
	event := newEvent()
	for _, message := range []struct {
		name  string
		value any
	}{
		{"put", &kv.Request{
			Op: kv.Op{Put: &kv.PutRequest{Key: event.KV.Key, Value: event.KV.Value}},
			ID: kv.RequestID{Writer: 1 << 63, Sequence: 900}, OldestPending: 900, Floor: 5_000_000, Group: "group_1",
			GroupEpoch: 1 << 32,
		}},
		{"update", &kv.Update{Watches: []kv.WatchEvents{{ID: 9, Events: []kv.Event{event}}}, Progress: 5_000_000}},
		{"changes100", newChangeBatch(100)},
		{"changes1000", newChangeBatch(1000)},
	} {
		for _, format := range formats {
			encoded := format.Append(nil, message.value)
			b.Run(message.name+"/"+format.String()+"/append", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					encoded = format.Append(encoded[:0], message.value)
				}
				b.ReportMetric(float64(len(encoded)), "bytes")
			})
			b.Run(message.name+"/"+format.String()+"/unmarshal", func(b *testing.B) {
				b.ReportAllocs()
				target := reflect.New(reflect.TypeOf(message.value).Elem()).Interface()
				for b.Loop() {
					if err := format.Unmarshal(encoded, target); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
