package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

const (
	// catchUpRevisionCount is what etcd sends to a lagging watch in one round. A round takes at least 100 ms.
	catchUpRevisionCount = 1000
	// maxWatchCount bounds the staggered watches that share a round.
	maxWatchCount = 16
	// maxResponseCount and maxQueuedBytes bound the watch responses that wait for Read. A larger one waits alone.
	maxResponseCount = 1024
	maxQueuedBytes   = 16 << 20
)

type queuedResponse struct {
	revisions []protocol.Revision
	size      int64
	// isLive means that the response and the one before it had the member's current revision.
	isLive bool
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

// watchReader reads one member's history with watches.
type watchReader struct {
	member *member
	// withPrevious costs the member a read for each event.
	withPrevious bool
	// mayOmitDeletes is true if a lagging watch may silently omit the deletes of the last compaction's revision.
	mayOmitDeletes bool
	// isImported is true for v2, whose snapshot may come from a release that has dropped those deletes.
	isImported bool
	// ctx ends when the member fails, or with endCall.
	ctx     context.Context
	endCall func()
	// responses is closed once err is set.
	responses chan queuedResponse
	err       error
	freeBytes *semaphore.Weighted
}

// OpenReader implements Cluster.
func (c *Client) OpenReader(ctx context.Context, after int64) Reader {
	return c.openReader(ctx, after, false, false)
}

// OpenWatch implements Cluster.
func (c *Client) OpenWatch(ctx context.Context, after int64, withPrevious bool) Reader {
	return c.openReader(ctx, after, true, withPrevious)
}

func (c *Client) openReader(ctx context.Context, after int64, isForClients, withPrevious bool) Reader {
	reader := c.newReader(ctx, isForClients, withPrevious)
	go func() {
		defer close(reader.responses)
		if reader.err == nil && reader.isImported {
			// One watch of v2 catches up fast enough. A revision bump has no event.
			reader.err = reader.readRange(kv.Prefix(""), after)
		}
		for reader.err == nil {
			after, reader.err = reader.readRound(reader.ctx, after)
		}
	}()
	return reader
}

// newReader sets the reader's err if there is no member.
func (c *Client) newReader(ctx context.Context, isForClients, withPrevious bool) *watchReader {
	reader := &watchReader{responses: make(chan queuedResponse, maxResponseCount),
		withPrevious: withPrevious, isImported: c.v2Nodes != nil, freeBytes: semaphore.NewWeighted(maxQueuedBytes)}
	reader.ctx, reader.member, reader.endCall, reader.err = c.beginCall(ctx)
	if reader.err == nil && !reader.isImported {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		reader.mayOmitDeletes = !isForClients || hasCompactionBug(reader.member.status.Version)
	}
	return reader
}

func (r *watchReader) Close() {
	if r.endCall != nil {
		r.endCall()
	}
	for range r.responses {
		// The goroutine closes the channel when it ends.
	}
}

func (r *watchReader) Read(_ context.Context, timeout time.Duration) ([]protocol.Revision, error) {
	taken, err := r.takeQueued(timeout)
	if len(taken.revisions) > 0 && r.mayOmitDeletes && !taken.isLive {
		first := taken.revisions[0].Number
		if _, err = r.readHead(r.ctx, first-1); errors.Is(err, rpctypes.ErrGRPCCompacted) {
			err = CompactedError{FirstRevision: first + 1}
		}
	}
	if err != nil {
		return nil, err
	}
	return taken.revisions, nil
}

// takeQueued waits for one response, and adds those that are queued behind it.
func (r *watchReader) takeQueued(timeout time.Duration) (taken queuedResponse, err error) {
	select {
	case <-time.After(timeout):
		return taken, nil
	case taken = <-r.responses:
	}
	if taken.revisions == nil {
		return taken, r.err
	}
	for range len(r.responses) {
		next := <-r.responses
		taken = queuedResponse{append(taken.revisions, next.revisions...), taken.size + next.size,
			taken.isLive && next.isLive}
	}
	r.freeBytes.Release(taken.size)
	return taken, nil
}

// readHead returns the member's revision. It fails if the revision readable has been compacted.
func (r *watchReader) readHead(ctx context.Context, readable int64) (int64, error) {
	response, err := r.countKey(ctx, []byte(protocol.ReservedStart), readable)
	return response.GetHeader().GetRevision(), err
}

// countKey asks the member whether it had key at revision.
func (r *watchReader) countKey(ctx context.Context, key []byte, revision int64) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &pb.RangeRequest{Key: key, Revision: revision, Serializable: true, CountOnly: true}
	return pb.NewKVClient(r.member).Range(ctx, request)
}

