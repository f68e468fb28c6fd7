package etcdapi_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueIdleWatchResumesBeforeACompaction(t *testing.T) {
	f := newFixture(t)
	var connection atomic.Pointer[net.Conn]
	watcher := connectWithOptions(t, f.Endpoints()[0],
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := network.DialTCP(ctx, address)
			if err == nil {
				connection.Store(&conn)
			}
			return conn, err
		}))
	watch := watcher.Watch(f.ctx, "idle", clientv3.WithRev(f.put("idle", "first").Header.Revision))
	requireEqual(t, "event count", len((<-watch).Events), 1)
	f.put("other", "first")
	f.put("other", "second")
	_, err := f.Compact(f.ctx, f.put("other", "third").Header.Revision)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, (*connection.Load()).Close()) // The client sees the same when its server stops.
	f.put("idle", "second")
	response := <-watch
	testsupport.ExpectFailure(t, "bug-unrequested-progress-responses", errors.Is(response.Err(), rpctypes.ErrCompacted),
		"the watch ends, although the compaction has removed none of its events")
}

// sessionGroupRecorder also holds the group of the last session.
type sessionGroupRecorder struct {
	groupRecorder
	sessionGroup atomic.Value
}

func (r *sessionGroupRecorder) Open(hello kv.Hello) (kv.Session, error) {
	r.sessionGroup.Store(hello.Group)
	return r.Service.Open(hello)
}

func TestKnownIssueOpenWatchStreamKeepsItsGroup(t *testing.T) {
	t.Parallel()
	service, table := &sessionGroupRecorder{groupRecorder: groupRecorder{Service: startNode(t)}}, &etcdconn.Table{}
	var rules atomic.Pointer[etcdconn.Rules]
	runUntilCleanup(t, func(ctx context.Context) error {
		table.Run(ctx, etcdconn.Health{Service: service, IsServing: func() bool { return true }, GetRules: rules.Load})
		return nil
	})
	listener, backend := listenOnLoopback(t), wireserver.Backend{
		EtcdClients: table, RegisterGRPC: func(server grpc.ServiceRegistrar) {
			etcdapi.Register(server, service, newMember())
		},
	}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	f := connectClient(t, listener.Addr().String())
	setGroup := func(group string) {
		rules.Store(&etcdconn.Rules{Groups: []kv.EtcdGroup{{Group: group, Networks: []string{"127.0.0.0/8"}}}})
		testsupport.WaitUntil(t, testTimeout, "a grant has the rule's group", func() bool {
			f.grant(60)
			return service.group.Load() == group
		})
	}
	setGroup("billing")
	watch := f.Watch(f.ctx, "key", clientv3.WithRev(1))
	setGroup("routing")
	f.put("key", "value")
	requireEqual(t, "event count", len((<-watch).Events), 1)
	testsupport.ExpectFailure(t, "known-issue-tests", service.sessionGroup.Load() == "billing",
		"the connection's requests are in group routing, and its watches in billing")
}
