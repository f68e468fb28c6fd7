//go:build faults

package extreme_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// unreadCallCount and unreadWatchCount are what each client that never reads asks for.
	unreadCallCount, unreadWatchCount = 4000, 24
	failedCompareCount                = 300
	failedCompareConcurrency          = 8
	// maxWriteReplyCount large values fit in the reply to a write, and maxReadReplyCount in that to a read.
	maxWriteReplyCount = kv.MaxWriteReplyBytes/largeValueBytes - 1
	maxReadReplyCount  = kv.MaxReadReplyBytes/largeValueBytes - 1
)

// generator runs one action.
type generator struct {
	*site
	// ctx ends with the phase, and stalledClients are awaited then.
	ctx            context.Context
	stalledClients *sync.WaitGroup
	random         *rand.Rand
	// route is the latest one drawn.
	route route
}

var actions = []struct {
	name string
	run  func(*generator) error
}{
	{"the largest request", (*generator).sendLargestRequest},
	{"the largest reply to a write", (*generator).requestLargestWriteReply},
	{"a large reply to a read", (*generator).requestLargeReadReply},
	{"one put and 127 ranges", (*generator).sendPutWithRanges},
	{"128 ranges of all keys", (*generator).sendRangesOfAllKeys},
	{"range deletes with previous values", (*generator).deleteRanges},
	{"one-shot failed compares", (*generator).sendFailedCompares},
	{"a library client that never reads", func(g *generator) error { return g.startStalledCalls(g.drawRoute(false)) }},
	{"a stock client that never reads", func(g *generator) error { return g.startStalledCalls(g.drawRoute(true)) }},
	{"a watcher that never reads", func(g *generator) error {
		return g.startStalledWatches(g.drawRoute(g.random.IntN(2) == 0), kv.Prefix(largePrefix), 1)
	}},
}

func sleepBeforeRetry(ctx context.Context) bool { return wakeup.Sleep(ctx, 20*time.Millisecond) }

func newRange(keys kv.KeyRange) kv.Op { return kv.Op{Range: &kv.RangeRequest{Keys: keys}} }

// newLargeRange reads the first valueCount large values.
func newLargeRange(valueCount int) kv.Op {
	return newRange(kv.KeyRange{Key: []byte(largePrefix), End: []byte(getLargeKey(largePrefix, valueCount))})
}

func newPut(key string) kv.Op { return kv.Op{Put: &kv.PutRequest{Key: []byte(key)}} }

func newDelete(prefix string) kv.Op {
	return kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix(prefix), ReturnPrevious: true}}
}

// newFailedCompare is "create, else get" on a large value.
func newFailedCompare() *kv.TxnRequest {
	key := getLargeKey(largePrefix, 0)
	keys := kv.KeyRange{Key: []byte(key)}
	return &kv.TxnRequest{
		If: []kv.Compare{{Keys: keys, Field: kv.FieldCreateRevision}}, Then: []kv.Op{newPut(key)},
		Else: []kv.Op{newRange(keys)},
	}
}

// callRandomRoute calls use with a connection of either kind of client.
func (g *generator) callRandomRoute(use func(ctx context.Context, c caller) error) error {
	ctx, cancel := context.WithTimeout(g.ctx, waitTimeout)
	defer cancel()
	c, err := connectRoute(ctx, g.drawRoute(g.random.IntN(2) == 0), nil)
	if err != nil {
		return err
	}
	defer c.Close()
	return use(ctx, c)
}

// expectLargeValues runs txn, whose reply must hold expectedCount large values.
func expectLargeValues(ctx context.Context, c caller, txn *kv.TxnRequest, expectedCount int) error {
	keyCount, valueBytes, err := c.runTxn(ctx, txn)
	if err == nil && (keyCount != expectedCount || valueBytes != expectedCount*largeValueBytes) {
		return fmt.Errorf("the reply has %d keys with %d bytes; expected %d large values", keyCount, valueBytes,
			expectedCount)
	}
	return err
}

func (g *generator) expectLargeValues(expectedCount int, ops ...kv.Op) error {
	return g.callRandomRoute(func(ctx context.Context, c caller) error {
		return expectLargeValues(ctx, c, &kv.TxnRequest{Then: ops}, expectedCount)
	})
}

