package membership

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	writeInterval = 10 * time.Millisecond
	leaseTTL      = 30 * time.Second
)

// application runs step in a loop, with a version that counts its calls. No call may fail.
type application struct {
	name      string
	stepCount atomic.Int64
	stop      func()
	// library is nil for a stock client.
	library *client.Client
}

func (s *site) startApplication(name string, step func(ctx context.Context, version int64) error) *application {
	a := &application{name: name}
	ctx, cancel := context.WithCancel(s.t.Context())
	var worker sync.WaitGroup
	a.stop = func() {
		cancel()
		worker.Wait()
	}
	s.t.Cleanup(a.stop)
	worker.Go(func() {
		for ctx.Err() == nil {
			if err := step(ctx, a.stepCount.Load()+1); err != nil && ctx.Err() == nil {
				s.t.Errorf("application %s: %v", name, err)
				return
			}
			a.stepCount.Add(1)
			time.Sleep(writeInterval)
		}
	})
	return a
}

// startLibraryApplication writes a key, and checks its event, a linearizable read and a lease after each write.
func (s *site) startLibraryApplication(name string, config client.Config) *application {
	config.Group = groupName
	if s.plan.Certs != "" {
		var err error
		config.Credentials, err = client.LoadCredentials(certs.GetDirectory(s.getCertsRoot(),
			certs.GetDefaultClient(s.plan.Sites[0].Name)))
		testsupport.RequireNoError(s.t, err)
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
	defer cancel()
	library, err := client.New(ctx, config)
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(library.Close)
	lease, err := library.Grant(ctx, leaseTTL)
	testsupport.RequireNoError(s.t, err)
	watch, err := library.Watch(s.t.Context(), kv.SingleKey(name), client.WatchOptions{})
	testsupport.RequireNoError(s.t, err)
	a := s.startApplication(name, func(ctx context.Context, version int64) error {
		revision, err := library.Put(ctx, name, nil)
		if err != nil {
			return err
		}
		events, err := watch.Next(ctx)
		if err != nil || len(events) != 1 || events[0].KV.ModRevision != revision || events[0].KV.Version != version {
			return fmt.Errorf("the watch delivered %+v and %w, expected version %d at revision %d", events, err,
				version, revision)
		}
		if stored, _, err := library.Get(ctx, name); err != nil || stored == nil || stored.Version != version {
			return fmt.Errorf("the read returned %+v and %w, expected version %d", stored, err, version)
		}
		return lease.Err()
	})
	a.library = library
	return a
}

// startStockApplication does the same with etcd's own client, which repeats no write.
func (s *site) startStockApplication(name string, endpoints ...string) *application {
	stock, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(func() { stock.Close() })
	watch := stock.Watch(s.t.Context(), name, clientv3.WithCreatedNotify())
	<-watch
	return s.startApplication(name, func(ctx context.Context, version int64) error {
		value := strconv.FormatInt(version, 10)
		if _, err := stock.Put(ctx, name, value); err != nil {
			return err
		}
		if update := <-watch; len(update.Events) != 1 || update.Events[0].Kv.Version != version {
			return fmt.Errorf("the watch delivered %+v, expected version %d", update, version)
		}
		if stored, err := stock.Get(ctx, name); err != nil || len(stored.Kvs) != 1 ||
			string(stored.Kvs[0].Value) != value {
			return fmt.Errorf("the read returned %+v and %w, expected the value %s", stored, err, value)
		}
		return nil
	})
}

// requireMemberList fails unless the server at address lists itself and the plan's nodes to etcd's client.
func (s *site) requireMemberList(address string) {
	expected := slices.Compact(
		slices.Sorted(slices.Values(append([]string{address}, s.plan.Sites[0].Source.Endpoints...))))
	stock, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.t, err)
	defer stock.Close()
	s.waitUntil(func(ctx context.Context) error {
		list, err := stock.MemberList(ctx)
		if err != nil {
			return err
		}
		var actual []string
		for _, member := range list.Members {
			actual = append(actual, strings.TrimPrefix(member.ClientURLs[0], "http://"))
		}
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("%s lists %q, expected %q", address, actual, expected)
		}
		return nil
	})
}

// requireProgress waits until each application has finished further steps.
func (s *site) requireProgress(applications ...*application) {
	s.t.Helper()
	for _, a := range applications {
		expected := a.stepCount.Load() + 3
		testsupport.WaitUntil(s.t, waitTimeout, a.name+" makes progress", func() bool {
			return a.stepCount.Load() >= expected || s.t.Failed()
		})
	}
	if s.t.Failed() {
		s.t.FailNow()
	}
}
