package consensus

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	// maxLinkBytes bounds a link's queue. Raft's flow control normally stays far below it.
	maxLinkBytes = 256 << 20
	// maxForwardedBytes of queued envelopes make a follower hold further commands.
	maxForwardedBytes = 8 << 20
	// maxWriteBytes of encoded frames are written without waiting for more.
	maxWriteBytes = 1 << 20
	// maxInlineBytes of envelopes are encoded and written by the loop itself, which saves waking the writer.
	maxInlineBytes    = 32 << 10
	minRedialInterval = time.Millisecond
	maxRedialInterval = 50 * time.Millisecond
)

var (
	errUnresponsive = errors.New("the peer has sent nothing within the longest failure timeout")
	errDegraded     = errors.New("this node is degraded")
	errReplaced     = errors.New("the peer has opened a newer connection")
)

// link exchanges the envelopes of one purpose with one peer. Both directions share a connection,
// so that an answer carries TCP's acknowledgement. The member with the lower id opens it.
type link struct {
	transport *transport
	key       linkKey
	// context ends with the node, or by stop when the peer is removed.
	context     context.Context
	stop        context.CancelFunc
	queue       *mailbox[envelope]
	queuedBytes atomic.Int64
	// current is nil while the link is down, and disconnected is signalled when it goes down.
	current      atomic.Pointer[linkConnection]
	disconnected chan struct{}
	// serveMutex is held while a connection is current.
	serveMutex sync.Mutex
	// isRefused means that the last attempt to connect failed, and not by a timeout.
	isRefused atomic.Bool

	// isUnflushed means that envelopes have been queued since the last flush.
	isUnflushed atomic.Bool
	// report is the next keepalive.Report of a control link.
	report atomic.Pointer[progressReport]
}

// linkConnection is one connection of a link.
type linkConnection struct {
	*connection
	peerVersion version.Number
	cancel      context.CancelCauseFunc
	// isInUseByPeer means that an envelope has arrived, so the peer has replaced any earlier connection.
	isInUseByPeer atomic.Bool
	// writeMutex guards connection.pending and spare, and keeps the queue's envelopes in order.
	writeMutex sync.Mutex
	spare      []envelope
}

func newLink(t *transport, key linkKey) *link {
	return &link{transport: t, key: key, queue: newMailbox[envelope](), disconnected: make(chan struct{}, 1)}
}

func (l *link) isConnected() bool { return l.current.Load() != nil }

func (l *link) isDialer() bool { return l.transport.node.getMembers().self < l.key.peer }

// run dials while the link is down. The member with the higher id does so only to learn whether the peer refuses.
func (l *link) run(ctx context.Context) {
	if !l.isDialer() && l.key.purpose != purposeControl {
		return
	}
	for interval := minRedialInterval; ; interval = min(2*interval, maxRedialInterval) {
		c, answer, err := l.transport.connect(ctx, l.key.peer, hello{Purpose: l.key.purpose})
		if isRefused := err != nil && !isTimeout(err); l.isRefused.Swap(isRefused) != isRefused {
			wakeup.SendSignal(l.transport.node.inbox.wake)
		}
		if err == nil && l.isDialer() {
			l.serve(ctx, c, answer.Version)
			interval = minRedialInterval
		} else if err == nil {
			c.close()
		}
		for ; l.isConnected(); interval = minRedialInterval {
			l.isRefused.Store(false)
			select {
			case <-l.disconnected:
			case <-ctx.Done():
				return
			}
		}
		if !wakeup.Sleep(ctx, interval) {
			return
		}
	}
}

func isTimeout(err error) bool {
	netError, isNetError := errors.AsType[net.Error](err)
	return isNetError && netError.Timeout()
}

// serve makes c the link's connection until it fails or is replaced, and closes it.
func (l *link) serve(nodeContext context.Context, c *connection, peerVersion version.Number) {
	node := l.transport.node
	socket.MarkPeer(c.socket)
	releaseSocket := func() {}
	if l.isDialer() {
		// network.MarkInUse has done this for an accepted connection.
		releaseSocket = socket.CloseFirstAtExit(c.socket)
	}
	ctx, cancel := context.WithCancelCause(nodeContext)
	served := &linkConnection{connection: c, peerVersion: peerVersion, cancel: cancel}
	if previous := l.current.Load(); previous != nil {
		previous.cancel(errReplaced)
	}
	l.serveMutex.Lock()
	defer l.serveMutex.Unlock()
	l.current.Store(served)
	l.isRefused.Store(false)
	var group sync.WaitGroup
	group.Go(func() { cancel(l.writeEnvelopes(ctx, served)) })
	group.Go(func() { cancel(l.receiveEnvelopes(served)) })
	<-ctx.Done()
	releaseSocket()
	c.close()
	group.Wait()
	l.current.Store(nil)
	l.subtractSizes(l.queue.take(nil))
	wakeup.SendSignal(l.disconnected)
	wakeup.SendSignal(node.inbox.wake)
	if nodeContext.Err() == nil && l.key.purpose == purposeControl {
		node.logger.Info("lost the connection to a peer", "peer", node.getMembers().getPeer(l.key.peer).Name, "error",
			context.Cause(ctx))
	}
}

