package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

// progressInterval separates two progress requests. etcd drops one while the watch lags.
const progressInterval = 20 * time.Millisecond

// errNoProgress is final for a Gateway's watch, as a refusal is.
var errNoProgress = status.Error(codes.InvalidArgument, "the member's version does not report the progress of a watch")

// CanWatchRanges reports whether OpenRangeWatch would succeed now. Before 3.4.31 and 3.5.13 a progress response can
// overtake events, so only a watch of all keys shows how far it has come.
func (c *Client) CanWatchRanges() bool { return !hasCompactionBug(c.GetStatus().GetVersion()) }

// OpenRangeWatch is OpenWatch for keys alone. It omits the revisions without an event, except for the member's latest.
func (c *Client) OpenRangeWatch(ctx context.Context, keys kv.KeyRange, after int64, withPrevious bool) Reader {
	reader := c.newReader(ctx, true, withPrevious)
	go func() {
		defer close(reader.responses)
		if reader.err == nil && reader.mayOmitDeletes {
			reader.err = errNoProgress
		}
		if reader.err == nil {
			reader.err = reader.readRange(keys, after)
		}
	}()
	return reader
}

func (r *watchReader) readRange(keys kv.KeyRange, after int64) error {
	var startErr error
	if r.isImported {
		if _, startErr = r.readHead(r.ctx, after); startErr != nil && !errors.Is(startErr, rpctypes.ErrGRPCCompacted) {
			return startErr
		}
	}
	stream, err := r.openWatch(r.ctx, keys, after+1)
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		revisions, err := groupEvents(response)
		if err != nil {
			return fmt.Errorf("watch after revision %d: %w", after, err)
		}
		if response.Created {
			// etcd holds events back until it has sent this response, but lets an earlier progress response pass them.
			go r.requestProgress(stream)
		}
		if startErr != nil && !response.Created {
			// v2 has accepted the watch, so it starts at exactly the compaction revision.
			return CompactedError{FirstRevision: after + 2}
		}
		if len(revisions) == 0 && !response.Created && response.Header.Revision > after {
			revisions = []protocol.Revision{{Number: response.Header.Revision}}
		}
		if len(revisions) > 0 {
			after = revisions[len(revisions)-1].Number
			err = r.queueResponse(revisions, response, false)
		}
		if err != nil {
			return err
		}
	}
}

func (r *watchReader) requestProgress(stream pb.Watch_WatchClient) {
	wakeup.RunEvery(r.ctx, progressInterval, func() {
		// Recv reports the error.
		_ = stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	})
}