// readRound queues revisions after the given one, and returns the last. One lagging watch gets too few revisions a
// second to catch up with a busy cluster, so a backlog is read by watches whose start revisions are staggered.
func (r *watchReader) readRound(ctx context.Context, after int64) (int64, error) {
	head, err := r.readHead(ctx, 0)
	if err != nil {
		return after, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	streams := make([]pb.Watch_WatchClient, min(max(head-after, 0)/catchUpRevisionCount+1, maxWatchCount))
	closeStream := make([]context.CancelFunc, len(streams))
	for index := range streams {
		streamContext, cancelStream := context.WithCancel(ctx)
		closeStream[index] = cancelStream
		streams[index], err = r.openWatch(streamContext, kv.Prefix(""), after+1+int64(index)*catchUpRevisionCount)
		if err != nil {
			return after, err
		}
	}
	for index, stream := range streams {
		isLast, end := index == len(streams)-1, after+catchUpRevisionCount
		for isSynced := false; isLast || after < end; {
			response, err := stream.Recv()
			if err != nil {
				return after, err
			}
			revisions, err := splitRevisions(response, after)
			if err != nil {
				return after, err
			}
			if !isLast {
				revisions = revisions[:min(int64(len(revisions)), end-after)]
			}
			if len(revisions) == 0 {
				continue
			}
			isLive := isSynced && revisions[0].Number == response.Header.Revision
			if err := r.queueResponse(revisions, response, isLive); err != nil {
				return after, err
			}
			after += int64(len(revisions))
			isSynced = after == response.Header.Revision
			if isLast && response.Header.Revision-after > catchUpRevisionCount {
				return after, nil
			}
		}
		closeStream[index]() // etcd would go on sending, and then retry a blocked watch every 10 ms.
	}
	return after, nil
}

func (r *watchReader) queueResponse(revisions []protocol.Revision, response *pb.WatchResponse, isLive bool) error {
	if err := r.checkPreviousValues(response); err != nil {
		return err
	}
	size := min(int64(proto.Size(response)), maxQueuedBytes)
	if err := r.freeBytes.Acquire(r.ctx, size); err != nil {
		return err
	}
	r.responses <- queuedResponse{revisions, size, isLive}
	return nil
}

// checkPreviousValues fails if response lacks previous values that the member has. etcd records prev_kv only after it
// has started a watch, and decides for a whole response. See journal/bugs/bug-etcd-watch-lacks-previous-values.md.
func (r *watchReader) checkPreviousValues(response *pb.WatchResponse) error {
	hasPrevious := func(event *mvccpb.Event) bool { return event.PrevKv != nil }
	if !r.withPrevious || r.isImported || slices.ContainsFunc(response.Events, hasPrevious) {
		return nil
	}
	for _, event := range slices.Backward(response.Events) {
		if event.Kv.CreateRevision == event.Kv.ModRevision {
			continue
		}
		switch previous, err := r.countKey(r.ctx, event.Kv.Key, event.Kv.ModRevision-1); {
		case errors.Is(err, rpctypes.ErrGRPCCompacted):
			return nil
		case err != nil:
			return err
		case previous.Count > 0:
			return fmt.Errorf("the watch has omitted the previous values of revision %d", event.Kv.ModRevision)
		}
	}
	return nil
}

func (r *watchReader) openWatch(ctx context.Context, keys kv.KeyRange, start int64) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(r.member).Watch(ctx)
	if err != nil {
		return nil, err
	}
	create := &pb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.End, StartRevision: start, PrevKv: r.withPrevious}
	return stream, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
}

// splitRevisions groups the events of response, which must continue without a gap after the given revision.
func splitRevisions(response *pb.WatchResponse, after int64) ([]protocol.Revision, error) {
	revisions, err := groupEvents(response)
	if err != nil {
		return nil, fmt.Errorf("watch after revision %d: %w", after, err)
	}
	for _, revision := range revisions {
		after++
		if revision.Number != after {
			return nil, fmt.Errorf("the watch went from revision %d to %d: %w", after-1, revision.Number,
				CompactedError{FirstRevision: revision.Number})
		}
	}
	return revisions, nil
}

func groupEvents(response *pb.WatchResponse) (revisions []protocol.Revision, err error) {
	if response.CompactRevision != 0 {
		return nil, CompactedError{FirstRevision: response.CompactRevision}
	}
	if response.Canceled {
		return nil, fmt.Errorf("etcd cancelled it: %q", response.CancelReason)
	}
	for _, event := range response.Events {
		if number := event.Kv.ModRevision; len(revisions) == 0 || number != revisions[len(revisions)-1].Number {
			revisions = append(revisions, protocol.Revision{Number: number})
		}
		current := &revisions[len(revisions)-1]
		current.Events = append(current.Events, event)
	}
	return revisions, nil
}
