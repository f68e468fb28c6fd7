// Command load drives a cluster through the client library.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
)

var (
	mode            = flag.String("mode", "", "name of an entry in modes")
	protocol        = flag.String("protocol", "v1", "v1 or v2")
	endpoints       = flag.String("endpoints", "", "comma-separated client addresses")
	targetEndpoints = flag.String("target-endpoints", "", "client addresses of a v2 target")
	count           = flag.Int("count", 0, "number of writes")
	valueBytes      = flag.Int("bytes", 16, "size of each value")
	keyCount        = flag.Int("keys", 16, "number of distinct keys")
	workerCount     = flag.Int("workers", 4, "number of concurrent callers")
	duration        = flag.Duration("duration", 10*time.Second, "length of the run")
	interval        = flag.Duration("interval", 10*time.Millisecond, "time between the requests of one caller")

	modes = map[string]func(){"fill": runFill, "probe": runProbe}
)

func main() {
	flag.Parse()
	modes[*mode]()
}

func listEndpoints() []string { return strings.Split(*endpoints, ",") }

func newLibraryClient(addresses ...string) *client.Client {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	clusters := []client.Cluster{{Protocol: *protocol, Endpoints: addresses}}
	if *targetEndpoints != "" {
		clusters = append(clusters, client.Cluster{Protocol: "v2", Endpoints: strings.Split(*targetEndpoints, ",")})
	}
	libraryClient, err := client.New(ctx, client.Config{Clusters: clusters})
	if err != nil {
		log.Fatalf("connect to %v: %v", addresses, err)
	}
	return libraryClient
}

func printJSON(value any) { _ = json.NewEncoder(os.Stdout).Encode(value) }

// runFill puts -count values of -bytes each.
func runFill() {
	libraryClient, value := newLibraryClient(listEndpoints()...), make([]byte, *valueBytes)
	var next atomic.Int64
	var group sync.WaitGroup
	for range *workerCount {
		group.Go(func() {
			for index := next.Add(1); index <= int64(*count); index = next.Add(1) {
				ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
				if _, err := libraryClient.Put(ctx, fmt.Sprintf("/fill/%08d", index%int64(*keyCount)), value); err != nil {
					log.Fatalf("put %d of %d: %v", index, *count, err)
				}
				cancel()
			}
		})
	}
	group.Wait()
}

// latencySummary describes the calls of one kind.
type latencySummary struct {
	Count        int    `json:"count"`
	FailureCount int    `json:"failure_count"`
	MaxMs        int64  `json:"max_ms"`
	TotalMs      int64  `json:"total_ms"`
	LastError    string `json:"last_error,omitempty"`
}

// measureCalls repeats call for -duration, one at a time.
func measureCalls(timeout time.Duration, call func(context.Context) error) (summary latencySummary) {
	var total time.Duration
	for deadline := time.Now().Add(*duration); time.Now().Before(deadline); time.Sleep(*interval) {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		startTime := time.Now()
		if err := call(ctx); err != nil {
			summary.FailureCount, summary.LastError = summary.FailureCount+1, err.Error()
		}
		cancel()
		total += time.Since(startTime)
		summary.Count, summary.MaxMs, summary.TotalMs = summary.Count+1, max(summary.MaxMs, time.Since(startTime).Milliseconds()), total.Milliseconds()
	}
	return summary
}

// runProbe measures puts and gets on each endpoint. It prints "started", and then one JSON object.
func runProbe() {
	results := map[string]latencySummary{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, address := range listEndpoints() {
		libraryClient := newLibraryClient(address)
		for name, call := range map[string]func(context.Context) error{
			"put": func(ctx context.Context) error {
				_, err := libraryClient.Put(ctx, "/probe", make([]byte, *valueBytes))
				return err
			},
			"get": func(ctx context.Context) error { _, _, err := libraryClient.Get(ctx, "/probe"); return err },
		} {
			group.Go(func() {
				summary := measureCalls(30*time.Second, call)
				mutex.Lock()
				defer mutex.Unlock()
				results[address+" "+name] = summary
			})
		}
	}
	fmt.Println("started")
	group.Wait()
	printJSON(results)
}
