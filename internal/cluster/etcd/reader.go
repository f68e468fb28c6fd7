package etcd

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

// maxResponseCount and maxQueuedBytes bound the responses that wait for Read. A larger one waits alone.
const (
	maxResponseCount = 1024
	maxQueuedBytes   = 16 << 20
)

type queuedResponse struct {
	revisions []protocol.Revision
	size      int64
}

// CompactedError ends a Reader. It matches rpctypes.ErrGRPCCompacted.
type CompactedError struct {
	// FirstRevision is the lowest that may still be readable.
	FirstRevision int64
}

func (e CompactedError) Error() string {
	return fmt.Sprintf("the history before revision %d is not available: %v", e.FirstRevision, e.Unwrap())
}

func (e CompactedError) Unwrap() error { return rpctypes.ErrGRPCCompacted }

// readerOptions says what a historyReader reads.
type readerOptions struct {
	// keys is nil for all keys.
	keys *kv.KeyRange
	// isForClients continues at a compaction's revision, where the member's release can.
	isForClients bool
	// withPrevious costs the member a read for each event.
	withPrevious bool
	// mayUseSnapshot reads a long backlog from a snapshot.
	mayUseSnapshot bool
}

// historyReader reads a cluster's history in rounds, each of which uses one member. See journal/etcd-backlog.md.
type historyReader struct {
	readerOptions
	client *Client
	// isImported is true for v2, whose snapshot may come from a release that has dropped a compaction's deletes.
	isImported bool
	// after is the last revision that was queued. It and the next two fields belong to the goroutine of run.
	after int64
	// isFragmented follows a response over gRPC's limit of 2 GiB. etcd needs quadratic time to split one.
	isFragmented bool
	// hasSlowScan is true if the last round has shown that a watch is too slow for the backlog.
	hasSlowScan bool
	cancel      context.CancelFunc
	// responses is closed once err is set.
	responses chan queuedResponse
	err       error
	freeBytes *semaphore.Weighted
	// idleSignal gets a signal from each Read that finds no response.
	idleSignal chan struct{}
}

// OpenReader implements Cluster.
func (c *Client) OpenReader(ctx context.Context, after int64) Reader {
	return c.openReader(ctx, after, readerOptions{})
}

// OpenMirrorReader implements Cluster.
func (c *Client) OpenMirrorReader(ctx context.Context, after int64) Reader {
	return c.openReader(ctx, after, readerOptions{mayUseSnapshot: true})
}

// OpenWatch implements Cluster.
func (c *Client) OpenWatch(ctx context.Context, after int64, withPrevious bool) Reader {
	return c.openReader(ctx, after, readerOptions{isForClients: true, withPrevious: withPrevious})
}

func (c *Client) openReader(ctx context.Context, after int64, options readerOptions) Reader {
	r := &historyReader{readerOptions: options, client: c, isImported: c.v2Nodes != nil, after: after,
		responses: make(chan queuedResponse, maxResponseCount), freeBytes: semaphore.NewWeighted(maxQueuedBytes),
		idleSignal: make(chan struct{}, 1)}
	ctx, r.cancel = context.WithCancel(ctx)
	go r.run(ctx)
	return r
}

func (r *historyReader) run(ctx context.Context) {
	defer close(r.responses)
	for r.err == nil {
		r.err = r.readRound(ctx)
		if status.Code(r.err) == codes.ResourceExhausted && !r.isImported && !r.isFragmented {
			r.isFragmented, r.err = true, nil
		}
	}
}

// readRound reads a backlog, or else follows the cluster until the reader has fallen behind again.
func (r *historyReader) readRound(ctx context.Context) error {
	callContext, selected, endCall, err := r.client.beginCall(markRepeatableRead(ctx), r.client.selectMember)
	if err != nil {
		return err
	}
	defer endCall()
	current := r.newMemberReader(callContext, selected)
	if r.isImported {
		// One watch of v2 catches up fast enough, and delays no write. A revision bump has no event.
		return current.watchRange(noLastRevision)
	}
	header, err := current.readHead(0)
	switch {
	case err != nil:
		return err
	case header.Revision-r.after > maxLeaderBacklog:
		return r.readBacklog(ctx, selected, header)
	case r.keys != nil:
		return current.watchRange(noLastRevision)
	}
	r.hasSlowScan = false
	return current.watchAllKeys(header.Revision, noLastRevision)
}

// queueRevisions waits until there is room for revisions, which take size bytes.
func (r *historyReader) queueRevisions(ctx context.Context, revisions []protocol.Revision, size int) error {
	queued := queuedResponse{revisions, min(int64(size), maxQueuedBytes)}
	if err := r.freeBytes.Acquire(ctx, queued.size); err != nil {
		return err
	}
	r.responses <- queued
	r.after = revisions[len(revisions)-1].Number
	return ctx.Err() // A caller must learn that the member has failed meanwhile, because it may have been restored.
}

func (r *historyReader) Close() {
	r.cancel()
	for range r.responses {
		// The goroutine closes the channel when it ends.
	}
}

// Read waits for one response, and adds those that are queued behind it.
func (r *historyReader) Read(_ context.Context, timeout time.Duration) ([]protocol.Revision, error) {
	if len(r.responses) == 0 {
		wakeup.SendSignal(r.idleSignal)
	}
	var taken queuedResponse
	select {
	case <-time.After(timeout):
		return nil, nil
	case taken = <-r.responses:
	}
	if taken.revisions == nil {
		return nil, r.err
	}
	for range len(r.responses) {
		next := <-r.responses
		taken = queuedResponse{append(taken.revisions, next.revisions...), taken.size + next.size}
	}
	r.freeBytes.Release(taken.size)
	return taken.revisions, nil
}
