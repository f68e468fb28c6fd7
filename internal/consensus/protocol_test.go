package consensus

import (
	"bufio"
	"bytes"
	"log/slog"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

var sampleEnvelopes = []envelope{
	{PeerHeader: peerHeader{Boot: 1, PollCount: 2, Generation: 3, AcknowledgedGeneration: 4},
		Commands: [][]byte{[]byte("a"), []byte("bc")}},
	{PeerHeader: peerHeader{Boot: 1}, ReadReply: 5, ReadIndex: 6},
	{PeerHeader: peerHeader{Boot: 1}, Message: &peerMessage{
		Type: raftpb.MsgApp, Term: 2, Index: 7, Entries: []peerEntry{{Term: 2, Data: []byte("x")}},
	}},
	{PeerHeader: peerHeader{Boot: 1}, Message: &peerMessage{Type: raftpb.MsgSnap, Term: 2, LogTerm: 1, Index: 9}},
	{PeerHeader: peerHeader{Boot: 1},
		Message: &peerMessage{Type: raftpb.MsgHeartbeat, Term: 2, Context: []byte("12345678")}},
}

func encodeFrame(format codec.Format, frame any) []byte {
	c := &connection{format: format}
	c.appendFrame(frame)
	return c.pending
}

func newReadingConnection(format codec.Format, data []byte) *connection {
	return &connection{format: format, reader: bufio.NewReader(bytes.NewReader(data))}
}

func TestEnvelopesRoundTripOnlyInTheirOwnFormat(t *testing.T) {
	for format, other := range map[codec.Format]codec.Format{codec.V1: codec.V2, codec.V2: codec.V1} {
		for _, sent := range sampleEnvelopes {
			data := encodeFrame(format, &sent)
			received, err := readEnvelope(newReadingConnection(format, data))
			if err != nil || !reflect.DeepEqual(*received, sent) {
				t.Errorf("%v: received %+v, %v; expected %+v", format, received, err, sent)
			}
			if _, err := readEnvelope(newReadingConnection(other, data)); err == nil {
				t.Errorf("%v decoded a frame of %v", other, format)
			}
		}
	}
}

func TestInvalidEnvelopesAreRefused(t *testing.T) {
	for expected, sent := range map[string]envelope{
		"no header":   {},
		"no term":     {PeerHeader: peerHeader{Boot: 1}, Message: &peerMessage{Type: raftpb.MsgApp}},
		"not part of": {PeerHeader: peerHeader{Boot: 1}, Message: &peerMessage{Type: raftpb.MsgProp, Term: 1}},
		"context of 3 bytes": {
			PeerHeader: peerHeader{Boot: 1},
			Message:    &peerMessage{Type: raftpb.MsgHeartbeatResp, Term: 1, Context: []byte("abc")},
		},
	} {
		_, err := readEnvelope(newReadingConnection(codec.V2, encodeFrame(codec.V2, &sent)))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func selectFormat(isV1 bool) codec.Format {
	if isV1 {
		return codec.V1
	}
	return codec.V2
}

// FuzzEnvelope checks that an accepted message survives conversion to Raft's type and back.
func FuzzEnvelope(f *testing.F) {
	for _, sent := range sampleEnvelopes {
		f.Add(true, codec.V1.Append(nil, &sent))
		f.Add(false, codec.V2.Append(nil, &sent))
	}
	f.Fuzz(func(t *testing.T, isV1 bool, payload []byte) {
		format := selectFormat(isV1)
		data := append(make([]byte, frameHeaderBytes), payload...)
		getByteOrder(format).PutUint32(data, uint32(len(payload)))
		received, err := readEnvelope(newReadingConnection(format, data))
		if err != nil || received.Message == nil {
			return
		}
		if converted := convertFromRaft(received.Message.convertToRaft(1, 2)); !reflect.DeepEqual(converted,
			received.Message) {
			t.Fatalf("%+v became %+v", received.Message, converted)
		}
	})
}

// FuzzHandshake checks that only a member of the cluster is welcomed.
func FuzzHandshake(f *testing.F) {
	node := &Node{logger: slog.Default(), disk: &disk.Store{}, members: newTestTable(1, 2)}
	node.reporter = newReporter(1, identity{}, newLogStorage(func() entryID { return entryID{} }), node.members)
	node.incarnations = newIncarnationTable(newTestTable(1, 2).current.Load(), time.Unix(0, 1))
	acceptor := newTransport(node, Config{Cluster: "test"})
	for _, isV1 := range []bool{true, false} {
		greeting := hello{
			Cluster: "test", Members: node.getMembers().getNames(), From: 2, To: 1, Purpose: purposePoll, Boot: 5,
			Version: version.Current, Incarnations: []incarnation{0, 1},
		}
		f.Add(isV1, append([]byte(getPreamble(selectFormat(isV1))), encodeFrame(selectFormat(isV1), &greeting)...))
	}
	f.Fuzz(func(t *testing.T, isV1 bool, data []byte) {
		c := newReadingConnection(selectFormat(isV1), data)
		var greeting hello
		if c.readPreamble() != nil || c.readFrame(&greeting, maxHandshakeBytes) != nil {
			return
		}
		if answer := acceptor.decideHandshakeResponse(greeting); answer.Refusal == "" && (greeting.Cluster != "test" ||
			greeting.From != 2 || greeting.To != 1 || greeting.Version < version.Oldest) {
			t.Fatalf("%+v was welcomed", greeting)
		}
	})
}
