package security_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// hangTimeout turns a lost wake-up into an error.
	hangTimeout = time.Minute
	// maxUnpolledCount is the number of client connections in a process that never park.
	maxUnpolledCount = 256
)

// bufferingConnection appends writes to output, if that is set, so that a test chooses the segments.
type bufferingConnection struct {
	net.Conn
	output *bytes.Buffer
}

func (c *bufferingConnection) Write(data []byte) (int, error) {
	if c.output != nil {
		return c.output.Write(data)
	}
	return c.Conn.Write(data)
}

// parkingPair is a polled server connection with all its wrappers, its read loop, and its peer.
type parkingPair struct {
	t      *testing.T
	gate   fault.Gate
	server net.Conn
	reader *socket.Reader
	// peer writes to output, and flushBytes writes output to peerSocket.
	peer, peerSocket net.Conn
	output, keyLog   bytes.Buffer
	sent             []byte

	// received belongs to the read loop until that sends to result.
	received                 []byte
	receivedCount, parkCount atomic.Int64
	result                   chan error
}

// startParkingPair returns once the read loop has parked.
func startParkingPair(t *testing.T, useTLS bool) *parkingPair {
	p := &parkingPair{t: t, result: make(chan error, 1)}
	listener, err := network.ClassClient.Listen("127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	root := t.TempDir()
	listener = p.gate.WrapListener(listener)
	if useTLS {
		listener = newPolicy(securitytest.Issue(t, root, nodeIdentity)).WrapListener(listener, security.ProtocolGRPC,
			eastClients)
	}
	for range maxUnpolledCount/2 + 1 {
		dialed, err := network.DialTCP(t.Context(), listener.Addr().String())
		testsupport.RequireNoError(t, err)
		accepted, err := listener.Accept()
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		socket.MarkClient(dialed)
		socket.MarkClient(accepted)
		p.peerSocket, p.server = dialed, accepted
	}
	buffering := &bufferingConnection{Conn: p.peerSocket}
	p.peer = buffering
	if useTLS {
		p.completeHandshake(root)
	}
	buffering.output, p.reader = &p.output, socket.NewReader(p.server)
	go p.readUntilParked()
	// ParkRead may refuse because of the wake-up for data that is already read.
	testsupport.WaitUntil(t, hangTimeout, "the read loop parks", func() bool {
		if p.parkCount.Load() > 0 {
			return true
		}
		p.sendData([]byte{0})
		p.waitUntilReceived()
		return false
	})
	return p
}

func (p *parkingPair) completeHandshake(root string) {
	securitytest.Issue(p.t, root, clientIdentity)
	directory := filepath.Join(root, clientIdentity)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFile),
		filepath.Join(directory, security.KeyFile))
	testsupport.RequireNoError(p.t, err)
	client := tls.Client(p.peer, &tls.Config{
		Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true, KeyLogWriter: &p.keyLog,
	})
	var handshake errgroup.Group
	handshake.Go(client.Handshake)
	_, err = security.GetPeer(p.server)
	testsupport.RequireNoError(p.t, errors.Join(err, handshake.Wait()))
	p.peer = client
}

func (p *parkingPair) readUntilParked() {
	for {
		if _, err := p.reader.Peek(1); err != nil {
			p.result <- err
			return
		}
		p.received = append(p.received, p.reader.GetBuffered()...)
		p.reader.Discard(len(p.reader.GetBuffered()))
		p.receivedCount.Store(int64(len(p.received)))
		if p.reader.ParkRead(p.readUntilParked) {
			p.parkCount.Add(1)
			return
		}
	}
}

func (p *parkingPair) queueData(data []byte) {
	p.sent = append(p.sent, data...)
	_, err := p.peer.Write(data)
	testsupport.RequireNoError(p.t, err)
}

func (p *parkingPair) flushBytes(count int) {
	_, err := p.peerSocket.Write(p.output.Next(count))
	testsupport.RequireNoError(p.t, err)
}

func (p *parkingPair) sendData(data []byte) {
	p.queueData(data)
	p.flushBytes(p.output.Len())
}

func (p *parkingPair) hasReceivedAll() bool { return p.receivedCount.Load() == int64(len(p.sent)) }

