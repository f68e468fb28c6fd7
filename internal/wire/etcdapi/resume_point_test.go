package etcdapi

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCreatedHeaderKeepsTheStartRevision(t *testing.T) {
	const head = 100
	for library, expectedByStart := range map[replication.EtcdLibrary]map[int64]int64{
		replication.LibraryNode:     {0: head, 1: 0, 50: 49, 200: 199},
		"grpc-java-netty/1.60.0":    {0: head, 50: 49, 200: head},
		replication.LibraryClientv3: {0: head, 50: head, 200: head},
	} {
		for start, expected := range expectedByStart {
			table := newLibraryTable(library)
			table.handleRequest(newCreateRequest(start), head, false)
			if revision := table.responses[0].Header.Revision; revision != expected {
				t.Errorf("%s: a watch from revision %d was created at revision %d, expected %d", library, start,
					revision, expected)
			}
		}
	}
}

// clientv3 before 3.5.8 resumes at the revision of a progress response.
func TestResumePointIsNeverTheRevisionOfAnEvent(t *testing.T) {
	const eventRevision = 7
	delivery := []kv.WatchEvents{{ID: 1, Events: []kv.Event{{KV: kv.KeyValue{ModRevision: eventRevision}}}}}
	// The second watch got the event on an earlier stream.
	for start, events := range map[int64][]kv.WatchEvents{eventRevision: delivery, eventRevision + 1: nil} {
		for progress, expectedCount := range map[kv.Revision]int{eventRevision: 0, eventRevision + 1: 1} {
			table := newTestTable()
			table.handleRequest(newCreateRequest(start), eventRevision, false)
			testsupport.RequireNoError(t,
				table.handleUpdate(&kv.Update{Watches: events, CaughtUp: []kv.WatchID{1}, Progress: progress}))
			table.responses = nil
			table.addResumePoints()
			if len(table.responses) != expectedCount {
				t.Errorf("start %d, progress %d: the resume points are %v, expected %d", start, progress,
					table.responses, expectedCount)
			}
		}
	}
}

func TestResponsesFitTheReceiveLimitOfNpm(t *testing.T) {
	table, value := newLibraryTable(replication.LibraryNode), make([]byte, 1<<20)
	table.handleRequest(newCreateRequest(2), 4, false)
	var events []kv.Event
	for _, revision := range []kv.Revision{2, 3, 3, 3, 3, 3, 4} {
		events = append(events, kv.Event{KV: kv.KeyValue{ModRevision: revision, Value: value}})
	}
	testsupport.RequireNoError(t, table.handleUpdate(&kv.Update{Watches: []kv.WatchEvents{{ID: 1, Events: events}}}))
	var summary string
	for _, response := range table.responses[1:] {
		summary += fmt.Sprintf("%d@%d ", len(response.Events), response.Header.Revision)
		if size := proto.Size(response); size > 4<<20 {
			t.Errorf("a response has %d bytes, expected at most 4 MiB", size)
		}
	}
	if expected := "1@2 3@-2 3@4 "; summary != expected {
		t.Fatalf("the event counts and header revisions are %q, expected %q", summary, expected)
	}

	// The connection breaks inside revision 3.
	resumed := newLibraryTable(replication.LibraryNode)
	resumed.handleRequest(newCreateRequest(table.responses[2].Header.Revision+1), 4, false)
	isCancellation := func(response *pb.WatchResponse) bool { return response.Canceled && response.CancelReason != "" }
	if r := resumed.responses; len(r) != 2 || !r[0].Created || !isCancellation(r[0]) || !r[1].Created ||
		r[1].Canceled || r[1].Header.Revision != noResumePoint {
		t.Fatalf("the responses are %v, expected a refusal with a reason and then a confirmation", r)
	}
}

func TestNewWatchDoesNotWithholdTheResumePointOfAnother(t *testing.T) {
	table := newTestTable()
	table.handleRequest(newCreateRequest(2), 9, false)
	testsupport.RequireNoError(t, table.handleUpdate(&kv.Update{CaughtUp: []kv.WatchID{1}, Progress: 9}))
	table.handleRequest(newCreateRequest(2), 9, false)
	testsupport.RequireNoError(t, table.handleUpdate(&kv.Update{CaughtUp: []kv.WatchID{2}}))
	table.responses = nil
	table.addResumePoints()
	if len(table.responses) != 1 || table.responses[0].WatchId != 0 || table.responses[0].Header.Revision != 9 {
		t.Fatalf("the resume points are %v, expected revision 9 for watch 0 only", table.responses)
	}
}
