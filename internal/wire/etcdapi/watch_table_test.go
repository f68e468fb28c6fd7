package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func newTestTable() *watchTable { return newLibraryTable(replication.LibraryClientv3) }

func newLibraryTable(library replication.EtcdLibrary) *watchTable {
	return newWatchTable(func(revision kv.Revision) *pb.ResponseHeader {
		return &pb.ResponseHeader{Revision: int64(revision)}
	}, library)
}

func newCreateRequest(start int64) *pb.WatchRequest {
	return &pb.WatchRequest{
		RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: start, ProgressNotify: true},
		},
	}
}

var progressRequest = &pb.WatchRequest{
	RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}},
}

func TestEventHeaderIsAResumePoint(t *testing.T) {
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), 100, false)
	if err := table.handleUpdate(
		&kv.Update{
			Watches: []kv.WatchEvents{{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: 7}}}}},
		}); err != nil {
		t.Fatal(err)
	}
	if revision := table.responses[1].GetHeader().GetRevision(); revision != 7 {
		t.Fatalf("the header of a catch-up response has revision %d, expected its last event's, 7", revision)
	}
}

func TestResumedWatchGetsProgressWithoutAWrite(t *testing.T) {
	table := newTestTable()
	table.handleRequest(newCreateRequest(8), 7, false)
	table.handleRequest(progressRequest, 7, false)
	if err := table.handleUpdate(&kv.Update{CaughtUp: []kv.WatchID{1}, Progress: 7}); err != nil {
		t.Fatal(err)
	}
	if len(table.responses) != 2 || table.responses[1].GetHeader().GetRevision() != 7 {
		t.Fatalf("the responses are %v, expected created and progress at revision 7", table.responses)
	}
}

// TestProgressNeverMovesResumePoint gives every revision an event for every watch. Any
// progress response must then equal the last revision that each of its watches has received.
func TestProgressNeverMovesResumePoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, head := newTestTable(), kv.Revision(5)
		var cursors []kv.Revision // Indexed by etcd ID, which is the session ID minus 1.
		caughtUp := map[int]bool{}
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 7), 1, 80).Draw(t, "actions") {
			switch {
			case action == 0 && len(cursors) < 3:
				table.handleRequest(newCreateRequest(rapid.Int64Range(0, int64(head)+2).Draw(t, "start")), head, false)
				cursors = append(cursors, table.message.Attach[len(cursors)].StartRevision-1)
			case action == 1:
				head++
			case action == 2:
				table.handleRequest(progressRequest, head, false)
				table.notifyDue = true
			default:
				update := kv.Update{Progress: head}
				for i := range cursors {
					id := kv.WatchID(i + 1)
					if cursors[i] < head && rapid.Bool().Draw(t, "deliver") {
						cursors[i]++
						update.Watches = append(update.Watches,
							kv.WatchEvents{ID: id, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: cursors[i]}}}})
					}
					if cursors[i] == head && !caughtUp[i] {
						caughtUp[i], update.CaughtUp = true, append(update.CaughtUp, id)
					}
					if caughtUp[i] {
						update.Progress = min(update.Progress, cursors[i])
					}
				}
				if err := table.handleUpdate(&update); err != nil {
					t.Fatal(err)
				}
			}
			for _, response := range table.responses {
				for i, cursor := range cursors {
					isProgress := !response.Created && len(response.Events) == 0
					if isProgress && (response.WatchId == noWatchID || response.WatchId == int64(i)) &&
						response.Header.Revision != int64(cursor) {
						t.Fatalf("watch %d at revision %d got progress %d", i, cursor, response.Header.Revision)
					}
				}
			}
			table.responses = nil
		}
	})
}

func TestProgressRequestWaitsForCatchUpOrIsDropped(t *testing.T) {
	for name, test := range map[string]struct {
		starts        []int64
		expectedCount int
	}{
		"no watches": {nil, 0}, "future start": {[]int64{7}, 0}, "catching up": {[]int64{2}, 1},
		"from now": {[]int64{0}, 1},
	} {
		table := newTestTable()
		for _, start := range test.starts {
			table.handleRequest(newCreateRequest(start), 5, false)
		}
		table.responses = nil
		table.handleRequest(progressRequest, 5, false)
		for _, update := range []kv.Update{{Progress: 5}, {CaughtUp: []kv.WatchID{1}, Progress: 5}, {Progress: 6}} {
			if err := table.handleUpdate(&update); err != nil {
				t.Fatal(err)
			}
		}
		if len(table.responses) != test.expectedCount {
			t.Errorf("%s: responses = %v, expected %d", name, table.responses, test.expectedCount)
		}
	}
}

func TestUncertainEventIsFollowedByAResumePoint(t *testing.T) {
	const gapEnd = 1 << 20
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), gapEnd, false)
	batch := kv.WatchEvents{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: 7}}}, GapEnd: gapEnd}
	// The first Progress does not hold for the watch, which has not caught up.
	for _, update := range []kv.Update{
		{Watches: []kv.WatchEvents{batch}, Progress: gapEnd}, {CaughtUp: []kv.WatchID{1}, Progress: gapEnd + 1},
		{Progress: gapEnd + 2},
	} {
		if err := table.handleUpdate(&update); err != nil {
			t.Fatal(err)
		}
	}
	if len(table.responses) != 3 || table.responses[2].GetHeader().GetRevision() != gapEnd+1 {
		t.Fatalf("the responses are %v, expected created, the event and progress at revision %d", table.responses,
			gapEnd+1)
	}
}

func TestProgressRequestOutlastsANewWatchAtTheNextRevision(t *testing.T) {
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), 7, false)
	table.handleRequest(progressRequest, 7, false)
	table.handleRequest(newCreateRequest(9), 8, false)
	if err := table.handleUpdate(&kv.Update{CaughtUp: []kv.WatchID{1, 2}, Progress: 8}); err != nil {
		t.Fatal(err)
	}
	if last := table.responses[len(table.responses)-1]; last.WatchId != noWatchID || last.Header.Revision != 8 {
		t.Fatalf("the responses are %v, expected the last to be the stream's progress at revision 8", table.responses)
	}
}

func TestEveryRefusalAdvancesTheNpmAttachQueue(t *testing.T) {
	emptyRange := newCreateRequest(0)
	emptyRange.GetCreateRequest().RangeEnd = []byte("a")
	for _, request := range []*pb.WatchRequest{emptyRange, newCreateRequest(noResumePoint + 1), newCreateRequest(-5)} {
		table := newLibraryTable(replication.LibraryNode)
		table.handleRequest(request, 7, false)
		table.handleRequest(newCreateRequest(0), 7, false)
		if r := table.responses; len(r) != 3 || !r[0].Created || !r[0].Canceled || !r[1].Created || r[1].Canceled ||
			r[1].WatchId == r[2].WatchId {
			t.Errorf("the responses to %v are %v, expected a refusal and two confirmations with distinct IDs",
				request, r)
		}
	}
}
