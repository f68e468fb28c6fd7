package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func init() {
	cases["large_read"], cases["shed"], cases["long_key"], cases["overwrite"] = runLargeReadCase, runShedCase, runLongKeyCase, runOverwriteCase
}

func openStockClient(endpoint string) *clientv3.Client {
	return requireValue(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()}))
}

// runLargeReadCase takes a number of values of 1 MiB, and etcd endpoints.
func runLargeReadCase(ctx context.Context, arguments []string) {
	store, keys := openClient(ctx, "group_1"), kv.Prefix("k")
	for index := range parseInteger(arguments[0]) {
		requireValue(store.Put(ctx, fmt.Sprintf("k%04d", index), make([]byte, 1<<20)))
	}
	fields := result{}
	measureCall := func(name string, call func(context.Context) (int, error)) {
		callContext, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		start := time.Now()
		count, err := call(callContext)
		fields[name] = fmt.Sprintf("%d in %.1f s %.100s", count, time.Since(start).Seconds(), formatError(err))
	}
	measureCall("range", func(ctx context.Context) (int, error) {
		pairs, _, err := store.Range(ctx, keys)
		return len(pairs), err
	})
	for _, endpoint := range arguments[1:] {
		measureCall("range "+endpoint, func(ctx context.Context) (int, error) {
			_, err := openStockClient(endpoint).Get(ctx, "k", clientv3.WithPrefix())
			return 0, err
		})
	}
	_, revision, err := store.Delete(ctx, keys)
	requireValue(0, err)
	measureCall("watch", func(ctx context.Context) (int, error) {
		watch := requireValue(store.Watch(ctx, keys, client.WatchOptions{StartRevision: revision, WithPrevious: true}))
		defer watch.Close()
		events, err := watch.Next(ctx)
		return len(events), err
	})
	for _, endpoint := range arguments[1:] {
		measureCall("watch "+endpoint, func(ctx context.Context) (int, error) {
			response := <-openStockClient(endpoint).Watch(ctx, "k", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(int64(revision)))
			return len(response.Events), response.Err()
		})
	}
	printResult(fields)
}

// runShedCase sends 2,500 puts through the library and through each etcd endpoint, and counts them by result and stored version.
func runShedCase(ctx context.Context, endpoints []string) {
	writers := map[string]func(key string) error{}
	for index := range 250 {
		store := openClient(ctx, "group_1")
		writers[fmt.Sprint("library/", index)] = func(key string) error { _, err := store.Put(ctx, key, make([]byte, 17<<10)); return err }
		for _, endpoint := range endpoints {
			stock := openStockClient(endpoint)
			requireValue(stock.Get(ctx, "none"))
			writers[fmt.Sprint(endpoint, "/", index)] = func(key string) error {
				putContext, cancel := context.WithTimeout(ctx, time.Duration(5+index%3*15)*time.Second)
				defer cancel()
				_, err := stock.Put(putContext, key, strings.Repeat("v", 17<<10))
				return err
			}
		}
	}
	printResult(result{})
	waitForLine()
	var group sync.WaitGroup
	var outcomes sync.Map
	for name, write := range writers {
		for index := range 10 {
			key := fmt.Sprint(name, "/", index)
			group.Go(func() { outcomes.Store(key, formatError(write(key))) })
		}
	}
	group.Wait()
	time.Sleep(2 * time.Second)
	pairs, _, err := openClient(ctx, "group_2").Range(ctx, kv.Prefix(""), client.KeysOnly())
	requireValue(0, err)
	versions, counts := map[string]int64{}, map[string]int{}
	for _, pair := range pairs {
		versions[string(pair.Key)] = pair.Version
	}
	for key, outcome := range outcomes.Range {
		counts[fmt.Sprintf("%s version %d %.45s", strings.Split(key.(string), "/")[0], versions[key.(string)], outcome)]++
	}
	printResult(result{"counts": counts})
}

// runLongKeyCase takes the length of the last key of the first page of a Range.
func runLongKeyCase(ctx context.Context, arguments []string) {
	store := openClient(ctx, "group_1")
	requireValue(store.Do(ctx, &kv.Request{Op: nestOps(buildPuts(0, client.DefaultPageSize-1))}))
	requireValue(store.Put(ctx, "k"+strings.Repeat("y", parseInteger(arguments[0])-1), nil))
	requireValue(store.Put(ctx, "kz", nil))
	pairs, _, err := store.Range(ctx, kv.Prefix("k"))
	printResult(result{"key_count": len(pairs), "error": formatError(err)})
}

// runOverwriteCase takes PUT_COUNT, SECONDS and KEY_COUNT. It puts PUT_COUNT values of 10 KiB on KEY_COUNT keys,
// and after an input line overwrites one key 20 times a second for SECONDS.
func runOverwriteCase(ctx context.Context, arguments []string) {
	store, value := openClient(ctx, "group_1"), make([]byte, 10<<10)
	for index := range parseInteger(arguments[0]) {
		requireValue(store.Put(ctx, fmt.Sprint("k", index%parseInteger(arguments[2])), value))
	}
	printResult(result{})
	waitForLine()
	putCount, refusedCount := 20*parseInteger(arguments[1]), 0
	for range putCount {
		if _, err := store.Put(ctx, "k0", value); errors.Is(err, &kv.Error{Code: kv.CodeNoSpace}) {
			refusedCount++
		}
		time.Sleep(50 * time.Millisecond)
	}
	printResult(result{"put_count": putCount, "refused_count": refusedCount})
}
