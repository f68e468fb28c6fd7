//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// history holds the events on clients' keys by revision.
type history struct {
	mutex  sync.Mutex
	events map[int64][]*mvccpb.Event
	last   int64
}

func (h *history) addEvents(revision int64, events ...*mvccpb.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.last, h.events[revision] = revision, append(h.events[revision], events...)
}

func (h *history) getLast() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.last
}

func (h *history) getEvents(revision int64) []*mvccpb.Event {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.events[revision]
}

// recordHistory watches side with etcd's own client.
func (s *realSite) recordHistory(side protocol.Side, after int64) *history {
	recorded := &history{events: map[int64][]*mvccpb.Event{}, last: after}
	s.startTasks(1, func(ctx context.Context, _ int) {
		for response := range s.clusters[side].direct.Watch(ctx, allKeys, clientv3.WithFromKey(),
			clientv3.WithRev(after+1), clientv3.WithPrevKV()) {
			for _, event := range response.Events {
				if !protocol.IsReserved(event.Kv.Key) {
					recorded.addEvents(event.Kv.ModRevision, event)
				}
			}
			if count := len(response.Events); count > 0 {
				recorded.addEvents(response.Events[count-1].Kv.ModRevision)
			}
		}
	})
	return recorded
}

func requireEqualHistories(t *testing.T, expected, actual *history, after, through int64) {
	t.Helper()
	testsupport.WaitUntil(t, waitTimeout, fmt.Sprint("both histories reach revision ", through), func() bool {
		return min(expected.getLast(), actual.getLast()) >= through
	})
	for revision := after + 1; revision <= through; revision++ {
		if !areEqual(expected.getEvents(revision), actual.getEvents(revision)) {
			t.Fatalf("revision %d has %.500v, expected %.500v", revision, actual.getEvents(revision),
				expected.getEvents(revision))
		}
	}
}

// load is the clients of TestMigration.
type load struct {
	mutex sync.Mutex
	// values holds the acknowledged value of each revision.
	values       map[int64]string
	failureCount int
	longestWrite time.Duration
}

// takeFigures returns the failures and the longest write since the previous call.
func (l *load) takeFigures() (failureCount int, longestWrite time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	failureCount, longestWrite, l.failureCount, l.longestWrite = l.failureCount, l.longestWrite, 0, 0
	return failureCount, longestWrite
}

// runWriter writes skewed keys. Every 20th write has a new lease, which is left to expire or is revoked.
func (l *load) runWriter(ctx context.Context, s *realSite, writer int) {
	keys := rand.NewZipf(rand.New(rand.NewPCG(uint64(writer), 0)), 1.1, 1, 5000)
	for serial := 0; ctx.Err() == nil; serial++ {
		start, value := time.Now(), fmt.Sprintf("%d-%0250d", writer, serial)
		var lease protocol.Lease
		var response *pb.TxnResponse
		var err error
		if serial%20 == writer%20 {
			lease, err = s.gateway.Grant(ctx, protocol.Lease{TTL: 4})
		}
		if err == nil {
			response, err = s.gateway.Txn(ctx, newTxn(newPut(fmt.Sprint("key", keys.Uint64()), value, lease.ID)))
		}
		if err == nil && lease.ID != 0 && serial/20%2 == 0 {
			err = s.gateway.Revoke(ctx, lease.ID)
		}
		l.mutex.Lock()
		if response != nil {
			l.values[response.Header.Revision] = value
		}
		if err != nil {
			l.failureCount++
		}
		l.longestWrite = max(l.longestWrite, time.Since(start))
		l.mutex.Unlock()
		time.Sleep(time.Until(start.Add(16 * time.Millisecond)))
	}
}

