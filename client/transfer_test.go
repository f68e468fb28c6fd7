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

// slowDownloadConnection reads at most uploadBytesPerSecond, from a queue that accepts all input at once.
type slowDownloadConnection struct {
	net.Conn
	chunks <-chan []byte
	unread []byte
}

func newSlowDownloadConnection(connection net.Conn) net.Conn {
	chunks := make(chan []byte, 1<<14)
	go func() {
		defer close(chunks)
		for {
			chunk := make([]byte, 4<<10)
			count, err := connection.Read(chunk)
			if err != nil {
				return
			}
			chunks <- chunk[:count]
		}
	}()
	return &slowDownloadConnection{Conn: connection, chunks: chunks}
}

func (c *slowDownloadConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.unread = <-c.chunks; c.unread == nil {
			return 0, net.ErrClosed
		}
		time.Sleep(time.Duration(len(c.unread)) * time.Second / uploadBytesPerSecond)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func TestRenewalPassesABufferedDownloadThroughAGateway(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	const ttl = 9 * time.Second
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	site.Put("key", strings.Repeat("v", 11*uploadBytesPerSecond))
	config := client.Config{Gateways: []string{site.StartGateway().Address}}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return newSlowDownloadConnection(connection), nil
	}
	c := clienttest.StartClient(t, config)
	lease, err := c.Grant(ctx, ttl)
	testsupport.RequireNoError(t, err)
	_, _, err = c.Get(ctx, "key")
	testsupport.RequireNoError(t, err)
	select {
	case <-lease.Lapsed():
		t.Errorf("a lease with a TTL of %v has lapsed during the download", ttl)
	default:
	}
}

func TestMoveWaitsForASlowUploadOfWatches(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	site.SetLinked(true)
	config := site.GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(config.Clusters[clienttest.Target].Endpoints, address) {
			return connection, nil
		}
		buffered := bufferedConnection{
			slowUploadConnection{connection}, make(chan []byte, 1024), t.Context().Done(), new(atomic.Int64),
			new(atomic.Bool),
		}
		go buffered.forwardChunks()
		return buffered, nil
	}
	c := clienttest.StartClient(t, config)
	var watch *client.Watch
	// The watches take 4 s to upload, in one message.
	for range 4 * uploadBytesPerSecond >> 10 {
		var err error
		watch, err = c.Watch(ctx, kv.SingleKey(strings.Repeat("k", 1<<10)), client.WatchOptions{})
		testsupport.RequireNoError(t, err)
	}
	testsupport.RequireNoError(t, watch.WaitCaughtUp(ctx))
	site.Assign(clienttest.Target)
	clienttest.WaitUntil(t, "the target serves", func() bool { return c.GetStatus().Cluster == "target" })
}
