package main

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func init() { cases["progress_backlog"] = runProgressBacklogCase }

// runProgressBacklogCase takes an etcd endpoint and a number of progress requests, which it sends 100 ms apart.
// It then measures the time until a new watch on that stream delivers a stored event.
func runProgressBacklogCase(ctx context.Context, arguments []string) {
	stock := openStockClient(arguments[0])
	revision := requireValue(stock.Put(ctx, "key", "")).Header.Revision
	stock.Watch(ctx, "idle")
	for range parseInteger(arguments[1]) {
		requireValue(0, stock.RequestProgress(ctx))
		time.Sleep(100 * time.Millisecond)
	}
	start := time.Now()
	response := <-stock.Watch(ctx, "key", clientv3.WithRev(revision))
	requireValue(0, response.Err())
	printResult(result{"wait": time.Since(start).Seconds()})
}