func TestMigration(t *testing.T) {
	s := startRealSite(t, 3)
	source := s.recordHistory(protocol.Source, 1)
	watched := &history{events: map[int64][]*mvccpb.Event{}, last: 1}
	s.startTasks(1, func(ctx context.Context, _ int) {
		err := s.gateway.Watch(ctx, 1, true, func(revisions []protocol.Revision) {
			for _, revision := range revisions {
				watched.addEvents(revision.Number, revision.Events...)
			}
		})
		if ctx.Err() == nil {
			t.Errorf("the gateway's watch ended: %v", err)
		}
	})
	clients := &load{values: map[int64]string{}}
	stopLoad := s.startTasks(16, func(ctx context.Context, writer int) { clients.runWriter(ctx, s, writer) })
	s.startBridge()
	s.startBridge()
	time.Sleep(time.Second)
	base := s.seedTarget()
	target := s.recordHistory(protocol.Target, base)
	s.waitForMirror()
	stopCompactions := s.startTasks(1, func(ctx context.Context, _ int) {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			_ = s.gateway.Compact(ctx, min(source.getLast(), target.getLast(), watched.getLast())-1)
		}
	})
	s.clusters[protocol.Target].killLeader()
	time.Sleep(3 * time.Second)
	s.waitForMirror()
	s.clusters[protocol.Source].killLeader()
	time.Sleep(6 * time.Second)
	s.waitForMirror()

	clients.takeFigures()
	for _, name := range []string{"promote", "rollback", "second promote"} {
		s.handOver()
		time.Sleep(2 * time.Second)
		failureCount, longestWrite := clients.takeFigures()
		t.Logf("%s: longest write %v, at revision %d", name, longestWrite, s.waitForMirror())
		if failureCount > 0 || longestWrite > maxWriteDelay {
			t.Errorf("%s: %d writes failed and the longest took %v, expected 0 and %v", name, failureCount,
				longestWrite, maxWriteDelay)
		}
	}
	stopCompactions()
	mirrored := s.waitForMirror()
	requireEqualHistories(t, source, target, base, mirrored)
	if _, err := s.clusters[protocol.Target].direct.Get(t.Context(), "key1", clientv3.WithRev(base)); err == nil {
		t.Errorf("the target has not compacted revision %d", base)
	}

	for _, child := range s.clusters[protocol.Target].children {
		child.Kill()
	}
	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)
	takeover := s.readState(protocol.Source).Revision
	testsupport.WaitUntil(t, waitTimeout, "writes resume on the source",
		func() bool { return watched.getLast() > takeover+200 })
	stopLoad()
	requireEqualHistories(t, source, watched, 1, s.readState(protocol.Source).Revision)
	for revision, value := range clients.values {
		if events := source.getEvents(revision); len(events) != 1 || string(events[0].Kv.Value) != value {
			t.Fatalf("the write %q was acknowledged at revision %d, which has %v", value, revision, events)
		}
	}
	t.Logf("%d acknowledged writes; %d revisions compared between the clusters", len(clients.values), mirrored-base)
}

// writeOddRevisions writes directly to the source what one flat transaction of puts and deletes cannot reproduce.
func writeOddRevisions(t *testing.T, s *realSite, largestValueBytes int) {
	lease, err := s.gateway.Grant(t.Context(), protocol.Lease{TTL: 600})
	testsupport.RequireNoError(t, err)
	var requests []*pb.TxnRequest
	for chunk := range 100 {
		request := newTxn()
		for index := range 100 {
			// The deletes of the long keys exceed etcd's request limit. A key that survives splits the lease's keys.
			key := fmt.Sprintf("a%02d%02d%s", chunk, index, strings.Repeat("-", 400))
			if chunk >= 90 {
				key = fmt.Sprintf("b%02d%02d", index, chunk)
			}
			leaseID := lease.ID
			if chunk == 30 && index == 0 || chunk >= 95 {
				leaseID = 0
			}
			request.Success = append(request.Success, newPut(key, "value", leaseID))
		}
		requests = append(requests, request)
	}
	requests = append(requests, newTxn(newNested(newTxn(newPut("c", "1", 0))), newNested(newTxn(newDelete("c", "")))))
	source := s.director.Clusters[protocol.Source]
	for _, request := range requests {
		_, err := source.Txn(t.Context(), request)
		testsupport.RequireNoError(t, err)
	}
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), lease.ID))
	_, err = s.gateway.Txn(t.Context(), newTxn(newDelete(allKeys, allKeys)))
	testsupport.RequireNoError(t, err)
	_, err = source.Txn(t.Context(), newTxn(newPut("d", strings.Repeat("x", largestValueBytes), 0)))
	testsupport.RequireNoError(t, err)
}

