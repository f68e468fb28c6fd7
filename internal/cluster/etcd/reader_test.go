package etcd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// historyMember is an etcd member each of whose revisions from 2 on has two events. The member with id 1 leads. It
// answers a count of a range with its id.
type historyMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedWatchServer
	pb.UnimplementedClusterServer
	id, clusterID uint64
	databaseBytes int64
	// snapshotCompaction is a compaction that only its snapshots have.
	snapshotCompaction kv.Revision
	// requiresFragments refuses a watch without fragments, as gRPC refuses a response of 2 GiB.
	requiresFragments bool
	// onScan runs before the first events of a watch that lags by more than maxLeaderBacklog.
	onScan func(ctx context.Context)
	// onWatch runs after a watch's lag is measured, and onSnapshot after the contents of a snapshot are decided.
	onWatch, onSnapshot func()

	head, scanCount, snapshotCount atomic.Int64
	// isStalled blocks linearizable reads, as a scan does, and isPaused blocks MemberList.
	isStalled, isPaused atomic.Bool
}

func listHistoryEvents(revision int64) []*mvccpb.Event {
	return []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Key: []byte("a"), Value: fmt.Append(nil, revision), CreateRevision: 2,
			ModRevision: revision, Version: revision - 1}},
		{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: fmt.Append(nil, "b", revision), ModRevision: revision}},
	}
}

func newHistoryMembers(count int, head int64) (members []*historyMember) {
	for index := range count {
		members = append(members, &historyMember{id: uint64(index + 1), databaseBytes: 8 << 30})
		members[index].head.Store(head)
	}
	return members
}

func connectHistoryMembers(t *testing.T, members []*historyMember) *Client {
	var addresses []string
	for _, served := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKVServer(server, served)
		pb.RegisterMaintenanceServer(server, served)
		pb.RegisterWatchServer(server, served)
		pb.RegisterClusterServer(server, served)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		addresses = append(addresses, listener.Addr().String())
	}
	client, err := NewClient(addresses, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "every member is usable", func() bool {
		return len(client.listOtherMembers(nil)) == len(members) && client.GetStatus().GetHeader().GetMemberId() == 1
	})
	return client
}

// blockUntil returns once isDone, or ctx has ended.
func blockUntil(ctx context.Context, isDone func() bool) {
	for !isDone() && ctx.Err() == nil {
		wakeup.Sleep(ctx, time.Millisecond)
	}
}

func (m *historyMember) getHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: m.clusterID, MemberId: m.id, Revision: m.head.Load()}
}

func (m *historyMember) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	blockUntil(ctx, func() bool { return request.Serializable || !m.isStalled.Load() })
	response := &pb.RangeResponse{Header: m.getHeader()}
	if len(request.RangeEnd) > 0 {
		response.Count = int64(m.id)
	}
	return response, ctx.Err()
}

func (m *historyMember) MemberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	blockUntil(ctx, func() bool { return !m.isPaused.Load() })
	return &pb.MemberListResponse{}, ctx.Err()
}

func (m *historyMember) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: m.getHeader(), Leader: 1, Version: "3.7.4", DbSize: m.databaseBytes}, nil
}

func (m *historyMember) Watch(stream pb.Watch_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	ctx, create := stream.Context(), request.GetCreateRequest()
	if m.requiresFragments && !create.Fragment {
		return status.Error(codes.ResourceExhausted, "trying to send message larger than max")
	}
	if m.head.Load()-create.StartRevision >= maxLeaderBacklog {
		if m.scanCount.Add(1); m.onScan != nil {
			m.onScan(ctx)
		}
	}
	if m.onWatch != nil {
		m.onWatch()
	}
	for next := create.StartRevision; err == nil; {
		blockUntil(ctx, func() bool { return m.head.Load() >= next })
		response := &pb.WatchResponse{Header: m.getHeader()}
		for end := min(response.Header.Revision+1, next+catchUpRevisionCount); next < end; next++ {
			response.Events = append(response.Events, listHistoryEvents(next)...)
		}
		// The fragments end inside revisions, and some hold no revision's end.
		for size := 1; create.Fragment && len(response.Events) > size && err == nil; size = size%3 + 1 {
			err = stream.Send(
				&pb.WatchResponse{Header: response.Header, Events: response.Events[:size], Fragment: true})
			response.Events = response.Events[size:]
		}
		err = errors.Join(err, ctx.Err(), stream.Send(response))
	}
	return err
}

