//go:build faults

package audit_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var revertsVolumes = flag.Bool("audit-revert-volumes", false,
	"make TestDeclaredLosses revert the source's volumes instead of running a command, which must fail it")

// lossPhase is a state of a migration in which a run loses writes.
type lossPhase struct {
	// state has the commands that reach it from a site whose source is the primary.
	state string
	// steps has the commands of which one runs during the failure.
	steps  []string
	isLast bool
}

// lossSchedules has the phases of a run's losses, in order.
var lossSchedules = [][]lossPhase{
	{{state: standalone, steps: []string{"seed"}}, {state: promoted, steps: []string{"rollback all"}},
		{state: promoted, steps: []string{"move all"}}},
	{{state: standalone}, {state: moved}, {state: retired}},
	{{state: promoted}, {state: async}, {state: async, steps: []string{"move all", "promote", "verify", "cancel"}}},
}

// lossRun is a run that loses acknowledged writes while locks are held and contended.
type lossRun struct {
	*auditRun
	random  *rand.Rand
	holders []holder
	// observer watches each branch from its start. retrier gets no reply from before a backup until after its restore.
	observer, retrier *actor
	startWatch        func(func(context.Context, *rand.Rand))
	// backups lists the files that the run has written.
	backups []backupFile
}

func TestDeclaredLossesKeepTheOtherPromises(t *testing.T) {
	binary := buildBinary(t)
	for seed := *firstSeed; seed < *firstSeed+*runCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			r := &lossRun{
				auditRun: &auditRun{t: t, seed: seed, binary: binary, recorder: &recorder{startedAt: time.Now()}},
				random:   rand.New(rand.NewPCG(seed, 7)),
			}
			r.startTopology()
			r.requireSuccess(r.monitor.WaitUntilReady(t.Context()))
			r.connectActors(holderTTL)
			r.recordLosses()
			t.Log(summarizeRecord(&r.recorder.record))
			r.reportViolations(checkLossRecord(&r.recorder.record))
			r.requireEffectiveLosses()
		})
	}
}

func (r *lossRun) recordLosses() {
	r.holders, r.observer, r.retrier = r.connectHolders(), r.createActor("observer"), r.createActor("retrier")
	for _, a := range []*actor{r.observer, r.retrier} {
		r.t.Cleanup(r.connectLibrary(a, groups[1], r.getSite().Source, r.getSite().Target))
	}
	startWatch, stopWatches := r.startGroup(1)
	defer stopWatches()
	startLoad, stopLoad := r.startGroup(2)
	defer stopLoad()
	r.startWatch = startWatch
	r.recorder.allowFaults()
	startWatch(func(ctx context.Context, _ *rand.Rand) { r.observer.followRevisions(ctx) })
	for _, a := range r.actors {
		startWatch(func(ctx context.Context, _ *rand.Rand) { a.followWithResync(ctx) })
		for _, run := range []func(context.Context, *rand.Rand){
			a.runRequests, a.runRangeReads, a.runShortWatches, a.runLocks, a.runShortLeases,
		} {
			startLoad(run)
		}
	}
	startLoad(r.logStatusChanges)
	if *revertsVolumes {
		r.recordLoss(lossPhase{}, r.prepareVolumeRevert)
	} else {
		r.recordSchedule()
	}
	stopLoad()
	r.recordFinalState(r.t.Context())
}

// recordLoss loses writes by one method, and returns once every lock has changed hands since.
func (r *lossRun) recordLoss(phase lossPhase, prepare func(lossPhase) lossPlan) {
	ctx := r.t.Context()
	start, stop := r.startGroup(r.random.Uint64())
	defer stop()
	holdCtx, endHolds := context.WithCancel(ctx)
	defer endHolds()
	isPrepared := make(chan struct{})
	var heldCount atomic.Int64
	for index, h := range r.holders {
		// Half of the locks are free in the backup. In it, the others are held by their holder or by one of its rivals.
		isFreeInBackup, isHeld := r.random.IntN(2) == 0, make(chan struct{})
		waitIfFree := func(signal chan struct{}) {
			if isFreeInBackup {
				_ = wakeup.WaitForSignal(holdCtx, signal, progressTimeout) // The wait for heldCount reports a timeout.
			}
		}
		start(func(_ context.Context, random *rand.Rand) {
			waitIfFree(isPrepared)
			sleepFor(holdCtx, drawDuration(random, 2*time.Second))
			h.holdUntil(holdCtx, sync.OnceFunc(func() { heldCount.Add(1); close(isHeld) }))
		})
		for _, rival := range []*actor{r.actors[index%libraryCount], r.actors[libraryCount+index%stockCount]} {
			start(func(ctx context.Context, random *rand.Rand) {
				waitIfFree(isHeld)
				rival.runRival(ctx, random, h.lockName)
			})
		}
	}
	r.retrier.recordOperation(operation{Kind: kindRead, Key: counterKey}, 0)
	r.retrier.gate.losesReplies.Store(true)
	defer r.retrier.gate.losesReplies.Store(false)
	start(func(context.Context, *rand.Rand) {
		r.retrier.recordOperation(operation{
			Kind: kindPut, Key: dataPrefix + "retried", Value: r.retrier.createValue(0),
		}, 0)
	})
	time.Sleep(200*time.Millisecond + drawDuration(r.random, 2*time.Second))
	plan := prepare(phase)
	close(isPrepared)
	r.waitUntil("every holder has its lock", func() bool { return heldCount.Load() == int64(len(r.holders)) })
	time.Sleep(drawDuration(r.random, time.Second))
	lost := r.writeMarker()
	r.waitUntil("the observer has an event that will be lost", func() bool {
		return r.observer.watchedRevision.Load() >= lost
	})

	if len(phase.steps) > 0 {
		line := phase.steps[r.random.IntN(len(phase.steps))]
		r.logEvent("the failure interrupts cutover %s", line)
		start(func(ctx context.Context, _ *rand.Rand) { _, _ = r.runCommand(ctx, line) })
		time.Sleep(drawDuration(r.random, 300*time.Millisecond))
	}
	for _, h := range r.holders {
		if h.fault != holderConnected {
			// Some return during the lock delay, and some after it.
			h.gate.stalledUntil.Store(new(time.Now().Add(holderTTL/2 + drawDuration(r.random, 2*holderTTL))))
		}
	}
	loss := plan.lossRecord
	loss.FailedAt = r.recorder.getTime()
	r.logEvent("loss: %s, which keeps one of revisions %d to %d", loss.Name, loss.MinKeptRevision, loss.MaxKeptRevision)
	plan.execute()
	r.readBase(&loss, lost)
	r.recorder.updateRecord(func(record *record) { record.Losses = append(record.Losses, loss) })
	r.retrier.gate.losesReplies.Store(false)
	r.waitForWrites()

	time.AfterFunc(2*holderTTL, endHolds)
	r.waitUntil("each lock has had two holders since the loss", func() bool {
		r.recorder.mutex.Lock()
		defer r.recorder.mutex.Unlock()
		return !slices.ContainsFunc(r.holders, func(h holder) bool {
			clients := map[string]bool{}
			for _, hold := range r.recorder.record.Holds {
				if hold.Name == h.lockName && hold.Token > loss.BaseRevision {
					clients[hold.Client] = true
				}
			}
			return len(clients) < 2
		})
	})
	r.logEvent("every lock has changed hands")
}

