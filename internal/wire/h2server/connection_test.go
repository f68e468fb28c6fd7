package h2server

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/test/testsupport"
)

type idleObserver struct{}

func (idleObserver) HandleInput([]byte, bool) {}
func (idleObserver) HandleClose()             {}

// peer is a client that sends single frames. It runs in a synctest bubble.
type peer struct {
	*http2.Framer
	t          *testing.T
	connection *Connection
	pools      *budget.Budget
	streams    chan *Stream
	isEnded    atomic.Bool
	readDelay  atomic.Int64
	// The reader sets these. Read them after synctest.Wait.
	dataBytes map[uint32]int
	resets    map[uint32]http2.ErrCode
	goAways   []http2.GoAwayFrame
}

func runWithPeer(t *testing.T, test func(*testing.T, *peer)) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		p := &peer{
			Framer: http2.NewFramer(clientEnd, nil), t: t, pools: budget.New(budget.DefaultLimits),
			streams: make(chan *Stream, MaxStreamCount), dataBytes: map[uint32]int{},
			resets: map[uint32]http2.ErrCode{},
		}
		p.AllowIllegalWrites = true
		account := p.pools.OpenAccount(func() {})
		// Every further byte then shows in the pool.
		const ballastBytes = 1 << 20
		account.Charge(budget.Requests, ballastBytes)
		initial := p.pools.GetUsage().Used
		p.connection = NewConnection(serverEnd, account, func(stream *Stream) Observer {
			p.streams <- stream
			return idleObserver{}
		})
		p.connection.GetReadDelay = func() time.Duration { return time.Duration(p.readDelay.Load()) }
		go func() {
			p.connection.Serve()
			p.isEnded.Store(true)
		}()
		go p.readFrames(http2.NewFramer(nil, clientEnd))
		_, err := io.WriteString(clientEnd, http2.ClientPreface)
		testsupport.RequireNoError(t, err)
		test(t, p)
		clientEnd.Close()
		synctest.Wait()
		if used := p.pools.GetUsage().Used; !p.isEnded.Load() || used != initial {
			t.Errorf("Serve has returned: %t, and %v bytes are charged; expected true and %v", p.isEnded.Load(), used,
				initial)
		}
		account.Close()
		time.Sleep(time.Minute)
	})
}

func (p *peer) readFrames(framer *http2.Framer) {
	for {
		frame, err := framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.DataFrame:
			p.dataBytes[frame.StreamID] += len(frame.Data())
		case *http2.RSTStreamFrame:
			p.resets[frame.StreamID] = frame.ErrCode
		case *http2.GoAwayFrame:
			p.goAways = append(p.goAways, *frame)
		}
		if err != nil {
			return
		}
	}
}

func (p *peer) openStream(id uint32) *Stream {
	p.writeFields(id, false, validFields...)
	stream := <-p.streams
	synctest.Wait()
	return stream
}

func (p *peer) requireData(id uint32, expected int) {
	p.t.Helper()
	synctest.Wait()
	if p.dataBytes[id] != expected {
		p.t.Fatalf("stream %d has received %d bytes, expected %d", id, p.dataBytes[id], expected)
	}
}

func TestOutputStaysWithinBothWindows(t *testing.T) {
	runWithPeer(t, func(t *testing.T, p *peer) {
		setWindow := func(size uint32) {
			_ = p.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
		}
		setWindow(1000)
		large, small := p.openStream(1), p.openStream(3)
		testsupport.RequireNoError(t, large.Write(Part{Data: make([]byte, 200_000)}))
		testsupport.RequireNoError(t, small.Write(Part{Data: make([]byte, 10), IsLast: true}))
		p.requireData(1, 1000)
		p.requireData(3, 10)
		// The stream's window is then -400.
		setWindow(600)
		_ = p.WriteWindowUpdate(1, 500)
		p.requireData(1, 1100)
		setWindow(1 << 20)
		p.requireData(1, defaultWindowBytes-10)
		var hasWritten atomic.Bool
		go func() { hasWritten.Store(large.Write(Part{Data: make([]byte, 1)}) == nil) }()
		synctest.Wait()
		if hasWritten.Load() {
			t.Fatal("Write returned while the client read nothing")
		}
		_ = p.WriteWindowUpdate(0, 1<<20)
		p.requireData(1, 200_001)
	})
}

func TestInputBeyondTheWindowResetsOnlyItsStream(t *testing.T) {
	runWithPeer(t, func(t *testing.T, p *peer) {
		unread, read := p.openStream(1), p.openStream(3)
		const frameCount = 8
		result := make(chan []byte)
		go func() {
			data, _ := read.Peek(frameCount * 16_000)
			result <- data
		}()
		for index := range frameCount {
			synctest.Wait()
			_ = p.WriteData(1, false, make([]byte, 16_000))
			// Padding uses up the window too. The server grants just enough for the last frame's data.
			var padding []byte
			if index < frameCount-1 {
				padding = make([]byte, 200)
			}
			_ = p.WriteDataPadded(3, false, make([]byte, 16_000), padding)
		}
		data := <-result
		synctest.Wait()
		if _, err := unread.Peek(1); !errors.Is(err, ErrClosed) || len(data) != frameCount*16_000 ||
			len(p.resets) != 1 {
			t.Fatalf("the streams gave %v and %d bytes, and the resets are %v", err, len(data), p.resets)
		}
	})
}

