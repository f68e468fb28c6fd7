//go:build external

package compatibility

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// limitCase is one fault between a stock client and a server. direct has no fault.
type limitCase struct {
	t      *testing.T
	key    string
	proxy  *testsite.Proxy
	direct *clientv3.Client
}

func (c limitCase) waitForVersion(expected int64) {
	c.t.Helper()
	testsupport.WaitUntil(c.t, waitTimeout, "the key has the expected version", func() bool {
		response, err := c.direct.Get(c.t.Context(), c.key)
		testsupport.RequireNoError(c.t, err)
		if response.Count == 0 {
			return expected == 0
		}
		return expected > 0 && response.Kvs[0].Version >= expected
	})
}

func (c limitCase) putKey(key, value string) {
	_, err := c.direct.Put(c.t.Context(), key, value)
	testsupport.RequireNoError(c.t, err)
}

func (c limitCase) startNpm(command string) *program {
	node := startProgram(c.t, "node", "testdata/etcd3_commands.js", testsite.FindTool(c.t, "etcd3/node_modules"),
		c.proxy.Address, command, c.key)
	node.waitForLines(c.t, 1)
	return node
}

func (c limitCase) connectClientv3(config clientv3.Config) *clientv3.Client {
	config.Endpoints = append(config.Endpoints, c.proxy.Address)
	etcd := newEtcdClient(c.t, config)
	_, err := etcd.Get(c.t.Context(), c.key)
	testsupport.RequireNoError(c.t, err)
	return etcd
}

// earlyResumeCase needs its put to be the store's last write.
const earlyResumeCase = "clientv3 resumes a new watch one revision early"

var limitCases = map[string]func(limitCase){
	"npm repeats a write after a lost connection": func(c limitCase) {
		node := c.startNpm("put")
		c.proxy.DropReplies()
		node.SendSignal(syscall.SIGUSR2)
		c.waitForVersion(1)
		c.proxy.CloseConnections()
		c.waitForVersion(2)
	},
	"npm repeats a write after the deadline of an attempt": func(c limitCase) {
		node := c.startNpm("put-with-deadline")
		c.proxy.DropReplies()
		node.SendSignal(syscall.SIGUSR2)
		c.waitForVersion(2)
	},
	"clientv3 repeats a write that a proxy resets": func(c limitCase) {
		// clientv3 sees the reset of an HTTP/2 proxy as a cancellation of one attempt.
		resetAfterTimeout := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(time.Second, cancel).Stop()
			return invoke(ctx, method, request, reply, connection, options...)
		}
		etcd := c.connectClientv3(clientv3.Config{
			DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(resetAfterTimeout)},
		})
		c.proxy.DropReplies()
		go func() { _, _ = etcd.Put(c.t.Context(), c.key, "") }()
		c.waitForVersion(2)
	},
	earlyResumeCase: func(c limitCase) {
		etcd := c.connectClientv3(clientv3.Config{})
		c.putKey(c.key, "before")
		watch := etcd.Watch(c.t.Context(), c.key)
		c.proxy.CloseConnections()
		c.putKey(c.key, "after")
		if value := string((<-watch).Events[0].Kv.Value); value != "before" {
			c.t.Errorf("the first event has the value %q, expected that of the put before the watch", value)
		}
	},
	"npm keeps its streams on an unresponsive connection": func(c limitCase) {
		node := c.startNpm("hold")
		c.proxy.DropRequests()
		c.proxy.DropReplies()
		c.putKey("watched", "")
		c.waitForVersion(0)
		if output := node.getOutput(); len(output) != 1 {
			c.t.Errorf("the client printed %q, expected no event", output)
		}
	},
	"clientv3 keeps calling an unresponsive endpoint": func(c limitCase) {
		etcd := c.connectClientv3(clientv3.Config{Endpoints: c.direct.Endpoints()})
		hasFailedRead := func() bool {
			ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
			defer cancel()
			_, err := etcd.Get(ctx, c.key)
			return err != nil
		}
		for range 100 {
			if hasFailedRead() {
				c.t.Fatal("a read failed before the fault")
			}
		}
		// A connection that is still in its handshake would never get a read.
		testsupport.WaitUntil(c.t, waitTimeout, "a read passes through the proxy", func() bool {
			var server peer.Peer
			_, err := pb.NewKVClient(etcd.ActiveConnection()).Range(c.t.Context(),
				&pb.RangeRequest{Key: []byte(c.key)}, grpc.Peer(&server))
			testsupport.RequireNoError(c.t, err)
			return server.Addr.String() == c.proxy.Address
		})
		c.proxy.DropRequests()
		for range 2 {
			testsupport.WaitUntil(c.t, waitTimeout, "a read times out although one endpoint serves", hasFailedRead)
		}
	},
}

// These faults need a change in the client. Each case must have the same result on stock etcd, a node and a gateway.
// See journal/stock-client-limits.md.
func TestClientLimitsAreTheSameAsWithEtcd(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	_, etcdAddress := s.startEtcd()
	endpoints := map[string]string{"etcd": etcdAddress, "node": s.Source.Endpoints[0], "gateway": s.ListGateways()[0]}
	// A repeated write or a lease of another case can take a revision after that case has ended.
	others := slices.DeleteFunc(slices.Collect(maps.Keys(limitCases)), func(name string) bool {
		return name == earlyResumeCase
	})
	for _, name := range append([]string{earlyResumeCase}, others...) {
		for server, endpoint := range endpoints {
			t.Run(server+"/"+name, func(t *testing.T) {
				direct := newEtcdClient(t, clientv3.Config{Endpoints: []string{endpoint}})
				proxy := testsite.StartProxy(t, testsite.ProxyConfig{Backends: []string{endpoint}})
				limitCases[name](limitCase{t: t, key: t.Name(), proxy: proxy, direct: direct})
			})
		}
	}
}
