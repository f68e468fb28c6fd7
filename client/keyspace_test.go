package client_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// slowConnection delays its first read.
type slowConnection struct {
	net.Conn
	delay func()
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	c.delay()
	return c.Conn.Read(buffer)
}

// newDelayedConfig returns a configuration in which both handshakes are slow, and that of lateCluster is the slower.
// A client waits for the second cluster as long again as the first took, so a busy machine does not change the outcome.
func newDelayedConfig(site *clienttest.Site, lateCluster int) client.Config {
	config := site.GetConfig()
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		delay := 300 * time.Millisecond
		if slices.Contains(config.Clusters[lateCluster].Endpoints, address) {
			delay += 30 * time.Millisecond
		}
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return slowConnection{connection, sync.OnceFunc(func() { time.Sleep(delay) })}, nil
	}
	return config
}

// countRequests returns the number of requests that reach cluster from now on.
func countRequests(site *clienttest.Site, cluster int) *atomic.Int64 {
	var count atomic.Int64
	site.SetInterceptor(func(_ context.Context, node *clienttest.Node, _ *kv.Request,
		execute func() (*kv.Response, error)) (*kv.Response, error) {
		if node.Cluster == cluster {
			count.Add(1)
		}
		return execute()
	})
	return &count
}

func requireText(t *testing.T, err error, fragments ...any) {
	t.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint(fragment)) {
			t.Fatalf("got the error %v; expected it to contain %v", err, fragment)
		}
	}
}

func putWithin(t *testing.T, c *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := c.Put(ctx, "key", nil)
	return err
}

func TestStartFailsOnTwoKeyspaces(t *testing.T) {
	t.Parallel()
	for lateCluster := range 2 {
		site := clienttest.StartSite(t)
		site.SetLinked(lateCluster == clienttest.Target)
		site.SetFaults(clienttest.Source, clienttest.Faults{Foreign: true})
		_, err := client.New(clienttest.NewContext(t), newDelayedConfig(site, lateCluster))
		if !errors.Is(err, client.ErrKeyspaceMismatch) {
			t.Fatalf("New returned %v, expected ErrKeyspaceMismatch", err)
		}
		requireText(t, err, clienttest.Keyspace, clienttest.ForeignKeyspace, "cluster source", "cluster target")
	}
}

// messageWriter passes on each log line.
type messageWriter chan string

func (w messageWriter) Write(line []byte) (int, error) {
	w <- string(line)
	return len(line), nil
}

func TestRunningClientSendsNothingToAnotherKeyspace(t *testing.T) {
	t.Parallel()
	site, messages := clienttest.StartSite(t), make(messageWriter, 100)
	config := site.GetConfig()
	config.Clusters, config.Logger = config.Clusters[:1], slog.New(slog.NewTextHandler(messages, nil))
	c := clienttest.StartClient(t, config)
	_, err := c.Watch(clienttest.NewContext(t), kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)

	site.SetFaults(clienttest.Source, clienttest.Faults{Foreign: true})
	clienttest.WaitUntil(t, "the client logs the refusal", func() bool { return len(messages) > 0 })
	requestCount, attachCount := countRequests(site, clienttest.Source),
		site.GetCounts(clienttest.Source).AttachMessages
	requireText(t, putWithin(t, c, time.Second), clienttest.Keyspace, clienttest.ForeignKeyspace)
	if counts := site.GetCounts(clienttest.Source); requestCount.Load() != 0 || counts.AttachMessages != attachCount ||
		len(messages) != 1 {
		t.Fatalf("the other keyspace got %d requests and %d watches, with %d log lines; expected 0, 0 and 1",
			requestCount.Load(), counts.AttachMessages-attachCount, len(messages))
	}

	site.SetFaults(clienttest.Source, clienttest.Faults{})
	testsupport.RequireNoError(t, putWithin(t, c, clienttest.Timeout))
	if keyspace := c.GetStatus().Keyspace; keyspace != clienttest.Keyspace {
		t.Fatalf("Status.Keyspace is %d, expected %d", keyspace, clienttest.Keyspace)
	}
}

func TestNewClientNeverUsesAnOutdatedSource(t *testing.T) {
	t.Parallel()
	for _, faults := range []clienttest.Faults{{Restored: true}, {Unseeded: true}} {
		site := clienttest.StartSite(t)
		site.Assign(clienttest.Target)
		site.SetFaults(clienttest.Source, faults)
		requestCount := countRequests(site, clienttest.Source)
		c := clienttest.StartClient(t, newDelayedConfig(site, clienttest.Target))
		testsupport.RequireNoError(t, putWithin(t, c, clienttest.Timeout))
		for _, node := range site.Nodes[clienttest.Target] {
			node.Kill()
		}
		if err := putWithin(t, c, time.Second); err == nil || requestCount.Load() != 0 {
			t.Fatalf("with the faults %+v the source got %d requests, and a write without the target returned %v",
				faults, requestCount.Load(), err)
		}
	}
}

func TestStartOnEmptyClustersNamesInit(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	site.SetFaults(clienttest.Source, clienttest.Faults{Unseeded: true})
	site.SetFaults(clienttest.Target, clienttest.Faults{Unseeded: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.New(ctx, site.GetConfig())
	requireText(t, err, "cutover init")
}

func TestPinnedClientUsesOnlyItsKeyspace(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	config := site.GetConfig()
	config.Keyspace, config.Logger = clienttest.Keyspace, slog.New(slog.DiscardHandler)
	requestCount := countRequests(site, clienttest.Source)
	site.SetFaults(clienttest.Source, clienttest.Faults{Foreign: true})

	if status := clienttest.StartClient(t, config).GetStatus(); status.ClusterIndex != clienttest.Target {
		t.Errorf("the client has status %+v, expected it to use the target", status)
	}
	site.SetFaults(clienttest.Target, clienttest.Faults{Foreign: true})
	ctx := clienttest.NewContext(t)
	if _, err := client.New(ctx, config); !errors.Is(err, client.ErrKeyspaceMismatch) || ctx.Err() != nil {
		t.Errorf("New returned %v with two foreign clusters, expected ErrKeyspaceMismatch at once", err)
	}
	for _, node := range site.Nodes[clienttest.Target] {
		node.Kill()
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if _, err := client.New(ctx, config); !errors.Is(err, client.ErrKeyspaceMismatch) || requestCount.Load() != 0 {
		t.Errorf("New returned %v after %d requests with an unreachable target, "+
			"expected ErrKeyspaceMismatch after none", err, requestCount.Load())
	}
}
