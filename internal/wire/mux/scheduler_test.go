package mux

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func newTestMessage(id CallID, size int, fill byte, priority bool) Message {
	data := bytes.Repeat([]byte{fill}, size)
	return Message{Header: Header{Type: FrameReply, ID: id}, Priority: priority, payload: &data}
}

type encoderFunc func(batch []byte, frame Frame) []byte

func (f encoderFunc) AppendFrame(batch []byte, frame Frame) []byte { return f(batch, frame) }

var unlimitedHooks = ReadHooks{GetLimit: func(Header) (uint64, error) { return MaxReplyBytes, nil }}

// The assembler accepts whatever the scheduler sends, and each ID's messages arrive whole and in order.
func TestSchedulerAndAssemblerAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		incoming, expected := new(Assembler), map[CallID][][]byte{}
		encoder := encoderFunc(func(batch []byte, frame Frame) []byte {
			body, complete, err := incoming.addFrame(frame, unlimitedHooks)
			if err != nil {
				t.Fatal(err)
			}
			if complete {
				if !bytes.Equal(body.JoinBlocks(), expected[frame.ID][0]) {
					t.Fatalf("a message of call %d is corrupt or out of order", frame.ID)
				}
				expected[frame.ID] = expected[frame.ID][1:]
			}
			return append(append(batch, 0), frame.Payload...)
		})
		outgoing := scheduler{encoder: encoder}
		sendBatch := func() {
			const maxBatchBytes = batchBytes + (1+fragmentsPerBatch)*(MaxFragmentBytes+1)
			if size := len(outgoing.fillBatch(nil)); size == 0 || size > maxBatchBytes {
				t.Fatalf("a batch has %d bytes", size)
			}
		}
		sizes := rapid.SampledFrom([]int{
			0, 1, 500, MaxFragmentBytes, MaxFragmentBytes + 1, 3 * MaxFragmentBytes, 150_000,
		})
		for i := range rapid.IntRange(1, 60).Draw(t, "message count") {
			next := newTestMessage(CallID(rapid.IntRange(0, 20).Draw(t, "id")), sizes.Draw(t, "size"), byte(i), false)
			if rapid.Bool().Draw(t, "priority") {
				next.Priority, next.ID = true, CallID(100+i)
			}
			expected[next.ID] = append(expected[next.ID], bytes.Clone(next.getBytes(0)))
			outgoing.addMessage(next)
			if rapid.IntRange(0, 9).Draw(t, "send") == 9 {
				sendBatch()
			}
		}
		for !outgoing.isEmpty() {
			sendBatch()
		}
		for id, rest := range expected {
			if len(rest) > 0 || outgoing.queuedBytes != 0 {
				t.Fatalf("%d messages of call %d were lost; queuedBytes is %d", len(rest), id, outgoing.queuedBytes)
			}
		}
	})
}

func TestPriorityOvertakesBacklogAndTransfersProgress(t *testing.T) {
	var ids []CallID
	encoder := encoderFunc(func(batch []byte, frame Frame) []byte {
		ids = append(ids, frame.ID)
		return append(batch, frame.Payload...)
	})
	outgoing := scheduler{encoder: encoder}
	const largeID, priorityID = 1, 2
	outgoing.addMessage(newTestMessage(largeID, 1<<20, 0, false))
	for id := range CallID(1000) {
		outgoing.addMessage(newTestMessage(10+id, 1000, 0, false))
	}
	outgoing.fillBatch(nil)
	outgoing.addMessage(newTestMessage(priorityID, 10, 0, true))
	ids = nil
	outgoing.fillBatch(nil)
	if ids[0] != priorityID || !slices.Contains(ids, largeID) || slices.Max(ids) < 10 {
		t.Fatalf("the batch has calls %v; expected the priority message first, then both other kinds", ids)
	}
}

func TestPayloadSpansBlocks(t *testing.T) {
	expected := make([]byte, 2*BlockBytes+5)
	for i := 0; i < len(expected); i += 1009 {
		expected[i] = byte(i)
	}
	var body Payload
	remaining := len(expected)
	for fragment := range slices.Chunk(expected, MaxFragmentBytes-1) {
		remaining -= len(fragment)
		body.appendFragment(fragment, uint64(remaining))
	}
	if body.GetSize() != len(expected) || !bytes.Equal(body.JoinBlocks(), expected) {
		t.Fatalf("the payload of %d bytes differs from its fragments", body.GetSize())
	}
}

