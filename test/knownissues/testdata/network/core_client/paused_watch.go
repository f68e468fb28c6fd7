package main

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func init() { cases["paused_watch"] = runPausedWatchCase }

// runPausedWatchCase takes the size of the 10 values that the first watch leaves unread while the client opens 100,000 more.
func runPausedWatchCase(ctx context.Context, arguments []string) {
	store := openClient(ctx, "group_1")
	options := client.WatchOptions{StartRevision: 2}
	first := requireValue(store.Watch(ctx, kv.SingleKey("first"), options))
	requireValue(0, first.WaitCaughtUp(ctx))
	for range 10 {
		requireValue(store.Put(ctx, "first", make([]byte, parseInteger(arguments[0]))))
		time.Sleep(100 * time.Millisecond)
	}
	var last *client.Watch
	for index := range 100000 {
		last = requireValue(store.Watch(ctx, kv.SingleKey(fmt.Sprint("other/", index)), options))
	}
	lastErr := last.WaitCaughtUp(ctx)
	var err error
	eventCount := 0
	for err == nil && eventCount < 10 {
		var events []kv.Event
		events, err = first.Next(ctx)
		eventCount += len(events)
	}
	printResult(result{"event_count": eventCount, "first_error": formatError(err), "last_error": formatError(lastErr)})
}