type snapshotSender struct{ pb.Maintenance_SnapshotServer }

func (s snapshotSender) Write(data []byte) (int, error) {
	return len(data), s.Send(&pb.SnapshotResponse{Blob: slices.Clone(data)})
}

func (m *historyMember) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	head := m.head.Load()
	if m.snapshotCount.Add(1); m.onSnapshot != nil {
		m.onSnapshot()
	}
	scanEvents := func(visit func(*kv.Event) error) (err error) {
		for revision := int64(2); revision <= head; revision++ {
			for _, event := range listHistoryEvents(revision) {
				err = errors.Join(err, visit(new(etcdapi.DecodeEvent(event))))
			}
		}
		return err
	}
	return snapshot.Write(snapshotSender{stream},
		snapshot.Contents{Revision: kv.Revision(head), Compaction: m.snapshotCompaction, ScanEvents: scanEvents})
}

// readThrough checks the revisions of reader from after+1 through last, and returns the reader's error.
func readThrough(t *testing.T, reader Reader, after, last int64) error {
	t.Helper()
	for after < last {
		revisions, err := reader.Read(t.Context(), time.Minute)
		if err != nil {
			return err
		}
		if len(revisions) == 0 {
			t.Fatalf("the reader has stopped after revision %d, expected %d", after, last)
		}
		for _, revision := range revisions {
			after++
			if expected := listHistoryEvents(after); revision.Number != after ||
				!slices.EqualFunc(revision.Events, expected, areEventsEqual) {
				t.Fatalf("revision %d has the events %v, expected %v", revision.Number, revision.Events, expected)
			}
		}
	}
	return nil
}

func areEventsEqual(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }

func TestMirrorReadsALongBacklogWithoutAScan(t *testing.T) {
	const head, laterCount = 2 * maxWatchedBacklog, 3 * maxLeaderBacklog
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	members := newHistoryMembers(1, head)
	var hasSpoolWatch sync.WaitGroup
	hasSpoolWatch.Add(1)
	members[0].onWatch = sync.OnceFunc(hasSpoolWatch.Done)
	members[0].onSnapshot = func() {
		hasSpoolWatch.Wait()
		members[0].head.Add(laterCount)
	}
	reader := connectHistoryMembers(t, members).OpenMirrorReader(t.Context(), 5)
	defer reader.Close()
	testsupport.RequireNoError(t, readThrough(t, reader, 5, head+laterCount))
	testsupport.RequireNoError(t, readThrough(t, reader, head+laterCount, members[0].head.Add(1)))
	if scans, snapshots := members[0].scanCount.Load(), members[0].snapshotCount.Load(); scans != 0 || snapshots != 1 {
		t.Errorf("the member made %d scans and %d snapshots, expected 0 and 1", scans, snapshots)
	}
	if files, err := os.ReadDir(directory); len(files) > 0 || err != nil {
		t.Errorf("the temporary directory has %v and the error %v, expected neither", files, err)
	}
}

func TestMirrorReplacesASlowScanByASnapshot(t *testing.T) {
	const head = 2 * maxLeaderBacklog
	members := newHistoryMembers(1, head)
	members[0].onScan = func(ctx context.Context) { <-ctx.Done() }
	reader := connectHistoryMembers(t, members).OpenMirrorReader(t.Context(), 1)
	defer reader.Close()
	testsupport.RequireNoError(t, readThrough(t, reader, 1, head))
}

func TestMirrorSkipsNoRevisionThatItsSnapshotHasCompacted(t *testing.T) {
	members := newHistoryMembers(1, 2*maxLeaderBacklog)
	members[0].databaseBytes, members[0].snapshotCompaction = 1<<20, 6
	reader := connectHistoryMembers(t, members).OpenMirrorReader(t.Context(), 5)
	defer reader.Close()
	if err := readThrough(t, reader, 5, 6); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("the reader returned %v, expected a compaction", err)
	}
}