func TestOddRevisionsAndStrayWrite(t *testing.T) {
	s := startRealSite(t, 1)
	base := s.seedTarget()
	source, target := s.recordHistory(protocol.Source, base), s.recordHistory(protocol.Target, base)
	// A replay adds bytes to a request of nearly the maximum size, which only a proposal accepts.
	writeOddRevisions(t, s, 1536<<10-100)
	stopBridge := s.startBridge()
	requireEqualHistories(t, source, target, base, s.waitForMirror())

	s.takeBridgeErrors()
	stray, err := s.clusters[protocol.Target].direct.Put(t.Context(), "stray", "value")
	testsupport.RequireNoError(t, err)
	for index := range 10 {
		_, err := s.gateway.Txn(t.Context(), newTxn(newPut("e", fmt.Sprint(index), 0)))
		testsupport.RequireNoError(t, err)
	}
	testsupport.WaitUntil(t, waitTimeout, "the bridge reports the stray revision", func() bool {
		return slices.ContainsFunc(s.takeBridgeErrors(),
			func(err error) bool { return errors.Is(err, protocol.ErrDiverged) })
	})
	stopBridge()
	if head := s.readState(protocol.Target).Revision; head > stray.Header.Revision+1 {
		t.Errorf("the target reached revision %d after a stray write at %d", head, stray.Header.Revision)
	}
	prepare := &replication.PrepareCommand{Epoch: s.configuration.Epoch, Level: replication.PreparationSync}
	err = s.director.Execute(t.Context(), protocol.Source, &replication.Command{Prepare: prepare})
	if !errors.Is(err, protocol.ErrDiverged) {
		t.Errorf("the preparation returned %v, expected %v", err, protocol.ErrDiverged)
	}
}

// With -source-etcd before 3.4.34 or 3.5.16, the target would deliver that revision without its delete.
func TestWatchOnTheTargetRefusesTheRevisionOfARestoredCompaction(t *testing.T) {
	s := startRealSite(t, 1)
	_, err := s.gateway.Txn(t.Context(), newTxn(newPut("a", "", 0)))
	testsupport.RequireNoError(t, err)
	written, err := s.gateway.Txn(t.Context(), newTxn(newDelete("a", ""), newPut("b", "", 0)))
	testsupport.RequireNoError(t, err)
	compaction := written.Header.Revision
	_, err = s.clusters[protocol.Source].direct.Compact(t.Context(), compaction, clientv3.WithCompactPhysical())
	testsupport.RequireNoError(t, err)
	s.seedTarget()
	s.startBridge()
	s.handOver()
	_, err = s.gateway.ReadRevision(t.Context())
	testsupport.RequireNoError(t, err)
	for after, expected := range map[int64]error{
		compaction - 1: rpctypes.ErrGRPCCompacted, compaction: context.Canceled,
	} {
		ctx, cancel := context.WithCancel(t.Context())
		if err := s.gateway.Watch(ctx, after, false, func([]protocol.Revision) {
			cancel()
		}); !errors.Is(err, expected) {
			t.Errorf("after revision %d, Watch returned %v, expected %v", after, err, expected)
		}
		cancel()
	}
}

// BenchmarkCatchUp times one bridge on a backlog of puts with 256-byte values, into the target and then back.
// It includes reading the primary. Run it with -benchtime 1x.
func BenchmarkCatchUp(b *testing.B) {
	s := startRealSite(b, 3)
	s.seedTarget()
	for _, direction := range []string{"forward", "reverse"} {
		const writerCount, writeCount = 200, 200
		primary := s.director.Clusters[s.getPrimary()]
		var group sync.WaitGroup
		for writer := range writerCount {
			group.Go(func() {
				for serial := range writeCount {
					request := newTxn(newPut(fmt.Sprint("key", writer, "-", serial), strings.Repeat("x", 256), 0))
					if _, err := primary.Txn(b.Context(), request); err != nil {
						b.Error(err)
					}
				}
			})
		}
		group.Wait()
		start, stopBridge := time.Now(), s.startBridge()
		s.waitForMirror()
		b.ReportMetric(float64(writerCount*writeCount)/time.Since(start).Seconds(),
			direction+"-revisions/s")
		s.handOver()
		stopBridge()
	}
}
