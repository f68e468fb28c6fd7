package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

const (
	// HandshakeTimeout bounds a TLS handshake, including its wait for a slot.
	HandshakeTimeout = 10 * time.Second
	// maxWriteBytes is the most plaintext that is encrypted for one system call.
	maxWriteBytes = 128 << 10
)

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

var handshakeCount atomic.Int64

// GetHandshakeCount returns how many handshakes this process has begun, as either end.
func GetHandshakeCount() int64 { return handshakeCount.Load() }

// recordSocket is the connection under crypto/tls. After the handshake its Write only
// collects records, so that encrypting never blocks and a batch takes one system call.
type recordSocket struct {
	net.Conn
	// slot is nil outside the handshake.
	slot *handshakeSlot
	// isProbing makes Read time out at once. It belongs to the reader.
	isProbing bool

	mutex  sync.Mutex
	output *[]byte
}

func (r *recordSocket) Read(buffer []byte) (int, error) {
	if r.isProbing {
		return 0, os.ErrDeadlineExceeded
	}
	if r.slot == nil {
		return r.Conn.Read(buffer)
	}
	r.slot.release()
	count, err := r.Conn.Read(buffer)
	if err == nil {
		err = r.slot.acquire()
	}
	return count, err
}

func (r *recordSocket) Write(record []byte) (int, error) {
	if r.slot != nil {
		// The handshake reads or ends after each write.
		r.slot.release()
		return r.Conn.Write(record)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.output == nil {
		r.output = outputPool.Get().(*[]byte)
	}
	if len(*r.output) > 2*maxWriteBytes {
		return 0, errors.New("the peer has left too many TLS key updates unread")
	}
	*r.output = append(*r.output, record...)
	return len(record), nil
}

// takeOutput returns the collected records. At least one must have been written.
func (r *recordSocket) takeOutput() *[]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	output := r.output
	r.output = nil
	return output
}

func releaseOutput(output *[]byte) {
	*output = (*output)[:0]
	outputPool.Put(output)
}

// connection is a TLS connection that implements socket.TryWriter. Its Close never blocks:
// it sends no close_notify, which framed protocols do not need.
type connection struct {
	net.Conn
	records   recordSocket
	tls       *tls.Conn
	tryWriter socket.TryWriter
	parker    socket.Parker
	own       *Credentials
	limiter   *handshakeLimiter
	// listener is nil on the dialing side.
	listener *listener

	handshakeOnce sync.Once
	handshakeErr  error
	// peer is set when the handshake has succeeded.
	peer atomic.Pointer[Identity]
	// verified is set before peer.
	verified verifiedPeer

	// probed holds the probedCount bytes of plaintext that ParkRead has found.
	probed      [1]byte
	probedCount int
	// probeErr is the error that follows them, other than the timeout that ends a probe.
	probeErr error

	writeMutex sync.Mutex
	// unsent holds the records that TryWrite encrypted and could not send.
	unsent []byte
}

func newConnection(raw net.Conn, own *Credentials, limiter *handshakeLimiter) *connection {
	return &connection{
		Conn: raw, records: recordSocket{Conn: raw}, tryWriter: socket.NewTryWriter(raw), parker: socket.NewParker(raw),
		own: own, limiter: limiter,
	}
}

// NetConn returns the connection under TLS.
func (c *connection) NetConn() net.Conn { return c.Conn }

// completeHandshake runs the handshake on its first call, and closes the connection if that fails.
func (c *connection) completeHandshake(ctx context.Context) error {
	c.handshakeOnce.Do(func() {
		// The handshake has a goroutine of its own, so that its large stack does not stay with the connection.
		result := make(chan error, 1)
		go func() { result <- c.runHandshake(ctx) }()
		if err := <-result; err != nil {
			c.handshakeErr = fmt.Errorf("TLS handshake with %s: %w", c.Conn.RemoteAddr(), err)
			_ = c.Close()
			if c.listener != nil {
				c.listener.logRefusal(c.handshakeErr)
			}
		}
	})
	return c.handshakeErr
}

