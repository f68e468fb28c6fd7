package state_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// applyDecoded returns the results of commands once decoder has cleared them.
func (c *testCluster) applyDecoded(
	decoder *state.EntryDecoder, format codec.Format, commands ...state.Command,
) (results []state.Result) {
	var entry [][]byte
	for _, command := range commands {
		entry = append(entry, state.EncodeCommand(format, command))
	}
	defer decoder.Reset()
	decoded, err := decoder.DecodeCommands(entry)
	requireEqual(c.t, "the error of DecodeCommands", err, nil)
	for index := range c.VisitCommands(decoded) {
		results = append(results, c.Apply(&decoded[index]))
	}
	return results
}

func (c *testCluster) encodeImage() (encoded []byte) {
	image := c.Capture()
	defer image.Release()
	for chunk := (&replication.SeedChunk{}); !chunk.Last; encoded = codec.V2.Append(encoded, chunk) {
		var err error
		chunk, err = image.ReadChunk(chunk.Next)
		requireEqual(c.t, "the error of ReadChunk", err, nil)
	}
	return encoded
}

func TestMachineKeepsNothingThatTheEntryDecoderReuses(t *testing.T) {
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		actual, expected := newLargeSite(t, math.MaxInt64), newLargeSite(t, math.MaxInt64)
		decoder, random := state.NewEntryDecoder(format), rand.New(rand.NewPCG(1, 2))
		// The longest entries exceed the decoder's blocks.
		for commandCount := 1; commandCount < 5000; commandCount *= 2 {
			commands := []state.Command{expected.newWrite(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
				{Range: &kv.RangeRequest{Keys: kv.Prefix("key")}}, {Put: &kv.PutRequest{Key: []byte("a")}},
			}}}})}
			for range commandCount {
				commands = append(commands, expected.newRandomCommand(random))
			}
			for index, result := range actual.source.applyDecoded(decoder, format, commands...) {
				expectedResult := expected.source.Apply(&commands[index])
				if !reflect.DeepEqual(result, expectedResult) {
					t.Fatalf("%v: the result is %+v, expected %+v", format, result, expectedResult)
				}
			}
			request := &replication.ReadChangesRequest{SeedID: 2, After: actual.target.getView().Position.Sequence}
			batch, err := actual.source.getView().ReadChanges(request, math.MaxInt32)
			requireEqual(t, "the error of ReadChanges", err, nil)
			actual.target.applyDecoded(decoder, format, state.Command{Mirror: batch})
			expected.target.requireApply(state.Command{Mirror: batch})
		}
		requireEqual(t, "whether the sources are equal",
			bytes.Equal(actual.source.encodeImage(), expected.source.encodeImage()), true)
		requireEqual(t, "whether the targets are equal",
			bytes.Equal(actual.target.encodeImage(), expected.target.encodeImage()), true)
	}
}

func TestRetainedPutAllocatesOnlyItsResponseAndItsRecordedReply(t *testing.T) {
	const putCount, maxAllocationCount = 1000, 4
	s, decoder := newLargeSite(t, math.MaxInt64), state.NewEntryDecoder(codec.V2)
	var entries [2][][]byte
	for index := range 2 * putCount {
		command := s.newPut("key", "value")
		command.Request.OldestPending = command.Request.ID.Sequence
		entries[index/putCount] = append(entries[index/putCount], state.EncodeCommand(codec.V2, command))
	}
	remaining := entries[:]
	allocationCount := testing.AllocsPerRun(1, func() {
		applyEntry(t, s.source.Machine, decoder, remaining[0])
		remaining = remaining[1:]
	})
	// The race detector makes pools drop a quarter of their elements.
	if perPut := int(allocationCount) / putCount; perPut > maxAllocationCount {
		t.Errorf("a put allocates %d objects, expected at most %d", perPut, maxAllocationCount)
	}
}