func (g *generator) expectRefusal(ops ...kv.Op) error {
	return g.callRandomRoute(func(ctx context.Context, c caller) error {
		keyCount, _, err := c.runTxn(ctx, &kv.TxnRequest{Then: ops})
		if err == nil {
			return fmt.Errorf("the reply has %d keys; expected a refusal of its size", keyCount)
		} else if !isReplyTooLarge(err) {
			return fmt.Errorf("expected a refusal of the reply's size: %w", err)
		}
		return nil
	})
}

func (g *generator) sendLargestRequest() error {
	put := newPut("largest-request")
	request := kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{put}}}, Group: kv.GatewayGroup}
	put.Put.Value = make([]byte, kv.MaxRequestBytes-request.GetSize())
	return g.expectLargeValues(0, put)
}

func (g *generator) requestLargestWriteReply() error {
	return g.expectLargeValues(maxWriteReplyCount, newPut("largest-reply"), newLargeRange(maxWriteReplyCount))
}

// requestLargeReadReply asks for the largest reply in one of four calls.
func (g *generator) requestLargeReadReply() error {
	valueCount := maxReadReplyCount
	if g.random.IntN(4) > 0 {
		valueCount = 1 + g.random.IntN(maxReadReplyCount/3)
	}
	ranges := append(slices.Repeat([]kv.Op{newLargeRange(largeValueCount)}, valueCount/largeValueCount),
		newLargeRange(valueCount%largeValueCount))
	return g.expectLargeValues(valueCount, ranges...)
}

func (g *generator) sendPutWithRanges() error {
	const key = "refused"
	if err := g.expectRefusal(append([]kv.Op{newPut(key)},
		slices.Repeat([]kv.Op{newRange(kv.Prefix(""))}, kv.MaxTxnOps-1)...)...); err != nil {
		return err
	}
	return g.expectLargeValues(0, newRange(kv.Prefix(key)))
}

func (g *generator) sendRangesOfAllKeys() error {
	return g.expectRefusal(slices.Repeat([]kv.Op{newRange(kv.Prefix(""))}, kv.MaxTxnOps)...)
}

// deleteRanges leaves it to compareClusters to see that the refused delete had no effect.
func (g *generator) deleteRanges() error {
	const prefix = "deleted/"
	valueCount := 1 + g.random.IntN(maxWriteReplyCount)
	if err := g.putLargeValues(prefix, valueCount); err != nil {
		return err
	}
	if err := g.expectLargeValues(valueCount, newDelete(prefix)); err != nil {
		return err
	}
	return g.expectRefusal(newDelete(largePrefix))
}

func (g *generator) sendFailedCompares() error {
	return g.callRandomRoute(func(ctx context.Context, c caller) error {
		var calls errgroup.Group
		calls.SetLimit(failedCompareConcurrency)
		for range failedCompareCount {
			calls.Go(func() error { return expectLargeValues(ctx, c, newFailedCompare(), 1) })
		}
		return calls.Wait()
	})
}

// connectStalled returns a connection that stops reading after one call, and lasts until g.ctx ends.
func (g *generator) connectStalled(r route) (caller, error) {
	dialer := stallingDialer{stalled: make(chan struct{})}
	c, err := connectRoute(g.ctx, r, dialer.dial)
	if err != nil {
		return nil, err
	}
	g.stalledClients.Go(func() {
		<-g.ctx.Done()
		c.Close()
	})
	defer close(dialer.stalled)
	return c, expectLargeValues(g.ctx, c, &kv.TxnRequest{Then: []kv.Op{newLargeRange(1)}}, 1)
}

func (g *generator) startStalledCalls(r route) error {
	c, err := g.connectStalled(r)
	if err != nil {
		return err
	}
	txn := &kv.TxnRequest{Then: []kv.Op{newLargeRange(1 + g.random.IntN(2)*g.random.IntN(largeValueCount))}}
	for range unreadCallCount {
		g.stalledClients.Go(func() { _, _, _ = c.runTxn(g.ctx, txn) }) // No reply is read.
	}
	return nil
}

// startStalledWatches opens several connections, because the library's protocol has one session on each.
func (g *generator) startStalledWatches(r route, keys kv.KeyRange, startRevision kv.Revision) error {
	for range unreadWatchCount / 2 {
		c, err := g.connectStalled(r)
		for index := 0; index < 2 && err == nil; index++ {
			err = c.startWatch(g.ctx, keys, startRevision)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
