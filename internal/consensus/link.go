package consensus

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/wakeup"
)

const (
	// maxLinkBytes bounds a link's queue. Raft's flow control normally stays far below it.
	maxLinkBytes = 256 << 20
	// maxForwardedBytes of queued envelopes make a follower hold further commands.
	maxForwardedBytes = 8 << 20
	// maxWriteBytes of encoded frames are written without waiting for more.
	maxWriteBytes     = 1 << 20
	minRedialInterval = 5 * time.Millisecond
	maxRedialInterval = 50 * time.Millisecond
)

// link sends envelopes of one purpose to one peer, and keeps its connection alive.
type link struct {
	transport   *transport
	key         linkKey
	queue       *mailbox[envelope]
	queuedBytes atomic.Int64
	isConnected atomic.Bool
	// isRefused means that the last attempt to connect failed, and not by a timeout.
	isRefused atomic.Bool
	// inboundCount counts the peer's open connections of this purpose.
	inboundCount atomic.Int32
	// peerVersion is the version.Number of the peer's build, or 0 while it is not connected.
	peerVersion atomic.Uint32
}

func (l *link) run(ctx context.Context) error {
	node := l.transport.node
	for interval := minRedialInterval; ; interval = min(2*interval, maxRedialInterval) {
		c, answer, err := l.transport.connect(ctx, l.key.peer, hello{Purpose: l.key.purpose})
		if isRefused := err != nil && !isTimeout(err); l.isRefused.Swap(isRefused) != isRefused {
			wakeup.SendSignal(node.inbox.wake)
		}
		if err == nil {
			l.isConnected.Store(true)
			l.peerVersion.Store(uint32(answer.Version))
			err := runDuplex(ctx, c, func(ctx context.Context) error { return l.writeEnvelopes(ctx, c) }, func(context.Context) error { return readKeepalives(c) })
			l.isConnected.Store(false)
			l.peerVersion.Store(0)
			l.subtractSizes(l.queue.take(nil))
			if ctx.Err() == nil && l.key.purpose == purposeControl {
				node.logger.Info("lost the connection to a peer", "peer", node.members.getPeer(l.key.peer).Name, "error", err)
			}
			interval = minRedialInterval
		}
		if !wakeup.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}

func isTimeout(err error) bool {
	netError, isNetError := errors.AsType[net.Error](err)
	return isNetError && netError.Timeout()
}

// runDuplex runs both directions of c until either fails, closes c and returns the first error.
func runDuplex(ctx context.Context, c *connection, write, read func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return write(ctx) })
	group.Go(func() error { return read(ctx) })
	<-ctx.Done()
	c.close()
	return group.Wait()
}

func (l *link) writeEnvelopes(ctx context.Context, c *connection) error {
	var envelopes []envelope
	for {
		select {
		case <-l.queue.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		envelopes = l.queue.take(envelopes)
		var err error
		for position := 0; position < len(envelopes) && err == nil; position++ {
			c.appendFrame(&envelopes[position])
			if len(c.pending) >= maxWriteBytes || position == len(envelopes)-1 {
				err = c.flush()
			}
		}
		l.subtractSizes(envelopes)
		clear(envelopes)
		if err != nil {
			return err
		}
	}
}

func (l *link) subtractSizes(envelopes []envelope) {
	for position := range envelopes {
		l.queuedBytes.Add(-int64(envelopes[position].getSize()))
	}
}

func readKeepalives(c *connection) error {
	for {
		if err := c.socket.SetReadDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return err
		}
		if _, err := c.reader.ReadByte(); err != nil {
			return err
		}
	}
}

func writeKeepalives(ctx context.Context, c *connection) error {
	for {
		if !wakeup.Sleep(ctx, keepaliveInterval) {
			return ctx.Err()
		}
		if _, err := c.socket.Write([]byte{0}); err != nil {
			return err
		}
	}
}

// receiveEnvelopes passes what peer sends on c to the loop, until c fails.
func (t *transport) receiveEnvelopes(ctx context.Context, c *connection, peer nodeID) error {
	return runDuplex(ctx, c, func(ctx context.Context) error { return writeKeepalives(ctx, c) }, func(context.Context) error {
		for needsWake := false; ; {
			received, err := readEnvelope(c)
			if err != nil {
				return err
			}
			if len(received.Commands) > 0 {
				t.node.proposals.addForwarded(received.Commands)
			} else if t.node.inbox.getLength() < maxInboxEvents {
				t.node.inbox.add(event{from: peer, envelope: received})
				needsWake = true
			}
			if needsWake && !c.hasBufferedFrame() {
				wakeup.SendSignal(t.node.inbox.wake)
				needsWake = false
			}
		}
	})
}

func readEnvelope(c *connection) (*envelope, error) {
	received := new(envelope)
	if err := c.readFrame(received, maxFrameBytes); err != nil {
		return nil, err
	}
	if received.Stamp.Boot == 0 {
		return nil, errors.New("an envelope has no stamp")
	}
	if received.Message != nil {
		return received, received.Message.validate()
	}
	return received, nil
}
