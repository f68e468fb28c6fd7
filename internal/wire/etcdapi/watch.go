package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
)

const (
	// progressRetryInterval is how often an unanswered progress request asks the session again.
	progressRetryInterval = 10 * time.Millisecond
)

// resolvedRequest is a watch request and the store's revision after it arrived.
type resolvedRequest struct {
	request *pb.WatchRequest
	head    kv.Revision
	// isResumed is the result of resumption.recordCreate.
	isResumed bool
	// isInResumption is true for every create that the resumption has counted.
	isInResumption bool
	// compaction is the compaction revision if a new watch with prev_kv starts there or before, or else 0.
	compaction kv.Revision
}

// watchStream drives a watchTable. Only the handler's goroutine sends, to either side.
type watchStream struct {
	server  *server
	stream  pb.Watch_WatchServer
	session kv.Session
	table   *watchTable
	call    *etcdconn.Call
	// resumeAnsweredAt is when the loop last answered a create of a resumption, or nil.
	resumeAnsweredAt atomic.Pointer[time.Time]

	serving                bool
	notServing, leaderless conditionTimer
	lastReport, lastNotify time.Time
}

// Watch serves one stream from one session.
func (s *server) Watch(stream pb.Watch_WatchServer) error {
	if err := s.checkRequiredLeader(stream.Context()); err != nil {
		return err
	}
	call := etcdconn.GetCall(stream.Context())
	hello := kv.Hello{
		Client: kv.ClientID(rand.Uint64()), Unmanaged: true, Group: call.GetGroup(), Identity: call.GetIdentity(),
	}
	if client, found := peer.FromContext(stream.Context()); found {
		hello.Address = client.Addr.String()
	}
	session, err := s.service.Open(hello)
	if err != nil {
		return convertError(err)
	}
	grpcserver.SetAccount(stream.Context(), session)
	var group sync.WaitGroup
	defer group.Wait()
	defer session.Close()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)

	w := &watchStream{server: s, stream: stream, session: session, call: call, lastNotify: time.Now()}
	w.table = newWatchTable(s.newHeader, w.call.Library)
	w.table.policy = call.GetPolicy()
	w.table.limiter, _ = session.(WatchLimiter)
	requests, updates := newRequestQueue(), make(chan *kv.Update)
	group.Go(func() { cancel(w.receiveUpdates(ctx, updates)) })
	// This goroutine is not in group: gRPC unblocks Recv only after the handler has returned.
	go func() {
		// A client's half-close does not end its watches.
		if err := w.receiveRequests(ctx, cancel, requests); !errors.Is(err, io.EOF) {
			cancel(err)
		}
	}()
	return w.runLoop(ctx, requests, updates)
}

func (w *watchStream) receiveUpdates(ctx context.Context, updates chan<- *kv.Update) error {
	for {
		update, err := w.session.Receive(ctx)
		if err != nil || !sendUnlessDone(ctx, updates, update) {
			return convertError(err)
		}
		// The next Receive releases the session's charge for update. The loop takes nil once it has sent all of update.
		if len(update.Watches) > 0 && !sendUnlessDone(ctx, updates, nil) {
			return nil
		}
	}
}

// receiveRequests resolves creates one at a time, which keeps their answers in order without delaying events.
func (w *watchStream) receiveRequests(ctx context.Context, fail context.CancelCauseFunc, requests *requestQueue) error {
	var resolved resolvedRequest
	var resumed resumption
	progressRequested := make(chan struct{}, 1)
	startProgressResolver := sync.OnceFunc(func() {
		go func() { fail(w.resolveProgressRequests(ctx, progressRequested, requests)) }()
	})
	for {
		// Recv releases the charge for the previous request.
		resolved.request = nil
		request, err := w.stream.Recv()
		if err != nil {
			return err
		}
		if request.GetProgressRequest() != nil {
			startProgressResolver()
			wakeup.SendSignal(progressRequested)
			continue
		}
		resolved.request = request
		create, now := request.GetCreateRequest(), time.Now()
		start := kv.Revision(create.GetStartRevision())
		if answeredAt := w.resumeAnsweredAt.Load(); answeredAt != nil {
			resumed.recordAnswer(*answeredAt)
		}
		// The client waits for each answer, so a quorum read for each of thousands of watches would outlast their
		// history.
		reusesHead := resumed.isLarge() && resumed.continues(start, now)
		if create != nil && !reusesHead {
			// The read is linearizable because a client may resume after the answer's revision.
			if resolved.head, err = w.readRevision(ctx); err != nil {
				return err
			}
		}
		countBefore := resumed.watchCount
		resolved.isResumed = create != nil && resumed.recordCreate(start, resolved.head, now)
		resolved.isInResumption = resumed.watchCount > countBefore
		resolved.compaction = 0
		if create.GetPrevKv() && start > 1 && start <= resolved.head && !resolved.isResumed && !reusesHead {
			resolved.compaction = w.readCompaction(ctx, start-1)
		}
		if !requests.pushRequest(ctx, resolved) {
			return nil
		}
	}
}

