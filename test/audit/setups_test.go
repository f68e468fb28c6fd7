//go:build faults

package audit_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

var (
	setupList = flag.String("audit-setups", "direct,gateways,etcd",
		"the setups of TestPromisesHoldInEverySetup, of "+strings.Join(setupNames, ", "))
	setupRunCount  = flag.Uint64("audit-setup-runs", 1, "number of runs of each setup, with consecutive seeds")
	aimedFaultList = flag.String("audit-faults", "gateway-paused,gateway-cut,target-deposed",
		`the aimed faults of each such run, or "all"`)
	etcdPath    = flag.String("audit-etcd", "../../bin/etcd", "the etcd of the source and the target")
	etcdutlPath = flag.String("audit-etcdutl", "../../bin/etcdutl", "the etcdutl of the same version")

	discardPattern = regexp.MustCompile(`recover --discard \d+-\d+`)
)

// setup says what is migrated, and how the clients reach it.
type setup int

const (
	// setupDirect migrates v1 to v2. The clients dial the nodes, and the bridges run the etcd clients' gateways.
	setupDirect setup = iota
	// setupGateways migrates v1 to v2 behind dedicated gateways.
	setupGateways
	// setupEtcd and setupEtcdToV2 migrate unmodified etcd.
	setupEtcd
	setupEtcdToV2
)

var setupNames = []string{"direct", "gateways", "etcd", "etcd-to-v2"}

const (
	dedicatedGatewayCount = 3
	// setupKeptTTL outlasts a stall of a client that follows the pause of its gateway, which clientv3 does not leave.
	setupKeptTTL = 45 * time.Second
)

func (s setup) isEtcd() bool { return s >= setupEtcd }

func (r *auditRun) applySetup(config *testbed.Config) {
	if r.setup != setupDirect {
		config.GatewayCount = dedicatedGatewayCount
	}
	if r.setup.isEtcd() {
		config.Etcd = &testbed.EtcdPrograms{
			Source: *etcdPath, Target: *etcdPath, Etcdutl: *etcdutlPath, IsTargetV2: r.setup == setupEtcdToV2,
		}
		config.ProxiesEtcd, config.Log = true, r.logEvent
		r.recorder.record.HasHiddenRevisions = true
	}
}

// TestPromisesHoldInEverySetup reports the waits, and does not limit them: most of its faults overlap.
func TestPromisesHoldInEverySetup(t *testing.T) {
	binary, faults := buildBinary(t), parseAimedFaults(t, *aimedFaultList)
	for seed := *firstSeed; seed < *firstSeed+*setupRunCount; seed++ {
		for name := range strings.SplitSeq(*setupList, ",") {
			index := slices.Index(setupNames, name)
			if index < 0 {
				t.Fatalf("-audit-setups names %q, expected any of %v", name, setupNames)
			}
			t.Run(fmt.Sprint(name, "-seed-", seed), func(t *testing.T) {
				t.Parallel()
				r := &auditRun{
					t: t, seed: seed, binary: binary, setup: setup(index), recorder: &recorder{startedAt: time.Now()},
				}
				r.startTopology()
				r.requireSuccess(r.monitor.WaitUntilReady(t.Context()))
				r.connectActors(setupKeptTTL)
				r.recordSetup(faults)
				t.Log(summarizeRecord(&r.recorder.record))
				r.reportViolations(checkRecord(&r.recorder.record))
				r.reportViolations(checkCoverage(&r.recorder.record))
			})
		}
	}
}

// recordSetup aims each of faults at a promote or a rollback while random faults continue, and then retires the source.
func (r *auditRun) recordSetup(faults []aimedFault) {
	ctx, random := r.t.Context(), rand.New(rand.NewPCG(r.seed, uint64(r.setup)))
	startWatch, stopWatches := r.startGroup(1)
	defer stopWatches()
	startLoad, stopLoad := r.startGroup(2)
	defer stopLoad()
	startFaults, stopFaults := r.startGroup(3)
	defer stopFaults()
	r.recorder.allowFaults()
	r.requireGatewaySessions()
	sharedRevisions := r.startSetupWatches(startWatch)
	r.startSetupLoad(startLoad)
	startFaults(r.runClientStalls)
	startFaults(r.runSetupFaults)

	r.completeSteps(ctx, stepSeed)
	isPromoted := false
	for _, index := range random.Perm(len(faults)) {
		isPromoted = r.injectAimedFault(ctx, random, faults[index], isPromoted)
	}
	for _, step := range []core.Step{stepMoveAll, stepPromote, stepRollback, stepMoveAll, stepPromote} {
		r.completeSeededSteps(ctx, step)
	}
	r.completeSeededSteps(ctx, stepPromote, stepMoveAll, stepRetire)
	stopFaults()
	r.testbed.Select(0, testbed.RoleSource).Terminate()
	sleepFor(ctx, time.Second)
	stopLoad()
	r.waitForSharedWatches(ctx, sharedRevisions)
	r.recordFinalState(ctx)
}

