package compatibility

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// listSourcePaths returns, by name, the endpoints of a client that knows only the source.
func (s *site) listSourcePaths() map[string][]string {
	return map[string][]string{
		"direct":       s.Source.Endpoints,
		"TCP proxy":    {testsite.StartProxy(s.t, testsite.ProxyConfig{Backends: s.Source.Endpoints}).Address},
		"HTTP/2 proxy": {startHTTP2Proxy(s.t, s.Source.Endpoints)},
	}
}

// migrateWithSourceRunning is migrateUnderLoad, but leaves the retired nodes running.
func (s *site) migrateWithSourceRunning(loads []load) {
	s.t.Helper()
	compact := newCompactor(s.t, newEtcdClient(s.t, clientv3.Config{Endpoints: s.Source.Endpoints}))
	waitForRounds(s.t, "", loads)
	for _, step := range slices.DeleteFunc(slices.Clone(migrationSteps), func(step string) bool {
		return step == stopSourceStep
	}) {
		start := time.Now()
		testsupport.RequireNoError(s.t, s.runStep(step))
		s.t.Logf("%s: %s", step, time.Since(start).Round(time.Millisecond))
		waitForRounds(s.t, step, loads)
		compact()
	}
}

// strictObserver records what clientv3 would hide by a retry, or pass on: a failed attempt, an ended stream, or a
// watch response that is no answer and no event.
type strictObserver struct{ failure atomic.Pointer[error] }

func (o *strictObserver) recordError(ctx context.Context, method string, err error) error {
	if err != nil && ctx.Err() == nil {
		o.failure.CompareAndSwap(nil, new(fmt.Errorf("%s: %w", method, err)))
	}
	return err
}

func (o *strictObserver) getFailure() error {
	if failure := o.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (o *strictObserver) newConfig(endpoints []string) clientv3.Config {
	interceptCall := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		return o.recordError(ctx, method, invoke(ctx, method, request, reply, connection, options...))
	}
	interceptStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		return &strictStream{stream, ctx, method, o}, o.recordError(ctx, method, err)
	}
	return clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(interceptCall), grpc.WithChainStreamInterceptor(interceptStream),
	}}
}

type strictStream struct {
	grpc.ClientStream
	ctx      context.Context
	method   string
	observer *strictObserver
}

func (s *strictStream) RecvMsg(message any) error {
	err := s.observer.recordError(s.ctx, s.method, s.ClientStream.RecvMsg(message))
	response, isWatch := message.(*pb.WatchResponse)
	if err == nil && isWatch && !response.Created && !response.Canceled && len(response.Events) == 0 {
		return s.observer.recordError(s.ctx, s.method, fmt.Errorf("unrequested response %v", response))
	}
	return err
}

// runLockRound starts a client, holds the lock once, and closes the client. holderCount counts the holders.
func runLockRound(ctx context.Context, endpoints []string, holderCount *atomic.Int32) error {
	var observer strictObserver
	etcd, err := clientv3.New(observer.newConfig(endpoints))
	if err != nil {
		return err
	}
	defer etcd.Close()
	session, err := concurrency.NewSession(etcd, concurrency.WithTTL(10), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	mutex := concurrency.NewMutex(session, "lock")
	if err := mutex.Lock(ctx); err != nil {
		return errors.Join(err, observer.getFailure())
	}
	count := holderCount.Add(1)
	written, err := etcd.Txn(ctx).If(mutex.IsOwner()).Then(clientv3.OpPut("resource", mutex.Key())).Commit()
	holderCount.Add(-1)
	if err == nil && (count != 1 || !written.Succeeded) {
		err = fmt.Errorf("the lock has %d holders, and its key exists: %t", count, written.Succeeded)
	}
	return errors.Join(err, mutex.Unlock(ctx), session.Close(), observer.getFailure())
}

// startWatchLoad keeps one client and one stream of watchCount watches for the whole test. Each round uses the next
// watch.
func startWatchLoad(t *testing.T, name string, endpoints []string, watchCount int) load {
	var observer strictObserver
	etcd := newEtcdClient(t, observer.newConfig(endpoints))
	watches := make([]clientv3.WatchChan, watchCount)
	for index := range watches {
		watches[index] = etcd.Watch(t.Context(), name+strconv.Itoa(index))
	}
	lease, err := etcd.Grant(t.Context(), 10)
	testsupport.RequireNoError(t, err)
	_, err = etcd.KeepAlive(t.Context(), lease.ID)
	testsupport.RequireNoError(t, err)
	index := 0
	return startLoad(t, name, func(ctx context.Context) error {
		index = (index + 1) % watchCount
		written, err := etcd.Put(ctx, name+strconv.Itoa(index), "", clientv3.WithLease(lease.ID))
		if err != nil {
			return err
		}
		response := <-watches[index]
		if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != written.Header.Revision {
			err = fmt.Errorf("watch %d delivered %v, expected revision %d", index, response, written.Header.Revision)
		}
		return errors.Join(err, observer.getFailure())
	})
}

func (s *site) startClientv3Loads(paths map[string][]string) (loads []load) {
	var holderCount atomic.Int32
	for path, endpoints := range paths {
		watchCount := 10
		if path == "direct" {
			watchCount = 2000
		}
		loads = append(loads, startWatchLoad(s.t, "watcher, "+path, endpoints, watchCount))
		for range 2 {
			loads = append(loads, startLoad(s.t, "contender, "+path, func(ctx context.Context) error {
				return runLockRound(ctx, endpoints, &holderCount)
			}))
		}
	}
	return loads
}

func TestSourceOnlyClientv3ThroughMigration(t *testing.T) {
	t.Parallel()
	testsupport.SkipIfShort(t)
	s := startSite(t)
	s.migrateWithSourceRunning(s.startClientv3Loads(s.listSourcePaths()))
}
