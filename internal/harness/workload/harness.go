package workload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const (
	harnessConnectTimeout = 30 * time.Second
	preloadConcurrency    = 32
	preloadBatchBytes     = 512 << 10
	// maxPreloadAttemptCount is for clientv3, which does not repeat a write that has timed out.
	maxPreloadAttemptCount = 5
)

// Harness is the harness's own client of one site. It preloads the keys, observes
// every change and scans the clusters. No limit applies to it.
type Harness struct {
	actor *actor
}

// ConnectHarness connects as a member of the scenario's last group, so that the
// migration moves it like any client. ctx bounds the client's lifetime.
func ConnectHarness(
	ctx context.Context, load *scenario.Scenario, site plan.Site, siteIndex int, writer *history.Writer,
	credentials *client.Credentials,
) (*Harness, error) {
	a := newSiteRecorder(load, site, siteIndex, writer, []*client.Credentials{credentials}).
		newActor(ctx, "", &faultState{})
	ctx, cancel := context.WithTimeout(ctx, harnessConnectTimeout)
	defer cancel()
	connect := a.connect
	if site.IsEtcd() {
		connect = a.connectEtcd
	}
	if err := connect(ctx, load.GroupNames[len(load.GroupNames)-1]); err != nil {
		return nil, fmt.Errorf("connect to %s: %w", site.Name, err)
	}
	return &Harness{actor: a}, nil
}

// GetRevision returns the site's current revision.
func (h *Harness) GetRevision(ctx context.Context) (kv.Revision, error) {
	response, err := h.actor.driver.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}})
	if err != nil {
		return 0, err
	}
	return response.Revision, nil
}

// Send sends a request that the history does not record.
func (h *Harness) Send(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	return h.actor.driver.Do(ctx, request)
}

// CheckEmpty returns the current revision, or an error if a keyspace holds a key.
func (h *Harness) CheckEmpty(ctx context.Context) (kv.Revision, error) {
	a := h.actor
	for _, keys := range a.keyspaces {
		request := kv.RangeRequest{
			Keys: a.shapes.GetRange(keys.getWholeScope()), Limit: 1, KeysOnly: true, SkipCount: true,
		}
		response, err := a.driver.Do(ctx, &kv.Request{Op: kv.Op{Range: &request}})
		if err != nil {
			return 0, err
		}
		if found := response.Result.Range.KVs; len(found) > 0 {
			return 0, fmt.Errorf("keyspace %s must be empty, but holds key %q", a.shapes[keys.index].Name, found[0].Key)
		}
	}
	return h.GetRevision(ctx)
}

// Preload writes every key of the keyspaces that do not hold locks, in batched transactions.
func (h *Harness) Preload(seed uint64) error {
	a, random := h.actor, newRandom(seed)
	tasks, ctx := errgroup.WithContext(a.ctx)
	tasks.SetLimit(preloadConcurrency)
	for _, keys := range a.keyspaces {
		if keys.holdsLocks {
			continue
		}
		var batch []history.Key
		var sizes []int
		batchBytes := 0
		flushBatch := func() {
			call, batchSizes := history.Invocation{Type: history.Put, Keys: batch}, sizes
			tasks.Go(func() error {
				for attemptCount := 1; ; attemptCount++ {
					reply, err := a.write(&call, batchSizes)
					if reply.Outcome != history.OutcomeUnknown || attemptCount == maxPreloadAttemptCount {
						return err
					}
				}
			})
			batch, sizes, batchBytes = nil, nil, 0
		}
		for index := uint64(0); index < keys.keyCount && ctx.Err() == nil; index++ {
			size := keys.sampleValueSize(random)
			if len(batch) == kv.MaxTxnOps || len(batch) > 0 && batchBytes+size > preloadBatchBytes {
				flushBatch()
			}
			batch, sizes, batchBytes = append(batch, history.NewKey(keys.index, index)), append(sizes, size),
				batchBytes+size
		}
		if len(batch) > 0 {
			flushBatch()
		}
	}
	if err := tasks.Wait(); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return a.ctx.Err()
}

// StartObserver watches every keyspace from the current revision.
func (h *Harness) StartObserver() error {
	a := h.actor
	for _, keys := range a.keyspaces {
		w := a.addWatch(watchSpec{scope: keys.getWholeScope()}, func(history.Scope) (kv.Revision, error) {
			return h.GetRevision(a.ctx)
		})
		if _, err := w.open(); err != nil {
			return err
		}
	}
	return nil
}

// DrainObserver ends the observer once it has seen every change up to through.
func (h *Harness) DrainObserver(ctx context.Context, through kv.Revision) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	drainWatches(ctx, slices.Clone(h.actor.listWatches()), through)
}

// Scan records every key of the keyspaces, as of scan.Revision. send executes a
// request on one node, which must have reached that revision.
func (h *Harness) Scan(scan history.Scan, send func(*kv.Request) (*kv.Response, error)) error {
	a := h.actor
	scan.Site = a.siteIndex
	id := a.writer.BeginScan(scan)
	for _, keys := range a.keyspaces {
		for ranges := keys.listScanRanges(a.shapes); len(ranges) > 0; {
			request := kv.RangeRequest{
				Keys: ranges[0], Limit: int64(keys.pageKeyCount), Revision: scan.Revision, SkipCount: true,
			}
			// A monotonic read at the node's own revision is answered from its own data.
			response, err := send(&kv.Request{Op: kv.Op{Range: &request}, Monotonic: true, Floor: scan.Revision})
			if err != nil {
				return err
			}
			page := response.Result.Range
			a.writer.RecordScanItems(id, a.convertKeyValues(page.KVs))
			if !page.More || len(page.KVs) == 0 {
				ranges = ranges[1:]
			} else {
				ranges[0].Key = append(slices.Clip(page.KVs[len(page.KVs)-1].Key), 0)
			}
		}
	}
	a.writer.EndScan(id)
	return nil
}

// Close ends the client.
func (h *Harness) Close() { h.actor.stop() }
