package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSecondCloseWaitsForTheCallbacksOfTheFirst(t *testing.T) {
	ctx, _, c := startSiteAndClient(t)
	var hasSecondReturned atomic.Bool
	var second sync.WaitGroup
	_, err := c.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{OnReady: func(*client.Watch) {
		second.Go(func() {
			c.Close()
			hasSecondReturned.Store(true)
		})
		time.Sleep(200 * time.Millisecond)
		if hasSecondReturned.Load() {
			t.Error("Close returned while a callback was running")
		}
	}})
	testsupport.RequireNoError(t, err)
	c.Close()
	second.Wait()
}
