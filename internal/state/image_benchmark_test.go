package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// BenchmarkSeedStages reports what each stage of a seed's copy costs a page, for a million keys that were written in
// random order.
func BenchmarkSeedStages(b *testing.B) {
	machine, value := state.NewPrimary("source"), make([]byte, 480)
	for sequence, index := range rand.Perm(1_000_000) {
		id := kv.RequestID{Writer: 1, Sequence: kv.RequestSequence(sequence + 1)}
		machine.Apply(&state.Command{Request: &kv.Request{
			ID: id, OldestPending: id.Sequence, Op: kv.Op{
				Put: &kv.PutRequest{Key: fmt.Appendf(nil, "/state/%d/%d", index%10_000, index), Value: value},
			},
		}})
	}
	keys := machine.GetView(state.PeerState{}).Keys
	keys.Trim(keys.GetRevision())
	image, totals, pageCount := machine.Capture(), map[string]time.Duration{}, 0
	measureStage := func(name string, stage func() error) {
		startedAt := time.Now()
		if err := stage(); err != nil {
			b.Fatal(err)
		}
		totals[name] += time.Since(startedAt)
	}
	var buffer []byte
	for b.Loop() {
		loader := state.NewLoader("target", &image.Header, image.Local)
		for chunk := (&replication.SeedChunk{}); !chunk.Last; pageCount++ {
			var decoded replication.SeedChunk
			measureStage("read", func() (err error) { chunk, err = image.ReadChunk(chunk.Next); return err })
			measureStage("encode", func() error { buffer = codec.V1.Append(buffer[:0], chunk); return nil })
			measureStage("decode", func() error { return codec.V1.Unmarshal(buffer, &decoded) })
			measureStage("load", func() error { return loader.Add(&decoded.Chunk) })
		}
		measureStage("finish", func() error { _, err := loader.Finish(); return err })
	}
	for name, total := range totals {
		b.ReportMetric(total.Seconds()*1000/float64(pageCount), name+"-ms/page")
	}
}