func (p *parkingPair) waitUntilReceived() {
	p.t.Helper()
	testsupport.WaitUntil(p.t, hangTimeout, "every sent byte is received", p.hasReceivedAll)
}

// requireEnd waits until the read loop has returned every sent byte and then expectedError.
func (p *parkingPair) requireEnd(expectedError string) {
	p.t.Helper()
	testsupport.WaitUntil(p.t, hangTimeout, "the read loop ends", func() bool { return len(p.result) > 0 })
	requireError(p.t, <-p.result, expectedError)
	if !bytes.Equal(p.received, p.sent) {
		p.t.Fatalf("the %d received bytes differ from the %d sent", len(p.received), len(p.sent))
	}
}

func (p *parkingPair) closeAndRequireEnd() {
	p.t.Helper()
	// During a fault, Close may report that the delayed close of the socket has already run.
	_ = p.server.Close()
	p.requireEnd(net.ErrClosed.Error())
}

func runWithParkingPairs(t *testing.T, test func(t *testing.T, p *parkingPair)) {
	t.Run("plaintext", func(t *testing.T) { test(t, startParkingPair(t, false)) })
	t.Run("TLS", func(t *testing.T) { test(t, startParkingPair(t, true)) })
}

func TestParkedReaderReceivesRecordsSplitAtEveryOffset(t *testing.T) {
	runWithParkingPairs(t, func(_ *testing.T, p *parkingPair) {
		for offset, isSplit := 1, true; isSplit; offset++ {
			p.queueData([]byte("first"))
			p.queueData([]byte("second"))
			p.queueData([]byte{byte(offset)})
			p.flushBytes(offset)
			isSplit = p.output.Len() > 0
			time.Sleep(3 * time.Millisecond)
			p.flushBytes(p.output.Len())
			p.waitUntilReceived()
		}
		p.closeAndRequireEnd()
	})
}

func TestParkedReaderReceivesBursts(t *testing.T) {
	runWithParkingPairs(t, func(_ *testing.T, p *parkingPair) {
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		for range 60 {
			for range 1 + random.IntN(4) {
				// Powers of two fill the read buffers exactly.
				data := make([]byte, 1<<random.IntN(19))
				_, _ = source.Read(data)
				p.queueData(data)
			}
			p.flushBytes(p.output.Len())
			p.waitUntilReceived()
		}
		p.closeAndRequireEnd()
	})
}

func TestParkedReaderReceivesDataAndThenEOF(t *testing.T) {
	runWithParkingPairs(t, func(t *testing.T, p *parkingPair) {
		p.sendData([]byte("last"))
		testsupport.RequireNoError(t, p.peerSocket.Close())
		p.requireEnd(io.EOF.Error())
	})
}

func TestCloseResumesParkedReader(t *testing.T) {
	for name, startFault := range map[string]func(*fault.Gate){
		"no fault":  func(*fault.Gate) {},
		"delay":     func(gate *fault.Gate) { gate.SetDelay(50 * time.Millisecond) },
		"partition": func(gate *fault.Gate) { gate.SetBlocked(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithParkingPairs(t, func(_ *testing.T, p *parkingPair) {
				startFault(&p.gate)
				defer p.gate.SetBlocked(false)
				p.closeAndRequireEnd()
			})
		})
	}
}

func TestDelayAppliesToParkedReader(t *testing.T) {
	runWithParkingPairs(t, func(t *testing.T, p *parkingPair) {
		const delay = 30 * time.Millisecond
		p.gate.SetDelay(delay)
		sentAt := time.Now()
		p.sendData(make([]byte, 10_000))
		p.waitUntilReceived()
		if elapsed := time.Since(sentAt); elapsed < delay {
			t.Errorf("the data arrived after %v; expected at least %v", elapsed, delay)
		}
		p.gate.SetDelay(0)
		previousCount := p.parkCount.Load()
		testsupport.WaitUntil(t, hangTimeout, "the read loop parks after the delay", func() bool {
			p.sendData([]byte{1})
			p.waitUntilReceived()
			return p.parkCount.Load() > previousCount
		})
		p.closeAndRequireEnd()
	})
}

