package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/kv"
)

const (
	retryInterval = 100 * time.Millisecond
	// nestedTxnFanOut lets three levels of transactions share kv.MaxTxnOps.
	nestedTxnFanOut = kv.MaxTxnOps / 3
)

// actor is one incarnation of a client: an instance of the client library whose
// every request is recorded.
type actor struct {
	*siteRecorder
	id history.ClientID
	// ctx ends when the actor crashes or the run is over.
	ctx    context.Context
	cancel context.CancelFunc
	// connected is closed once driver is set. hasDriver says the same without a cache miss.
	connected chan struct{}
	hasDriver atomic.Bool
	driver    driver
	// credentials is nil for plaintext.
	credentials *client.Credentials
	// faults belongs to the slot and outlives the actor.
	faults *faultState
	// requestTimeout is 0 for no deadline.
	requestTimeout time.Duration

	// firstLease is nil while the lease that locks use is being granted.
	firstLease atomic.Pointer[grantedLease]

	mutex   sync.Mutex
	watches []*watch
	leases  map[kv.LeaseID]heldLease
}

func (r *siteRecorder) newActor(ctx context.Context, historyGroup string, faults *faultState) *actor {
	a := &actor{
		siteRecorder: r, id: r.writer.StartClient(r.siteIndex, historyGroup), connected: make(chan struct{}),
		faults: faults,
	}
	a.ctx, a.cancel = context.WithCancel(ctx)
	if count := len(r.credentialCopies); count > 0 {
		a.credentials = r.credentialCopies[int(a.id)%count]
	}
	return a
}

// connect starts the library as a client of the scenario's group, which closes its connections when a.ctx ends.
// ctx bounds only this call.
func (a *actor) connect(ctx context.Context, group string) error {
	config := client.Config{
		Gateways: a.listGateways(group), Direct: a.load.Groups[group].IsDirect,
		Group:       a.load.GetRoutedGroup(group, a.site),
		Credentials: a.credentials, Dial: a.newDialer(group), TraceRenewal: a.traceRenewal,
	}
	if len(config.Gateways) == 0 {
		config.Clusters = a.clusters
	}
	library, err := client.New(ctx, config)
	if err != nil {
		return err
	}
	context.AfterFunc(a.ctx, library.Close)
	a.setDriver(libraryDriver{library})
	return nil
}

// crash ends the actor without any cleanup.
func (a *actor) crash() {
	a.writer.CrashClient(a.id)
	a.cancel()
}

// stop ends the actor because the run is over.
func (a *actor) stop() {
	for _, w := range a.listWatches() {
		w.mutex.Lock()
		w.ended = true
		w.recordEnd(history.WatchCanceled, 0)
		w.mutex.Unlock()
	}
	a.writer.StopClient(a.id)
	a.cancel()
}

func (a *actor) setDriver(connected driver) {
	a.driver = connected
	a.hasDriver.Store(true)
	close(a.connected)
}

func (a *actor) isConnected() bool { return a.hasDriver.Load() }

// waitUntilRunning waits while the actor is connecting or paused. It returns false if the actor has ended.
func (a *actor) waitUntilRunning() bool {
	for a.ctx.Err() == nil {
		signal := a.faults.getResumeSignal()
		if signal == nil {
			if a.isConnected() {
				return true
			}
			signal = a.connected
		}
		select {
		case <-signal:
		case <-a.ctx.Done():
		}
	}
	return false
}

// recordCall brackets send, which calls the library, with the Invoke and Return of call.
// send leaves the outcome to recordCall unless it is a conflict.
func (a *actor) recordCall(
	call *history.Invocation, send func(id history.OperationID, reply *history.Reply) error,
) (history.Reply, error) {
	start := call.Scheduled
	if start.IsZero() {
		if !a.waitUntilRunning() {
			return history.Reply{}, a.ctx.Err()
		}
		start = time.Now()
	}
	call.Client = a.id
	id := a.writer.Invoke(call)
	if !call.Scheduled.IsZero() && a.overload.isExcused(start) {
		raiseMaximum(&a.counters.maxOverloadLateness, time.Since(start))
	}
	var reply history.Reply
	// An arrival counts from its scheduled time even if its client is still connecting.
	err := context.Canceled
	if a.waitUntilRunning() {
		err = send(id, &reply)
	}
	if reply.Outcome == 0 {
		reply.Outcome = classifyError(err)
	}
	a.writer.Return(id, &reply)
	switch {
	case err != nil || call.Type == history.Page:
	case call.Type == history.Get || call.Type == history.Range:
		a.counters.readCount.Add(1)
	default:
		a.counters.writeCount.Add(1)
		if !a.faults.isExcused(start) && !a.overload.isExcused(start) {
			raiseMaximum(&a.counters.maxWriteLatency, time.Since(start))
		}
	}
	return reply, err
}

// sendRequest gives the request of an arrival its deadline, which runs from the scheduled time like its latency.
func (a *actor) sendRequest(call *history.Invocation, request *kv.Request) (*kv.Response, error) {
	start := call.Scheduled
	if call.Type == history.Swap {
		start = time.Now()
	}
	if a.requestTimeout == 0 || start.IsZero() {
		return a.driver.Do(a.ctx, request)
	}
	ctx, cancel := context.WithDeadline(a.ctx, start.Add(a.requestTimeout))
	defer cancel()
	return a.driver.Do(ctx, request)
}

