// Command load_client sends requests in a closed loop, and prints their counts.
// Usage: load_client ENDPOINTS put|get WORKER_COUNT VALUE_BYTES SECONDS
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func parseArgument(index int) int {
	value, err := strconv.Atoi(os.Args[index])
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	store, err := clientv3.New(clientv3.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(parseArgument(5))*time.Second)
	defer cancel()
	value := strings.Repeat("v", parseArgument(4))
	if _, err := store.Put(ctx, "/load/0", value); err != nil {
		log.Fatal(err)
	}
	var successCount, errorCount atomic.Int64
	var workers sync.WaitGroup
	for index := range parseArgument(3) {
		operation := clientv3.OpPut(fmt.Sprint("/load/", index), value)
		if os.Args[2] == "get" {
			operation = clientv3.OpGet("/load/0")
		}
		workers.Go(func() {
			for ctx.Err() == nil {
				if _, err := store.Do(ctx, operation); err == nil {
					successCount.Add(1)
				} else if ctx.Err() == nil {
					errorCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	fmt.Printf("%d successes, %d errors\n", successCount.Load(), errorCount.Load())
}
