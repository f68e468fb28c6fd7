package etcd

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

const (
	// catchUpRevisionCount is what etcd sends to a lagging watch after one scan. It scans at most every 100 ms.
	catchUpRevisionCount = 1000
	// maxWatchCount bounds the staggered watches that share a scan.
	maxWatchCount = 16
	// noLastRevision lets a watch go on at the member's current revision.
	noLastRevision = math.MaxInt64
)

// memberReader is one round of a historyReader.
type memberReader struct {
	*historyReader
	// ctx ends when the member fails, or with the round.
	ctx    context.Context
	member *member
	// status is that of the member's last successful probe.
	status *pb.StatusResponse
	// mayOmitDeletes is true if a lagging watch may silently omit the deletes of the last compaction's revision.
	mayOmitDeletes bool
	// readTimeout bounds each read beside the watches.
	readTimeout time.Duration
	// scanTimer, unless it is nil, is stopped by the first revision.
	scanTimer *time.Timer
}

func (r *historyReader) newMemberReader(ctx context.Context, used *member) *memberReader {
	r.client.mutex.Lock()
	defer r.client.mutex.Unlock()
	return &memberReader{historyReader: r, ctx: ctx, member: used, status: used.status, readTimeout: callTimeout,
		mayOmitDeletes: !r.isImported && (!r.isForClients || hasCompactionBug(used.status.Version))}
}

// readHead returns a header with the member's revision. It fails if the revision readable has been compacted.
func (r *memberReader) readHead(readable int64) (*pb.ResponseHeader, error) {
	response, err := r.countKey(r.ctx, []byte(protocol.ReservedStart), readable)
	return response.GetHeader(), err
}

// countKey asks the member whether it had key at revision.
func (r *memberReader) countKey(ctx context.Context, key []byte, revision int64) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, r.readTimeout)
	defer cancel()
	request := &pb.RangeRequest{Key: key, Revision: revision, Serializable: true, CountOnly: true}
	return pb.NewKVClient(r.member).Range(ctx, request)
}

// watchAllKeys queues revisions until it has reached last, or the member's revision is far ahead. One lagging watch
// gets too few revisions a second to catch up with a busy cluster, so those through head are read by watches whose
// start revisions are staggered.
func (r *memberReader) watchAllKeys(head, last int64) error {
	streams := make([]*watchStream, min(max(head-r.after, 0)/catchUpRevisionCount+1, maxWatchCount))
	for index := range streams {
		stream, err := r.openWatch(kv.Prefix(""), r.after+int64(index)*catchUpRevisionCount)
		if err != nil {
			return err
		}
		defer stream.close()
		streams[index] = stream
	}
	for index, stream := range streams {
		isLast, end := index == len(streams)-1, min(r.after+catchUpRevisionCount, last)
		if isLast {
			end = last
		}
		for r.after < end {
			start := time.Now()
			revisions, response, err := r.receiveRevisions(stream)
			if err == nil {
				err = r.queueRevisions(r.ctx, revisions[:min(int64(len(revisions)), end-r.after)], proto.Size(response))
			}
			if err != nil {
				return err
			}
			header := response.Header
			if isLast && time.Since(start) > callTimeout {
				// After a pause of this process the headers are old, and reading on would make etcd scan the backlog.
				if header, err = r.readHead(0); err != nil {
					return err
				}
			}
			if isLast && header.Revision-r.after > catchUpRevisionCount {
				return nil
			}
		}
		stream.close() // etcd would go on sending, and then retry a blocked watch every 10 ms.
	}
	return nil
}

// receiveRevisions returns the next revisions of a watch of all keys, and their response.
func (r *memberReader) receiveRevisions(stream *watchStream) ([]protocol.Revision, *pb.WatchResponse, error) {
	for {
		response, err := stream.receiveResponse()
		if err != nil {
			return nil, nil, err
		}
		revisions, err := splitRevisions(response, stream.after)
		if err != nil {
			return nil, nil, err
		}
		if len(revisions) == 0 {
			continue
		}
		if r.scanTimer != nil {
			r.scanTimer.Stop()
		}
		if isLive := stream.isSynced && revisions[0].Number == response.Header.Revision; r.mayOmitDeletes && !isLive {
			if _, err = r.readHead(stream.after); errors.Is(err, rpctypes.ErrGRPCCompacted) {
				err = CompactedError{FirstRevision: stream.after + 2}
			}
		}
		if err == nil {
			err = r.checkPreviousValues(response)
		}
		stream.after += int64(len(revisions))
		stream.isSynced = stream.after == response.Header.Revision
		return revisions, response, err
	}
}

// checkPreviousValues fails if response lacks previous values that the member has. etcd records prev_kv only after it
// has started a watch, and decides for a whole response. See journal/bugs/bug-etcd-watch-lacks-previous-values.md.
func (r *memberReader) checkPreviousValues(response *pb.WatchResponse) error {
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

// watchStream is one watch.
type watchStream struct {
	pb.Watch_WatchClient
	close context.CancelFunc
	// after is the last revision received, and isSynced is true if that was the member's current one.
	after    int64
	isSynced bool
	// partialEvents ended the last fragment. Their revision may continue in the next.
	partialEvents []*mvccpb.Event
}

func (r *memberReader) openWatch(keys kv.KeyRange, after int64) (*watchStream, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	stream, err := pb.NewWatchClient(r.member).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.End, StartRevision: after + 1,
				PrevKv: r.withPrevious, Fragment: r.isFragmented}}})
	}
	if err != nil {
		cancel()
		return nil, err
	}
	return &watchStream{Watch_WatchClient: stream, close: cancel, after: after}, nil
}

// receiveResponse returns the next response. Of a fragment it returns only whole revisions, and at least one.
func (s *watchStream) receiveResponse() (*pb.WatchResponse, error) {
	for {
		response, err := s.Recv()
		if err != nil {
			return nil, err
		}
		events := response.Events
		if s.partialEvents != nil {
			events = append(s.partialEvents, events...)
		}
		if response.Events, s.partialEvents = events, nil; !response.Fragment || len(events) == 0 {
			return response, nil
		}
		last := events[len(events)-1].Kv.ModRevision
		count := slices.IndexFunc(events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision == last })
		if response.Events, s.partialEvents = events[:count], events[count:]; count > 0 {
			return response, nil
		}
	}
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
