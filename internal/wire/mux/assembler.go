package mux

import "bytes"

// BlockBytes is the most that the read loop allocates at once for a fragmented message.
const BlockBytes = 4 << 20

// Payload is the body of a received message. Only Recycle reuses its memory, so decoded values may alias it.
type Payload struct {
	// fullBlocks precede lastBlock.
	fullBlocks [][]byte
	lastBlock  []byte
	// discardedBytes is the size of a message that was not admitted, and so has no blocks.
	discardedBytes int
	isDiscarded    bool
}

// GetSize returns the size in bytes.
func (p *Payload) GetSize() int {
	return len(p.fullBlocks)*BlockBytes + len(p.lastBlock) + p.discardedBytes
}

// JoinBlocks returns the payload as one slice. It may copy, so it does not run in the read loop.
func (p *Payload) JoinBlocks() []byte {
	if len(p.fullBlocks) == 0 {
		return p.lastBlock
	}
	joined := make([]byte, 0, p.GetSize())
	for _, block := range p.fullBlocks {
		joined = appendPreemptibly(joined, block)
	}
	return appendPreemptibly(joined, p.lastBlock)
}

// Recycle gives the memory of p to later messages. Nothing may use p, or a value that aliases it, afterwards.
func (p *Payload) Recycle() { releasePayload(new(p.lastBlock)) }

// getBlock returns the bytes from offset to the end of their block.
func (p *Payload) getBlock(offset int) []byte {
	if index := offset / BlockBytes; index < len(p.fullBlocks) {
		return p.fullBlocks[index][offset%BlockBytes:]
	}
	return p.lastBlock[offset-len(p.fullBlocks)*BlockBytes:]
}

// appendFragment copies data, which is followed by remaining more bytes.
func (p *Payload) appendFragment(data []byte, remaining uint64) {
	if p.isDiscarded {
		p.discardedBytes += len(data)
		return
	}
	for len(data) > 0 {
		if len(p.lastBlock) == cap(p.lastBlock) {
			if p.lastBlock != nil {
				p.fullBlocks = append(p.fullBlocks, p.lastBlock)
			}
			p.lastBlock = make([]byte, 0, min(uint64(len(data))+remaining, BlockBytes))
		}
		size := min(len(data), cap(p.lastBlock)-len(p.lastBlock))
		p.lastBlock, data = append(p.lastBlock, data[:size]...), data[size:]
	}
}

// IsDiscarded reports whether ReadHooks.Admit has refused the message, which then has only a size.
func (p *Payload) IsDiscarded() bool { return p.isDiscarded }

// TransferMeter follows the arrival of a fragmented message.
type TransferMeter interface {
	BeginTransfer()
	RecordProgress(size int)
	EndTransfer()
}

type partialMessage struct {
	payload   Payload
	remaining uint64
	// meter may be nil.
	meter TransferMeter
}

// ReadHooks are the reader's functions that an Assembler calls. They are an argument, because a stored method value
// is one more object to miss in the cache.
type ReadHooks struct {
	// OnFrame is called for each frame.
	OnFrame func(Frame)
	// GetLimit returns the largest size of a message, or an error if header is not acceptable.
	GetLimit func(header Header) (uint64, error)
	// Admit, if set, decides at its first frame whether a message of size bytes is kept. The meter may be nil.
	Admit func(header Header, size int) (meter TransferMeter, isAdmitted bool)
}

// Assembler joins the fragments of incoming messages.
type Assembler struct {
	partial map[Header]*partialMessage
}

// HasPartialMessage reports whether a fragmented message is arriving.
func (a *Assembler) HasPartialMessage() bool { return len(a.partial) > 0 }

func (h ReadHooks) admitMessage(header Header, size int) (meter TransferMeter, isAdmitted bool) {
	if h.Admit == nil {
		return nil, true
	}
	return h.Admit(header, size)
}

// addFrame returns the payload of frame's message, and whether that is now complete.
// It refuses an oversized message at its first fragment.
func (a *Assembler) addFrame(frame Frame, hooks ReadHooks) (Payload, bool, error) {
	size := uint64(len(frame.Payload))
	if size > MaxFragmentBytes || frame.Remaining > MaxReplyBytes {
		return Payload{}, false, NewMalformedError("fragment has %d bytes and announces %d more", size, frame.Remaining)
	}
	var current *partialMessage
	if len(a.partial) > 0 {
		current = a.partial[frame.Header]
	}
	if current == nil {
		limit, err := hooks.GetLimit(frame.Header)
		switch {
		case err != nil:
			return Payload{}, false, err
		case size+frame.Remaining > limit:
			return Payload{}, false, newTooLargeError("message", size+frame.Remaining, limit)
		case frame.Remaining == 0:
			if _, isAdmitted := hooks.admitMessage(frame.Header, int(size)); !isAdmitted {
				return Payload{isDiscarded: true, discardedBytes: int(size)}, true, nil
			}
			return Payload{lastBlock: bytes.Clone(frame.Payload)}, true, nil
		case len(a.partial) == maxOpenTransfers:
			return Payload{}, false, NewMalformedError("more than %d fragmented messages interleave", maxOpenTransfers)
		case a.partial == nil:
			a.partial = map[Header]*partialMessage{}
		}
		meter, isAdmitted := hooks.admitMessage(frame.Header, int(size+frame.Remaining))
		current = &partialMessage{
			payload: Payload{isDiscarded: !isAdmitted}, remaining: size + frame.Remaining, meter: meter,
		}
		// The pages of a seed would otherwise be as much garbage as the seed has data.
		if isAdmitted && frame.Type == FrameRequest && frame.Method == MethodStageSeed &&
			current.remaining <= BlockBytes {
			current.payload.lastBlock = (*acquirePayload(int(current.remaining)))[:0]
		}
		a.partial[frame.Header] = current
		if meter != nil {
			meter.BeginTransfer()
		}
	}
	if size+frame.Remaining != current.remaining {
		return Payload{}, false, NewMalformedError("call %d continues with %d bytes; expected %d", frame.ID,
			size+frame.Remaining, current.remaining)
	}
	current.payload.appendFragment(frame.Payload, frame.Remaining)
	if current.meter != nil {
		current.meter.RecordProgress(int(size))
		if frame.Remaining == 0 {
			current.meter.EndTransfer()
		}
	}
	current.remaining = frame.Remaining
	if current.remaining > 0 {
		return Payload{}, false, nil
	}
	delete(a.partial, frame.Header)
	return current.payload, true, nil
}

// ReadMessage returns the next complete message of transport.
func (a *Assembler) ReadMessage(transport Transport, hooks ReadHooks) (Header, Payload, error) {
	for {
		frame, err := transport.ReadFrame()
		if err != nil {
			return Header{}, Payload{}, err
		}
		hooks.OnFrame(frame)
		if body, complete, err := a.addFrame(frame, hooks); complete || err != nil {
			return frame.Header, body, err
		}
	}
}
