//go:build external

package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	keyCount   = 2_000_000
	valueBytes = 256
	leaseCount = 60_000
	// writerCount writers each put a key every writeInterval: 2,000 writes/s.
	writerCount   = 40
	writeInterval = 20 * time.Millisecond
)

// writeLargeSnapshot writes keys in random order, one in each revision, and compacts at the last.
func writeLargeSnapshot(b *testing.B) string {
	contents := snapshot.Contents{Revision: keyCount + 1, Compaction: keyCount + 1}
	for index := range leaseCount {
		contents.Leases = append(contents.Leases, snapshot.Lease{ID: kv.LeaseID(1 + index), TTLSeconds: 3600})
	}
	order := rand.Perm(keyCount)
	contents.ScanEvents = func(visit func(*kv.Event) error) (err error) {
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for index := 0; index < keyCount && err == nil; index++ {
			_, _ = random.Read(value) // It cannot fail.
			revision := kv.Revision(2 + index)
			pair := kv.KeyValue{
				Key: fmt.Appendf(nil, "/registry/objects/%014d", order[index]), Value: value, CreateRevision: revision,
				ModRevision: revision, Version: 1,
			}
			if index < leaseCount {
				pair.Lease = kv.LeaseID(1 + index)
			}
			err = visit(&kv.Event{KV: pair})
		}
		return err
	}
	file, err := os.Create(filepath.Join(b.TempDir(), "large.db"))
	testsupport.RequireNoError(b, err)
	output := bufio.NewWriterSize(file, 1<<20)
	testsupport.RequireNoError(b,
		errors.Join(snapshot.Write(output, contents), output.Flush(), file.Sync(), file.Close()))
	return file.Name()
}

func startEmptyCluster(b *testing.B, protocol string, nodeCount int) (endpoints []string, stop func()) {
	addresses, directory := findFreeAddresses(b, 2*nodeCount), b.TempDir()
	var peers []string
	for index, address := range addresses[nodeCount:] {
		peers = append(peers, fmt.Sprintf("n%d=%s", index, address))
	}
	var children []*testbed.Child
	for index, address := range addresses[:nodeCount] {
		name := fmt.Sprint("n", index)
		children = append(children,
			startProgram(b, os.Args[0], "serve", "node", "--version", protocol, "--cluster", "large", "--name", name,
				"--data-dir", filepath.Join(directory, name), "--listen", address, "--peers", strings.Join(peers, ",")))
	}
	return addresses[:nodeCount], func() {
		for _, child := range children {
			child.Kill()
		}
		testsupport.RequireNoError(b, os.RemoveAll(directory))
	}
}

// measureStep prints the duration of step, and the CPU time that was stolen from the machine meanwhile.
func measureStep(b *testing.B, name string, step func()) {
	before, err := hoststat.ReadCounters()
	testsupport.RequireNoError(b, err)
	startedAt := time.Now()
	step()
	duration := time.Since(startedAt)
	after, err := hoststat.ReadCounters()
	testsupport.RequireNoError(b, err)
	fmt.Printf("%-32s %6.2f s, %.2f s stolen\n", name, duration.Seconds(), after.StolenSeconds-before.StolenSeconds)
}

// measureWrites prints the latency of the writes that it makes during step, from the time at which each was due.
func measureWrites(b *testing.B, library *client.Client, step func()) {
	ctx, cancel := context.WithCancel(b.Context())
	byWriter := make([][]time.Duration, writerCount)
	var writers sync.WaitGroup
	for index := range byWriter {
		writers.Go(func() {
			for due := time.Now().Add(rand.N(writeInterval)); ctx.Err() == nil; due = due.Add(writeInterval) {
				time.Sleep(time.Until(due))
				if _, err := library.Put(b.Context(), fmt.Sprintf("/registry/objects/%014d", rand.N(keyCount)),
					make([]byte, valueBytes)); err != nil {
					b.Error(err)
				}
				byWriter[index] = append(byWriter[index], time.Since(due))
			}
		})
	}
	step()
	cancel()
	writers.Wait()
	latencies := slices.Concat(byWriter...)
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%32s %d writes: median %v, p99 %v, longest %v\n", "", count, latencies[count/2],
		latencies[count*99/100], latencies[count-1])
}

// BenchmarkRestore times each load from the start of its first process until the cluster has answered a read. Run it
// with -benchtime 3x.
func BenchmarkRestore(b *testing.B) {
	path := writeLargeSnapshot(b)
	for _, nodeCount := range []int{1, 3} {
		b.Run(fmt.Sprint(nodeCount, "-nodes"), func(b *testing.B) {
			for b.Loop() {
				var stop func()
				measureStep(b, "etcdutl and etcd's boot", func() { _, stop = startEtcd(b, nodeCount, path) })
				stop()
				for _, protocol := range []string{"v1", "v2"} {
					for _, command := range [][]string{
						{"restore", "--sole-cluster", "--longest-ttl", "1h"}, {"import"},
					} {
						measureStep(b, command[0]+" into "+protocol, func() {
							_, _, stop = loadCluster(b, protocol, nodeCount, append(command, path))
						})
						stop()
					}
				}
			}
		})
	}
}

func loadCluster(
	b *testing.B, protocol string, nodeCount int, command []string,
) (library *client.Client, flags []string, stop func()) {
	endpoints, stopCluster := startEmptyCluster(b, protocol, nodeCount)
	flags = []string{"--endpoints", strings.Join(endpoints, ","), "--protocol", protocol}
	requireProgram(b, "", os.Args[0], slices.Concat(command, flags)...)
	library, err := client.New(newContext(b),
		client.Config{Clusters: []client.Cluster{{Protocol: protocol, Endpoints: endpoints}}})
	testsupport.RequireNoError(b, err)
	if pair, _, err := library.Get(newContext(b), "key"); err != nil {
		b.Fatalf("a read got %v with error %v", pair, err)
	}
	return library, flags, func() {
		library.Close()
		stopCluster()
	}
}

// BenchmarkBackup alternates writes without and with a backup of three v1 nodes. Run it with -benchtime 3x.
func BenchmarkBackup(b *testing.B) {
	path := writeLargeSnapshot(b)
	library, flags, stop := loadCluster(b, "v1", 3, []string{"import", path})
	defer stop()
	for b.Loop() {
		measureWrites(b, library, func() { measureStep(b, "no backup", func() { time.Sleep(15 * time.Second) }) })
		measureWrites(b, library, func() {
			measureStep(b, "backup", func() {
				requireProgram(b, "", os.Args[0], append([]string{"backup", path}, flags...)...)
			})
		})
		measureStep(b, "verify", func() { requireProgram(b, "", os.Args[0], "backup", "verify", path) })
	}
}
