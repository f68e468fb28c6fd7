package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func init() { cases["dry_run"] = runDryRunCase }

// nestOps returns a transaction that executes ops in order, with at most 40 entries in each list.
func nestOps(ops []kv.Op) kv.Op {
	for len(ops) > 1 {
		var parents []kv.Op
		for children := range slices.Chunk(ops, 40) {
			parents = append(parents, kv.Op{Txn: &kv.TxnRequest{Then: children}})
		}
		ops = parents
	}
	return ops[0]
}

func buildPuts(first, count int) (ops []kv.Op) {
	for index := first; index < first+count; index++ {
		ops = append(ops, kv.Op{Put: &kv.PutRequest{Key: fmt.Appendf(nil, "k%05x", index)}})
	}
	return ops
}

// runDryRunCase takes the variant and the prefix that the transaction's ranges read.
func runDryRunCase(ctx context.Context, arguments []string) {
	sender, writer := openClient(ctx, "group_1"), openClient(ctx, "group_2")
	ops := buildPuts(0, 32000)
	if arguments[0] == "delete" {
		for first := 0; first < 100000; first += 2000 {
			requireValue(sender.Do(ctx, &kv.Request{Op: nestOps(buildPuts(first, 2000))}))
		}
		ops = []kv.Op{{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k")}}}
	}
	ops = append(ops, slices.Repeat([]kv.Op{{Range: &kv.RangeRequest{Keys: kv.Prefix(arguments[1]), Limit: 1}}}, 32000)...)
	request := &kv.Request{Op: nestOps(ops)}
	requireValue(0, request.Validate())
	go sender.Do(ctx, request)
	var maxWait time.Duration
	var err error
	for start := time.Now(); time.Since(start) < 4*time.Second; time.Sleep(20 * time.Millisecond) {
		putContext, cancel := context.WithTimeout(ctx, 40*time.Second)
		sentAt := time.Now()
		_, err = writer.Put(putContext, "other", nil)
		maxWait = max(maxWait, time.Since(sentAt))
		cancel()
	}
	printResult(result{"max_wait": maxWait.Seconds(), "error": formatError(err), "request_bytes": request.GetSize()})
}
