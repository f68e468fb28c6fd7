package compatibility

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdconcurrency "go.etcd.io/etcd/client/v3/concurrency"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	leaseTTL = 10 * time.Second
	// roundInterval paces a load that would otherwise saturate a small machine.
	roundInterval = 5 * time.Millisecond
)

func TestClientv3ThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	etcd := newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints()})
	syncing := newEtcdClient(t, clientv3.Config{Endpoints: s.listEndpoints(), AutoSyncInterval: 50 * time.Millisecond})
	// A node that stops gives only such a watch a point after the compactions to resume at.
	idleWatch := etcd.Watch(t.Context(), "idle", clientv3.WithCreatedNotify(), clientv3.WithProgressNotify())
	<-idleWatch
	lock := &contendedLock{}
	s.migrateUnderLoad(newCompactor(t, etcd),
		startCounter(t, "counter", etcd), startCounter(t, "counter with auto-sync", syncing), startLeaseHolder(t, etcd),
		lock.startEtcdContender(t, etcd), lock.startEtcdContender(t, syncing), lock.startNativeContender(s),
		lock.startServiceContender(t, etcd, s.ListGateways()[0]),
		lock.startServiceContender(t, etcd, s.ListGateways()[1]))

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	put, err := etcd.Put(ctx, "idle", "")
	testsupport.RequireNoError(t, err)
	events, err := receiveEvents(ctx, idleWatch)
	if err != nil || len(events) != 1 || events[0].Kv.ModRevision != put.Header.Revision {
		t.Fatalf("the idle watch delivered %v, expected one event at revision %d; error: %v", events,
			put.Header.Revision, err)
	}
}

// receiveEvents skips progress responses.
func receiveEvents(ctx context.Context, watch clientv3.WatchChan) ([]*clientv3.Event, error) {
	for {
		select {
		case response, open := <-watch:
			if !open {
				return nil, errors.New("the watch was closed")
			}
			if len(response.Events) > 0 || response.Err() != nil {
				return response.Events, response.Err()
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// startCounter increments key. Each put must take effect once, and be the next thing that a read and a watch show.
func startCounter(t *testing.T, key string, etcd *clientv3.Client) load {
	watch := etcd.Watch(clientv3.WithRequireLeader(t.Context()), key, clientv3.WithCreatedNotify())
	<-watch
	var version int64
	return startLoad(t, key, func(ctx context.Context) error {
		time.Sleep(roundInterval)
		version++
		put, err := etcd.Put(clientv3.WithRequireLeader(ctx), key, strconv.FormatInt(version, 10))
		if err != nil {
			return fmt.Errorf("put: %w", err)
		}
		// A transaction, unlike Get, is never retried by clientv3.
		read, err := etcd.Txn(ctx).Then(clientv3.OpGet(key)).Commit()
		if err != nil {
			return fmt.Errorf("read: %w", err)
		}
		if pairs := read.Responses[0].GetResponseRange().Kvs; len(pairs) != 1 || pairs[0].Version != version ||
			pairs[0].ModRevision != put.Header.Revision {
			return fmt.Errorf("read %v, expected version %d at revision %d", pairs, version, put.Header.Revision)
		}
		events, err := receiveEvents(ctx, watch)
		if err == nil && (len(events) != 1 || events[0].Kv.ModRevision != put.Header.Revision) {
			err = fmt.Errorf("the watch delivered %v, expected one event at revision %d", events, put.Header.Revision)
		}
		return err
	})
}

// startLeaseHolder keeps one lease alive, and grants and revokes another in each round.
func startLeaseHolder(t *testing.T, etcd *clientv3.Client) load {
	session := newSession(t, etcd)
	return startLoad(t, "lease holder", func(ctx context.Context) error {
		time.Sleep(roundInterval)
		select {
		case <-session.Done():
			return errors.New("clientv3 gave up the lease")
		default:
		}
		lease, err := etcd.Grant(ctx, int64(leaseTTL.Seconds()))
		if err != nil {
			return err
		}
		_, renewErr := etcd.KeepAliveOnce(ctx, lease.ID)
		_, putErr := etcd.Txn(ctx).Then(
			clientv3.OpPut("leased/long", "", clientv3.WithLease(session.Lease())),
			clientv3.OpPut("leased/short", "", clientv3.WithLease(lease.ID))).Commit()
		_, revokeErr := etcd.Revoke(ctx, lease.ID)
		remaining, err := etcd.Get(ctx, "leased/", clientv3.WithPrefix())
		if err == nil && remaining.Count != 1 {
			err = fmt.Errorf("after the revoke the keys are %v, expected only leased/long", remaining.Kvs)
		}
		return errors.Join(renewErr, putErr, revokeErr, err)
	})
}

func newSession(t *testing.T, etcd *clientv3.Client) *etcdconcurrency.Session {
	session, err := etcdconcurrency.NewSession(etcd, etcdconcurrency.WithTTL(int(leaseTTL.Seconds())))
	testsupport.RequireNoError(t, err)
	return session
}

// contendedLock checks that clientv3's Mutex, the Lock service and the client library's Lock exclude each other.
type contendedLock struct{ holderCount atomic.Int32 }

func (l *contendedLock) runCriticalSection() error {
	defer l.holderCount.Add(-1)
	if count := l.holderCount.Add(1); count != 1 {
		return fmt.Errorf("the lock has %d holders", count)
	}
	time.Sleep(roundInterval)
	return nil
}

func (l *contendedLock) startEtcdContender(t *testing.T, etcd *clientv3.Client) load {
	mutex := etcdconcurrency.NewMutex(newSession(t, etcd), "lock")
	return startLoad(t, "clientv3's Mutex", func(ctx context.Context) error {
		if err := mutex.Lock(ctx); err != nil {
			return err
		}
		return errors.Join(l.runCriticalSection(), mutex.Unlock(ctx))
	})
}

func (l *contendedLock) startNativeContender(s *site) load {
	library, err := client.New(s.t.Context(), client.Config{Group: groupName, Clusters: []client.Cluster{
		{Protocol: s.Source.Version.String(), Endpoints: s.Source.Endpoints},
		{Protocol: s.Target.Version.String(), Endpoints: s.Target.Endpoints},
	}})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(library.Close)
	lease, err := library.Grant(s.t.Context(), leaseTTL)
	testsupport.RequireNoError(s.t, err)
	lock := concurrency.NewLock(lease, "lock")
	var previousToken kv.Revision
	return startLoad(s.t, "the library's Lock", func(ctx context.Context) error {
		token, err := lock.Lock(ctx)
		if err != nil || token <= previousToken {
			return errors.Join(err, fmt.Errorf("the fencing token is %d after %d", token, previousToken))
		}
		previousToken = token
		sectionErr := l.runCriticalSection()
		_, err = lock.Unlock(ctx)
		return errors.Join(sectionErr, err)
	})
}
