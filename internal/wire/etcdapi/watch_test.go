package etcdapi_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// receiveEvents returns at least count events, each as "TYPE key=value@revision<previous value".
func receiveEvents(t *testing.T, channel clientv3.WatchChan, count int) string {
	t.Helper()
	var parts []string
	for len(parts) < count {
		response, open := <-channel
		if !open || response.Err() != nil {
			t.Fatalf("the watch ended after %v with error %v", parts, response.Err())
		}
		for _, event := range response.Events {
			part := fmt.Sprintf("%s %s=%.8s@%d", event.Type, event.Kv.Key, event.Kv.Value, event.Kv.ModRevision)
			if event.PrevKv != nil {
				part += fmt.Sprintf("<%s", event.PrevKv.Value)
			}
			parts = append(parts, part)
		}
	}
	return strings.Join(parts, ", ")
}

func TestWatchOptions(t *testing.T) {
	f := newFixture(t)
	f.put("k", "1")
	watches := map[string]clientv3.WatchChan{
		"PUT k=2@3, DELETE k=@4":            f.Watch(f.ctx, "k"),
		"PUT k=1@2, PUT k=2@3, DELETE k=@4": f.Watch(f.ctx, "k", clientv3.WithRev(1)),
		"PUT k=2@3<1, DELETE k=@4<2":        f.Watch(f.ctx, "k", clientv3.WithPrevKV()),
		"DELETE k=@4":                       f.Watch(f.ctx, "k", clientv3.WithFilterPut()),
		"PUT k=2@3, PUT l=3@5":              f.Watch(f.ctx, "", clientv3.WithPrefix(), clientv3.WithFilterDelete()),
		"PUT l=3@5":                         f.Watch(f.ctx, "a", clientv3.WithFromKey(), clientv3.WithRev(5)),
	}
	f.put("k", "2")
	_, err := f.Delete(f.ctx, "k")
	testsupport.RequireNoError(t, err)
	f.put("l", "3")
	for expected, channel := range watches {
		requireEqual(t, "events", receiveEvents(t, channel, strings.Count(expected, "@")), expected)
	}

	_, err = f.Compact(f.ctx, 4)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "events at the compaction revision", receiveEvents(t, f.Watch(f.ctx, "k", clientv3.WithRev(4)), 1),
		"DELETE k=@4")
	compacted := <-f.Watch(f.ctx, "k", clientv3.WithRev(3))
	requireError(t, compacted.Err(), rpctypes.ErrCompacted)
	requireEqual(t, "compact revision", compacted.CompactRevision, 4)
}

func TestWatchIDsRefusalsAndHalfClose(t *testing.T) {
	f := newFixture(t)
	w, key := f.openRawWatch(f.ctx), []byte("k")
	requireEqual(t, "chosen ID", w.createWatch(&pb.WatchCreateRequest{Key: key, WatchId: 1}).WatchId, 1)
	for _, expected := range []int64{0, 2} {
		requireEqual(t, "assigned ID", w.createWatch(&pb.WatchCreateRequest{Key: []byte("other")}).WatchId, expected)
	}
	for reason, request := range map[string]*pb.WatchCreateRequest{
		"mvcc: duplicate watch ID provided on the WatchStream": {Key: key, WatchId: 1},
		"mvcc: watcher range is empty":                         {Key: key, RangeEnd: key},
		rpctypes.ErrCompacted.Error():                          {Key: key, StartRevision: -1},
	} {
		if response := w.createWatch(request); !response.Canceled || response.WatchId != -1 ||
			response.CancelReason != reason {
			t.Fatalf("response = %v, expected a refusal with %q", response, reason)
		}
	}
	w.cancelWatch(99)
	w.cancelWatch(1)
	if response := w.receiveResponse(); !response.Canceled || response.WatchId != 1 {
		t.Fatalf("response = %v, expected the cancellation of watch 1", response)
	}
	w.createWatch(&pb.WatchCreateRequest{Key: []byte("reused"), WatchId: 1})
	testsupport.RequireNoError(t, w.stream.CloseSend())
	f.put("k", "")
	f.put("reused", "")
	if response := w.receiveResponse(); response.WatchId != 1 || string(response.Events[0].Kv.Key) != "reused" {
		t.Fatalf("response = %v, expected the event of the second watch 1", response)
	}
}

func TestFragmentsSplitOneRevision(t *testing.T) {
	f := newFixture(t)
	const keyCount = 5
	for i := range keyCount {
		f.put(fmt.Sprint("k", i), strings.Repeat("v", 900_000))
	}
	w := f.openRawWatch(f.ctx)
	w.createWatch(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true})
	reassembled := f.Watch(f.ctx, "k", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithFragment())
	_, err := f.Delete(f.ctx, "k", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	for _, expected := range []string{"2 true", "2 true", "1 false"} {
		response := w.receiveResponse()
		requireEqual(t, "event count and fragment flag", fmt.Sprint(len(response.Events), response.Fragment), expected)
	}
	requireEqual(t, "event count", len((<-reassembled).Events), keyCount)
}

