package concurrency_test

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdconcurrency "go.etcd.io/etcd/client/v3/concurrency"

	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLockContendsWithEtcdMutex(t *testing.T) {
	f := newFixture(t)
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints: f.site.GetConfig().Clusters[clienttest.Source].Endpoints, Context: f.ctx,
	})
	testsupport.RequireNoError(t, err)
	defer etcd.Close()
	session, err := etcdconcurrency.NewSession(etcd)
	testsupport.RequireNoError(t, err)
	defer session.Close()
	f.site.Assign(clienttest.Target)
	mutex, lock := etcdconcurrency.NewMutex(session, "name"), concurrency.NewLock(f.grantLease(time.Minute), "name")

	testsupport.RequireNoError(t, mutex.Lock(f.ctx))
	if _, err := lock.TryLock(f.ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Fatalf("TryLock returned %v while etcd's mutex was held", err)
	}
	result := startLocking(f.ctx, lock)
	f.waitForRevision(kv.Revision(mutex.Header().Revision) + 1)
	if lock.Err() == nil {
		t.Fatal("Lock won while etcd's mutex was held")
	}
	testsupport.RequireNoError(t, mutex.Unlock(f.ctx))
	testsupport.RequireNoError(t, <-result)
	if err := mutex.TryLock(f.ctx); !errors.Is(err, etcdconcurrency.ErrLocked) {
		t.Fatalf("etcd's TryLock returned %v while the lock was held", err)
	}
	f.requireRevision(lock.Unlock(f.ctx))
	testsupport.RequireNoError(t, mutex.TryLock(f.ctx))
}
