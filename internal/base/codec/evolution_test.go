package codec_test

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

type textLeaf struct {
	Text string `field:"2"`
}

// fewKinds is allKinds as another build declares it: with most fields missing, and in another order.
type fewKinds struct {
	Leaves []textLeaf `field:"21"`
	Int    int        `field:"5"`
	Bytes  []byte     `field:"12"`
}

func TestUnmarshalSkipsUnknownFields(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Make[allKinds]().Draw(t, "value")
		expected := fewKinds{Int: value.Int, Bytes: value.Bytes}
		for _, element := range value.Leaves {
			expected.Leaves = append(expected.Leaves, textLeaf{element.Text})
		}
		for _, format := range formats {
			var actual fewKinds
			testsupport.RequireNoError(t, format.Unmarshal(format.Marshal(&value), &actual))
			if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
				t.Fatalf("%s (-expected +actual):\n%s", format, difference)
			}
		}
	})
}

func TestV1RefusesEveryV2Message(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Make[allKinds]().Draw(t, "value")
		if err := codec.V1.Unmarshal(codec.V2.Marshal(&value), &allKinds{}); !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
	})
}

func TestV2LimitsTheDepthOfUnknownFields(t *testing.T) {
	deep := &tree{}
	for range codec.MaxDepth {
		deep = &tree{Next: deep}
	}
	if err := codec.V2.Unmarshal(codec.V2.Marshal(deep), &struct{}{}); !errors.Is(err, codec.ErrMalformed) {
		t.Fatalf("error = %v, expected ErrMalformed", err)
	}
}

func TestV2ReadsBitmapRecords(t *testing.T) {
	var actual kv.Event
	testsupport.RequireNoError(t, codec.V2.Unmarshal([]byte{0b11, 1, 0b1001, 1, 'k', 6}, &actual))
	if difference := cmp.Diff(kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: []byte("k"), ModRevision: 3}},
		actual); difference != "" {
		t.Fatalf("(-expected +actual):\n%s", difference)
	}
}
