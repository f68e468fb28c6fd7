package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// groupRecorder holds the group of the last grant, which decides its admission and the deferral of its expiry.
type groupRecorder struct {
	kv.Service
	group atomic.Value
}

func (r *groupRecorder) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Grant != nil {
		r.group.Store(request.Group)
	}
	return r.Service.Do(ctx, request)
}

func TestOpenConnectionFollowsNewGroupRules(t *testing.T) {
	t.Parallel()
	service, table, listener := &groupRecorder{Service: startNode(t)}, &etcdconn.Table{}, listenOnLoopback(t)
	var rules atomic.Pointer[etcdconn.Rules]
	runUntilCleanup(t, func(ctx context.Context) error {
		table.Run(ctx, etcdconn.Health{Service: service, IsServing: func() bool { return true }, GetRules: rules.Load})
		return nil
	})
	backend := wireserver.Backend{
		EtcdClients: table, RegisterGRPC: func(server grpc.ServiceRegistrar) {
			etcdapi.Register(server, service, newMember())
		},
	}
	runUntilCleanup(t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V1, listener, backend) })
	f := connectClient(t, listener.Addr().String())
	for _, test := range [][2]string{{"127.0.0.0/8", "billing"}, {"10.0.0.0/8", ""}} {
		rules.Store(&etcdconn.Rules{Groups: []kv.EtcdGroup{{Group: "billing", Networks: []string{test[0]}}}})
		testsupport.WaitUntil(t, testTimeout, "a grant has the rule's group", func() bool {
			f.grant(60)
			return service.group.Load() == test[1]
		})
	}
}

func TestOnlyAClientCertificateSelectsAGroupByName(t *testing.T) {
	rules := &etcdconn.Rules{Groups: []kv.EtcdGroup{{Group: "billing", Identities: []string{"payments"}}}}
	for identity, expected := range map[string]string{
		"client/eu/payments": "billing", "operator/payments": "", "": "",
	} {
		caller := etcdconn.Caller{Identity: identity, Address: "10.0.0.1:5"}
		requireEqual(t, "group of "+identity, caller.FindGroup(rules), expected)
	}
}