// resolveProgressRequests reads the revision once for all progress requests that arrived during the previous read, so
// that they delay no create.
func (w *watchStream) resolveProgressRequests(
	ctx context.Context, requested <-chan struct{}, requests *requestQueue,
) error {
	request := &pb.WatchRequest{
		RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-requested:
		}
		head, err := w.readRevision(ctx)
		if err != nil || !requests.pushRequest(ctx, resolvedRequest{request: request, head: head}) {
			return err
		}
	}
}

// readRevision repeats a read that is shed, because that error would make clientv3 end every watch of the stream.
func (w *watchStream) readRevision(ctx context.Context) (revision kv.Revision, err error) {
	err = etcdconn.RepeatWhileShed(ctx, func() error {
		response, err := w.server.service.Do(ctx,
			&kv.Request{GetRevision: &kv.RevisionRequest{}, Group: w.call.GetGroup()})
		if err == nil {
			revision = response.Revision
		}
		return convertError(err)
	})
	return revision, err
}

// readCompaction returns the compaction revision if it is after revision. It returns 0 otherwise, or if the read fails.
func (w *watchStream) readCompaction(ctx context.Context, revision kv.Revision) kv.Revision {
	read := &kv.RangeRequest{Keys: kv.KeyRange{Key: []byte{0}}, Revision: revision, CountOnly: true}
	_, err := w.server.service.Do(ctx, &kv.Request{Op: kv.Op{Range: read}, Group: w.call.GetGroup()})
	if !errors.Is(err, kv.ErrCompacted) {
		return 0
	}
	return kv.ConvertError(err).CompactRevision
}

func (w *watchStream) runLoop(ctx context.Context, requests *requestQueue, updates <-chan *kv.Update) error {
	ticker := time.NewTicker(min(healthCheckInterval, w.server.member.ProgressNotifyInterval))
	defer ticker.Stop()
	var progressRetry <-chan time.Time
	for {
		var err error
		select {
		case <-requests.ready:
			resolved := requests.popRequest(len(w.table.byEtcdID))
			w.table.createCompaction = resolved.compaction
			w.table.handleRequest(resolved.request, resolved.head, resolved.isResumed)
			if resolved.isInResumption {
				w.resumeAnsweredAt.Store(new(time.Now()))
			}
		case update := <-updates:
			if update == nil {
				continue
			}
			if update.Notice != nil {
				w.serving = update.Notice.Serving
				w.notServing.observeCondition(!w.serving, time.Now())
				w.queueReport(time.Now())
			}
			err = w.table.handleUpdate(update)
			if w.table.progressTarget != 0 && progressRetry == nil {
				progressRetry = time.After(progressRetryInterval)
			}
		case <-progressRetry:
			progressRetry, w.table.message.RequestProgress = nil, w.table.progressTarget != 0
		case <-w.call.GetStopSignal():
			return w.endStream(errStopping)
		case now := <-ticker.C:
			err = w.handleTick(ctx, now)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err == nil {
			err = w.flushOutput()
		}
		if err != nil {
			return err
		}
	}
}

// canResume reports whether the client is known to resume its watches on a new stream. The
// npm package etcd3 differs from other users of its gRPC library by always asking for progress_notify.
func (w *watchStream) canResume() bool {
	return w.call.Library == replication.LibraryClientv3 || w.call.Library == replication.LibraryNode &&
		w.table.hasOnlyNotifiedWatches()
}

// endStream tells each watch that asked for progress where to resume, and returns cause.
func (w *watchStream) endStream(cause error) error {
	w.table.addResumePoints()
	if w.canResume() {
		cause = replaceUnavailable(w.stream.Context(), cause, "")
	}
	return cmp.Or(w.flushOutput(), cause)
}

func (w *watchStream) queueReport(now time.Time) {
	w.table.message.Report, w.lastReport = &kv.Report{Active: true}, now
}

func (w *watchStream) handleTick(ctx context.Context, now time.Time) error {
	missingLeader := w.server.isMissingRequiredLeader(ctx)
	if w.leaderless.observeCondition(missingLeader, now) >= leaderlessTimeout {
		return rpctypes.ErrGRPCNoLeader
	}
	// A require-leader stream waits for the election instead: reopening it now could end all its watches.
	outage := max(w.notServing.observeCondition(!w.serving, now), w.call.CheckOutage())
	if !missingLeader && outage > 0 && outage >= getWatchTimeout(w.canResume()) {
		w.call.RequestReconnection()
		return w.endStream(errNotServing)
	}
	if now.Sub(w.lastReport) >= kv.ReportInterval/2 {
		w.queueReport(now)
	}
	if now.Sub(w.lastNotify) >= w.server.member.ProgressNotifyInterval {
		w.lastNotify, w.table.notifyDue, w.table.message.RequestProgress = now, true, true
	}
	return nil
}

// flushOutput sends the table's responses and then its session message. Send blocks
// while the client is slow, which stops Receive, so unsent events stay in the store's history.
func (w *watchStream) flushOutput() error {
	responses, message := w.table.responses, w.table.message
	w.table.responses, w.table.message = nil, kv.SessionMessage{}
	for _, response := range responses {
		if err := w.stream.Send(response); err != nil {
			return err
		}
	}
	if len(message.Attach)+len(message.Cancel) == 0 && message.Report == nil && !message.RequestProgress {
		return nil
	}
	return convertError(w.session.Send(&message))
}
