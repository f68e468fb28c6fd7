package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func init() { cases["watch_limit"] = runWatchLimitCase }

// runWatchLimitCase takes the number of established watches and the number that it opens after the first input line.
func runWatchLimitCase(ctx context.Context, arguments []string) {
	store := openClient(ctx, "group_1")
	options := client.WatchOptions{StartRevision: requireValue(store.Put(ctx, "first", nil)) + 1}
	openWatches := func(prefix string, count int) (watches []*client.Watch) {
		for index := range count {
			watches = append(watches, requireValue(store.Watch(ctx, kv.SingleKey(fmt.Sprint(prefix, index)), options)))
		}
		return watches
	}
	established := openWatches("established/", parseInteger(arguments[0]))
	for _, watch := range established {
		requireValue(0, watch.WaitCaughtUp(ctx))
	}
	printResult(result{"address": store.GetStatus().Address})
	waitForLine()
	added := openWatches("new/", parseInteger(arguments[1]))
	requireValue(store.Put(ctx, "second", nil))
	lastError := ""
	countEnded := func(watches []*client.Watch) (endedCount int) {
		for _, watch := range watches {
			if _, err := watch.Poll(); err != nil {
				endedCount, lastError = endedCount+1, formatError(err)
			}
		}
		return endedCount
	}
	for start := time.Now(); countEnded(added)+countEnded(established) < len(added); time.Sleep(time.Second) {
		if time.Since(start) > time.Minute {
			log.Fatalf("fewer than %d watches ended within a minute", len(added))
		}
	}
	addedCount, establishedCount := countEnded(added), countEnded(established)
	printResult(result{"ended_new_count": addedCount, "ended_established_count": establishedCount, "error": lastError})
}
