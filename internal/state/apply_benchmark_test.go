package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// BenchmarkApplyPuts applies log entries of 100 puts to a million keys. 200 writers have 10 writes in flight each.
func BenchmarkApplyPuts(b *testing.B) {
	const keyCount, writerCount, pendingCount, entryLength = 1_000_000, 200, 10, 100
	machine, value := state.NewPrimary("source"), make([]byte, 256)
	var sequences [writerCount]kv.RequestSequence
	newPut := func(index int) state.Command {
		writer := rand.IntN(writerCount)
		sequences[writer]++
		return state.Command{Request: &kv.Request{
			ID: kv.RequestID{Writer: kv.WriterID(writer + 1), Sequence: sequences[writer]}, Group: "group",
			OldestPending: max(pendingCount, sequences[writer]) - pendingCount + 1,
			Op: kv.Op{
				Put: &kv.PutRequest{Key: fmt.Appendf(nil, "/state/%d/%d", index%10_000, index), Value: value},
			},
		}}
	}
	for _, index := range rand.Perm(keyCount) {
		machine.Apply(new(newPut(index)))
	}
	keys := machine.GetView(state.PeerState{}).Keys
	keys.Trim(keys.GetRevision())
	encoded := make([][]byte, b.N)
	for index := range encoded {
		encoded[index] = state.EncodeCommand(codec.V2, newPut(rand.IntN(keyCount)))
	}
	decoder := state.NewEntryDecoder(codec.V2)
	b.ReportAllocs()
	b.ResetTimer()
	for start := 0; start < len(encoded); start += entryLength {
		applyEntry(b, machine, decoder, encoded[start:min(start+entryLength, len(encoded))])
	}
}

func applyEntry(t testing.TB, machine *state.Machine, decoder *state.EntryDecoder, entry [][]byte) {
	defer decoder.Reset()
	commands, err := decoder.DecodeCommands(entry)
	if err != nil {
		t.Fatal(err)
	}
	for index := range machine.VisitCommands(commands) {
		if result := machine.Apply(&commands[index]); result.Error != nil {
			t.Fatal(result.Error)
		}
	}
}
