package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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
	return c.openReader(ctx, after, readerOptions{keys: &keys, isForClients: true, withPrevious: withPrevious})
}

// watchRange queues revisions from one watch, until it has reached last.
func (r *memberReader) watchRange(last int64) error {
	if r.mayOmitDeletes {
		return errNoProgress
	}
	var startErr error
	if r.isImported {
		if _, startErr = r.readHead(r.after); startErr != nil && !errors.Is(startErr, rpctypes.ErrGRPCCompacted) {
			return startErr
		}
	}
	stream, err := r.openWatch(*cmp.Or(r.keys, new(kv.Prefix(""))), r.after)
	if err != nil {
		return err
	}
	defer stream.close()
	for r.after < last {
		response, err := stream.receiveResponse()
		if err != nil {
			return err
		}
		revisions, err := groupEvents(response)
		if err != nil {
			return fmt.Errorf("watch after revision %d: %w", r.after, err)
		}
		if response.Created {
			// etcd holds events back until it has sent this response, but lets an earlier progress response pass them.
			go r.requestProgress(stream)
		}
		if startErr != nil && !response.Created {
			// v2 has accepted the watch, so it starts at exactly the compaction revision.
			return CompactedError{FirstRevision: r.after + 2}
		}
		if len(revisions) == 0 && !response.Created && response.Header.Revision > r.after {
			revisions = []protocol.Revision{{Number: response.Header.Revision}}
		}
		if len(revisions) > 0 {
			if err = r.checkPreviousValues(response); err == nil {
				err = r.queueRevisions(r.ctx, revisions, proto.Size(response))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *memberReader) requestProgress(stream pb.Watch_WatchClient) {
	wakeup.RunEvery(r.ctx, progressInterval, func() {
		// Recv reports the error.
		_ = stream.Send(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	})
}