func (c *connection) runHandshake(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	handshakeCount.Add(1)
	c.own.reloadIfDue()
	slot := &handshakeSlot{ctx: ctx, limiter: c.limiter}
	defer slot.release()
	if c.listener == nil {
		// A dialer computes before its first read.
		if err := slot.acquire(); err != nil {
			return err
		}
	}
	if c.listener != nil {
		c.verified.shown = c.own.getServerKeys().chain.findFirstToExpire()
	}
	c.records.slot = slot
	if err := c.tls.HandshakeContext(ctx); err != nil {
		return err
	}
	c.records.slot = nil
	c.verified.presented, c.verified.usage = c.tls.ConnectionState().PeerCertificates, x509.ExtKeyUsageClientAuth
	if c.listener == nil {
		c.verified.usage = x509.ExtKeyUsageServerAuth
		c.verified.lastsUntilExpiry.Store(true)
	}
	if err := c.verified.checkTrust(c.own); err != nil {
		return err
	}
	peer, err := ReadIdentity(c.verified.presented[0])
	if err == nil {
		c.peer.Store(&peer)
	}
	return err
}

// checkTrust closes an established connection whose peer is revoked, has expired or has lost its authority.
func (c *connection) checkTrust() error {
	err := c.verified.checkTrust(c.own)
	if err != nil {
		_ = c.Close()
	}
	return err
}

func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.completeHandshake(context.Background()); err != nil {
		return 0, err
	}
	count, err := c.readPlaintext(buffer)
	// The read may have waited since the peer was trusted.
	if refusal := c.checkTrust(); refusal != nil {
		return 0, refusal
	}
	return count, err
}

func (c *connection) readPlaintext(buffer []byte) (int, error) {
	if c.probedCount > 0 {
		count := copy(buffer, c.probed[:])
		c.probedCount -= count
		return count, nil
	}
	count, err := 0, c.probeErr
	if err == nil {
		count, err = c.tls.Read(buffer)
	}
	if err != nil {
		// In TLS 1.3 a dialer learns of the server's verdict only from its first read.
		if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
			err = fmt.Errorf("%s refused the certificate of %s: %w", c.peer.Load(), c.own.identity, err)
		}
	}
	return count, err
}

// ParkRead implements socket.Parker. Only a read shows whether crypto/tls holds a whole record.
// After a timeout it keeps an incomplete one. It does not repeat every other error, so probeErr keeps that for Read.
func (c *connection) ParkRead(resume func()) bool {
	if c.probedCount > 0 || c.probeErr != nil || c.peer.Load() == nil {
		return false
	}
	c.records.isProbing = true
	count, err := c.tls.Read(c.probed[:])
	c.records.isProbing, c.probedCount = false, count
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.probeErr = err
	}
	return count == 0 && c.probeErr == nil && c.parker.ParkRead(resume)
}

// TryWrite implements socket.TryWriter. If it has sent only part of data it returns 0, and Write sends the rest.
func (c *connection) TryWrite(data []byte) int {
	if len(data) == 0 || len(data) > maxWriteBytes || c.peer.Load() == nil || c.checkTrust() != nil {
		return 0
	}
	if _, err := c.tls.Write(data); err != nil {
		return 0
	}
	output := c.records.takeOutput()
	if count := c.tryWriter.TryWrite(*output); count < len(*output) {
		c.unsent = (*output)[count:]
		return 0
	}
	releaseOutput(output)
	return len(data)
}

func (c *connection) Write(data []byte) (int, error) {
	if err := c.completeHandshake(context.Background()); err != nil {
		return 0, err
	}
	if err := c.checkTrust(); err != nil {
		return 0, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if unsent := c.unsent; unsent != nil {
		c.unsent = nil
		if _, err := c.Conn.Write(unsent); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	for written := 0; written < len(data); written += maxWriteBytes {
		if _, err := c.tls.Write(data[written:min(len(data), written+maxWriteBytes)]); err != nil {
			return written, err
		}
		output := c.records.takeOutput()
		_, err := c.Conn.Write(*output)
		releaseOutput(output)
		if err != nil {
			return written, err
		}
	}
	return len(data), nil
}

// peerAddress carries the connection to GetPeer, through any wrapper of net.Conn.
type peerAddress struct {
	net.Addr
	conn *connection
}

func (c *connection) RemoteAddr() net.Addr { return peerAddress{c.Conn.RemoteAddr(), c} }

// GetPeer completes the handshake of conn and returns the other end's identity.
// It returns the zero Identity only for a plaintext connection, and as readEtcdPeerIdentity does for a *tls.Conn.
func GetPeer(conn net.Conn) (Identity, error) {
	if standard, isStandard := conn.(*tls.Conn); isStandard {
		return getEtcdPeer(standard)
	}
	address, isTLS := conn.RemoteAddr().(peerAddress)
	if !isTLS {
		return Identity{}, nil
	}
	if err := address.conn.completeHandshake(context.Background()); err != nil {
		return Identity{}, err
	}
	return *address.conn.peer.Load(), nil
}