// enqueue adds an envelope for the next flush, or drops it if the link is down or full.
func (l *link) enqueue(outgoing envelope) {
	if l.isConnected() && l.queuedBytes.Load() <= maxLinkBytes {
		l.queuedBytes.Add(int64(outgoing.getSize()))
		l.queue.add(outgoing)
		l.isUnflushed.Store(true)
	}
}

// flush sends the queued envelopes without blocking.
func (l *link) flush() {
	c := l.current.Load()
	if !l.isUnflushed.Swap(false) || c == nil {
		return
	}
	if l.queuedBytes.Load() > maxInlineBytes || !l.tryWrite(c) {
		wakeup.SendSignal(l.queue.wake)
	}
}

// tryWrite reports whether the kernel took everything that was queued.
func (l *link) tryWrite(c *linkConnection) bool {
	if !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if len(c.pending) > 0 {
		return false
	}
	c.spare = l.queue.take(c.spare)
	for position := range c.spare {
		c.appendFrame(&c.spare[position])
	}
	l.subtractSizes(c.spare)
	return c.tryFlush()
}

// tick closes the connection if the peer has become unresponsive, or its build has become too old since the handshake.
// Only the loop calls it. It reports whether the connection has timed out with nothing left to read.
func (l *link) tick() (hasTimedOut bool) {
	switch c, node := l.current.Load(), l.transport.node; {
	case c == nil:
	case c.idleTickCount.Add(1) > maxTimeoutTicks:
		hasTimedOut = !socket.HasUnreadData(c.socket)
		c.cancel(errUnresponsive)
	case c.peerVersion < node.disk.GetRequiredVersion():
		c.cancel(node.checkPeerVersion(l.key.peer, c.peerVersion))
	}
	return hasTimedOut
}

// isHeard reports whether this process has read from the link within maxIdleTime.
func (l *link) isHeard() bool {
	c := l.current.Load()
	return c != nil && time.Duration(c.idleTickCount.Load())*tickInterval <= maxIdleTime
}

// getDelivery is zero while the link is down.
func (l *link) getDelivery() socket.Delivery {
	if c := l.current.Load(); c != nil {
		return socket.GetDelivery(c.socket)
	}
	return socket.Delivery{}
}

// getWrittenBytes is 0 while the link is down.
func (l *link) getWrittenBytes() uint64 {
	if c := l.current.Load(); c != nil {
		return c.writtenBytes.Load()
	}
	return 0
}

// getArrival samples the inbound bytes, of which the peer has announced announcedBytes. It is zero while that number
// may be of another connection.
func (l *link) getArrival(announcedBytes uint64) streamSample {
	c := l.current.Load()
	if c == nil || !c.isInUseByPeer.Load() {
		return streamSample{}
	}
	readBytes := c.readBytes.Load()
	return streamSample{
		writtenBytes: announcedBytes, deliveredBytes: readBytes,
		isReceiverLate: readBytes < announcedBytes && socket.HasUnreadData(c.socket),
	}
}

// writeEnvelopes writes what flush has left.
func (l *link) writeEnvelopes(ctx context.Context, c *linkConnection) error {
	for {
		select {
		case <-l.queue.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := l.writeQueue(c); err != nil {
			return err
		}
	}
}

func (l *link) writeQueue(c *linkConnection) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// With TLS, the remainder of a TryWrite needs a Write of its own.
	err := c.flush()
	c.spare = l.queue.take(c.spare)
	for position := 0; position < len(c.spare) && err == nil; position++ {
		c.appendFrame(&c.spare[position])
		if len(c.pending) >= maxWriteBytes || position == len(c.spare)-1 {
			err = c.flush()
		}
	}
	l.subtractSizes(c.spare)
	return err
}

// subtractSizes releases envelopes that have left the queue.
func (l *link) subtractSizes(envelopes []envelope) {
	for position := range envelopes {
		l.queuedBytes.Add(-int64(envelopes[position].getSize()))
	}
	clear(envelopes)
}

// receiveEnvelopes passes what the peer sends on c to the loop, until c fails.
func (l *link) receiveEnvelopes(c *linkConnection) error {
	node := l.transport.node
	for needsWake := false; ; {
		received, err := readEnvelope(c.connection)
		if err != nil {
			return err
		}
		c.isInUseByPeer.Store(true)
		if received.Keepalive != nil {
			node.clocks.recordSample(l.key.peer, received.Keepalive.Clock)
		}
		switch {
		case len(received.Commands) > 0:
			node.proposals.addForwarded(received.Commands)
		case node.inbox.getLength() < maxInboxEvents:
			node.inbox.add(event{from: l.key.peer, envelope: received, isControl: l.key.purpose == purposeControl})
			needsWake = true
		}
		if needsWake && !c.hasBufferedFrame() {
			wakeup.SendSignal(node.inbox.wake)
			needsWake = false
		}
	}
}

func readEnvelope(c *connection) (*envelope, error) {
	received := new(envelope)
	if err := c.readFrame(received, maxFrameBytes); err != nil {
		return nil, err
	}
	if received.PeerHeader.Boot == 0 && received.Keepalive == nil {
		return nil, errors.New("an envelope has no header")
	}
	if received.Message != nil {
		return received, received.Message.validate()
	}
	return received, nil
}
