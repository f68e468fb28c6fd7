package client_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestWritesWatchesAndLeasesOutliveTheirGateway(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(context.Context, *clienttest.Gateway){
		"killed":      func(_ context.Context, g *clienttest.Gateway) { g.Kill() },
		"partitioned": func(_ context.Context, g *clienttest.Gateway) { g.Front.SetBlocked(true) },
		"cut off":     func(_ context.Context, g *clienttest.Gateway) { g.Back.SetBlocked(true) },
		"drained":     func(ctx context.Context, g *clienttest.Gateway) { go g.Drain(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
			gateways, config := map[string]*clienttest.Gateway{}, client.Config{}
			for range 2 {
				g := site.StartGateway()
				gateways[g.Address], config.Gateways = g, append(config.Gateways, g.Address)
			}
			c := clienttest.StartClient(t, config)
			lease, err := c.Grant(ctx, 10*time.Second)
			testsupport.RequireNoError(t, err)
			watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
			testsupport.RequireNoError(t, err)
			first, last := site.GetRevision()+1, site.GetRevision()
			// The second fault leaves only the nodes.
			for remainingCount := 1; remainingCount >= 0; remainingCount-- {
				clienttest.WaitUntil(t, "a gateway serves", func() bool {
					return gateways[c.GetStatus().Gateway] != nil
				})
				failed := c.GetStatus().Gateway
				injectFault(ctx, gateways[failed])
				delete(gateways, failed)
				for status := c.GetStatus(); status.Gateway == failed || !status.Serving; status = c.GetStatus() {
					revision, err := c.Put(ctx, "key", nil)
					last++
					if err != nil || revision != last {
						t.Fatalf("a put returned revision %d and %v, expected revision %d", revision, err, last)
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
			requireRevisions(ctx, t, watch, first, last)
			if status := c.GetStatus(); status.Gateway != "" || status.ClusterIndex != -1 || lease.Err() != nil {
				t.Errorf("the status is %+v and the lease has error %v, expected a direct session", status, lease.Err())
			}
		})
	}
}

func TestOnlyAClientThatAllowsItFollowsTheTopology(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	config := site.GetConfig()
	config.Clusters = config.Clusters[:1]
	direct, static := config, config
	direct.Direct, static.DisableDiscovery = true, true
	clients := []*client.Client{clienttest.StartClient(t, direct), clienttest.StartClient(t, static)}
	site.SetLinked(true)
	site.PublishTopology(site.StartGateway())
	site.Assign(clienttest.Target)
	clienttest.WaitUntil(t, "the target serves", func() bool { return clients[0].GetStatus().Cluster == "target" })
	following := clienttest.StartClient(t, config)
	clienttest.WaitUntil(t, "a gateway serves", func() bool { return following.GetStatus().Gateway != "" })
	for index, expected := range []kv.ClusterName{"target", "source"} {
		if status := clients[index].GetStatus(); status.Cluster != expected || status.Gateway != "" {
			t.Errorf("client %d has status %+v, expected a direct session on cluster %s", index, status, expected)
		}
	}
}

func TestNewExplainsAnUnusableGateway(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	_, err := client.New(clienttest.NewContext(t),
		client.Config{Gateways: []string{site.Nodes[clienttest.Source][0].Address}})
	if !errors.Is(err, kv.ErrIncompatible) {
		t.Errorf("New with a node as its gateway returned %v, expected kv.ErrIncompatible", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = client.New(ctx, client.Config{
		Gateways: []string{site.StartGateway().Address}, Keyspace: clienttest.ForeignKeyspace,
	})
	if !errors.Is(err, client.ErrKeyspaceMismatch) || !strings.Contains(err.Error(), fmt.Sprint(clienttest.Keyspace)) {
		t.Errorf("New with another keyspace's gateway returned %v, expected a mismatch that names its keyspace", err)
	}
	for expected, config := range map[string]client.Config{
		"exclude":       {Gateways: []string{"127.0.0.1:1"}, Direct: true},
		"not host:port": {Gateways: []string{"localhost"}},
	} {
		if _, err := client.New(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New(%+v) returned %v, expected an error with %q", config, err, expected)
		}
	}
}

// BenchmarkIdleClient reports the heap of a client with an idle session. It includes the mock nodes and the gateway.
func BenchmarkIdleClient(b *testing.B) {
	for _, usesGateway := range []bool{false, true} {
		b.Run(fmt.Sprint("gateway=", usesGateway), func(b *testing.B) {
			site := clienttest.StartSite(b)
			site.SetLinked(true)
			config, g := site.GetConfig(), site.StartGateway()
			site.PublishTopology(g)
			config.Direct = !usesGateway
			if usesGateway {
				config = client.Config{Gateways: []string{g.Address}}
			}
			getHeapBytes := func() float64 {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				return float64(stats.HeapAlloc + stats.StackInuse)
			}
			before := getHeapBytes()
			for b.Loop() {
				clienttest.StartClient(b, config)
			}
			b.ReportMetric((getHeapBytes()-before)/float64(b.N), "B/client")
		})
	}
}
