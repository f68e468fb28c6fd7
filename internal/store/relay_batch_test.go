package store_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// seedAndReplaceRelay seeds at the current feature version, and then gives the target relay in place of the bridge.
func (s *testSite) seedAndReplaceRelay(relay replication.Relay) {
	s.seed()
	testsupport.WaitUntil(s.t, testTimeout, "the target has the current feature version", func() bool {
		v := s.target.nodes[0].GetView()
		return v.Control.GetFeatureVersion() == version.Current && v.SharesStream(&v.Peer.Confirmation)
	})
	s.stopBridge()
	backend, listener := wireserver.Backend{Relay: relay}, s.target.relay.listen(s.t)
	startTasks(s.t, func(ctx context.Context) error { return wireserver.Serve(ctx, codec.V2, listener, backend) })
}

// groupHoldingRelay counts the batches, and holds those of the group "held" until their call ends.
type groupHoldingRelay struct {
	replication.Relay
	batchCount, heldCount atomic.Int64
}

func (r *groupHoldingRelay) ForwardWrites(
	ctx context.Context, batch *replication.WriteBatch,
) (*replication.WriteResults, error) {
	if batch.Writes[0].Group != "held" {
		r.batchCount.Add(1)
		return r.Relay.ForwardWrites(ctx, batch)
	}
	r.heldCount.Add(1)
	defer r.heldCount.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRelayedWritesShareCallsAndEachGetsItsOwnResult(t *testing.T) {
	const writeCount = 1000
	s := startSite(t)
	relay := &groupHoldingRelay{Relay: s.source.nodes[0]}
	s.seedAndReplaceRelay(relay)
	node, ctx := s.target.nodes[0], s.target.newContext()
	heldContext, cancelHeld := context.WithCancel(ctx)
	defer cancelHeld()
	var writers, heldWriters sync.WaitGroup
	for index := range writeCount {
		key := fmt.Sprint("key", index)
		request := &kv.Request{
			Group: fmt.Sprint("group", index%2), Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{newPut(key, key).Op}}},
		}
		switch index % 10 {
		case 1, 2:
			request.Op.Txn.Then = append(request.Op.Txn.Then, newGet(key).Op)
		case 3:
			request.Op.Txn.Then[0].Put.Lease = 404
		case 4:
			request.Group = "held"
			heldWriters.Go(func() {
				if _, err := node.Do(heldContext, request); !errors.Is(err, context.Canceled) {
					t.Errorf("a held write returned %v, expected its cancellation", err)
				}
			})
			continue
		}
		writers.Go(func() {
			response, err := node.Do(ctx, request)
			if index%10 == 3 {
				if !errors.Is(err, kv.ErrLeaseNotFound) {
					t.Errorf("a put with an unknown lease returned %v", err)
				}
				return
			}
			stored, readErr := s.source.nodes[0].Do(ctx, newGet(key))
			if err != nil || readErr != nil || len(stored.Result.Range.KVs) != 1 ||
				stored.Result.Range.KVs[0].ModRevision != response.Revision {
				t.Errorf("the put of %s returned %+v and %v, and its read %+v and %v", key, response, err, stored,
					readErr)
			} else if results := response.Result.Txn.Results; len(results) > 1 &&
				string(results[1].Range.KVs[0].Value) != key {
				t.Errorf("the transaction of %s read %+v", key, results[1].Range.KVs)
			}
		})
	}
	writers.Wait()
	if count := relay.batchCount.Load(); count == 0 || count > writeCount/4 {
		t.Errorf("%d concurrent writes took %d batches, expected 1 to %d", writeCount, count, writeCount/4)
	}
	testsupport.WaitUntil(t, testTimeout, "a batch is held", func() bool { return relay.heldCount.Load() > 0 })
	cancelHeld()
	heldWriters.Wait()
	testsupport.WaitUntil(t, testTimeout, "the calls without a caller have ended", func() bool {
		return relay.heldCount.Load() == 0
	})
}

func TestNegativeTimeoutFailsNoRelayedWrite(t *testing.T) {
	const writeCount = 200
	s := startSite(t)
	s.seedAndReplaceRelay(s.source.nodes[0])
	ctx := s.target.newContext()
	var writers sync.WaitGroup
	var failedCount atomic.Int64
	for index := range writeCount {
		request := newPut(fmt.Sprint("key", index), "value")
		if index%50 == 0 {
			request.Timeout = -1
		}
		writers.Go(func() {
			if _, err := s.target.nodes[0].Do(ctx, request); err != nil {
				failedCount.Add(1)
			}
		})
	}
	writers.Wait()
	if count := failedCount.Load(); count > 0 {
		t.Errorf("%d of %d writes failed, expected none", count, writeCount)
	}
}
