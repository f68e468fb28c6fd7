//go:build faults

package audit_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	firstSeed  = flag.Uint64("audit-seed", 1, "seed of the first run")
	runCount   = flag.Uint64("audit-runs", 2, "number of runs, with consecutive seeds")
	binaryPath = flag.String("audit-binary", "",
		"absolute path of the cutover binary to test, instead of a build of this tree")

	groups       = []string{"group_1", "group_2"}
	stepSeed     = core.Step{Action: core.ActionSeed}
	stepMoveAll  = core.Step{Action: core.ActionMove, Group: plan.AllGroups}
	stepPromote  = core.Step{Action: core.ActionPromote}
	stepRetire   = core.Step{Action: core.ActionRetire}
	stepRollback = core.Step{Action: core.ActionRollback, Group: plan.AllGroups}
)

const (
	libraryCount, stockCount = 6, 4
	cycleDuration            = 30 * time.Second
	// The filler keys make a seed last long enough for faults to interrupt it.
	fillerKeyCount, fillerValueBytes = 24, 512 << 10
	// faultyAttemptTimeout is how long steps are retried before the faults are suspended for them.
	faultyAttemptTimeout = 10 * time.Second
)

type auditRun struct {
	t      *testing.T
	seed   uint64
	binary string
	setup  setup
	// certsDirectory is empty without TLS.
	certsDirectory string
	planPath       string
	testbed        *testbed.Testbed
	monitor        *testbed.Monitor
	recorder       *recorder
	actors         []*actor
	stalls         *testsupport.StallMeter
	// acceptsLoss lets waitForWrites run the override for a cluster that is known to have lost writes.
	acceptsLoss bool
	// faultMutex is held for reading during each fault.
	faultMutex sync.RWMutex
}

func buildBinary(t *testing.T) string {
	if *binaryPath != "" {
		return *binaryPath
	}
	binary := filepath.Join(t.TempDir(), "cutover")
	if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/cutover").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	binary := buildBinary(t)
	for seed := *firstSeed; seed < *firstSeed+*runCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			r := &auditRun{t: t, seed: seed, binary: binary, recorder: &recorder{startedAt: time.Now()}}
			r.startTopology()
			bridgeRestarts := []func(context.Context) error{r.replaceBridge(0), r.replaceBridge(1)}
			r.requireSuccess(r.monitor.WaitUntilReady(t.Context()))
			r.connectActors(longTTL)
			r.recordMigration(bridgeRestarts)
			t.Log(summarizeRecord(&r.recorder.record))
			r.reportViolations(checkRecord(&r.recorder.record))
			r.reportViolations(checkWaits(&r.recorder.record, r.sumStalls))
		})
	}
}

// reportViolations reports the first violations of each rule.
func (r *auditRun) reportViolations(violations []violation) {
	const maxCountPerRule = 5
	counts := map[string]int{}
	for _, found := range violations {
		counts[found.rule]++
		if counts[found.rule] <= maxCountPerRule {
			r.t.Errorf("%s: %s", found.rule, found.detail)
		}
	}
	if len(violations) > 0 {
		r.t.Errorf("violations by rule: %v", counts)
	}
}

// The seed selects the variants of a run, so that seeds 1 and 2 have each both ways. If no etcd client lists the
// source, a cut link can cause a detach.
func (r *auditRun) listsSource() bool { return r.seed%2 == 1 }
func (r *auditRun) usesTLS() bool     { return r.seed%4 >= 2 }
func (r *auditRun) losesSource() bool { return r.seed%5 == 2 || r.seed%5 == 3 }

func (r *auditRun) getSite() plan.Site { return r.testbed.Plan.Sites[0] }

