//go:build external

package compatibility

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/test/testsupport"
)

// progressInterval is how often a progress request is repeated, because etcd drops one while a watch lags.
const progressInterval = 5 * time.Millisecond

// watchTranscript is what one watch received. The boundaries between event responses are undefined, so it omits them.
type watchTranscript struct {
	Created, Canceled *pb.WatchResponse
	Events            []*mvccpb.Event
	// Progress is the revision of the progress response that ended the transcript.
	Progress int64
}

// watchExchange is a raw watch stream.
type watchExchange struct {
	stream        pb.Watch_WatchClient
	transcripts   []*watchTranscript
	byID          map[int64]*watchTranscript
	fragmentCount int
}

// compareWatchStream compares the transcripts of requests on a new stream. It returns the number of the site's
// fragments.
func (d *differential) compareWatchStream(requests ...*pb.WatchCreateRequest) (fragmentCount int) {
	_, err := callBoth(d, func() string {
		return fmt.Sprint("watch ", requests)
	}, func(ctx context.Context, etcd *clientv3.Client) ([]*watchTranscript, error) {
		return retryStream(ctx, func(ctx context.Context) ([]*watchTranscript, error) {
			stream, err := pb.NewWatchClient(etcd.ActiveConnection()).Watch(ctx, callOptions...)
			if err != nil {
				return nil, err
			}
			exchange := &watchExchange{stream: stream, byID: map[int64]*watchTranscript{}}
			err = exchange.runRequests(ctx, requests, d.head, d.compaction)
			if etcd == d.clients[1] {
				fragmentCount = exchange.fragmentCount
			}
			for _, transcript := range exchange.transcripts {
				normalizeEvents(transcript.Events, d.compaction)
			}
			return exchange.transcripts, err
		})
	})
	testsupport.RequireNoError(d.t, err)
	return fragmentCount
}

// normalizeEvents removes a documented difference: etcd has no prev_kv at the compaction revision, and a site may have.
func normalizeEvents(events []*mvccpb.Event, compaction int64) {
	for _, event := range events {
		if event.GetKv().GetModRevision() == compaction {
			event.PrevKv = nil
		}
	}
}

// runRequests creates the watches, and then receives until a progress response covers them all.
func (e *watchExchange) runRequests(
	ctx context.Context, requests []*pb.WatchCreateRequest, head, compaction int64,
) error {
	// A stream without a watch gets no progress response.
	for _, request := range append(slices.Clone(requests), &pb.WatchCreateRequest{Key: []byte("unused")}) {
		created, err := e.exchangeUntil(&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request},
		}, (*pb.WatchResponse).GetCreated)
		if err != nil {
			return err
		}
		transcript := &watchTranscript{Created: created}
		e.transcripts = append(e.transcripts, transcript)
		if created.GetCanceled() {
			continue
		}
		e.byID[created.GetWatchId()] = transcript
		// Neither does a stream with a compacted or a future watch, until the client cancels that watch.
		cancel := &pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_CancelRequest{
				CancelRequest: &pb.WatchCancelRequest{WatchId: created.GetWatchId()},
			},
		}
		if start := request.GetStartRevision(); start > head {
			transcript.Canceled, err = e.exchangeUntil(cancel, (*pb.WatchResponse).GetCanceled)
		} else if start > 0 && start < compaction {
			transcript.Canceled, err = e.exchangeUntil(nil, func(response *pb.WatchResponse) bool {
				return response.GetCompactRevision() != 0
			})
			_ = e.stream.Send(cancel)
		}
		if err != nil {
			return err
		}
	}
	go func() {
		for request := (&pb.WatchRequest{
			RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
		}); ctx.Err() == nil; {
			_ = e.stream.Send(request)
			time.Sleep(progressInterval)
		}
	}()
	progress, err := e.exchangeUntil(nil, func(response *pb.WatchResponse) bool {
		return response.GetWatchId() == clientv3.InvalidWatchID
	})
	e.transcripts[0].Progress = progress.GetHeader().GetRevision()
	return err
}

// exchangeUntil sends request unless it is nil, and records events until a response matches.
func (e *watchExchange) exchangeUntil(
	request *pb.WatchRequest, matches func(*pb.WatchResponse) bool,
) (*pb.WatchResponse, error) {
	if request != nil {
		_ = e.stream.Send(request) // Recv returns the stream's error.
	}
	for {
		response, err := e.stream.Recv()
		if err != nil || matches(response) {
			return response, err
		}
		transcript, found := e.byID[response.GetWatchId()]
		if !found {
			return nil, fmt.Errorf("a response has the unknown watch ID %d", response.GetWatchId())
		}
		transcript.Events = append(transcript.Events, response.GetEvents()...)
		if response.GetFragment() {
			e.fragmentCount++
			if size := proto.Size(response); size > 2<<20 {
				return nil, fmt.Errorf("a fragment has %d bytes; the limit is 2 MiB", size)
			}
		}
	}
}

// watchPair is one clientv3 watch on each store. It lives until the test ends, and resumes after each drain.
type watchPair struct {
	description string
	channels    [2]clientv3.WatchChan
}

func (d *differential) startWatchPair() {
	key, end := d.drawRange(90)
	if len(end) > 0 && end[0] != 0 && string(key) >= string(end) {
		end = nil
	}
	options := []clientv3.OpOption{clientv3.WithRange(string(end)), clientv3.WithCreatedNotify()}
	var choices []string
	for _, choice := range []struct {
		name   string
		option clientv3.OpOption
	}{
		{"prev_kv", clientv3.WithPrevKV()}, {"fragment", clientv3.WithFragment()}, {"no_put", clientv3.WithFilterPut()},
		{"no_delete", clientv3.WithFilterDelete()}, {"old_revision", clientv3.WithRev(max(d.compaction, 1))},
	} {
		if d.drawPercent(35) {
			options, choices = append(options, choice.option), append(choices, choice.name)
		}
	}
	pair := &watchPair{description: fmt.Sprintf("long-lived watch of %q to %q with %v", key, end, choices)}
	for index, etcd := range d.clients {
		pair.channels[index] = etcd.Watch(d.t.Context(), string(key), options...)
		<-pair.channels[index]
	}
	d.watches = append(d.watches, pair)
}

// compareWatchPairs compares the events that each long-lived watch received since the last call.
func (d *differential) compareWatchPairs() {
	for _, pair := range d.watches {
		_, err := callBoth(d, func() string {
			return pair.description
		}, func(ctx context.Context, etcd *clientv3.Client) ([]*mvccpb.Event, error) {
			events, err := receiveThrough(ctx, etcd, pair.channels[slices.Index(d.clients[:], etcd)], d.head)
			normalizeEvents(events, d.compaction)
			return events, err
		})
		testsupport.RequireNoError(d.t, err)
	}
}

// receiveThrough returns the events before the first progress response at or after revision.
func receiveThrough(
	ctx context.Context, etcd *clientv3.Client, watch clientv3.WatchChan, revision int64,
) ([]*mvccpb.Event, error) {
	var events []*mvccpb.Event
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case response, open := <-watch:
			if !open || response.Err() != nil {
				return nil, fmt.Errorf("the watch ended with the error %w", response.Err())
			}
			events = append(events, response.Events...)
			if response.IsProgressNotify() && response.Header.GetRevision() >= revision {
				return events, nil
			}
		case <-ticker.C:
			if err := etcd.RequestProgress(ctx); err != nil {
				return nil, err
			}
		}
	}
}
