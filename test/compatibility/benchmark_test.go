//go:build external

package compatibility

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	comparedNodeCount       = 5
	comparedConnectionCount = 200
	comparedKeyCount        = 2_000_000
	comparedValueBytes      = 256
	comparedDuration        = 10 * time.Second
	comparedRate            = 8000
	saturatingWriterCount   = 4000
)

// putFunc writes one key on one connection and returns the revision.
type putFunc func(ctx context.Context, key string, value []byte) (kv.Revision, error)

// comparedStore starts one node and connects one client.
type comparedStore struct {
	startNode func(b *testing.B, name, endpoint, peerAddress string, peers []string) *program
	connect   func(b *testing.B, endpoints []string) putFunc
}

var comparedStores = map[string]comparedStore{
	"etcd": {
		startNode: func(b *testing.B, name, endpoint, peerAddress string, peers []string) *program {
			return startProgram(b, testsite.FindTool(b, "etcd"), "--name", name, "--data-dir", b.TempDir(),
				"--quota-backend-bytes", "8589934592",
				"--listen-client-urls", "http://"+endpoint, "--advertise-client-urls", "http://"+endpoint,
				"--listen-peer-urls", "http://"+peerAddress, "--initial-advertise-peer-urls", "http://"+peerAddress,
				"--initial-cluster", strings.ReplaceAll(strings.Join(peers, ","), "=", "=http://"), "--log-level",
				"error")
		},
		connect: func(b *testing.B, endpoints []string) putFunc {
			connection := newEtcdClient(b, clientv3.Config{Endpoints: []string{endpoints[rand.IntN(len(endpoints))]}})
			return func(ctx context.Context, key string, value []byte) (kv.Revision, error) {
				response, err := connection.Put(ctx, key, string(value))
				if err != nil {
					return 0, err
				}
				return kv.Revision(response.Header.Revision), nil
			}
		},
	},
	"v2": {
		startNode: func(b *testing.B, name, endpoint, _ string, peers []string) *program {
			return startProgram(b, os.Args[0], "serve", "node", "--version", "v2", "--cluster", "compared",
				"--name", name, "--data-dir", b.TempDir()+"/data", "--listen", endpoint, "--peers",
				strings.Join(peers, ","))
		},
		connect: func(b *testing.B, endpoints []string) putFunc {
			if _, err := cluster.Initialize(b.Context(), cluster.Address{Format: codec.V2, Endpoints: endpoints},
				network.DialTCP); !errors.Is(err, kv.ErrRefused) {
				testsupport.RequireNoError(b, err)
			}
			connection, err := client.New(b.Context(),
				client.Config{Clusters: []client.Cluster{{Protocol: "v2", Endpoints: endpoints}}})
			testsupport.RequireNoError(b, err)
			b.Cleanup(connection.Close)
			return connection.Put
		},
	},
}

// BenchmarkWrites compares five v2 nodes with five etcd nodes: CPU and latency at a
// fixed open-loop rate, and then the highest rate. Run it with -benchtime 1x.
func BenchmarkWrites(b *testing.B) {
	for _, name := range []string{"etcd", "v2"} {
		b.Run(name, func(b *testing.B) { compareWrites(b, comparedStores[name]) })
	}
}

func compareWrites(b *testing.B, store comparedStore) {
	// A loopback address of its own keeps the fixed ports free.
	host := fmt.Sprintf("127.2.%d.%d", rand.IntN(250), 1+rand.IntN(250))
	var endpoints, peers []string
	for index := range comparedNodeCount {
		endpoints = append(endpoints, fmt.Sprintf("%s:%d", host, 12000+index))
		peers = append(peers, fmt.Sprintf("n%d=%s:%d", index, host, 12100+index))
	}
	var nodes []*program
	for index, peer := range peers {
		name, peerAddress, _ := strings.Cut(peer, "=")
		nodes = append(nodes, store.startNode(b, name, endpoints[index], peerAddress, peers))
	}
	getCPUTime := func() (total time.Duration) {
		for _, node := range nodes {
			total += node.GetUsage().CPUTime
		}
		return total
	}
	value := make([]byte, comparedValueBytes)
	var connections []putFunc
	var firstRevision kv.Revision
	for range comparedConnectionCount {
		put := store.connect(b, endpoints)
		waitUntil(b, func(ctx context.Context) (err error) {
			firstRevision, err = put(ctx, "ready", value)
			return err
		})
		connections = append(connections, put)
	}
	var acknowledgedCount, failedCount atomic.Int64
	write := func(key uint64) {
		if _, err := connections[rand.IntN(len(connections))](b.Context(), fmt.Sprint("/keys/", key),
			value); err != nil {
			failedCount.Add(1)
		} else {
			acknowledgedCount.Add(1)
		}
	}
	newKeySource := func() *rand.Zipf {
		return rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 1)), 1.01, 1, comparedKeyCount)
	}

	var group sync.WaitGroup
	latencies := make([]time.Duration, comparedRate*comparedDuration/time.Second)
	keys, start, startCPUTime := newKeySource(), time.Now(), getCPUTime()
	for index := range latencies {
		key, scheduled := keys.Uint64(), start.Add(time.Duration(index)*time.Second/comparedRate)
		time.Sleep(time.Until(scheduled))
		group.Go(func() {
			write(key)
			latencies[index] = time.Since(scheduled)
		})
	}
	group.Wait()
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(time.Since(start)), "cores")
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")

	start, startCount := time.Now(), acknowledgedCount.Load()
	for range saturatingWriterCount {
		group.Go(func() {
			for keys := newKeySource(); time.Since(start) < comparedDuration; {
				write(keys.Uint64())
			}
		})
	}
	group.Wait()
	b.ReportMetric(float64(acknowledgedCount.Load()-startCount)/time.Since(start).Seconds(), "max-writes/s")
	b.ReportMetric(float64(failedCount.Load()), "failed")

	lastRevision, err := connections[0](b.Context(), "done", value)
	testsupport.RequireNoError(b, err)
	if extra := int64(lastRevision-firstRevision) - 1 - acknowledgedCount.Load(); extra < 0 ||
		extra > failedCount.Load() {
		b.Fatalf("%d writes were acknowledged and %d failed, but the revision went from %d to %d",
			acknowledgedCount.Load(), failedCount.Load(), firstRevision, lastRevision)
	}
}