func (r *auditRun) requireSuccess(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *auditRun) logEvent(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%5.1fs %s", r.recorder.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *auditRun) startTopology() {
	r.stalls = testsupport.StartStallMeter(r.t)
	directory, err := os.MkdirTemp("", fmt.Sprint("audit-", r.seed, "-"))
	r.requireSuccess(err)
	r.t.Cleanup(func() {
		if !r.t.Failed() {
			r.requireSuccess(os.RemoveAll(directory))
			return
		}
		r.t.Logf("the run began at %s; its logs and record.json are in %s",
			r.recorder.startedAt.Format(time.RFC3339Nano), directory)
		data, err := json.Marshal(&r.recorder.record)
		r.requireSuccess(err)
		r.requireSuccess(os.WriteFile(filepath.Join(directory, "record.json"), data, 0o600))
	})
	// The gates are wide, so that steps run during faults.
	settings := plan.Settings{
		Gates: plan.Gates{MaxLag: new(time.Second), MaxErrorRate: new(1e6), MaxLeaseExpiryRate: new(1e6)},
	}
	config := testbed.Config{
		Binary: r.binary, Directory: directory, SiteCount: 1, Groups: groups, Settings: settings, TLS: r.usesTLS(),
	}
	r.applySetup(&config)
	r.testbed, err = testbed.Start(config, func(err error) { r.t.Error(err) })
	r.requireSuccess(err)
	r.planPath = filepath.Join(directory, testbed.PlanFile)
	var operator *security.Credentials
	if r.usesTLS() {
		r.certsDirectory = filepath.Join(directory, testbed.CertsDirectory)
		operator, err = certs.Load(r.certsDirectory, certs.DefaultOperator)
		r.requireSuccess(err)
	}
	r.monitor = testbed.StartMonitor(r.testbed.Plan, operator)
	r.t.Cleanup(func() {
		r.monitor.Close()
		r.requireSuccess(r.testbed.Close())
	})
}

// startGroup returns a function that starts a goroutine, and one that cancels and awaits them all.
func (r *auditRun) startGroup(stream uint64) (start func(func(context.Context, *rand.Rand)), stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var group sync.WaitGroup
	seeds := rand.New(rand.NewPCG(r.seed, stream))
	start = func(run func(context.Context, *rand.Rand)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		group.Go(func() { run(ctx, random) })
	}
	return start, func() { cancel(); group.Wait() }
}

func (r *auditRun) recordMigration(bridgeRestarts []func(context.Context) error) {
	ctx, random := r.t.Context(), rand.New(rand.NewPCG(r.seed, 0))
	startWatch, stopWatches := r.startGroup(1)
	defer stopWatches()
	startLoad, stopLoad := r.startGroup(2)
	defer stopLoad()
	startFaults, stopFaults := r.startGroup(3)
	defer stopFaults()
	for _, a := range r.actors {
		startWatch(func(ctx context.Context, _ *rand.Rand) { a.followRevisions(ctx) })
		for _, run := range []func(context.Context, *rand.Rand){
			a.runRequests, a.runRequests, a.runReads, a.runRangeReads, a.runShortWatches, a.runLocks, a.runTryLocks,
			a.runElections, a.runObservers, a.runShortLeases,
		} {
			startLoad(run)
		}
		if a.isLibrary {
			startLoad(a.runCancelledLocks)
		}
	}
	startLoad(r.runCompactions)
	stopUnauthorizedClients := r.startUnauthorizedClients()
	defer stopUnauthorizedClients()
	r.migrateWithoutFaults(ctx, random, bridgeRestarts)
	r.recorder.allowFaults()
	startFaults(r.runClientStalls)
	for _, damagesDisks := range []bool{true, false} {
		startFaults(func(ctx context.Context, random *rand.Rand) { r.runFaults(ctx, random, damagesDisks) })
	}

	moves := []core.Step{
		stepMoveAll, stepMoveAll, {Action: core.ActionMove, Group: groups[0]}, {Action: core.ActionVerify},
	}
	returns := []core.Step{
		stepRollback, stepRollback, {Action: core.ActionRollback, Group: groups[0]}, {Action: core.ActionCancel},
	}
	for end := time.Now().Add(cycleDuration); time.Now().Before(end); {
		r.completeSteps(ctx, stepSeed, moves[random.IntN(len(moves))], stepPromote)
		sleepFor(ctx, drawDuration(random, 3*time.Second))
		r.completeSteps(ctx, returns[random.IntN(len(returns))])
	}
	r.completeSteps(ctx, stepSeed, moves[random.IntN(len(moves))], stepPromote)
	r.destroyTarget(ctx, random)
	stopUnauthorizedClients()
	if r.recordRetireRefusal(ctx, random) {
		if r.losesSource() {
			r.loseSource(ctx, random)
			r.completeSteps(ctx, stepMoveAll, core.Step{Action: core.ActionRetire, AbandonsSource: true})
		} else {
			r.retireBesideStockClient(ctx, stopFaults)
		}
	}
	stopFaults()
	r.recordRefusal(ctx, stepRollback, "retired")
	r.testbed.Select(0, testbed.RoleSource).Terminate()
	sleepFor(ctx, 2*time.Second)
	stopLoad()
	r.recordFinalState(ctx)
}

