package mux

import (
	"bytes"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

// blockBytes is the most that the read loop allocates at once for a fragmented message.
const blockBytes = 4 << 20

// payload is the body of a received message. Nothing reuses its memory, so decoded values may alias it.
type payload struct {
	// fullBlocks precede lastBlock.
	fullBlocks [][]byte
	lastBlock  []byte
	// discardedBytes is the size of a message that was not admitted, and so has no blocks.
	discardedBytes int
	isDiscarded    bool
}

func (p *payload) getSize() int {
	return len(p.fullBlocks)*blockBytes + len(p.lastBlock) + p.discardedBytes
}

// joinBlocks returns the payload as one slice. It may copy, so it does not run in the read loop.
func (p *payload) joinBlocks() []byte {
	if len(p.fullBlocks) == 0 {
		return p.lastBlock
	}
	joined := make([]byte, 0, p.getSize())
	for _, block := range p.fullBlocks {
		joined = appendPreemptibly(joined, block)
	}
	return appendPreemptibly(joined, p.lastBlock)
}

// appendFragment copies data, which is followed by remaining more bytes.
func (p *payload) appendFragment(data []byte, remaining uint64) {
	if p.isDiscarded {
		p.discardedBytes += len(data)
		return
	}
	for len(data) > 0 {
		if len(p.lastBlock) == cap(p.lastBlock) {
			if p.lastBlock != nil {
				p.fullBlocks = append(p.fullBlocks, p.lastBlock)
			}
			p.lastBlock = make([]byte, 0, min(uint64(len(data))+remaining, blockBytes))
		}
		size := min(len(data), cap(p.lastBlock)-len(p.lastBlock))
		p.lastBlock, data = append(p.lastBlock, data[:size]...), data[size:]
	}
}

type partialMessage struct {
	payload   payload
	remaining uint64
	// account has a transfer for the message, or is nil.
	account *budget.Account
}

// assembler joins the fragments of incoming messages.
type assembler struct {
	// getLimit returns the largest size of a message, or an error if header is not acceptable.
	getLimit func(header Header) (uint64, error)
	partial  map[Header]*partialMessage
	// account is set once a server's connection is open. It is charged for each message; see admitMessage.
	account *budget.Account
}

// addFrame returns the payload of frame's message, and whether that is now complete.
// It refuses an oversized message at its first fragment.
func (a *assembler) addFrame(frame Frame) (payload, bool, error) {
	size := uint64(len(frame.Payload))
	if size > MaxFragmentBytes || frame.Remaining > maxReplyBytes {
		return payload{}, false, NewMalformedError("fragment has %d bytes and announces %d more", size, frame.Remaining)
	}
	var current *partialMessage
	if len(a.partial) > 0 {
		current = a.partial[frame.Header]
	}
	if current == nil {
		limit, err := a.getLimit(frame.Header)
		switch {
		case err != nil:
			return payload{}, false, err
		case size+frame.Remaining > limit:
			return payload{}, false, newTooLargeError("message", size+frame.Remaining, limit)
		case frame.Remaining == 0:
			if !admitMessage(a.account, frame.Header, int(size)) {
				return payload{isDiscarded: true, discardedBytes: int(size)}, true, nil
			}
			return payload{lastBlock: bytes.Clone(frame.Payload)}, true, nil
		case len(a.partial) == maxOpenTransfers:
			return payload{}, false, NewMalformedError("more than %d fragmented messages interleave", maxOpenTransfers)
		case a.partial == nil:
			a.partial = map[Header]*partialMessage{}
		}
		current = &partialMessage{remaining: size + frame.Remaining}
		current.payload.isDiscarded = !admitMessage(a.account, frame.Header, int(current.remaining))
		if a.partial[frame.Header] = current; a.account != nil {
			current.account = a.account
			a.account.BeginTransfer()
		}
	}
	if size+frame.Remaining != current.remaining {
		return payload{}, false, NewMalformedError("call %d continues with %d bytes; expected %d", frame.ID, size+frame.Remaining, current.remaining)
	}
	current.payload.appendFragment(frame.Payload, frame.Remaining)
	if current.account != nil {
		if current.account.RecordProgress(int(size)); frame.Remaining == 0 {
			current.account.EndTransfer()
		}
	}
	if current.remaining = frame.Remaining; current.remaining > 0 {
		return payload{}, false, nil
	}
	delete(a.partial, frame.Header)
	return current.payload, true, nil
}

// readMessage returns the next complete message of transport. It calls onFrame, if set, for each frame.
func (a *assembler) readMessage(transport Transport, onFrame func(Frame)) (Header, payload, error) {
	for {
		frame, err := transport.ReadFrame()
		if err != nil {
			return Header{}, payload{}, err
		}
		if onFrame != nil {
			onFrame(frame)
		}
		if body, complete, err := a.addFrame(frame); complete || err != nil {
			return frame.Header, body, err
		}
	}
}
