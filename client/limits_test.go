package client_test

import (
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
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
		if isRefused := err != nil && kv.ConvertError(err).Code == kv.CodeLimitExceeded; isRefused != (count == kv.MaxWatchesPerClient) {
			t.Fatalf("beside %d watches, a new one has the error %v", count, err)
		}
	}
}

func TestFullNodeEndsOnlyNewWatches(t *testing.T) {
	ctx, site, c := startSiteAndClient(t)
	startWatch := func() (*client.Watch, error) {
		watch, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{BufferBytes: 1, Resume: true})
		testsupport.RequireNoError(t, err)
		return watch, watch.WaitCaughtUp(ctx)
	}
	site.RefuseWatches(1)
	if _, err := startWatch(); err == nil || kv.ConvertError(err).Code != kv.CodeLimitExceeded {
		t.Fatalf("the new watch has the error %v, expected CodeLimitExceeded", err)
	}
	established, err := startWatch()
	testsupport.RequireNoError(t, err)
	reattachWatch := func(refusalCount int) error {
		clienttest.WaitUntil(t, "the watch has paused", func() bool {
			site.Put("key", "value")
			return site.GetCounts(clienttest.Source).Watches+site.GetCounts(clienttest.Target).Watches == 0
		})
		site.RefuseWatches(refusalCount)
		_, err := established.Next(ctx)
		testsupport.RequireNoError(t, err)
		_, err = established.Next(ctx)
		return err
	}
	testsupport.RequireNoError(t, reattachWatch(2))
	err = reattachWatch(1000)
	t.Run("every node is full", func(t *testing.T) {
		if err == nil || kv.ConvertError(err).Code != kv.CodeLimitExceeded {
			t.Fatalf("the watch has the error %v, expected the known issue that it ends with CodeLimitExceeded", err)
		}
		t.Skip("expected failure: the established watch has ended")
	})
}

func TestGatewayLeavesAFullNodeForAnyWatch(t *testing.T) {
	t.Parallel()
	ctx, site := clienttest.NewContext(t), clienttest.StartSite(t)
	config := site.GetConfig()
	config.Group = kv.GatewayGroup
	site.RefuseWatches(1)
	watch, err := clienttest.StartClient(t, config).Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, watch.WaitCaughtUp(ctx))
}