// migrateWithoutFaults migrates and rolls back while the bridges are restarted one at a time. No call of any client may
// fail.
func (r *auditRun) migrateWithoutFaults(
	ctx context.Context, random *rand.Rand, bridgeRestarts []func(context.Context) error,
) {
	var group sync.WaitGroup
	defer group.Wait()
	r.completeSteps(ctx, stepSeed)
	r.recordRefusal(ctx, stepRetire, "still the primary")
	group.Go(func() {
		for _, restart := range bridgeRestarts {
			sleepFor(ctx, drawDuration(random, 2*time.Second))
			if err := restart(ctx); err != nil {
				r.t.Error(err)
			}
		}
	})
	for _, step := range []core.Step{stepMoveAll, stepPromote, stepRollback} {
		r.completeSteps(ctx, stepSeed, step)
		sleepFor(ctx, 500*time.Millisecond)
	}
}

func (r *auditRun) getWatchedRevision() int64 {
	lowest := r.actors[0].watchedRevision.Load()
	for _, a := range r.actors {
		lowest = min(lowest, a.watchedRevision.Load())
	}
	return lowest
}

func (r *auditRun) runCompactions(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 8*time.Second)) {
		compaction := compactionRecord{Revision: r.getWatchedRevision(), Start: r.recorder.getTime()}
		// A repeated revision is an error.
		err := r.actors[0].driver.compactHistory(ctx, compaction.Revision)
		compaction.End, compaction.IsAcknowledged = r.recorder.getTime(), err == nil
		r.recorder.updateRecord(func(r *record) { r.Compactions = append(r.Compactions, compaction) })
	}
}

// recordFinalState waits until every client can write, every abandoned lease has expired, and every watch is current.
func (r *auditRun) recordFinalState(ctx context.Context) {
	waitUntil := func(description string, condition func() bool) {
		if testbed.WaitUntil(ctx, progressTimeout, func(context.Context) error {
			if condition() {
				return nil
			}
			return os.ErrDeadlineExceeded
		}) != nil {
			r.t.Errorf("timed out after %s waiting until %s", progressTimeout, description)
		}
	}
	for _, a := range r.actors {
		waitUntil(a.name+" can write", func() bool {
			return a.recordOperation(operation{Kind: kindPut, Key: dataPrefix + a.name, Value: a.createValue(0)},
				0).HadEffect
		})
	}
	var final operation
	waitUntil("the abandoned leases have expired and the locks are free", func() bool {
		final = r.actors[0].recordOperation(operation{Kind: kindRead, Key: rootPrefix}, 0)
		return !slices.ContainsFunc(final.Entries, func(e entry) bool {
			return strings.HasPrefix(e.Key, leasePrefix) || strings.HasPrefix(e.Key, lockPrefix)
		})
	})
	r.recorder.updateRecord(func(r *record) { r.FinalRevision, r.FinalEntries = final.Revision, final.Entries })
	waitUntil("every watch has the final revision", func() bool { return r.getWatchedRevision() >= final.Revision })
	records, err := r.monitor.Orchestrator.GetAudit(ctx, r.getSite().Name)
	r.requireSuccess(err)
	for _, decision := range records {
		r.recorder.updateRecord(func(r *record) {
			r.AuditLog = append(r.AuditLog, stepResult{decision.Step, string(decision.Outcome), decision.Identity})
		})
		if decision.Outcome == core.OutcomeDecided {
			r.t.Logf("decision at %.1fs: %s: %s", decision.Time.Sub(r.recorder.startedAt).Seconds(), decision.Step,
				decision.Message)
		}
	}
}
