package store_test

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestGatewayWatchPassesUncertainEvents(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V1, false)
	var first kv.Revision
	for _, key := range []string{"a", "b", "c"} {
		first = c.do(newPut(key, strings.Repeat("v", 1400<<10))).Revision
	}
	// The gateway opens another library watch for a revision of over 4 MiB, and again after it.
	last := c.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("")}}}).Revision
	c.stopAll()
	// Copies of one directory prove no entry.
	for _, node := range c.nodes[1:] {
		node.directory = c.copyDirectory(c.nodes[0].directory)
	}
	c.startAll()
	gapEnd := c.do(newGet("a")).Revision
	uncertain := c.nodes[0].GetView().Keys.FindUncertainGap(first)
	if uncertain.From != last {
		t.Fatalf("the gap after revision %d is %+v, expected it to follow revision %d", first, uncertain, last)
	}

	service, err := gateway.Connect(c.newContext(), []client.Cluster{{Protocol: "v1", Endpoints: c.address.Endpoints}},
		0, network.DialTCP, nil)
	testsupport.RequireNoError(t, err)
	defer service.Close()
	// watchPastGap returns the last events before the watch has passed the gap, or has ended.
	watchPastGap := func(t *testing.T, startRevision kv.Revision) (lastBatch kv.WatchEvents, ended []kv.WatchEnd) {
		session, err := service.Open(kv.Hello{})
		testsupport.RequireNoError(t, err)
		defer session.Close()
		request := kv.WatchRequest{ID: 1, Keys: kv.Prefix(""), StartRevision: startRevision, WithPrevious: true}
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{request}}))
		for ctx := c.newContext(); ; {
			update, err := session.Receive(ctx)
			testsupport.RequireNoError(t, err)
			if count := len(update.Watches); count > 0 {
				lastBatch = update.Watches[count-1]
			}
			if update.Progress >= gapEnd || len(update.Ended) > 0 {
				return lastBatch, update.Ended
			}
			if update.Progress >= max(startRevision, uncertain.FirstUncertain) {
				t.Errorf("progress %d is uncertain in gap %+v", update.Progress, uncertain)
			}
		}
	}
	if batch, ended := watchPastGap(t, 1); len(ended) > 0 || batch.GapEnd != gapEnd ||
		batch.Events[0].KV.ModRevision != last {
		t.Fatalf("the watch got GapEnd %d and the ends %v, expected revision %d with GapEnd %d", batch.GapEnd, ended,
			last, gapEnd)
	}

	t.Run("a stock client resumes with only the revision", func(t *testing.T) {
		_, ended := watchPastGap(t, last+1)
		testsupport.ExpectFailure(t, "bug-earlier-watch-ends", len(ended) > 0 &&
			ended[0].Error.Code == kv.CodeCompacted, "the watch ends as compacted")
	})
}