func TestMirrorWithoutATemporaryDirectoryReportsThatAndUsesWatches(t *testing.T) {
	const head = 2 * maxLeaderBacklog
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	members := newHistoryMembers(1, head)
	members[0].databaseBytes = 1 << 20
	client := connectHistoryMembers(t, members)
	for _, expected := range []error{fs.ErrNotExist, nil} {
		reader := client.OpenMirrorReader(t.Context(), 1)
		if err := readThrough(t, reader, 1, head); !errors.Is(err, expected) {
			t.Errorf("the reader returned %v, expected %v", err, expected)
		}
		reader.Close()
	}
}

func TestOldWatchStallsOneFollowerAndOutlastsThat(t *testing.T) {
	const head = 2 * maxLeaderBacklog
	for name, open := range map[string]func(*Client) Reader{
		"all keys": func(client *Client) Reader { return client.OpenWatch(t.Context(), 1, false) },
		"a range":  func(client *Client) Reader { return client.OpenRangeWatch(t.Context(), kv.Prefix(""), 1, false) },
	} {
		members := newHistoryMembers(3, head)
		scanEnd := make(chan struct{})
		for _, scanning := range members {
			scanning.onScan = func(context.Context) {
				scanning.isStalled.Store(true)
				<-scanEnd
			}
		}
		client := connectHistoryMembers(t, members)
		reader := open(client)
		testsupport.WaitUntil(t, time.Minute, "a probe has failed",
			func() bool { return client.GetProbeErrors() != nil })
		close(scanEnd)
		if err := readThrough(t, reader, 1, head); err != nil {
			t.Errorf("the watch of %s returned %v", name, err)
		}
		reader.Close()
		if members[0].isStalled.Load() || members[1].isStalled.Load() == members[2].isStalled.Load() {
			t.Errorf("the members made %d, %d and %d scans for the watch of %s, expected scans on one follower",
				members[0].scanCount.Load(), members[1].scanCount.Load(), members[2].scanCount.Load(), name)
		}
	}
}

func TestOldWatchAvoidsAStaleOrForeignFollower(t *testing.T) {
	const head = 2 * maxLeaderBacklog
	members := newHistoryMembers(3, head)
	members[1].head.Store(10)
	members[2].clusterID = 7
	reader := connectHistoryMembers(t, members).OpenWatch(t.Context(), 1, false)
	defer reader.Close()
	testsupport.RequireNoError(t, readThrough(t, reader, 1, head))
	if count := members[2].scanCount.Load(); count != 0 {
		t.Errorf("the member of another cluster made %d scans, expected none", count)
	}
}

func TestOldWatchEndsWhenItsMemberPauses(t *testing.T) {
	members := newHistoryMembers(1, 2*maxLeaderBacklog)
	members[0].onScan = func(ctx context.Context) {
		members[0].isPaused.Store(true)
		<-ctx.Done()
	}
	reader := connectHistoryMembers(t, members).OpenWatch(t.Context(), 1, false)
	defer reader.Close()
	if err := readThrough(t, reader, 1, 2); err == nil || isRefusal(err) {
		t.Errorf("the reader returned %v, expected an error that a gateway retries", err)
	}
}

func TestResponseOverTheMessageLimitIsReadInFragments(t *testing.T) {
	const head = 2 * catchUpRevisionCount
	members := newHistoryMembers(1, head)
	members[0].requiresFragments = true
	reader := connectHistoryMembers(t, members).OpenReader(t.Context(), 1)
	defer reader.Close()
	testsupport.RequireNoError(t, readThrough(t, reader, 1, head))
}

func TestKeysAreCountedOnAFollower(t *testing.T) {
	client := connectHistoryMembers(t, newHistoryMembers(2, 2))
	testsupport.WaitUntil(t, time.Minute, "the follower has counted the keys", func() bool {
		count, err := client.countClientKeys(t.Context())
		return err == nil && count == 2
	})
}

func TestOldWatchOfOneKeyNeedsOneScanOnEtcd34(t *testing.T) {
	reader := (&scriptedMember{version: "3.4.23"}).connect(t).OpenRangeWatch(t.Context(), kv.SingleKey("a"), 1, false)
	defer reader.Close()
	_, err := reader.Read(t.Context(), time.Minute)
	testsupport.ExpectFailure(t, "etcd-backlog", errors.Is(err, errNoProgress),
		"the watch of one key returned %v, so a gateway loads all keys in many scans", err)
}