func TestGracefulCloseServesStreamsInTransitAndThenEnds(t *testing.T) {
	runWithPeer(t, func(t *testing.T, p *peer) {
		p.connection.CloseGracefully()
		inTransit := p.openStream(1)
		_ = p.WritePing(true, goAwayPing)
		p.openStream(3)
		_ = p.WriteData(3, true, nil)
		time.Sleep(time.Minute)
		testsupport.RequireNoError(t, inTransit.Write(Part{Data: make([]byte, 10), IsLast: true}))
		p.requireData(1, 10)
		time.Sleep(2 * lingerTimeout)
		if len(p.goAways) != 2 || p.goAways[1].LastStreamID != 1 || !p.isEnded.Load() {
			t.Fatalf("the server sent %v, and has closed: %t; expected a second GOAWAY with stream 1", p.goAways,
				p.isEnded.Load())
		}
	})
}

func TestResetStreamsAreNotRetainedWhileTheClientReadsNothing(t *testing.T) {
	runWithPeer(t, func(t *testing.T, p *peer) {
		for id := uint32(1); id < 2000; id += 2 {
			testsupport.RequireNoError(t, p.openStream(id).Write(Part{Data: make([]byte, defaultWindowBytes)}))
			synctest.Wait()
			_ = p.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		synctest.Wait()
		p.connection.mutex.Lock()
		defer p.connection.mutex.Unlock()
		if !p.connection.ready.IsEmpty() {
			t.Fatal("the queue of ready streams holds closed ones")
		}
	})
}

func TestProtocolViolationEndsTheConnectionWithItsCode(t *testing.T) {
	for name, test := range map[string]struct {
		violate  func(*peer)
		expected http2.ErrCode
	}{
		"even stream": {func(p *peer) { p.openStream(2) }, http2.ErrCodeProtocol},
		"large frame": {func(p *peer) {
			_ = p.WriteData(1, false, make([]byte, maxFrameBytes+1))
		}, http2.ErrCodeFrameSize},
		"window overflow": {func(p *peer) {
			_ = p.WriteWindowUpdate(0, maxWindowBytes)
		}, http2.ErrCodeFlowControl},
		"data on an idle stream": {func(p *peer) { _ = p.WriteData(1, true, nil) }, http2.ErrCodeProtocol},
		"reset of an idle stream": {func(p *peer) {
			_ = p.WriteRSTStream(1, http2.ErrCodeCancel)
		}, http2.ErrCodeProtocol},
		"window of an idle stream": {func(p *peer) { _ = p.WriteWindowUpdate(1, 1) }, http2.ErrCodeProtocol},
		"decreasing stream ID": {func(p *peer) {
			p.openStream(5)
			p.writeFields(3, true, validFields...)
		}, http2.ErrCodeProtocol},
		"invalid HPACK": {func(p *peer) {
			_ = p.WriteHeaders(http2.HeadersFrameParam{
				StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true,
			})
		}, http2.ErrCodeCompression},
		"endless header": {func(p *peer) {
			// Each byte is a field of the static table.
			fields := bytes.Repeat([]byte{0x82}, maxFrameBytes)
			for err := p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fields}); err == nil; {
				err = p.WriteContinuation(1, false, fields)
			}
		}, http2.ErrCodeEnhanceYourCalm},
		"pings without a stream": {func(p *peer) {
			for range maxEarlyPingCount + 1 {
				time.Sleep(2 * minPingInterval)
				_ = p.WritePing(false, [8]byte{})
			}
		}, http2.ErrCodeEnhanceYourCalm},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPeer(t, func(t *testing.T, p *peer) {
				test.violate(p)
				synctest.Wait()
				if len(p.goAways) != 1 || p.goAways[0].ErrCode != test.expected || !p.isEnded.Load() {
					t.Fatalf("the server sent %v, and has closed: %t; expected %v", p.goAways, p.isEnded.Load(),
						test.expected)
				}
			})
		})
	}
}

func TestReadDelaySlowsOnlySmallFrames(t *testing.T) {
	runWithPeer(t, func(t *testing.T, p *peer) {
		p.openStream(1)
		p.readDelay.Store(int64(time.Second))
		measureWrites := func(write func() error) time.Duration {
			synctest.Wait()
			startedAt := time.Now()
			for range 3 {
				testsupport.RequireNoError(t, write())
			}
			return time.Since(startedAt)
		}
		upload := measureWrites(func() error { return p.WriteData(1, false, make([]byte, maxFrameBytes)) })
		download := measureWrites(func() error { return p.WriteWindowUpdate(1, maxFrameBytes) })
		small := measureWrites(func() error { return p.WriteData(1, false, []byte{0}) })
		if upload != 0 || download != 0 || small != 2*time.Second {
			t.Errorf("three frames took %v in an upload, %v in a download and %v otherwise; expected 0s, 0s and 2s",
				upload, download, small)
		}
		time.Sleep(time.Second)
	})
}
