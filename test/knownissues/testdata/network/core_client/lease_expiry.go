package main

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func init() { cases["lease_expiry"] = runLeaseExpiryCase }

// runLeaseExpiryCase takes a TTL in seconds. It measures the lifetime of an abandoned lease, and the longest put meanwhile.
func runLeaseExpiryCase(ctx context.Context, arguments []string) {
	store := openClient(ctx, "group_1")
	lease := requireValue(store.Grant(ctx, time.Duration(parseInteger(arguments[0]))*time.Second))
	grantedAt := time.Now()
	lease.Abandon()
	revision := requireValue(store.PutWithLease(ctx, "leased", nil, lease.GetID()))
	watch := requireValue(store.Watch(ctx, kv.SingleKey("leased"), client.WatchOptions{StartRevision: revision + 1}))
	var maxWait time.Duration
	putCount := 0
	for ; len(requireValue(watch.Poll())) == 0; putCount++ {
		sentAt := time.Now()
		requireValue(store.Put(ctx, "other", nil))
		maxWait = max(maxWait, time.Since(sentAt))
		time.Sleep(10 * time.Millisecond)
	}
	printResult(result{"lifetime": time.Since(grantedAt).Seconds(), "max_wait": maxWait.Seconds(), "put_count": putCount})
}
