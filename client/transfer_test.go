package client_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// At throttledBytesPerSecond, even one frame takes longer than route.IdleTimeout.
const throttledBytesPerSecond = 20 << 10

// throttledConnection reads at most throttledBytesPerSecond.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1<<10)])
	time.Sleep(time.Duration(count) * time.Second / throttledBytesPerSecond)
	return count, err
}

func TestMessageThatOutlastsTheTimeoutsArrives(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	// The transfer outlasts the longest stall timeout, 6 s.
	value := strings.Repeat("v", 7*throttledBytesPerSecond)
	for name, receive := range map[string]func(context.Context, *client.Client) (*kv.KeyValue, error){
		"reply": func(ctx context.Context, c *client.Client) (*kv.KeyValue, error) {
			pair, _, err := c.Get(ctx, "key")
			return pair, err
		},
		"update": func(ctx context.Context, c *client.Client) (*kv.KeyValue, error) {
			watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{StartRevision: 1})
			if err != nil {
				return nil, err
			}
			events, err := watch.Next(ctx)
			if err != nil {
				return nil, err
			}
			return &events[0].KV, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := clienttest.StartSite(t)
			site.Put("key", value)
			config := site.GetConfig()
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
				return throttledConnection{connection}, err
			}
			pair, err := receive(clienttest.NewContext(t), clienttest.StartClient(t, config))
			testsupport.RequireNoError(t, err)
			if string(pair.Value) != value {
				t.Errorf("received %d bytes, expected %d", len(pair.Value), len(value))
			}
		})
	}
}

// slowUploadConnection writes at most uploadBytesPerSecond.
type slowUploadConnection struct{ net.Conn }

const uploadBytesPerSecond = 200 << 10

func (c slowUploadConnection) Write(buffer []byte) (totalCount int, _ error) {
	for chunk := range slices.Chunk(buffer, 4<<10) {
		time.Sleep(time.Duration(len(chunk)) * time.Second / uploadBytesPerSecond)
		count, err := c.Conn.Write(chunk)
		totalCount += count
		if err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}

func TestUploadThatOutlastsTheTimeoutsCompletes(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	config := clienttest.StartSite(t).GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return slowUploadConnection{connection}, err
	}
	_, err := clienttest.StartClient(t, config).Put(clienttest.NewContext(t), "key",
		make([]byte, 7*uploadBytesPerSecond))
	testsupport.RequireNoError(t, err)
}

// bufferedConnection accepts writes at once, as a proxy with a large buffer does.
type bufferedConnection struct {
	net.Conn
	chunks        chan []byte
	done          <-chan struct{}
	bufferedBytes *atomic.Int64
	// hasOverflowed is set once bufferedBytes exceeds maxBufferedBytes.
	hasOverflowed *atomic.Bool
}

const maxBufferedBytes = uploadBytesPerSecond * 7 / 4

func (c bufferedConnection) Write(buffer []byte) (int, error) {
	if c.bufferedBytes.Add(int64(len(buffer))) > maxBufferedBytes {
		c.hasOverflowed.Store(true)
	}
	select {
	case c.chunks <- bytes.Clone(buffer):
		return len(buffer), nil
	case <-c.done:
		return 0, net.ErrClosed
	}
}

func (c bufferedConnection) forwardChunks() {
	for {
		select {
		case chunk := <-c.chunks:
			_, _ = c.Conn.Write(chunk)
			c.bufferedBytes.Add(-int64(len(chunk)))
		case <-c.done:
			return
		}
	}
}

func TestPathBuffersLittleAheadOfARenewal(t *testing.T) {
	t.Parallel()
	var hasOverflowed atomic.Bool
	ctx, config := clienttest.NewContext(t), clienttest.StartSite(t).GetConfig()
	config.Dial = func(dialContext context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(dialContext, "tcp", address)
		if err != nil {
			return nil, err
		}
		buffered := bufferedConnection{
			slowUploadConnection{connection}, make(chan []byte, 1024), ctx.Done(), new(atomic.Int64), &hasOverflowed,
		}
		go buffered.forwardChunks()
		return buffered, nil
	}
	c := clienttest.StartClient(t, config)
	_, err := c.Grant(ctx, 3*time.Second)
	testsupport.RequireNoError(t, err)
	_, err = c.Put(ctx, "key", make([]byte, 3*uploadBytesPerSecond))
	testsupport.RequireNoError(t, err)
	if hasOverflowed.Load() {
		t.Errorf("the path buffered more than %d bytes, behind which a renewal would be too late", maxBufferedBytes)
	}
}

// recordingConnection stores the size of the largest write.
type recordingConnection struct {
	net.Conn
	maxWriteBytes *atomic.Int64
}

func (c recordingConnection) Write(buffer []byte) (int, error) {
	if size := int64(len(buffer)); size > c.maxWriteBytes.Load() {
		c.maxWriteBytes.Store(size)
	}
	return c.Conn.Write(buffer)
}

// A write is one batch, and a v1 node acknowledges no part of an incomplete one.
func TestUploadIsWrittenInSmallBatches(t *testing.T) {
	t.Parallel()
	var maxWriteBytes atomic.Int64
	config := clienttest.StartSite(t).GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return recordingConnection{connection, &maxWriteBytes}, err
	}
	_, err := clienttest.StartClient(t, config).Put(clienttest.NewContext(t), "key", make([]byte, 1<<20))
	testsupport.RequireNoError(t, err)
	if size := maxWriteBytes.Load(); size > 9<<10 {
		t.Errorf("the largest write has %d bytes, expected at most 9 KiB", size)
	}
}
