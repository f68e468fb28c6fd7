package grpcserver

import (
	"bufio"
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

// fillMessage sets about two thirds of the fields of message, down to maxDepth levels.
func fillMessage(random *rand.Rand, message protoreflect.Message, maxDepth int) {
	newValue := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		switch field.Kind() {
		case protoreflect.MessageKind:
			fillMessage(random, empty.Message(), maxDepth-1)
			return empty
		case protoreflect.BytesKind:
			return protoreflect.ValueOf(bytes.Repeat([]byte{byte(random.Int())}, random.IntN(3*base64ChunkBytes)))
		case protoreflect.StringKind:
			return protoreflect.ValueOf(strings.Repeat("\"\\\n<é{}", random.IntN(3)))
		case protoreflect.EnumKind:
			return protoreflect.ValueOf(protoreflect.EnumNumber(random.IntN(6) - 1))
		case protoreflect.BoolKind:
			return protoreflect.ValueOf(true)
		}
		return protoreflect.ValueOf(reflect.ValueOf(random.Uint64()).Convert(reflect.TypeOf(empty.Interface())).
			Interface())
	}
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case maxDepth == 0 || random.IntN(3) == 0:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() == 0 || random.IntN(2) == 0; {
				list.Append(newValue(field, list.NewElement()))
			}
		default:
			message.Set(field, newValue(field, message.NewField(field)))
		}
	}
}

func TestJSONOfEachReplyEqualsThatOfProtojson(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sample := range []proto.Message{&pb.RangeRequest{}, &v3lockpb.LockRequest{}, &v3electionpb.LeaderKey{}} {
		messages := sample.ProtoReflect().Descriptor().ParentFile().Messages()
		for index := range 50 * messages.Len() {
			descriptor := messages.Get(index % messages.Len())
			if !strings.HasSuffix(string(descriptor.Name()), "Response") {
				continue
			}
			message := dynamicpb.NewMessage(descriptor)
			fillMessage(random, message, 6)
			encoded, err := proto.Marshal(message)
			testsupport.RequireNoError(t, err)
			expected, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
			testsupport.RequireNoError(t, err)

			var actual bytes.Buffer
			output := bufio.NewWriterSize(&actual, 16+random.IntN(4096))
			testsupport.RequireNoError(t, writeJSON(output, encoded, descriptor))
			testsupport.RequireNoError(t, output.Flush())
			var actualValue, expectedValue any
			testsupport.RequireNoError(t, json.Unmarshal(actual.Bytes(), &actualValue))
			testsupport.RequireNoError(t, json.Unmarshal(expected, &expectedValue))
			if !reflect.DeepEqual(actualValue, expectedValue) {
				t.Fatalf("%s gave %s; expected %s", descriptor.Name(), &actual, expected)
			}
		}
	}
}

func TestJSONScannerIgnoresBracketsInStrings(t *testing.T) {
	var scanner jsonScanner
	for _, character := range []byte(`]]{"a\\":[{"}}\"]]":[{"[[[":1}]}],"b":[]}`) {
		scanner.measurePart([]byte{character})
	}
	if scanner.depth != 0 || scanner.maxDepth != 5 {
		t.Fatalf("the scanner ends at %+v; expected a depth of 0 after one of 5", scanner)
	}
}