func TestProgressFollowsEvents(t *testing.T) {
	f := newFixture(t)
	f.put("k", "1")
	channel := f.Watch(f.ctx, "k", clientv3.WithRev(1))
	revision := f.put("other", "").Header.Revision
	testsupport.RequireNoError(t, f.RequestProgress(f.ctx))
	requireEqual(t, "events", receiveEvents(t, channel, 1), "PUT k=1@2")
	if response := <-channel; !response.IsProgressNotify() || response.Header.Revision != revision {
		t.Fatalf("response = %+v, expected progress at revision %d", response, revision)
	}
}

func TestProgressNotifyReachesIdleWatch(t *testing.T) {
	t.Parallel()
	member := newMember()
	member.ProgressNotifyInterval = 20 * time.Millisecond
	f := serveService(t, startNode(t), member)
	w := f.openRawWatch(f.ctx)
	w.createWatch(&pb.WatchCreateRequest{Key: []byte("without")})
	id := w.createWatch(&pb.WatchCreateRequest{Key: []byte("with"), ProgressNotify: true}).WatchId
	for revision, progress := f.put("other", "").Header.Revision, int64(0); progress < revision; {
		response := w.receiveResponse()
		requireEqual(t, "watch ID", response.WatchId, id)
		progress = response.Header.Revision
	}
}

// failingFirstSession gives the first session only a notice that it is not serving.
type failingFirstSession struct {
	kv.Service
	sessionCount atomic.Int32
	hello        atomic.Pointer[kv.Hello]
}

type notServingSession struct {
	kv.Session
	noticeSent bool
}

func (s *failingFirstSession) Open(hello kv.Hello) (kv.Session, error) {
	s.hello.Store(&hello)
	session, err := s.Service.Open(hello)
	if s.sessionCount.Add(1) == 1 {
		session = &notServingSession{Session: session}
	}
	return session, err
}

func (s *notServingSession) Receive(ctx context.Context) (*kv.Update, error) {
	if s.noticeSent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	s.noticeSent = true
	return &kv.Update{Notice: &kv.Notice{}}, nil
}

func TestWatchSurvivesNodeThatStopsServing(t *testing.T) {
	t.Parallel()
	service := &failingFirstSession{Service: startNode(t)}
	f := serveService(t, service, newMember())
	channel := f.Watch(f.ctx, "k")
	f.put("k", "1")
	requireEqual(t, "events", receiveEvents(t, channel, 1), "PUT k=1@2")
	if hello := service.hello.Load(); !hello.Unmanaged || !strings.HasPrefix(hello.Address, "127.0.0.1:") {
		t.Fatalf("hello = %+v", hello)
	}
}

func TestRequireLeader(t *testing.T) {
	t.Parallel()
	var leader atomic.Value
	leader.Store("n1")
	member := newMember()
	member.GetStatus = func() etcdapi.MemberStatus { return etcdapi.MemberStatus{Leader: leader.Load().(string)} }
	f := serveService(t, startNode(t), member)
	requiring := clientv3.WithRequireLeader(f.ctx)
	ordinaryWatch, requiringWatch := f.Watch(f.ctx, "k"), f.Watch(requiring, "k")
	keepalives, err := pb.NewLeaseClient(f.ActiveConnection()).LeaseKeepAlive(requiring)
	testsupport.RequireNoError(t, err)

	leader.Store("")
	response := <-requiringWatch
	requireError(t, response.Err(), rpctypes.ErrNoLeader)
	_, err = keepalives.Recv()
	requireError(t, err, rpctypes.ErrGRPCNoLeader)
	_, err = f.Put(requiring, "k", "refused")
	requireError(t, err, rpctypes.ErrNoLeader)
	_, err = f.openRawWatch(requiring).stream.Recv()
	requireError(t, err, rpctypes.ErrGRPCNoLeader)
	f.put("k", "1")
	requireEqual(t, "events", receiveEvents(t, ordinaryWatch, 1), "PUT k=1@2")
}

// Kubernetes' storage layer expects this.
func TestWatchFromTheCompactionRevisionGetsNoPreviousValueThere(t *testing.T) {
	f := newFixture(t)
	f.put("k", "a")
	compacted := f.put("k", "b").Header.Revision
	f.put("k", "c")
	_, err := f.Compact(f.ctx, compacted)
	testsupport.RequireNoError(t, err)
	events := (<-f.Watch(f.ctx, "k", clientv3.WithRev(compacted), clientv3.WithPrevKV())).Events
	if len(events) != 2 || events[0].PrevKv != nil || string(events[1].PrevKv.GetValue()) != "b" {
		t.Fatalf("the watch delivered %v, expected a previous value only in the second of two events", events)
	}
}
