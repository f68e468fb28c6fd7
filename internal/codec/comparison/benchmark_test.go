package comparison

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

type generatedMessage[P any] interface {
	*P
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

func appendVT[P any, M generatedMessage[P]](buffer []byte, message M) []byte {
	size := message.SizeVT()
	buffer = slices.Grow(buffer, size)[:size]
	_, _ = message.MarshalToSizedBufferVT(buffer) // The round trip below checks the result.
	return buffer
}

// compareCodecs encodes into a reused buffer and decodes into a new value, as the product does.
// A "bare" variant omits the conversion, as if the generated types were the domain types.
func compareCodecs[D, P any, M generatedMessage[P]](b *testing.B, name string, value *D, convertTo func(*D, *P), convertFrom func(*P, *D)) {
	convert := func() M {
		message := new(P)
		convertTo(value, message)
		return message
	}
	converted := convert()
	appendProto := func(buffer []byte, message M) []byte {
		buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, message) // The round trip below checks the result.
		return buffer
	}
	decodeAndConvert := func(unmarshal func(M, []byte) error) func([]byte) (any, error) {
		return func(data []byte) (any, error) {
			message, result := new(P), new(D)
			err := unmarshal(message, data)
			convertFrom(message, result)
			return result, err
		}
	}
	decodeBare := func(unmarshal func(M, []byte) error) func([]byte) (any, error) {
		return func(data []byte) (any, error) {
			message := new(P)
			return message, unmarshal(message, data)
		}
	}
	decodeReflective := func(format codec.Format) func([]byte) (any, error) {
		return func(data []byte) (any, error) {
			result := new(D)
			return result, format.Unmarshal(data, result)
		}
	}
	unmarshalProto := func(message M, data []byte) error { return proto.Unmarshal(data, message) }
	for _, variant := range []struct {
		name   string
		encode func([]byte) []byte
		decode func([]byte) (any, error)
	}{
		{"v1", func(buffer []byte) []byte { return codec.V1.Append(buffer, value) }, decodeReflective(codec.V1)},
		{"v2", func(buffer []byte) []byte { return codec.V2.Append(buffer, value) }, decodeReflective(codec.V2)},
		{"protobuf", func(buffer []byte) []byte { return appendProto(buffer, convert()) }, decodeAndConvert(unmarshalProto)},
		{"protobuf-bare", func(buffer []byte) []byte { return appendProto(buffer, converted) }, decodeBare(unmarshalProto)},
		{"vtprotobuf", func(buffer []byte) []byte { return appendVT(buffer, convert()) }, decodeAndConvert(M.UnmarshalVTUnsafe)},
		{"vtprotobuf-bare", func(buffer []byte) []byte { return appendVT(buffer, converted) }, decodeBare(M.UnmarshalVTUnsafe)},
	} {
		encoded := variant.encode(nil)
		decoded, err := variant.decode(encoded)
		if message, isBare := decoded.(*P); isBare {
			decoded = new(D)
			convertFrom(message, decoded.(*D))
		}
		if err != nil || !reflect.DeepEqual(decoded, value) {
			b.Fatalf("%s does not survive a round trip through %s: %v", name, variant.name, err)
		}
		b.Run(name+"/"+variant.name+"/encode", func(b *testing.B) {
			for b.Loop() {
				encoded = variant.encode(encoded[:0])
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(name+"/"+variant.name+"/decode", func(b *testing.B) {
			for b.Loop() {
				_, _ = variant.decode(encoded) // It succeeded above.
			}
		})
	}
}

// newKeyValues draws value sizes as the "state" keyspace of the main job does, without its rare 64 KiB.
func newKeyValues(count int) (pairs []kv.KeyValue) {
	random := rand.New(rand.NewPCG(1, 1))
	for range count {
		size := []int{128, 128, 128, 128, 128, 128, 512, 512, 512, 2048}[random.IntN(10)]
		pairs = append(pairs, kv.KeyValue{
			Key: fmt.Appendf(nil, "/state/%05d/%08d", random.IntN(10_000), random.IntN(1_900_000)), Value: make([]byte, size),
			CreateRevision: 1_000_000, ModRevision: 5_000_000, Version: 7,
		})
	}
	return pairs
}

func BenchmarkCodecs(b *testing.B) {
	pair, id := newKeyValues(1)[0], kv.RequestID{Writer: 1 << 63, Sequence: 900}
	pair.Value = make([]byte, 128)
	put := &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: pair.Key, Value: pair.Value}}, ID: id, OldestPending: 900, Floor: 5_000_000, Group: "group_1", GroupEpoch: 1 << 32}
	putResponse := &kv.Response{Revision: 5_000_000, Result: kv.OpResult{Put: &kv.PutResponse{}}}
	getResponse := &kv.Response{Revision: 5_000_000, Result: kv.OpResult{Range: &kv.RangeResponse{KVs: []kv.KeyValue{pair}, Count: 1}}}
	batch := &replication.ChangeBatch{SeedID: 1}
	for _, pair := range newKeyValues(24) { // 3 ms of writes at the planned load
		batch.Changes = append(batch.Changes, replication.Change{
			Position: replication.Position{Sequence: 6_000_000, Revision: 5_000_000}, Epoch: 2, Digest: 1 << 63,
			Events: []kv.Event{{KV: pair}}, Reply: &replication.Reply{ID: id, OldestPending: 900, Response: putResponse},
		})
	}
	update := &kv.Update{Watches: []kv.WatchEvents{{ID: 9, Events: []kv.Event{{KV: pair}}}}, Progress: 5_000_000}
	chunk := &replication.SeedChunk{Chunk: replication.Chunk{Base: newKeyValues(2200)}, Next: replication.SeedCursor{ChunkIndex: 9, Key: pair.Key}}

	compareCodecs(b, "put-request", put, convertToKvRequest, convertFromKvRequest)
	compareCodecs(b, "put-response", putResponse, convertToKvResponse, convertFromKvResponse)
	compareCodecs(b, "get-response", getResponse, convertToKvResponse, convertFromKvResponse)
	compareCodecs(b, "log-command", &state.Command{Token: 1 << 63, Request: put, Version: 2}, convertToStateCommand, convertFromStateCommand)
	compareCodecs(b, "watch-update", update, convertToKvUpdate, convertFromKvUpdate)
	compareCodecs(b, "change-batch", batch, convertToReplicationChangeBatch, convertFromReplicationChangeBatch)
	compareCodecs(b, "seed-chunk", chunk, convertToReplicationSeedChunk, convertFromReplicationSeedChunk)
}
