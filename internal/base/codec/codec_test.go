package codec_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

var formats = []codec.Format{codec.V1, codec.V2}

type leaf struct {
	Flag bool   `field:"1"`
	Text string `field:"2"`
}

type allKinds struct {
	Flag     bool      `field:"1"`
	Int8     int8      `field:"2"`
	Int16    int16     `field:"3"`
	Int32    int32     `field:"4"`
	Int      int       `field:"5"`
	Uint8    uint8     `field:"6"`
	Uint16   uint16    `field:"7"`
	Uint32   uint32    `field:"8"`
	Uint64   uint64    `field:"9"`
	Float    float64   `field:"10"`
	Text     string    `field:"11"`
	Bytes    []byte    `field:"12"`
	Leaf     leaf      `field:"13"`
	Optional *leaf     `field:"14"`
	Flags    []bool    `field:"15"`
	Int16s   []int16   `field:"16"`
	Uint64s  []uint64  `field:"17"`
	Floats   []float64 `field:"18"`
	Texts    []string  `field:"19"`
	Blobs    [][]byte  `field:"20"`
	Leaves   []leaf    `field:"21"`
	Marker   *struct{} `field:"22"`
}

type tree struct {
	Children []tree  `field:"1"`
	Next     *tree   `field:"2"`
	Pointers []*leaf `field:"3"`
}

func checkRoundTrip[T any](t interface{ Fatalf(string, ...any) }, format codec.Format, expected *T) {
	prefix := []byte("prefix")
	encoded := format.Append(prefix, expected)
	var actual T
	if err := format.Unmarshal(bytes.TrimPrefix(encoded, prefix), &actual); err != nil {
		t.Fatalf("%s: %v", format, err)
	}
	if difference := cmp.Diff(expected, &actual, cmpopts.EquateEmpty(), cmpopts.EquateNaNs()); difference != "" {
		t.Fatalf("%s round trip differs (-expected +actual):\n%s", format, difference)
	}
}

func checkRandomRoundTrips[T any](t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Make[T]().Draw(t, "value")
		for _, format := range formats {
			checkRoundTrip(t, format, &value)
		}
	})
}

func TestRoundTrip(t *testing.T) {
	t.Run("all kinds", checkRandomRoundTrips[allKinds])
	t.Run("update", checkRandomRoundTrips[kv.Update])
	t.Run("status", checkRandomRoundTrips[replication.Status])
	for _, format := range formats {
		checkRoundTrip(t, format, &tree{Children: []tree{{}, {Next: &tree{}}}, Pointers: []*leaf{{}, {Text: "a"}}})
		checkRoundTrip(t, format, &allKinds{
			Leaf: leaf{Text: strings.Repeat("0123456", 100_000)}, Uint64s: make([]uint64, 200),
		})
		checkRoundTrip(t, format, &replication.Empty{})
		checkRoundTrip(t, format, newChangeBatch(3))
	}
}

func TestV1MatchesProtobuf(t *testing.T) {
	expected, err := proto.Marshal(&mvccpb.Event{
		Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: bytes.Repeat([]byte("k"), 300), CreateRevision: -5},
	})
	if err != nil {
		t.Fatal(err)
	}
	type keyValue struct {
		Key            []byte `field:"1"`
		CreateRevision int64  `field:"2"`
	}
	event := struct {
		Type uint8    `field:"1"`
		KV   keyValue `field:"2"`
	}{1, keyValue{bytes.Repeat([]byte("k"), 300), -5}}
	if actual := codec.V1.Append(nil, &event); !bytes.Equal(actual, expected) {
		t.Fatalf("encoding = %x, expected %x", actual, expected)
	}
}

func TestV2Encoding(t *testing.T) {
	actual := codec.V2.Append(nil, &kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: []byte("k"), ModRevision: 3}})
	if expected := []byte{0xf7, 1 << 2, 1, 2<<2 | 2, 1<<2 | 1, 1, 'k', 4 << 2, 6, 0, 0}; !bytes.Equal(actual,
		expected) {
		t.Fatalf("encoding = %x, expected %x", actual, expected)
	}
}

func TestUnmarshalAcceptsOlderSchemaAndOverwritesTarget(t *testing.T) {
	older := struct {
		Flag bool `field:"1"`
		Int8 int8 `field:"2"`
	}{true, -3}
	for _, format := range formats {
		actual := allKinds{Text: "stale"}
		if err := format.Unmarshal(format.Append(nil, &older), &actual); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(actual, allKinds{Flag: true, Int8: -3}) {
			t.Fatalf("%s: decoded %+v", format, actual)
		}
	}
}

func TestAppendToDecodedBytesLeavesInputIntact(t *testing.T) {
	for _, format := range formats {
		input := format.Append(nil, &kv.KeyRange{Key: []byte("a"), End: []byte("b")})
		original := bytes.Clone(input)
		var keys kv.KeyRange
		if err := format.Unmarshal(input, &keys); err != nil {
			t.Fatal(err)
		}
		keys.Key = append(keys.Key, 0xff)
		if !bytes.Equal(input, original) {
			t.Fatalf("%s: input changed to %x", format, input)
		}
	}
}

