// Package h2server is the server's side of an HTTP/2 connection, on the framer and the HPACK codec of x/net.
//
// grpc-go and net/http start a goroutine for each stream that arrives. Here a stream is only data until its Observer
// decides otherwise, and all that a client can make the server hold is charged to a budget.Account.
// See journal/own-http2-server.md.
package h2server

import (
	"bytes"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/zorvanne/cutover/internal/base/fifo"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
)

const (
	// MaxStreamCount bounds the streams of one connection. A client queues further ones.
	MaxStreamCount = 1 << 16
	// defaultWindowBytes is HTTP/2's. It is what a client can send to a stream that nobody reads.
	defaultWindowBytes = 1<<16 - 1
	// connectionWindowBytes is granted again on arrival, so a stream that nobody reads blocks no other.
	connectionWindowBytes = 4 << 20
	maxWindowBytes        = math.MaxInt32
	maxFrameBytes         = 16 << 10
	headerTableBytes      = 4 << 10

	// goAwayTimeout bounds the wait for the answer to the ping that follows the first GOAWAY.
	goAwayTimeout = 5 * time.Second
	// lingerTimeout is how long a client has to read the last frames. A close with unread input could discard them.
	lingerTimeout = time.Second
)

var goAwayPing = [8]byte{'g', 'o', 'a', 'w', 'a', 'y'}

// Observer follows one stream. Its methods must not block.
type Observer interface {
	// HandleInput is called by the connection's reader after the request's header, and after each DATA frame.
	// It must not retain data.
	HandleInput(data []byte, isEnd bool)
	// HandleClose is called once, when the response has ended, the client has reset the stream, or the connection has
	// failed. It may run before or during HandleInput, and must call no method of the Stream or its Connection.
	HandleClose()
}

type closeState uint8

const (
	stateOpen closeState = iota
	// stateAnnounced follows the first GOAWAY. Streams that are in transit are still accepted.
	stateAnnounced
	// stateDraining follows the second GOAWAY, which names the last stream.
	stateDraining
	stateClosed
)

// Connection is one client's connection.
type Connection struct {
	// GetReadDelay, if set before Serve, returns the time to wait before the next read of small frames, so that one
	// system call gets several.
	GetReadDelay func() time.Duration

	conn        net.Conn
	account     *budget.Account
	newObserver func(*Stream) Observer
	// writable wakes the writer.
	writable chan struct{}

	mutex        sync.Mutex
	state        closeState
	streams      map[uint32]*Stream
	lastStreamID uint32
	// control holds the frames that controlFramer has encoded. They precede the output of the streams.
	control       bytes.Buffer
	controlFramer *http2.Framer
	// ready holds the streams that have output, and room for it in their own windows.
	ready fifo.Queue[*Stream]
	// closedReadyCount is at least the number of closed streams in ready.
	closedReadyCount int
	// sendWindow is the connection's, and initialSendWindow that of a new stream.
	sendWindow, initialSendWindow int64
	encoder                       *hpack.Encoder
	headerBlock                   bytes.Buffer
	hasSentSincePing              bool
}

// NewConnection returns the server's side of conn. newObserver gets each new stream, and must only read its Fields.
func NewConnection(conn net.Conn, account *budget.Account, newObserver func(*Stream) Observer) *Connection {
	c := &Connection{
		conn: conn, account: account, newObserver: newObserver, writable: make(chan struct{}, 1),
		streams: map[uint32]*Stream{}, sendWindow: defaultWindowBytes, initialSendWindow: defaultWindowBytes,
	}
	c.controlFramer, c.encoder = http2.NewFramer(&c.control, nil), hpack.NewEncoder(&c.headerBlock)
	// A framer fails only for invalid arguments, or if its bytes.Buffer does.
	_ = c.queueControl().WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreamCount})
	_ = c.queueControl().WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
	account.SetStreams(c)
	return c
}

// CheckStreams implements budget.Streams. After the code of its reset clientv3 resumes a watch, and repeats no write.
func (c *Connection) CheckStreams(cause budget.ResetCause) (resetCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var stalled []*Stream
	for _, stream := range c.streams {
		var blockedBytes int64
		if stream.sendWindow <= 0 {
			blockedBytes = stream.unsentBytes
		}
		if stream.progress.RecordCheck(blockedBytes) {
			stalled = append(stalled, stream)
		}
	}
	if cause == budget.NoResetCause || len(stalled) == len(c.streams) {
		return 0
	}
	for _, stream := range stalled {
		if cause == budget.ShortPool || !stream.HasEffect.Load() {
			stream.reset(http2.ErrCodeInternal)
			resetCount++
		}
	}
	return resetCount
}

// Serve returns when the connection has failed or has been drained. By then it has closed conn and every stream.
func (c *Connection) Serve() {
	var writer sync.WaitGroup
	writer.Go(c.runWriter)
	code, reason := newReader(c).readFrames()

	c.mutex.Lock()
	if code != http2.ErrCodeNo {
		_ = c.controlFramer.WriteGoAway(c.lastStreamID, code, []byte(reason))
	}
	c.state = stateClosed
	for _, stream := range c.streams {
		stream.close()
	}
	c.mutex.Unlock()
	wakeup.SendSignal(c.writable)
	_ = c.conn.SetWriteDeadline(time.Now().Add(lingerTimeout))
	writer.Wait()
	_ = c.conn.Close()
}

// CloseGracefully sends GOAWAY, and closes the connection once its streams have ended. It does not block.
func (c *Connection) CloseGracefully() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateOpen {
		return
	}
	c.state = stateAnnounced
	_ = c.queueControl().WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	_ = c.queueControl().WritePing(false, goAwayPing)
	time.AfterFunc(goAwayTimeout, c.beginDrain)
}

func (c *Connection) beginDrain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state == stateAnnounced {
		c.state = stateDraining
		_ = c.queueControl().WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// queueControl returns the framer for a frame outside flow control. It needs c.mutex.
func (c *Connection) queueControl() *http2.Framer {
	wakeup.SendSignal(c.writable)
	return c.controlFramer
}
