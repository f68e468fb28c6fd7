//go:build external

package etcdmirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// writeRevisions commits count transactions with puts, leased puts and range deletes, and returns the last revision.
func writeRevisions(t *testing.T, cluster *realCluster, count int) int64 {
	const writerCount = 50
	lease, err := cluster.direct.Grant(t.Context(), 3600)
	testsupport.RequireNoError(t, err)
	client := pb.NewKVClient(cluster.direct.ActiveConnection())
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := range count / writerCount {
				request := newTxn(newPut(fmt.Sprint("a/", writer, "/", index%7), fmt.Sprint(index), 0),
					newPut(fmt.Sprint("b/", writer), "", int64(lease.ID)))
				if index%10 == 9 {
					request = newTxn(newPut("c", "", 0), newDelete("a/1", "a/2"))
				}
				if _, err := client.Txn(t.Context(), request); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	response, err := cluster.direct.Get(t.Context(), "c")
	testsupport.RequireNoError(t, err)
	return response.Header.Revision
}

func readEvents(t *testing.T, reader etcd.Reader, last int64) (events []*mvccpb.Event) {
	defer reader.Close()
	for after := int64(0); after < last; {
		revisions, err := reader.Read(t.Context(), waitTimeout)
		if len(revisions) == 0 {
			t.Fatalf("the reader stopped after revision %d with the error %v, expected %d", after, err, last)
		}
		for _, revision := range revisions {
			events, after = append(events, revision.Events...), revision.Number
		}
	}
	return events
}

func TestBacklogFromASnapshotEqualsThatFromWatches(t *testing.T) {
	cluster := newRealCluster(t, *sourceBinary, 3)
	cluster.start()
	writeRevisions(t, cluster, 6000)
	// The snapshot waits for later writes, so the spool and the snapshot overlap.
	var snapshotCount atomic.Int64
	isWritten := make(chan struct{})
	client, err := etcd.NewClient(cluster.addresses, insecure.NewCredentials(), grpc.WithStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
			streamer grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			if method == pb.Maintenance_Snapshot_FullMethodName {
				snapshotCount.Add(1)
				<-isWritten
			}
			return streamer(ctx, description, connection, method, options...)
		}))
	testsupport.RequireNoError(t, err)
	defer client.Close()
	reader := client.OpenMirrorReader(t.Context(), 1)
	testsupport.WaitUntil(t, waitTimeout, "the reader requests a snapshot",
		func() bool { return snapshotCount.Load() > 0 })
	last := writeRevisions(t, cluster, 2000)
	close(isWritten)
	actual, expected := readEvents(t, reader, last), readEvents(t, client.OpenReader(t.Context(), 1), last)
	if !slices.EqualFunc(actual, expected, func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }) {
		t.Errorf("the %d events from the snapshot differ from the %d from watches", len(actual), len(expected))
	}
}

func TestStandbyCatchesUpWithALongBacklog(t *testing.T) {
	s := startRealSite(t, 1)
	after := s.seedTarget()
	expected, actual := s.recordHistory(protocol.Source, after), s.recordHistory(protocol.Target, after)
	writeRevisions(t, s.clusters[protocol.Source], 6000)
	s.startBridge()
	requireEqualHistories(t, expected, actual, after, s.waitForMirror())
}

func TestV2ReplaysAPutBetweenTwoRangeDeletes(t *testing.T) {
	s := startV2Site(t, 1)
	source := s.director.Clusters[protocol.Source]
	for _, prefix := range []string{"a/0", "a/1", "c/0", "c/1"} {
		request := newTxn()
		for index := range 100 {
			request.Success = append(request.Success, newPut(fmt.Sprint(prefix, index), "", 0))
		}
		_, err := source.Txn(t.Context(), request)
		testsupport.RequireNoError(t, err)
	}
	after := s.seedV2Target(t)
	expected, actual := s.recordHistory(protocol.Source, after), s.recordHistory(protocol.Target, after)
	_, err := source.Txn(t.Context(), newTxn(newDelete("a/", "a0"), newDelete("c/", "c0"), newPut("b", "", 0)))
	testsupport.RequireNoError(t, err)
	s.startBridge()
	requireEqualHistories(t, expected, actual, after, s.waitForMirror())
}

func TestV2ReplaysALargeValueWithADirectClientsLease(t *testing.T) {
	s := startV2Site(t, 1)
	after, direct := s.seedV2Target(t), s.clusters[protocol.Source].direct
	expected, actual := s.recordHistory(protocol.Source, after), s.recordHistory(protocol.Target, after)
	lease, err := direct.Grant(t.Context(), 3600)
	testsupport.RequireNoError(t, err)
	_, err = direct.Put(t.Context(), "a", strings.Repeat("x", 300<<10), clientv3.WithLease(lease.ID))
	testsupport.RequireNoError(t, err)
	s.startBridge()
	requireEqualHistories(t, expected, actual, after, s.waitForMirror())
}

func requireUnhashedLeader(t *testing.T, cluster *realCluster) {
	t.Helper()
	url := "http://" + cluster.addresses[cluster.findLeader()] + "/metrics"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	testsupport.RequireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	testsupport.RequireNoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil || !strings.Contains(string(page), "\netcd_mvcc_hash_rev_duration_seconds_count 0\n") {
		t.Errorf("the metrics at %s have the error %v or a hash, expected neither", url, err)
	}
}

func TestInspectionComparesALargeLeaderWithoutItsHash(t *testing.T) {
	s := startRealSite(t, 2)
	for index := range 40 {
		_, err := s.clusters[protocol.Source].direct.Put(t.Context(), fmt.Sprint(index), strings.Repeat("x", 1<<20))
		testsupport.RequireNoError(t, err)
	}
	s.openSeed()
	first, _ := s.saveSnapshot()
	adapter := s.startAdapter()
	requireFailures(t, adapter)
	second, _ := s.saveSnapshot()
	s.clusters[protocol.Target].restoreSnapshots(first, second)
	requireFailures(t, adapter, "members")
	for _, cluster := range s.clusters {
		requireUnhashedLeader(t, cluster)
	}
}
