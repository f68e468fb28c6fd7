package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// relayInterval is far longer than a real node's, so that the simulation's few clients share batches.
const relayInterval = 200 * time.Millisecond

// relayedBatch is the writes of one group that a node has not sent yet, with the handler of each one's reply.
type relayedBatch struct {
	replication.WriteBatch
	usage      replication.BatchUsage
	roleSerial int
	handlers   []func(*kv.Response, *kv.Error)
}

// relayInBatch is forward for a write that may join a batch. It returns false for any other request.
func (n *node) relayInBatch(request *kv.Request, handle func(*kv.Response, *kv.Error)) bool {
	var usage replication.BatchUsage
	v := n.view
	if !n.relaysBatches || v.Control.GetFeatureVersion() < version.Version4 || !v.SharesStream(&v.Peer.Confirmation) ||
		!usage.TryAdd(request) {
		return false
	}
	batch := n.openBatches[request.Group]
	if batch == nil || batch.roleSerial != n.roleSerial || !batch.usage.TryAdd(request) {
		batch = &relayedBatch{usage: usage, roleSerial: n.roleSerial}
		batch.Epoch, batch.Keyspace = v.Control.Configuration.Epoch, v.Control.Link.Keyspace
		n.openBatches[request.Group] = batch
		n.startTimer(relayInterval, func() {
			if n.openBatches[request.Group] == batch {
				delete(n.openBatches, request.Group)
			}
			n.sendBatch(batch)
		})
	}
	// As on a real node, the batch holds no timeout.
	write := *request
	write.Timeout = 0
	batch.Writes, batch.handlers = append(batch.Writes, &write), append(batch.handlers, handle)
	return true
}

func (n *node) sendBatch(batch *relayedBatch) {
	if _, err := batch.Validate(); err != nil {
		failf("%s built an invalid batch: %v", n.address, err)
	}
	first := &replication.ForwardRequest{Epoch: batch.Epoch, Request: batch.Writes[0], Keyspace: batch.Keyspace}
	n.callPeer(func(peer *node, respond func(func())) {
		c := &call{
			Attempt:  serving.Attempt{Request: first.Request, SenderEpoch: first.Epoch},
			deadline: peer.Now + callTimeout, writes: batch.Writes,
		}
		c.reply = func(_ *kv.Response, err *kv.Error) {
			respond(func() { n.deliverBatchResults(batch, c.writeResults, err) })
		}
		switch err := serving.CheckForward(peer.view, first); {
		case peer.recovering:
		case err != nil:
			c.reply(nil, err)
		default:
			peer.beginAttempt(c)
		}
	})
}

func (n *node) deliverBatchResults(batch *relayedBatch, results *replication.WriteResults, err *kv.Error) {
	if err == nil && len(batch.Writes) > 1 {
		n.coverage["shared batch"]++
	}
	for index, handle := range batch.handlers {
		if err != nil {
			handle(nil, err)
		} else {
			handle(results.Results[index].Response, results.Results[index].Error)
		}
	}
}

// proposeBatch is the step serving.Propose for c.writes.
func (n *node) proposeBatch(c *call, reply func(*kv.Response, *kv.Error)) {
	if n.view.Control.GetFeatureVersion() < version.Version4 {
		c.reply(nil, kv.ErrRefused)
		return
	}
	n.commitCommand(c.deadline, &state.Command{Writes: c.writes}, func(result state.Result) {
		c.writeResults = result.Writes
		n.replyWhenVisible(c, result, reply)
	})
}

// checkBatchFence checks that writes made at most one change for each of them that no fence stops.
func checkBatchFence(writes []*kv.Request, before, after *state.View) {
	var unfencedCount replication.Sequence
	for _, write := range writes {
		if write.GroupEpoch == 0 || write.GroupEpoch >= before.Control.Routes.Get(write.Group).Epoch {
			unfencedCount++
		}
	}
	if changeCount := after.Position.Sequence - before.Position.Sequence; changeCount > unfencedCount {
		failf("a batch made %d changes, but only %d of its writes may pass the fence", changeCount, unfencedCount)
	}
}

func TestMigrationWithBatchesKeepsItsPromises(t *testing.T) {
	sharedBatchCount := 0
	for index := range testsupport.GetSeedCount((*seedCount + 39) / 40) {
		s := newSite(*firstSeed+index, nil)
		s.relaysBatches = true
		err := s.catchViolation(func() {
			s.runFaults()
			s.requireProgress()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", *firstSeed+index, err)
		}
		sharedBatchCount += s.coverage["shared batch"]
	}
	t.Logf("%d batches had several writes", sharedBatchCount)
	if sharedBatchCount == 0 && testsupport.GetSeedCount(*seedCount) >= defaultSeedCount {
		t.Error("no batch had several writes")
	}
}
