package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client"
)

func init() { cases["steady_writes"] = runSteadyWritesCase }

// runSteadyWritesCase takes a value size. Ten clients with a lease each send 50 puts a second in all.
// After each input line it prints their clusters, and the longest wait since the previous line.
func runSteadyWritesCase(ctx context.Context, arguments []string) {
	var mutex sync.Mutex
	var maxWait time.Duration
	var leases []*client.Lease
	for index := range 10 {
		store := openClient(ctx, "group_1")
		leases = append(leases, requireValue(store.Grant(ctx, 10*time.Second)))
		go func() {
			time.Sleep(time.Duration(index) * 20 * time.Millisecond)
			for range time.Tick(200 * time.Millisecond) {
				go func() {
					putContext, cancel := context.WithTimeout(ctx, 10*time.Second)
					defer cancel()
					sentAt := time.Now()
					_, _ = store.Put(putContext, fmt.Sprint("k", index), make([]byte, parseInteger(arguments[0])))
					mutex.Lock()
					defer mutex.Unlock()
					maxWait = max(maxWait, time.Since(sentAt))
				}()
			}
		}()
	}
	for input.Scan() {
		counts, addresses := map[string]int{}, map[string]int{}
		for _, lease := range leases {
			status := lease.GetClient().GetStatus()
			counts[fmt.Sprintf("%s serving=%v has_lease=%v", status.Cluster, status.Serving, lease.Err() == nil)]++
			addresses[status.Address]++
		}
		mutex.Lock()
		printResult(result{"clients": counts, "addresses": addresses, "max_wait": maxWait.Seconds()})
		maxWait = 0
		mutex.Unlock()
	}
}