func TestPartitionAppliesToParkedReader(t *testing.T) {
	runWithParkingPairs(t, func(t *testing.T, p *parkingPair) {
		p.gate.SetBlocked(true)
		p.sendData([]byte("data"))
		testsupport.RequireNoError(t, p.peerSocket.Close())
		time.Sleep(30 * time.Millisecond)
		if p.hasReceivedAll() || len(p.result) > 0 {
			t.Error("the data or EOF arrived during the partition")
		}
		p.gate.SetBlocked(false)
		p.requireEnd(io.EOF.Error())
	})
}

// The socket stays open, so only crypto/tls reports the end of the stream.
func TestCloseNotifyAfterDataEndsParkedReader(t *testing.T) {
	for _, last := range []string{"", "1", "last"} {
		p := startParkingPair(t, true)
		p.queueData([]byte("first"))
		p.queueData([]byte(last))
		// CloseWrite leaves an expired write deadline.
		testsupport.RequireNoError(t,
			errors.Join(p.peer.(*tls.Conn).CloseWrite(), p.peerSocket.SetWriteDeadline(time.Time{})))
		p.flushBytes(p.output.Len())
		p.requireEnd(io.EOF.Error())
	}
}

// The content types of TLS 1.3 (RFC 8446).
const (
	contentHandshake       = 22
	contentApplicationData = 23
)

// expandLabel is HKDF-Expand-Label of TLS 1.3, with an empty context.
func expandLabel(t *testing.T, secret []byte, label string, length byte) []byte {
	label = "tls13 " + label
	key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
	testsupport.RequireNoError(t, err)
	return key
}

func (p *parkingPair) getTrafficSecret() []byte {
	if suite := p.peer.(*tls.Conn).ConnectionState().CipherSuite; suite != tls.TLS_AES_128_GCM_SHA256 {
		testsupport.SkipUnsupported(p.t, "queueRecord does not implement %s", tls.CipherSuiteName(suite))
	}
	_, entry, _ := strings.Cut(p.keyLog.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret, err := hex.DecodeString(strings.Fields(entry)[1])
	testsupport.RequireNoError(p.t, err)
	return secret
}

// queueRecord encrypts a record itself, because crypto/tls has no API that sends a post-handshake message.
func (p *parkingPair) queueRecord(secret []byte, sequence int, contentType byte, content string) {
	block, err := aes.NewCipher(expandLabel(p.t, secret, "key", 16))
	testsupport.RequireNoError(p.t, err)
	aead, err := cipher.NewGCM(block)
	testsupport.RequireNoError(p.t, err)
	nonce := expandLabel(p.t, secret, "iv", 12)
	nonce[10] ^= byte(sequence >> 8)
	nonce[11] ^= byte(sequence)
	header := []byte{contentApplicationData, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	p.output.Write(header)
	p.output.Write(aead.Seal(nil, nonce, append([]byte(content), contentType), header))
}

// queueHandshakeMessage queues a record of data and then message, which ParkRead therefore decodes.
// Every earlier record must hold one byte.
func (p *parkingPair) queueHandshakeMessage(message string) {
	p.queueData([]byte{0})
	p.queueRecord(p.getTrafficSecret(), len(p.sent), contentHandshake, message)
}

func TestParkReadAppliesKeyUpdate(t *testing.T) {
	const keyUpdateWithRequest = "\x18\x00\x00\x01\x01"
	p := startParkingPair(t, true)
	p.queueHandshakeMessage(keyUpdateWithRequest)
	p.flushBytes(p.output.Len())
	p.waitUntilReceived()
	p.sent = append(p.sent, "data"...)
	p.queueRecord(expandLabel(t, p.getTrafficSecret(), "traffic upd", sha256.Size), 0, contentApplicationData, "data")
	p.flushBytes(p.output.Len())
	p.waitUntilReceived()
	p.closeAndRequireEnd()
}

// crypto/tls returns this error from only one Read.
func TestReadReturnsErrorThatParkReadFound(t *testing.T) {
	const helloRequest = "\x00\x00\x00\x00"
	p := startParkingPair(t, true)
	p.queueHandshakeMessage(helloRequest)
	p.flushBytes(p.output.Len())
	p.requireEnd("unexpected handshake message")
}