func TestUnmarshalRejectsMalformedInput(t *testing.T) {
	deep := &tree{}
	for range codec.MaxDepth {
		deep = &tree{Next: deep}
	}
	wide := struct {
		Children []struct{} `field:"1"`
	}{make([]struct{}, 1<<20)}
	type largeElements struct {
		Children []replication.Status `field:"1"`
	}
	for _, format := range formats {
		text := format.Append(nil, &leaf{Text: "text"})
		for _, test := range []struct {
			input    []byte
			target   any
			expected string
		}{
			{format.Append(nil, deep), &tree{}, "nesting depth"},
			{format.Append(nil, &wide), &largeElements{}, "expands"},
			{text[:len(text)-2], &leaf{}, "remaining bytes"},
			{format.Append(nil, &struct {
				A int `field:"1"`
			}{128}), &struct {
				A int8 `field:"1"`
			}{}, "overflows"},
			{append(bytes.Clone(text[:len(text)-len("text")-int(format)]), bytes.Repeat([]byte{0xff}, 11)...), &leaf{},
				"varint"},
		} {
			err := format.Unmarshal(test.input, test.target)
			if !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s: error = %v, expected %q", format, err, test.expected)
			}
		}
	}
}

func TestNestedCountsCannotMultiplyAllocation(t *testing.T) {
	tagged, bitmap := []byte{0xf7}, []byte{}
	for range codec.MaxDepth {
		tagged = binary.AppendUvarint(append(tagged, 1<<2|3), 100_000<<2|2)
		bitmap = binary.AppendUvarint(append(bitmap, 1), 100_000)
	}
	for _, input := range [][]byte{tagged, bitmap} {
		input = append(input, make([]byte, 100_000)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := codec.V2.Unmarshal(input, &tree{})
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "expands") ||
			allocated > 32<<20 {
			t.Fatalf("allocated %d bytes with error %v", allocated, err)
		}
	}
}

func TestUnsupportedTypesPanic(t *testing.T) {
	type withField[T any] struct {
		A T `field:"1"`
	}
	for _, test := range []struct {
		message  any
		expected string
	}{
		{leaf{}, "non-nil pointer"},
		{(*leaf)(nil), "non-nil pointer"},
		{&withField[map[int]int]{}, "unsupported type"},
		{&withField[time.Time]{}, "only unexported fields"},
		{&withField[[][]int]{}, "slice of slices"},
		{&struct{ A int }{}, "needs a tag"},
		{&struct {
			A int `field:"64"`
		}{}, "needs a tag"},
		{&struct {
			A, B int `field:"1"`
		}{}, "both have number 1"},
	} {
		func() {
			defer func() {
				if message, _ := recover().(string); !strings.Contains(message, test.expected) {
					t.Errorf("Append(%T) panicked with %q, expected %q", test.message, message, test.expected)
				}
			}()
			codec.V2.Append(nil, test.message)
		}()
	}
}

func TestFormatText(t *testing.T) {
	for _, expected := range formats {
		text, _ := expected.MarshalText()
		var actual codec.Format
		if err := actual.UnmarshalText(text); err != nil || actual != expected {
			t.Errorf("UnmarshalText(%q) = %s, %v", text, actual, err)
		}
	}
	if _, err := codec.ParseFormat("v3"); err == nil {
		t.Error("ParseFormat accepted v3")
	}
}

// checkReencoding checks that any input that decodes has a value that survives a round trip.
func checkReencoding[T any](t *testing.T, format codec.Format, input []byte) {
	var value T
	if format.Unmarshal(input, &value) == nil {
		checkRoundTrip(t, format, &value)
	}
}

func fuzzFormat(f *testing.F, format codec.Format) {
	f.Add(format.Append(nil, newChangeBatch(1)))
	f.Add(format.Append(nil, &allKinds{
		Int8: -1, Floats: []float64{1}, Int16s: []int16{-300}, Leaves: []leaf{{Flag: true}},
	}))
	f.Add(format.Append(nil, &kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{{Txn: &kv.TxnRequest{}}}}}}))
	f.Add([]byte{0b11, 1, 0b1001, 1, 'k', 6})
	f.Fuzz(func(t *testing.T, input []byte) {
		checkReencoding[replication.ChangeBatch](t, format, input)
		checkReencoding[allKinds](t, format, input)
		checkReencoding[kv.Request](t, format, input)
		checkReencoding[fewKinds](t, format, input)
	})
}

func FuzzUnmarshalV1(f *testing.F) { fuzzFormat(f, codec.V1) }
func FuzzUnmarshalV2(f *testing.F) { fuzzFormat(f, codec.V2) }

func TestMarshalResultSurvivesLaterCalls(t *testing.T) {
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		// The second size exceeds the largest reused buffer.
		for _, size := range []int{10, 9 << 20} {
			first := &kv.KeyValue{Value: bytes.Repeat([]byte{1}, size)}
			encoded := format.Marshal(first)
			format.Marshal(&kv.KeyValue{Value: bytes.Repeat([]byte{2}, size)})
			if !bytes.Equal(encoded, format.Append(nil, first)) {
				t.Errorf("%v: Marshal and Append differ for a value of %d bytes", format, size)
			}
		}
	}
}

func TestDecodedExpectedLeaseHasNoUncountedBytes(t *testing.T) {
	sent := struct {
		ExpectedLease *kv.Lease `field:"22"`
	}{&kv.Lease{ID: 7, GrantID: 9, Keys: [][]byte{make([]byte, 1<<20)}}}
	for _, format := range formats {
		var request kv.Request
		if err := format.Unmarshal(format.Marshal(&sent), &request); err != nil {
			t.Fatal(err)
		}
		if lease := request.ExpectedLease; lease.ID != 7 || lease.GrantID != 9 {
			t.Errorf("%v: decoded lease %d with grant %d, expected 7 and 9", format, lease.ID, lease.GrantID)
		}
		if size := len(format.Marshal(&request)); size > request.GetSize()+64 {
			t.Errorf("%v: the request encodes to %d bytes, but GetSize returns %d", format, size, request.GetSize())
		}
	}
}
