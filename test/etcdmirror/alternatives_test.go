//go:build external

package etcdmirror

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	preloadedKeyCount = flag.Int("keys", 200_000, "the keys of BenchmarkAlternatives")
	writeRate         = flag.Int("writes", 1000, "the writes a second of BenchmarkAlternatives")
	etcdctlBinary     = flag.String("etcdctl", "../../bin/etcdctl", "the etcdctl for make-mirror")
)

var benchmarkValue = strings.Repeat("x", 256)

func formatKey(index int) string { return fmt.Sprintf("key%08d", index) }

func (c *realCluster) preloadKeys() {
	var writers errgroup.Group
	writers.SetLimit(16)
	for first := 0; first < *preloadedKeyCount; first += 100 {
		writers.Go(func() error {
			var puts []clientv3.Op
			for index := range 100 {
				puts = append(puts, clientv3.OpPut(formatKey(first+index), benchmarkValue))
			}
			_, err := c.direct.Txn(c.tb.Context()).Then(puts...).Commit()
			return err
		})
	}
	testsupport.RequireNoError(c.tb, writers.Wait())
}

// measureWrites writes skewed keys at writeRate while procedure runs, and reports the longest write and the failures.
// A write that fails is repeated. While procedure holds gate, new writes wait, and it may change what put calls.
func measureWrites(b *testing.B, put func(ctx context.Context, key string) error, procedure func(gate sync.Locker)) {
	const writerCount = 50
	var gate sync.RWMutex
	var failureCount atomic.Int64
	var writers sync.WaitGroup
	longestWrites := make([]time.Duration, writerCount)
	ctx, stop := context.WithCancel(b.Context())
	for writer := range writerCount {
		writers.Go(func() {
			keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(*preloadedKeyCount-1))
			for ctx.Err() == nil {
				start, key := time.Now(), formatKey(int(keys.Uint64()))
				gate.RLock()
				for put(b.Context(), key) != nil {
					failureCount.Add(1)
				}
				gate.RUnlock()
				longestWrites[writer] = max(longestWrites[writer], time.Since(start))
				time.Sleep(time.Until(start.Add(writerCount * time.Second / time.Duration(*writeRate))))
			}
		})
	}
	time.Sleep(2 * time.Second)
	start := time.Now()
	procedure(&gate)
	b.ReportMetric(time.Since(start).Seconds(), "procedure-s")
	time.Sleep(time.Second)
	stop()
	writers.Wait()
	var longestWrite time.Duration
	for _, duration := range longestWrites {
		longestWrite = max(longestWrite, duration)
	}
	b.ReportMetric(float64(longestWrite.Milliseconds()), "longest-write-ms")
	b.ReportMetric(float64(failureCount.Load()), "failed-writes")
}

// measureDirectWrites is measureWrites with etcd's own client. procedure may change current under gate.
func measureDirectWrites(b *testing.B, procedure func(gate sync.Locker, current **realCluster)) {
	current := newRealCluster(b, *sourceBinary, 3)
	current.start()
	current.preloadKeys()
	put := func(ctx context.Context, key string) error {
		_, err := current.direct.Put(ctx, key, benchmarkValue)
		return err
	}
	measureWrites(b, put, func(gate sync.Locker) { procedure(gate, &current) })
}

// BenchmarkAlternatives moves three members under load in four ways. Run it with -benchtime 1x, and with a
// -source-etcd that is one minor version before the target's.
func BenchmarkAlternatives(b *testing.B) {
	b.Run("cutover", func(b *testing.B) {
		s := startRealSite(b, 3)
		s.clusters[protocol.Source].preloadKeys()
		s.startBridge()
		put := func(ctx context.Context, key string) error {
			_, err := s.gateway.Txn(ctx, newTxn(newPut(key, benchmarkValue, 0)))
			return err
		}
		measureWrites(b, put, func(sync.Locker) {
			s.seedTarget()
			s.waitForMirror()
			s.waitForMirror()
			s.handOver()
			s.runTransition(replication.Retire, protocol.Target, replication.ModeStandalone)
		})
	})
	b.Run("stop and copy", func(b *testing.B) {
		measureDirectWrites(b, func(gate sync.Locker, current **realCluster) {
			gate.Lock()
			defer gate.Unlock()
			file, err := os.Create(filepath.Join(b.TempDir(), "snapshot.db"))
			testsupport.RequireNoError(b, err)
			defer file.Close()
			testsupport.RequireNoError(b, (*current).newClient().WriteSnapshot(b.Context(), file))
			*current = newRealCluster(b, *targetBinary, 3)
			(*current).restoreSnapshots(file.Name())
		})
	})
	b.Run("make-mirror", func(b *testing.B) {
		measureDirectWrites(b, func(gate sync.Locker, current **realCluster) {
			target := (*current).startMakeMirror()
			target.waitForKey(formatKey(*preloadedKeyCount - 1))
			gate.Lock()
			defer gate.Unlock()
			_, err := (*current).direct.Put(b.Context(), "last", "")
			testsupport.RequireNoError(b, err)
			target.waitForKey("last")
			*current = target
		})
	})
	b.Run("rolling upgrade", func(b *testing.B) {
		measureDirectWrites(b, func(_ sync.Locker, current **realCluster) { (*current).upgradeMembers() })
	})
}

func (c *realCluster) startMakeMirror() (target *realCluster) {
	target = newRealCluster(c.tb, *targetBinary, len(c.hosts))
	target.start()
	arguments := []string{"--endpoints", c.addresses[0], "make-mirror", target.addresses[0]}
	child, err := testbed.StartChild(*etcdctlBinary, arguments, filepath.Join(c.directory, "make-mirror.log"),
		func(output io.Reader) { _, _ = io.Copy(io.Discard, output) })
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(child.Kill)
	return target
}

func (c *realCluster) waitForKey(key string) {
	testsupport.WaitUntil(c.tb, time.Hour, "the target has key "+key, func() bool {
		response, err := c.direct.Get(c.tb.Context(), key)
		return err == nil && response.Count > 0
	})
}

// upgradeMembers restarts one member at a time with the target's program.
func (c *realCluster) upgradeMembers() {
	c.binary = *targetBinary
	for index, address := range c.addresses {
		c.children[index].SendSignal(syscall.SIGTERM)
		<-c.children[index].Exited()
		c.children[index] = c.startMember(index)
		testsupport.WaitUntil(c.tb, waitTimeout, "the member has a leader", func() bool {
			status, err := c.direct.Status(c.tb.Context(), address)
			return err == nil && status.Leader != 0
		})
		time.Sleep(2 * time.Second) // The client reconnects.
	}
}
