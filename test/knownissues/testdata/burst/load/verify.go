package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func init() { modes["verify"] = recordAndVerify }

type change struct {
	key, id  string
	revision kv.Revision
}

func parseID(value []byte) string {
	id, _, _ := bytes.Cut(value, []byte{0})
	return string(id)
}

// recordAndVerify records puts, gets and watches until SIGINT, and checks them against the history of each endpoint.
func recordAndVerify() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var mutex sync.Mutex
	var highest kv.Revision
	var puts, gets []change
	var segments [][]change
	var maxLatency time.Duration
	seenAt := map[kv.Revision]time.Time{}
	violationCount := 0
	reportViolation := func(format string, arguments ...any) {
		if violationCount++; violationCount < 30 {
			fmt.Printf("VIOLATION "+format+"\n", arguments...)
		}
	}
	var group sync.WaitGroup
	for worker := range *workerCount {
		addresses := listEndpoints()
		if worker%2 == 1 && *targetEndpoints == "" {
			addresses = addresses[worker/2%len(addresses):][:1]
		}
		writer := newLibraryClient(addresses...)
		group.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				time.Sleep(rand.N(2 * *interval))
				key, id := fmt.Sprint("/v/", rand.N(*keyCount)), fmt.Sprint(worker, "-", sequence)
				mutex.Lock()
				floor := highest
				mutex.Unlock()
				callContext, cancel := context.WithTimeout(context.Background(), 90*time.Second)
				var revision kv.Revision
				var err error
				isPut, startTime := rand.N(4) > 0, time.Now()
				if isPut {
					revision, err = writer.Put(callContext, key, append([]byte(id), make([]byte, *valueBytes)...))
					floor++
				} else {
					var found *kv.KeyValue
					found, revision, err = writer.Get(callContext, key)
					if id = ""; found != nil {
						id = parseID(found.Value)
					}
				}
				cancel()
				mutex.Lock()
				maxLatency = max(maxLatency, time.Since(startTime))
				if err != nil {
					reportViolation("request %s failed: %v", id, err)
				} else if highest = max(highest, revision); revision < floor {
					reportViolation("request %s (put: %t) has revision %d, expected at least %d", id, isPut, revision, floor)
				} else if isPut {
					puts, seenAt[revision] = append(puts, change{key, id, revision}), time.Now()
				} else {
					gets = append(gets, change{key, id, revision})
				}
				mutex.Unlock()
			}
		})
	}
	for index := range *count {
		watcher := newLibraryClient(listEndpoints()...)
		group.Go(func() {
			for ctx.Err() == nil {
				options := client.WatchOptions{}
				if index%2 == 1 {
					options.BufferBytes = 4096
				}
				watch, err := watcher.Watch(ctx, kv.Prefix("/v/"), options)
				var segment []change
				for err == nil {
					var events []kv.Event
					events, err = watch.Next(ctx)
					for _, event := range events {
						segment = append(segment, change{string(event.KV.Key), parseID(event.KV.Value), event.KV.ModRevision})
					}
				}
				if ctx.Err() == nil {
					fmt.Printf("WATCH_END watcher %d after %d events: %v\n", index, len(segment), err)
				}
				mutex.Lock()
				segments = append(segments, segment)
				mutex.Unlock()
			}
		})
	}
	fmt.Println("started")
	group.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), 60*time.Second)
	defer cancel()
	reader := newLibraryClient(listEndpoints()...)
	finalRevision, err := reader.Put(ctx, "/v/end", []byte("end"))
	if err != nil {
		log.Fatal(err)
	}
	var history []change
	for _, address := range listEndpoints() {
		watch, err := newLibraryClient(address).Watch(ctx, kv.Prefix("/v/"), client.WatchOptions{StartRevision: 2})
		var own []change
		for err == nil && (len(own) == 0 || own[len(own)-1].revision < finalRevision) {
			var events []kv.Event
			events, err = watch.Next(ctx)
			for _, event := range events {
				own = append(own, change{string(event.KV.Key), parseID(event.KV.Value), event.KV.ModRevision})
			}
		}
		if err != nil {
			log.Fatalf("read the history of %s: %v", address, err)
		}
		if history != nil && !slices.Equal(history, own) {
			reportViolation("the history of %s differs", address)
		}
		history = own
	}
	indexes, versions := map[string]int{}, map[string][]change{}
	gapCount, uncertainCount := 0, 0
	for index, event := range history {
		if _, found := indexes[event.id]; found {
			reportViolation("%v took effect twice", event)
		}
		indexes[event.id], versions[event.key] = index, append(versions[event.key], event)
		if index > 0 && event.revision > history[index-1].revision+1000 {
			gapCount++
			for earlier := index - 1; earlier >= 0; earlier-- {
				revision := history[earlier].revision
				_, _, err := reader.Get(ctx, "/v/end", client.AtRevision(revision))
				var storeError *kv.Error
				if !errors.As(err, &storeError) {
					break
				}
				uncertainCount++
				if at, found := seenAt[revision]; found && at.UnixMicro() < int64(storeError.CompactRevision) {
					fmt.Printf("ACKNOWLEDGED_UNCERTAIN revision %d, jump to %d\n", revision, storeError.CompactRevision)
					break
				}
			}
		}
	}
	// With RESTORE set, a revision may be lost only if the final history skips it.
	isLost := func(revision kv.Revision) bool {
		index := sort.Search(len(history), func(index int) bool { return history[index].revision >= revision })
		return os.Getenv("RESTORE") != "" && history[index].revision > revision+1000
	}
	intervals, _ := os.ReadFile(os.Getenv("RESTORE"))
	for _, put := range puts {
		if isLost(put.revision) {
			isAllowed := false
			for line := range bytes.Lines(intervals) {
				var start, end int64
				_, _ = fmt.Sscan(string(line), &start, &end)
				isAllowed = isAllowed || start <= seenAt[put.revision].UnixMicro() && seenAt[put.revision].UnixMicro() <= end
			}
			if !isAllowed {
				reportViolation("put %v is lost, but was acknowledged at %v, outside every restored interval", put, seenAt[put.revision])
			}
		} else if history[indexes[put.id]] != put {
			reportViolation("acknowledged put %v is lost", put)
		}
	}
	for _, get := range gets {
		all, expected := versions[get.key], ""
		if end := sort.Search(len(all), func(index int) bool { return all[index].revision > get.revision }); end > 0 {
			expected = all[end-1].id
		}
		if expected != get.id && !isLost(get.revision) {
			reportViolation("get %v, expected %s", get, expected)
		}
	}
	for _, segment := range segments {
		for len(segment) > 0 && isLost(segment[len(segment)-1].revision) {
			segment = segment[:len(segment)-1]
		}
		if len(segment) > 0 {
			if start := indexes[segment[0].id]; !slices.Equal(segment, history[start:min(len(history), start+len(segment))]) {
				reportViolation("the watch from %v differs from the history", segment[0])
			}
		}
	}
	fmt.Printf("puts %d gets %d gaps %d uncertain %d max_latency %s violations %d\n", len(puts), len(gets), gapCount, uncertainCount, maxLatency, violationCount)
}