// Each 4 bytes of input describe a frame. A message must have the size that its first fragment announced.
func FuzzAssembler(f *testing.F) {
	f.Add([]byte{4, 1, 3, 2, 4, 2, 0, 9, 4, 1, 0, 3})
	f.Fuzz(func(t *testing.T, input []byte) {
		incoming, announced := new(Assembler), map[Header]int{}
		for ; len(input) >= 4; input = input[4:] {
			frame := Frame{
				Header: Header{Type: FrameType(input[0]), ID: CallID(input[1])}, Remaining: uint64(input[2]),
				Payload: make([]byte, input[3]),
			}
			if announced[frame.Header] == 0 {
				announced[frame.Header] = int(frame.Remaining) + len(frame.Payload)
			}
			body, complete, err := incoming.addFrame(frame, unlimitedHooks)
			if err != nil {
				return
			}
			if complete {
				if size := len(body.JoinBlocks()); size != announced[frame.Header] {
					t.Fatalf("message has %d bytes; expected %d", size, announced[frame.Header])
				}
				delete(announced, frame.Header)
			}
			if len(announced) > maxOpenTransfers {
				t.Fatalf("%d messages are incomplete", len(announced))
			}
		}
	})
}

func TestDroppedSessionKeepsOnlyItsStartedTransferAndItsClose(t *testing.T) {
	var completed []Header
	encoder := encoderFunc(func(batch []byte, frame Frame) []byte {
		if frame.Remaining == 0 {
			completed = append(completed, frame.Header)
		}
		return append(batch, frame.Payload...)
	})
	outgoing := scheduler{fragmentBytes: MaxFragmentBytes, encoder: encoder}
	addMessage := func(header Header, size int) Header {
		next := newTestMessage(0, size, 0, false)
		next.Header = header
		outgoing.addMessage(next)
		return header
	}
	// The first batch has one fragment, of the second transfer. The close waits behind the first.
	addMessage(Header{Type: FrameSession, Session: 1}, 3*MaxFragmentBytes)
	started := addMessage(Header{Type: FrameReply, Session: 1, ID: 1}, 3*MaxFragmentBytes)
	closing := addMessage(Header{Type: FrameClose, Session: 1}, 10)
	outgoing.fillBatch(nil)
	addMessage(Header{Type: FrameReply, Session: 1, ID: 2}, 10)
	other := addMessage(Header{Type: FrameSession, Session: 2}, 10)
	for outgoing.dropSession(1); !outgoing.isEmpty(); {
		outgoing.fillBatch(nil)
	}
	if expected := []Header{started, closing, other}; !slices.Equal(completed, expected) || outgoing.queuedBytes != 0 {
		t.Errorf("the messages are %+v with %d bytes left; expected %+v and none", completed, outgoing.queuedBytes,
			expected)
	}
}

func TestLargePriorityMessagePassesOpenTransfersAndAFullWindow(t *testing.T) {
	const priorityID, priorityBytes = 100, 3 * MaxFragmentBytes
	for _, window := range []*uploadWindow{nil, {extraMarkerCount: 2 * maxOpenTransfers, echoedAt: time.Now()}} {
		incoming, sentBytes := new(Assembler), map[bool]int{}
		outgoing := scheduler{fragmentBytes: sessionFragmentBytes, window: window}
		outgoing.encoder = encoderFunc(func(batch []byte, frame Frame) []byte {
			if _, _, err := incoming.addFrame(frame, unlimitedHooks); err != nil {
				t.Fatal(err)
			}
			sentBytes[frame.ID == priorityID] += len(frame.Payload)
			return append(batch, frame.Payload...)
		})
		for id := range CallID(2 * maxOpenTransfers) {
			outgoing.addMessage(newTestMessage(1+id, 1<<20, 0, false))
		}
		for count := 0; count < 100 && outgoing.canFillBatch(); count++ {
			outgoing.fillBatch(nil)
		}
		clear(sentBytes)
		outgoing.addMessage(newTestMessage(priorityID, priorityBytes, 0, true))
		for outgoing.canFillBatch() && sentBytes[true] < priorityBytes {
			outgoing.fillBatch(nil)
		}
		if sentBytes[true] != priorityBytes || sentBytes[false] != 0 {
			t.Errorf("sent %d bytes with priority and %d without, expected %d and 0", sentBytes[true], sentBytes[false],
				priorityBytes)
		}
	}
}
