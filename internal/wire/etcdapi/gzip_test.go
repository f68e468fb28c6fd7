package etcdapi_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/test/testsupport"
)

// cachingCompressor compresses a repeated message once. Under the race detector, resetting a gzip.Writer takes
// milliseconds.
type cachingCompressor struct {
	compress func(output io.Writer, message []byte) error

	mutex      sync.Mutex
	message    []byte
	compressed bytes.Buffer
}

func (*cachingCompressor) Type() string { return "gzip" }

func (c *cachingCompressor) Do(output io.Writer, message []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.compressed.Len() == 0 || !bytes.Equal(message, c.message) {
		c.message = bytes.Clone(message)
		c.compressed.Reset()
		if err := c.compress(&c.compressed, message); err != nil {
			return err
		}
	}
	_, err := output.Write(c.compressed.Bytes())
	return err
}

// connectWithGzip does not import grpc-go's package gzip, which would register a decompressor for the server too.
func connectWithGzip(t *testing.T, address string) *grpc.ClientConn {
	//nolint:staticcheck // See above.
	return connectRaw(t, address, grpc.WithCompressor(&cachingCompressor{compress: grpc.NewGZIPCompressor().Do}))
}

func TestGzipRequestIsServedUpToTheDecompressedLimit(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, startNode(t))
	client := pb.NewKVClient(connectWithGzip(t, f.Endpoints()[0]))
	putValue := func(size int) error {
		_, err := client.Put(f.ctx, &pb.PutRequest{Key: []byte("k"), Value: []byte(strings.Repeat("v", size))})
		return err
	}
	testsupport.RequireNoError(t, putValue(len(largeValue)))
	requireEqual(t, "whether the value is intact", string(f.get("k").Kvs[0].Value) == largeValue, true)
	requireError(t, putValue(grpcserver.MaxMessageBytes-100), rpctypes.ErrGRPCRequestTooLarge)
	requireEqual(t, "status code past the message limit", status.Code(putValue(64<<20)), codes.ResourceExhausted)
	f.waitUntilUnused()
}

func TestGzipRequestIsChargedAtItsDecompressedSize(t *testing.T) {
	t.Parallel()
	service := &holdingService{release: make(chan struct{})}
	f := serveWithBudget(t, service)
	client := pb.NewKVClient(connectWithGzip(t, f.Endpoints()[0]))
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	results := make(chan error, poolBytes/len(largeValue))
	// One at a time: the server evicts a client that holds half its pool, and takes seconds to compress its open calls.
	for sentCount := int64(1); sentCount <= int64(cap(results)) && len(results) == 0; sentCount++ {
		go func() {
			_, err := client.Put(ctx, &pb.PutRequest{Key: []byte("k"), Value: []byte(largeValue)})
			results <- err
		}()
		testsupport.WaitUntil(t, testTimeout, "the call is held or refused", func() bool {
			return service.heldCount.Load() == sentCount || len(results) > 0
		})
	}
	requireError(t, <-results, rpctypes.ErrGRPCRequestTooManyRequests)
	cancel()
	f.waitUntilUnused()
}

// The server may refuse the calls, or evict their client.
func TestConcurrentGzipRequestsHoldAtMostThePool(t *testing.T) {
	t.Parallel()
	service := &holdingService{release: make(chan struct{})}
	f := serveWithBudget(t, service)
	client := pb.NewKVClient(connectWithGzip(t, f.Endpoints()[0]))
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	results := make(chan error, poolBytes/len(largeValue))
	for range cap(results) {
		go func() {
			_, err := client.Put(ctx, &pb.PutRequest{Key: []byte("k"), Value: []byte(largeValue)})
			results <- err
		}()
	}
	if err := <-results; status.Code(err) != codes.Unavailable {
		requireError(t, err, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	if heldCount := service.heldCount.Load(); heldCount >= int64(cap(results)) {
		t.Errorf("the service holds %d calls, expected fewer than the %d that fill the pool", heldCount, cap(results))
	}
	cancel()
	f.waitUntilUnused()
}

// A keepalive is longer with gzip than without.
func TestGzipStreamAccumulatesNoCharge(t *testing.T) {
	t.Parallel()
	f := serveWithBudget(t, shortLeaseService{})
	stream := openKeepaliveStream(t, connectWithGzip(t, f.Endpoints()[0]), 1)
	for range 8000 {
		testsupport.RequireNoError(t, renewLease(stream, 1))
	}
	requireEqual(t, "used budget", f.budget.GetUsage().Used, budget.Limits{})
}
