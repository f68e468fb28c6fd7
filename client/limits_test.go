package client_test

import (
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// It is not parallel, because its watches would delay the heartbeats of other tests.
func TestPausedWatchCountsTowardTheLimit(t *testing.T) {
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	c := clienttest.StartClient(t, site.GetConfig())
	paused, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{BufferBytes: 1})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, paused.WaitCaughtUp(ctx))
	clienttest.WaitUntil(t, "the watch has paused", func() bool {
		site.Put("key", "value")
		return site.GetCounts(clienttest.Source).Watches+site.GetCounts(clienttest.Target).Watches == 0
	})
	for count := 1; count <= kv.MaxWatchesPerClient; count++ {
		watch, err := c.Watch(ctx, kv.SingleKey("other"), client.WatchOptions{StartRevision: 1 << 40})
		testsupport.RequireNoError(t, err)
		_, err = watch.Poll()
		if isRefused := err != nil &&
			kv.ConvertError(err).Code == kv.CodeLimitExceeded; isRefused != (count == kv.MaxWatchesPerClient) {
			t.Fatalf("beside %d watches, a new one has the error %v", count, err)
		}
	}
}