// requireGatewaySessions fails unless the library clients take the path that the setup names.
func (r *auditRun) requireGatewaySessions() {
	gateways := r.getSite().ListGateways()
	for _, a := range r.actors {
		if library, isLibrary := a.driver.(libraryDriver); isLibrary {
			status := library.GetStatus()
			if usesGateway := status.Gateway != "" ||
				slices.Contains(gateways, status.Address); usesGateway != (r.setup == setupGateways) {
				r.t.Errorf("%s has status %+v in setup %s", a.name, status, setupNames[r.setup])
			}
		}
	}
}

// startSetupWatches returns the revision of the latest event of each shared watch, by its description.
func (r *auditRun) startSetupWatches(start func(func(context.Context, *rand.Rand))) map[string]*atomic.Int64 {
	revisions := map[string]*atomic.Int64{}
	for _, a := range r.actors {
		start(func(ctx context.Context, _ *rand.Rand) { a.followRevisions(ctx) })
		for index, watch := range sharedWatches {
			revision := &atomic.Int64{}
			revisions[fmt.Sprintf("shared watch %d of %s", index, a.name)] = revision
			start(func(ctx context.Context, _ *rand.Rand) { a.followSharedWatch(ctx, watch, revision) })
		}
	}
	return revisions
}

func (r *auditRun) startSetupLoad(start func(func(context.Context, *rand.Rand))) {
	for index, a := range r.actors {
		for _, run := range []func(context.Context, *rand.Rand){
			a.runRequests, a.runKeyReads, a.runRangeReads, a.runLargeValues, a.runShortWatches, a.runLocks,
			a.runTryLocks, a.runElections, a.runObservers,
		} {
			start(run)
		}
		if a.isLibrary || index == 1 || a.isStalled {
			start(a.runShortLeases)
		}
		if a.isLibrary {
			start(a.runReads)
			start(a.runCancelledLocks)
		} else {
			start(a.runRenewalBatches)
			start(a.runProgressRequests)
		}
	}
	start(r.runCompactions)
}

// waitForSharedWatches requires that no shared watch has stalled. The checker cannot tell that from an idle one.
func (r *auditRun) waitForSharedWatches(ctx context.Context, revisions map[string]*atomic.Int64) {
	var firstRevision int64
	if err := testbed.WaitUntil(ctx, progressTimeout, func(context.Context) error {
		if revision := r.actors[0].writeSharedEvents(); firstRevision == 0 {
			firstRevision = revision
		}
		for name, revision := range revisions {
			if last := revision.Load(); firstRevision == 0 || last < firstRevision {
				return fmt.Errorf("%s is at revision %d, expected at least %d", name, last, firstRevision)
			}
		}
		return nil
	}); err != nil {
		r.t.Error(err)
	}
}

// discardEtcdQuarantine runs the command that a step's error names. A standby of etcd gets revisions of its own if its
// leases expire, or at a forced rollback. The checker fails if a client has seen one.
func (r *auditRun) discardEtcdQuarantine(ctx context.Context, stepErr error) {
	if line := discardPattern.FindString(stepErr.Error()); line != "" && r.setup.isEtcd() {
		output, err := r.runCommand(ctx, line)
		r.logEvent("cutover %s: %s (error: %v)", line, strings.TrimSpace(output), err)
	}
}

// runConcurrently calls run count times at once, and waits for all calls.
func runConcurrently(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

// checkCoverage rejects the record of a run that left a rule without input.
func checkCoverage(r *record) []violation {
	c, counts := newChecker(r), countAcknowledgedKinds(r)
	for _, kind := range []operationKind{
		kindPut, kindCompareAndSwap, kindGuardedPut, kindDelete, kindRead, kindKeyRead, kindTransaction, kindRevoke,
		kindSerializableRead, kindHistoricalRead, kindPagedRead, kindWatchStart, kindLock, kindCampaign,
	} {
		c.require(counts[kind] > 0, "coverage", "no %s was acknowledged", kind)
	}
	for _, step := range []core.Step{stepSeed, stepPromote, stepRollback, stepRetire} {
		c.require(slices.ContainsFunc(r.Steps, func(result stepResult) bool {
			return result.Step == step.String() && result.Outcome == string(core.OutcomeDone)
		}), "coverage", "no %s was done", step)
	}
	for name, isPresent := range map[string]bool{
		"fault": len(r.Faults) > 0, "lock hold": len(r.Holds) > 0,
		"confirmed renewal": slices.ContainsFunc(r.Renewals, func(renewal renewalRecord) bool {
			return renewal.TTL > 0
		}),
		"ended lease": slices.ContainsFunc(r.Leases, func(lease leaseRecord) bool {
			return lease.ReportedEndedAt > 0
		}),
		"progress": slices.ContainsFunc(r.Watches, func(watch watchRecord) bool {
			return len(watch.Progress) > 0
		}),
	} {
		c.require(isPresent, "coverage", "the record has no %s", name)
	}
	return c.violations
}

func TestCoverageRejectsAnEmptyRecord(t *testing.T) {
	requireRule(t, checkCoverage(&record{}), "empty record", "coverage")
}