// read sends a Get, Range or Page. from, if not nil, replaces the start of the scope.
func (a *actor) read(call *history.Invocation, from []byte) (reply history.Reply, lastKey []byte, err error) {
	reply, err = a.recordCall(call, func(_ history.OperationID, reply *history.Reply) error {
		request := kv.RangeRequest{
			Keys: a.shapes.GetRange(call.Scope), Limit: int64(call.Limit), Revision: call.Revision, SkipCount: true,
		}
		if from != nil {
			request.Keys.Key = from
		}
		response, err := a.sendRequest(call, &kv.Request{Op: kv.Op{Range: &request}, Monotonic: call.Monotonic})
		if err != nil {
			return err
		}
		page := response.Result.Range
		reply.Revision, reply.Items, reply.More = response.Revision, a.convertKeyValues(page.KVs), page.More
		if len(page.KVs) > 0 {
			lastKey = page.KVs[len(page.KVs)-1].Key
		}
		return nil
	})
	return reply, lastKey, err
}

// readScope reads all of scope at one revision, in pages, and returns that revision.
func (a *actor) readScope(scope history.Scope) (kv.Revision, error) {
	call := history.Invocation{
		Type: history.Page, Scope: scope, Limit: a.keyspaces[scope.Key.GetKeyspace()].pageKeyCount,
	}
	for from := []byte(nil); ; {
		reply, lastKey, err := a.read(&call, from)
		if err != nil {
			return 0, err
		}
		if call.Revision == 0 {
			call.Revision = reply.Revision
		}
		if !reply.More || len(reply.Items) == 0 {
			return call.Revision, nil
		}
		// The first page fixed the revision, so the others need no quorum.
		call.From, call.HasFrom, call.ExcludeFrom, call.Monotonic = reply.Items[len(reply.Items)-1].Key, true, true,
			true
		from = append(slices.Clip(lastKey), 0)
	}
}

// sampleValueSizes draws one size for each key.
func (a *actor) sampleValueSizes(keys []history.Key, random *rand.Rand) []int {
	sizes := make([]int, len(keys))
	for i, key := range keys {
		sizes[i] = a.keyspaces[key.GetKeyspace()].sampleValueSize(random)
	}
	return sizes
}

// write sends a Put, Delete or Swap. sizes has the value size of each key, except for a Delete.
func (a *actor) write(call *history.Invocation, sizes []int) (history.Reply, error) {
	return a.recordCall(call, func(id history.OperationID, reply *history.Reply) error {
		response, err := a.sendRequest(call, buildWrite(a.shapes, id, call, sizes))
		if err != nil {
			return err
		}
		reply.Revision, reply.DeletedCount = response.Revision, countDeleted(&response.Result)
		if call.Type == history.Swap && !response.Result.Txn.Succeeded {
			reply.Outcome = history.OutcomeConflict
		}
		return nil
	})
}

// buildWrite returns the request for call. If the values would exceed the request
// size limit, it shrinks them in proportion.
func buildWrite(shapes history.Keyspaces, id history.OperationID, call *history.Invocation, sizes []int) *kv.Request {
	ops := make([]kv.Op, len(call.Keys))
	for i, key := range call.Keys {
		text := shapes.AppendKey(make([]byte, 0, 32), key)
		if call.Type == history.Delete {
			ops[i].Delete = &kv.DeleteRequest{Keys: kv.KeyRange{Key: text}}
		} else {
			ops[i].Put = &kv.PutRequest{Key: text, Lease: call.Lease}
		}
	}
	request := &kv.Request{Op: combineOps(ops)}
	if call.Type == history.Swap {
		compare := kv.Compare{
			Keys: kv.KeyRange{Key: ops[0].Put.Key}, Field: kv.FieldModRevision, Operator: kv.Equal,
			Number: int64(call.Revision),
		}
		request.Op = kv.Op{Txn: &kv.TxnRequest{If: []kv.Compare{compare}, Then: ops}}
	}
	// groupNameBytes is room for Request.Group, which the library sets.
	const groupNameBytes = 256
	availableBytes := max(kv.MaxRequestBytes-groupNameBytes-request.GetSize()-minValueBytes*len(sizes), 0)
	payloadBytes := 0
	for _, size := range sizes {
		payloadBytes += size - minValueBytes
	}
	for i, size := range sizes {
		if payloadBytes > availableBytes {
			size = minValueBytes + (size-minValueBytes)*availableBytes/payloadBytes
		}
		ops[i].Put.Value = make([]byte, size)
		fillValue(ops[i].Put.Value, id, call.Keys[i])
	}
	return request
}

// combineOps returns one atomic op. It nests transactions if one cannot hold all of ops.
func combineOps(ops []kv.Op) kv.Op {
	if len(ops) == 1 {
		return ops[0]
	}
	for limit := kv.MaxTxnOps; len(ops) > limit; limit = nestedTxnFanOut {
		var parents []kv.Op
		for chunk := range slices.Chunk(ops, nestedTxnFanOut) {
			parents = append(parents, kv.Op{Txn: &kv.TxnRequest{Then: chunk}})
		}
		ops = parents
	}
	return kv.Op{Txn: &kv.TxnRequest{Then: ops}}
}

func countDeleted(result *kv.OpResult) int {
	if result.Delete != nil {
		return int(result.Delete.DeletedCount)
	}
	count := 0
	if result.Txn != nil {
		for i := range result.Txn.Results {
			count += countDeleted(&result.Txn.Results[i])
		}
	}
	return count
}

// retry repeats attempt until it succeeds or the actor ends.
func (a *actor) retry(attempt func() error) error {
	for {
		err := attempt()
		if err == nil || !wakeup.Sleep(a.ctx, retryInterval) {
			return err
		}
	}
}