func (r *auditRun) waitUntil(description string, condition func() bool) {
	r.t.Helper()
	testsupport.WaitUntil(r.t, progressTimeout, description, condition)
}

// writeMarker returns the revision of a new acknowledged write.
func (r *lossRun) writeMarker() (revision int64) {
	r.t.Helper()
	r.waitUntil("the observer can write", func() bool {
		revision = r.observer.recordOperation(operation{
			Kind: kindPut, Key: dataPrefix + "marker", Value: r.observer.createValue(0),
		}, 0).Revision
		return revision > 0
	})
	return revision
}

// readBase completes loss with the start of its branch, and watches that branch. A read of a lost revision names the
// start.
func (r *lossRun) readBase(loss *lossRecord, lost int64) {
	r.writeMarker()
	loss.ServedAt = r.recorder.getTime()
	r.logEvent("the branch serves, %.1fs after the failure", (loss.ServedAt - loss.FailedAt).Seconds())
	ctx, cancel := context.WithTimeout(r.t.Context(), progressTimeout)
	defer cancel()
	_, _, err := r.observer.driver.(libraryDriver).Range(ctx, kv.Prefix(rootPrefix),
		client.AtRevision(kv.Revision(lost)))
	compacted, isKVError := errors.AsType[*kv.Error](err)
	if !isKVError || compacted.Code != kv.CodeCompacted {
		r.t.Fatalf("a read of lost revision %d returned error %v, expected the compacted error", lost, err)
	}
	base := r.observer.recordOperation(operation{
		Kind: kindHistoricalRead, Key: rootPrefix, ReadRevision: int64(compacted.CompactRevision),
	}, 0)
	if base.Outcome != outcomeAcknowledged {
		r.t.Fatalf("%+v, expected the state at the revision that the compacted error names", base)
	}
	loss.BaseRevision, loss.BaseEntries = base.Revision, base.Entries
	r.startWatch(func(ctx context.Context, _ *rand.Rand) {
		r.observer.recordWatch(ctx, watchRecord{Prefix: rootPrefix, StartRevision: base.Revision + 1},
			r.observer.watchedRevision.Store)
	})
}

// requireEffectiveLosses requires that the record could have shown the violations that the run looks for.
func (r *lossRun) requireEffectiveLosses() {
	record, hasLateBeliever := &r.recorder.record, false
	for _, loss := range record.Losses {
		var lostWriteCount, heldCount, lostHoldCount int
		for _, o := range record.Operations {
			if o.HadEffect && o.Revision > loss.MaxKeptRevision && o.Revision < loss.BaseRevision {
				lostWriteCount++
			}
		}
		lastBelief, nextHold := loss.FailedAt, r.recorder.getTime()
		for _, hold := range record.Holds {
			if hold.Token > loss.BaseRevision {
				nextHold = min(nextHold, hold.Start)
			} else if hold.End > loss.FailedAt {
				heldCount, lastBelief = heldCount+1, max(lastBelief, hold.End)
				if hold.Token > loss.MaxKeptRevision {
					lostHoldCount++
				}
			}
		}
		r.t.Logf("%s lost %d acknowledged writes, and the keys of %d of %d held locks; after the failure it served "+
			"at %.1fs, "+
			"the last earlier hold ended at %.1fs, and the first later one began at %.1fs", loss.Name, lostWriteCount,
			lostHoldCount, heldCount,
			(loss.ServedAt - loss.FailedAt).Seconds(), (lastBelief - loss.FailedAt).Seconds(),
			(nextHold - loss.FailedAt).Seconds())
		if lostWriteCount == 0 || heldCount == 0 {
			r.t.Errorf("%s lost %d writes while %d locks were held, expected some of both", loss.Name, lostWriteCount,
				heldCount)
		}
		hasLateBeliever = hasLateBeliever || lastBelief > loss.ServedAt
	}
	if !hasLateBeliever {
		r.t.Error("every hold had ended before its successor branch served, so the run has not tested the lock delay")
	}
}
