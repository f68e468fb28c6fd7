//go:build faults

package audit_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
)

var runsAllRestarts = flag.Bool("audit-all-restarts", false,
	"run every case of TestRestartsAndRestores, not only the default ones")

const (
	source, target, orchestrators, bridges = testbed.RoleSource, testbed.RoleTarget, testbed.RoleOrchestrator,
		testbed.RoleBridge
	// loadInterval separates the events of a case, so that requests fall between them.
	loadInterval = 700 * time.Millisecond
	// The states of a site, as the commands that reach them.
	standalone, async, moved, promoted, retired = "", "seed", "seed,move all", "seed,move group_1,promote",
		"seed,move all,promote,retire --yes"
)

// restartCase is a promise of docs/recover.md.
type restartCase struct {
	name, state string
	inject      func(*auditRun)
	// isLossy permits the loss of the revisions that a revision bump skips. isRevived means that an override brings
	// some of them back.
	isLossy, isRevived bool
	// isSecond makes the site's source the target of a finished migration.
	isSecond  bool
	isDefault bool
}

func (r *auditRun) killRoles(roles ...testbed.Role) (restart func()) {
	time.Sleep(loadInterval)
	r.logEvent("fault: kill %v", roles)
	start := r.testbed.Select(0, roles...).Kill()
	return func() { r.logEvent("start %v", roles); start() }
}

// takeBackup returns the function that puts the copy back, while the processes are down.
func (r *auditRun) takeBackup(roles ...testbed.Role) (restore func()) {
	time.Sleep(loadInterval)
	r.recorder.updateRecord(func(record *record) { record.BackupAt = r.recorder.getTime() })
	restoreDisks, err := r.testbed.Select(0, roles...).CopyDisks()
	r.requireSuccess(err)
	r.recorder.updateRecord(func(record *record) { record.BackupEndedAt = r.recorder.getTime() })
	r.logEvent("backup of %v", roles)
	return func() { r.logEvent("restore %v", roles); r.requireSuccess(restoreDisks()) }
}

func (r *auditRun) reachState(state string) {
	r.t.Helper()
	r.completeCommands(strings.FieldsFunc(state, func(c rune) bool { return c == ',' })...)
}

// waitForWrites requires every client to write, without any command of the operator unless r.acceptsLoss.
func (r *auditRun) waitForWrites() {
	r.t.Helper()
	for _, a := range r.actors {
		r.waitForWrite(a)
	}
	r.logEvent("every client has written")
}

func (r *auditRun) waitForWrite(a *actor) {
	r.t.Helper()
	r.requireSuccess(testbed.WaitUntil(r.t.Context(), progressTimeout, func(ctx context.Context) error {
		if put := a.recordOperation(operation{Kind: kindPut, Key: dataPrefix + a.name, Value: a.createValue(0)},
			time.Second); !put.HadEffect {
			if r.acceptsLoss {
				r.acceptNamedLoss(ctx)
			}
			return fmt.Errorf("%s cannot write: %s", a.name, put.Error)
		}
		return nil
	}))
}

func restartRoles(roles ...testbed.Role) func(*auditRun) {
	return func(r *auditRun) { r.killRoles(roles...)() }
}

// restoreRoles takes a backup, runs commands, and restores the backup.
func restoreRoles(commands string, roles ...testbed.Role) func(*auditRun) {
	return func(r *auditRun) {
		restore := r.takeBackup(roles...)
		r.reachState(commands)
		defer r.killRoles(roles...)()
		restore()
	}
}

// forgetForcedRollback restores the whole site from before a forced rollback and the commands that follow it.
// The clients then hold higher group epochs than any cluster.
func forgetForcedRollback(commands string) func(*auditRun) {
	return func(r *auditRun) {
		restore := r.takeBackup(source, target, orchestrators)
		r.reachState("move all,promote")
		startTarget := r.killRoles(target)
		r.waitForStatus(`writes +source`)
		r.waitForWrites()
		startTarget()
		r.reachState(commands)
		r.revertSite(restore)
	}
}

// forgetCommands restores the whole site from before commands.
func forgetCommands(commands string) func(*auditRun) {
	return func(r *auditRun) {
		restore := r.takeBackup(source, target, orchestrators)
		r.reachState(commands)
		r.revertSite(restore)
	}
}

// revertSite restarts the bridges too. They would fence the source, and the override would replace its routes.
func (r *auditRun) revertSite(restore func()) {
	defer r.killRoles(source, target, orchestrators, bridges)()
	restore()
}

func restoreRetiredSource(roles ...testbed.Role) func(*auditRun) {
	return func(r *auditRun) {
		restoreRoles(retired, roles...)(r)
		r.waitForStatus(`source +v1 +fenced`)
	}
}

func wipeRoles(roles ...testbed.Role) func(*auditRun) {
	return func(r *auditRun) {
		defer r.killRoles(roles...)()
		r.requireSuccess(r.testbed.Select(0, roles...).EraseDisks())
	}
}

// restartDuringSteps restarts random groups at random moments of each step.
func restartDuringSteps(r *auditRun) {
	random := rand.New(rand.NewPCG(r.seed, 5))
	choices := [][]testbed.Role{
		{source}, {target}, {orchestrators}, {source, target}, {source, orchestrators}, {target, orchestrators},
		{source, target, orchestrators, bridges},
	}
	for _, step := range []struct {
		state, line string
		duration    time.Duration
	}{
		{standalone, "seed", 500 * time.Millisecond}, {async, "move all", 500 * time.Millisecond},
		{async, "promote", 150 * time.Millisecond},
		{promoted, "rollback all", 150 * time.Millisecond}, {async, "promote", 150 * time.Millisecond},
		{promoted, "cancel", 300 * time.Millisecond},
	} {
		r.reachState(step.state)
		start, stop := r.startGroup(6)
		start(func(ctx context.Context, _ *rand.Rand) { _, _ = r.runCommand(ctx, step.line) })
		time.Sleep(drawDuration(random, step.duration))
		roles := choices[random.IntN(len(choices))]
		r.logEvent("fault: restart %v during %s", roles, step.line)
		r.testbed.Select(0, roles...).Kill()()
		r.waitForWrites()
		stop()
		r.completeCommands(step.line)
	}
}

// restoreDuringRun restores both clusters from before the moves of a run that the orchestrator continues.
func restoreDuringRun(r *auditRun) {
	restore := r.takeBackup(source, target)
	outputs := make(chan string, 1)
	go func() {
		output, _ := r.runCommand(r.t.Context(), "run")
		outputs <- output
	}()
	r.waitForStatus(`observing the move of group "group_1"`)
	start := r.killRoles(source, target)
	restore()
	start()
	r.waitForWrites()
	if output := <-outputs; !strings.Contains(output, "interrupted") {
		r.t.Errorf("cutover run was not interrupted, although the move of group_1 is lost:\n%s", output)
	}
}

// quarantineTarget restores an async source while the target, which holds later writes, is down.
func quarantineTarget(r *auditRun) {
	restore := r.takeBackup(source)
	startTarget, startSource := r.killRoles(target), r.killRoles(source)
	restore()
	startSource()
	r.waitForWrites()
	startTarget()
}

// requireQuarantineOfUnmirroredWrites requires that a quarantine holds every revision between lastMirrored and the
// following revision bump that a client has seen, and no earlier one.
func (r *auditRun) requireQuarantineOfUnmirroredWrites(lastMirrored int64) {
	first, last := lastMirrored, lastMirrored
	if alert := r.waitForStatus(`--discard \d+-\d+|mirror +following`); strings.HasPrefix(alert, "--discard") {
		_, err := fmt.Sscanf(alert, "--discard %d-%d", &first, &last)
		r.requireSuccess(err)
	}
	if first < lastMirrored || first > lastMirrored+1 {
		r.t.Errorf("revisions %d to %d are quarantined, expected those after %d", first, last, lastMirrored)
	}
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	for _, o := range r.recorder.record.Operations {
		if o.Outcome == outcomeAcknowledged && o.Revision > last && o.Revision < r.recorder.startedAt.UnixMicro() {
			r.t.Errorf("%+v is in neither the primary nor a quarantine, which end at revision %d", o, last)
		}
	}
}

func (r *auditRun) discardIfQuarantined() {
	if strings.HasPrefix(r.waitForStatus(`quarantined:|mirror +following`), "quarantined") {
		r.runOverride(`--discard \d+-\d+`)
	}
}

var restartCases = []restartCase{
	{name: "standalone source restarts alone", state: standalone, inject: func(r *auditRun) {
		defer r.killRoles(orchestrators, target)()
		restartRoles(source)(r)
		r.waitForWrites()
	}},
	{name: "async source restarts", state: moved, inject: restartRoles(source)},
	{name: "async source restarts without an orchestrator", state: moved, inject: func(r *auditRun) {
		startOrchestrators := r.killRoles(orchestrators)
		restartRoles(source)(r)
		time.Sleep(loadInterval)
		startOrchestrators()
		r.waitForWrites()
	}},
	{name: "async source restarts without its standby", state: async, inject: func(r *auditRun) {
		defer r.killRoles(target)()
		restartRoles(source)(r)
		r.waitForWrites()
	}},
	{name: "async target restarts", state: moved, inject: restartRoles(target)},
	{name: "async site restarts", state: moved, inject: restartRoles(source, target, orchestrators, bridges)},
	{name: "async target is restored", state: moved, inject: restoreRoles("", target)},
	{name: "async source is restored", state: moved, inject: restoreRoles("", source), isLossy: true},
	{name: "async source and orchestrator are restored", state: async,
		inject: restoreRoles("move all", source, orchestrators), isLossy: true},
	{name: "async clusters are restored", state: async, inject: restoreRoles("move all", source, target),
		isLossy: true},
	{name: "sync target restarts", state: promoted, inject: restartRoles(target)},
	{name: "sync target restarts without an orchestrator", state: promoted, inject: func(r *auditRun) {
		startOrchestrators := r.killRoles(orchestrators)
		restartRoles(target)(r)
		time.Sleep(loadInterval)
		startOrchestrators()
		r.waitForWrites()
	}},
	{name: "sync source restarts", state: promoted, inject: restartRoles(source)},
	{name: "sync clusters restart", state: promoted, inject: restartRoles(source, target)},
	{name: "sync site restarts", state: promoted, inject: restartRoles(source, target, orchestrators, bridges)},
	{name: "sync target is restored", state: promoted, inject: restoreRoles("", target)},
	{name: "sync source is restored", state: promoted, inject: restoreRoles("", source)},
	{name: "sync source is wiped", state: promoted, inject: wipeRoles(source)},
	{name: "sync target and orchestrator are wiped", state: promoted, inject: func(r *auditRun) {
		wipeRoles(target, orchestrators)(r)
		r.waitForStatus("next: cutover resume")
		r.completeCommands("resume")
	}},
	{name: "wiped orchestrator meets a lost sync source", state: promoted, inject: func(r *auditRun) {
		startOrchestrators := r.killRoles(orchestrators)
		defer r.killRoles(source)()
		r.requireSuccess(r.testbed.Select(0, orchestrators).EraseDisks())
		startOrchestrators()
		r.waitForStatus("next: cutover resume")
		r.completeCommands("resume")
		r.runOverride(`--primary target`)
		r.waitForWrites()
	}},
	{name: "sync source is restored while the target restarts", state: promoted, inject: func(r *auditRun) {
		restore := r.takeBackup(source)
		defer r.killRoles(source, target)()
		restore()
	}},
	{name: "sync target is restored while the source restarts", state: promoted, inject: func(r *auditRun) {
		restore := r.takeBackup(target)
		defer r.killRoles(source, target)()
		restore()
	}},
	{name: "sync clusters are restored", state: promoted, inject: restoreRoles("", source, target), isLossy: true},
	{name: "source and orchestrator are restored from before the promote", state: async,
		inject: restoreRoles("promote", source, orchestrators)},
	{name: "target and orchestrator are restored from before the rollback", state: promoted,
		inject: restoreRoles("rollback all", target, orchestrators)},
	{name: "clusters are restored from before the promote", state: async,
		inject: restoreRoles("promote", source, target), isLossy: true},
	{name: "site is restored from before the promote", state: async,
		inject: restoreRoles("promote", source, target, orchestrators), isLossy: true},
	{name: "site forgets a move and its rollback", state: async, isLossy: true,
		inject: forgetCommands("move all,rollback all,move all,rollback all")},
	{name: "clusters forget a move and its rollback", state: async, isLossy: true,
		inject: restoreRoles("move all,rollback all,move all,rollback all", source, target)},
	{name: "site forgets the migration", state: standalone, isLossy: true, inject: func(r *auditRun) {
		forgetCommands("seed,move all,promote")(r)
		r.completeCommands("seed") // Until then the clients that used the target refuse the source.
	}},
	{name: "source is restored from before the migration", state: standalone, inject: restoreRoles(promoted, source)},
	{name: "source and orchestrator are restored from before the migration", state: standalone,
		inject: func(r *auditRun) {
			restoreRoles(promoted, source, orchestrators)(r)
			r.completeCommands("resume")
		}},
	{name: "retired site restarts", state: retired, inject: restartRoles(source, target, orchestrators, bridges)},
	{name: "source is restored from before the retire", state: moved, inject: restoreRetiredSource(source)},
	{name: "source is restored from before the migration after the retire", state: standalone,
		inject: restoreRetiredSource(source)},
	{name: "source and orchestrator are restored from before the retire", state: moved,
		inject: restoreRetiredSource(source, orchestrators)},
	{name: "target is restored from before the retire", state: promoted, isLossy: true, inject: func(r *auditRun) {
		restoreRoles(retired, target)(r)
		r.waitForWrites()
		r.runOverride(`--discard \d+-\d+`)
	}},
	{name: "retired source takes over from a restored target", state: moved, isLossy: true, isRevived: true,
		inject: func(r *auditRun) {
			restoreRoles(retired, target)(r)
			r.waitForWrites()
			r.runOverride(`--primary source`)
			r.waitForWrites()
			r.runOverride(`--discard \d+-\d+`)
		}},
	{name: "groups restart during each step", state: standalone, inject: restartDuringSteps, isDefault: true},
	{name: "second migration restarts during each step", isSecond: true, inject: restartDuringSteps},
	{name: "second migration restores its source from before it", isSecond: true,
		inject: restoreRoles(promoted, source)},
	{name: "second migration restores its source and orchestrator from before it", isSecond: true,
		inject: func(r *auditRun) {
			restoreRoles(promoted, source, orchestrators)(r)
			r.completeCommands("resume")
		}},
	{name: "second migration restores its target", isSecond: true, state: promoted, inject: restoreRoles("", target)},
	{name: "quarantine is discarded", state: moved, isLossy: true, inject: func(r *auditRun) {
		quarantineTarget(r)
		r.runOverride(`--discard \d+-\d+`)
	}},
	{name: "quarantined target takes over", state: moved, isLossy: true, isRevived: true, isDefault: true,
		inject: func(r *auditRun) {
			quarantineTarget(r)
			r.waitForStatus(`target +v2 +fenced`)
			r.runOverride(`--primary target`)
			r.waitForWrites()
			r.runOverride(`--discard \d+-\d+`)
		}},
	{name: "target takes over from a wiped async source", state: moved, isLossy: true, inject: func(r *auditRun) {
		wipeRoles(source)(r)
		r.runOverride(`--primary target`)
	}},
	{name: "target takes over from a lost async source", state: moved, isLossy: true, inject: func(r *auditRun) {
		startSource := r.killRoles(source)
		var lastMirrored int64
		_, err := fmt.Sscanf(r.waitForStatus(`after revision \d+`), "after revision %d", &lastMirrored)
		r.requireSuccess(err)
		r.runNamedOverride(
			r.waitForStatus(`next: bring back cluster source.*cutover recover --primary target --destroyed source`))
		r.waitForWrites()
		startSource()
		r.requireQuarantineOfUnmirroredWrites(lastMirrored)
		r.discardIfQuarantined()
	}},
	{name: "restarted target takes over from a lost sync source", state: promoted, inject: func(r *auditRun) {
		startSource := r.killWithRestart(target, source)
		defer startSource()
		r.runOverride(`--primary target`)
		r.waitForWrites()
	}},
	{name: "restarted source takes over from a lost sync target", state: promoted, inject: func(r *auditRun) {
		startTarget := r.killWithRestart(source, target)
		r.runOverride(`--primary source`)
		r.waitForWrites()
		startTarget()
		// Nobody can prove that the target's last changes were never released.
		r.discardIfQuarantined()
	}},
	{name: "restarted target takes over without an orchestrator", state: promoted, inject: func(r *auditRun) {
		startOthers := r.killWithRestart(target, source, orchestrators)
		defer startOthers()
		r.runOverride(`--primary target --destroyed source --without-orchestrator`)
		r.waitForWrites()
	}},
	{name: "restarted source takes over without an orchestrator", state: async, inject: func(r *auditRun) {
		startOthers := r.killWithRestart(source, target, orchestrators)
		defer startOthers()
		r.runOverride(`--primary source --destroyed target --without-orchestrator`)
		r.waitForWrites()
	}},
	{name: "site forgets a forced rollback", state: async, isLossy: true, isDefault: true,
		inject: forgetForcedRollback("")},
	{name: "site forgets a forced rollback and a move, and cancels", state: async, isLossy: true,
		inject: func(r *auditRun) {
			forgetForcedRollback(moved)(r)
			r.completeCommands("cancel")
		}},
	{name: "standalone source is restored while locks are held", state: standalone, isLossy: true, isDefault: true,
		inject: restoreWithHeldLocks},
	{name: "clusters forget the moves of a run", state: async, isLossy: true, inject: restoreDuringRun},
	// scenarios/source-restored-after-rollback.yaml has this fault without leases and locks.
	{name: "source is restored from before the rollback", state: promoted, isLossy: true,
		inject: restoreRoles("rollback all", source)},
}

// killWithRestart kills the processes of all the roles at once, and starts those of restarted again.
func (r *auditRun) killWithRestart(restarted testbed.Role, others ...testbed.Role) (startOthers func()) {
	time.Sleep(loadInterval)
	resume := r.testbed.Select(0, append(others, restarted)...).Pause()
	r.logEvent("fault: restart %s, and kill %v", restarted, others)
	startOthers, restart := r.testbed.Select(0, others...).Kill(), r.testbed.Select(0, restarted).Kill()
	resume()
	restart()
	return startOthers
}

func TestRestartsAndRestores(t *testing.T) {
	binary := buildBinary(t)
	for index, c := range restartCases {
		if !c.isDefault && !*runsAllRestarts {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			seed := *firstSeed + uint64(index)
			if c.isSecond {
				seed *= 4 // Without TLS, and with etcd clients that list only the gateways.
			}
			r := &auditRun{
				t: t, seed: seed, binary: binary, acceptsLoss: c.isLossy, recorder: &recorder{startedAt: time.Now()},
			}
			r.startTopology()
			r.requireSuccess(r.monitor.WaitUntilReady(t.Context()))
			if c.isSecond {
				r.prepareSecondMigration()
			}
			r.connectActors(longTTL)
			r.recordRestart(c)
			t.Log(summarizeRecord(&r.recorder.record))
			r.reportViolations(checkRestartRecord(r.recorder.record, c))
		})
	}
}

// prepareSecondMigration completes a migration, and replaces the retired source by the empty target of the next one.
func (r *auditRun) prepareSecondMigration() {
	r.reachState(retired)
	replaced, promotedNodes := r.testbed.Select(0, source), r.testbed.Select(0, target)
	start := r.testbed.Select(0, source, bridges).Kill()
	r.requireSuccess(replaced.EraseDisks())
	for index, process := range replaced {
		process.Arguments[slices.Index(process.Arguments, "--version")+1] = "v2"
		process.Arguments[slices.Index(process.Arguments, "--cluster")+1] = "third"
		process.Role, promotedNodes[index].Role = target, source
	}
	site := &r.testbed.Plan.Sites[0]
	site.Source, site.Target = site.Target,
		plan.Cluster{Name: "third", Version: site.Target.Version, Endpoints: site.Source.Endpoints}
	r.requireSuccess(r.testbed.Plan.Save(r.planPath))
	start()
	r.completeCommands("preflight")
}

// recordRestart injects the fault under load, and then requires that the migration can be completed.
func (r *auditRun) recordRestart(c restartCase) {
	startWatch, stopWatches := r.startGroup(1)
	defer stopWatches()
	startLoad, stopLoad := r.startGroup(2)
	defer stopLoad()
	r.recorder.allowFaults()
	for _, a := range r.actors {
		startWatch(func(ctx context.Context, _ *rand.Rand) {
			for ctx.Err() == nil {
				a.followRevisions(ctx) // It ends if its cursor is lost.
			}
		})
		for _, run := range []func(context.Context, *rand.Rand){
			a.runRequests, a.runReads, a.runShortWatches, a.runLocks, a.runShortLeases,
		} {
			startLoad(run)
		}
	}
	r.reachState(c.state)
	startLoad(r.logStatusChanges)
	c.inject(r)
	r.waitForWrites()
	r.reachState("seed,verify,move all,promote")
	r.waitForStatus(`group_1 +0 +[1-9].*\n +group_2 +0 +[1-9].*\n +etcd-gateway +0 `)
	if output, _ := r.runCommand(r.t.Context(), "status"); strings.Contains(output, "ALERT") {
		r.t.Errorf("an alert remains:\n%s", output)
	}
	stopLoad()
	r.recordFinalState(r.t.Context())
}

// checkRestartRecord is checkRecord for the surviving history. If c.isLossy, what a revision bump skipped may have been
// acknowledged, but no watch may continue past it, and no revision or fencing token may be assigned again.
func checkRestartRecord(r record, c restartCase) []violation {
	r.Leases = slices.Clone(r.Leases)
	for index := range r.Leases {
		for _, override := range r.Overrides {
			if lease := &r.Leases[index]; lease.ValidUntil-shortTTL < override.End {
				lease.ValidUntil, lease.IsAbandoned = min(lease.ValidUntil, override.Start), true
			}
		}
	}
	if !c.isLossy {
		return checkRecord(&r)
	}
	all := newChecker(&r)
	all.mergeWatches()
	complete := r.Watches[slices.IndexFunc(r.Watches, func(w watchRecord) bool {
		return w.Prefix == rootPrefix && !w.IsCompacted
	})]
	surviving := newChecker(&record{
		FirstRevision: r.FirstRevision, FinalRevision: r.FinalRevision, Watches: []watchRecord{complete},
	})
	surviving.mergeWatches()
	surviving.findGaps()
	isLost := surviving.mayBeSkipped
	// commonRevision precedes every fork. lossCursor is the start of the first gap that has lost an event, or 0.
	var commonRevision, lossCursor int64
	for _, revision := range slices.Sorted(maps.Keys(all.revisions)) {
		if !isLost(revision) {
			if all.firstSeenAt[revision] < r.BackupAt {
				commonRevision = revision
			}
			continue
		}
		index := slices.IndexFunc(surviving.gaps, func(g gap) bool { return revision < g.to })
		lossCursor = cmp.Or(lossCursor, surviving.gaps[index].from+1)
		for _, event := range all.revisions[revision] {
			if event.Version == 0 {
				r.LostDeletions = append(r.LostDeletions, event)
			}
		}
	}

	r.Watches = slices.Clone(r.Watches)
	for index := range r.Watches {
		watch := &r.Watches[index]
		var kept []eventBatch
		hasLostEvent := false
		for _, batch := range watch.Batches {
			batch.Events = slices.DeleteFunc(slices.Clone(batch.Events), func(event entry) bool {
				all.require(!hasLostEvent || isLost(event.ModRevision), "P3 lost cursor",
					"a watch of %s received %+v after a lost event", watch.Client, event)
				hasLostEvent = hasLostEvent || isLost(event.ModRevision)
				return hasLostEvent
			})
			if len(batch.Events) > 0 {
				kept = append(kept, batch)
			}
		}
		watch.Batches = kept
		if hasLostEvent || c.isRevived && (watch.IsCompacted || isLost(watch.Cursor)) {
			watch.IsCompacted, watch.Cursor = false, min(watch.Cursor, commonRevision)
		} else if watch.IsCompacted && strings.Contains(watch.Client, "stock") {
			// A gateway's cursor for an idle watch can be in the gap, unknown to the client. Every earlier event is
			// still due.
			watch.Cursor = max(watch.Cursor, lossCursor)
		}
	}
	previousHolds := map[string]lockHold{}
	for _, hold := range slices.SortedFunc(slices.Values(r.Holds), func(a, b lockHold) int {
		return cmp.Compare(a.Start, b.Start)
	}) {
		previous := previousHolds[hold.Name]
		all.require(hold.Token > previous.Token, "P4 token order", "%+v follows token %d", hold, previous.Token)
		// Only a revision bump can separate a lost hold from one that overlaps it. restoreWithHeldLocks bounds that
		// overlap.
		all.require(hold.Start >= previous.End || hold.Token-previous.Token >= minBumpLength, "P4 one holder",
			"%+v overlaps %+v", hold, previous)
		previousHolds[hold.Name] = hold
	}
	all.checkOrder()
	for index := range r.Leases {
		r.Leases[index].ValidUntil = 0 // A renewal may be lost. A lease that is kept alive must still survive.
	}
	r.Holds = slices.DeleteFunc(slices.Clone(r.Holds), func(hold lockHold) bool { return isLost(hold.Token) })
	r.Operations = slices.Clone(r.Operations)
	for index := range r.Operations {
		switch o := &r.Operations[index]; {
		case o.Start >= r.BackupEndedAt || o.End <= r.BackupAt || o.isRead():
		case isLost(o.Revision):
			// The backup may hold an unreleased attempt of a write whose retry was acknowledged in the lost history.
			o.Outcome, o.Revision, o.HadEffect, o.MustSucceed = outcomeUnknown, 0, false, false
		default:
			r.LastBackupWrite = max(r.LastBackupWrite, o.Revision)
		}
	}
	r.Operations = slices.DeleteFunc(r.Operations, func(o operation) bool { return isLost(o.Revision) })
	return append(all.violations, checkRecord(&r)...)
}

func TestCheckerJudgesRecordsWithLostRevisions(t *testing.T) {
	bumpEnd := time.Now().UnixMicro()
	lost, later := entry{rootPrefix + "kept/2", "", nextRevision, nextRevision, 1},
		entry{rootPrefix + "kept/3", "", bumpEnd + 1, bumpEnd + 1, 1}
	lostBatch, laterBatch := eventBatch{190, []entry{lost}}, eventBatch{200, []entry{later}}
	for _, planted := range []struct {
		name, rule string
		isLossy    bool
		batches    []eventBatch
		holds      []lockHold
	}{
		{name: "valid", isLossy: true, batches: []eventBatch{lostBatch}},
		{name: "loss that is not permitted", rule: "P3 exactly once", batches: []eventBatch{lostBatch}},
		{name: "watch continues after a lost event", rule: "P3 lost cursor", isLossy: true,
			batches: []eventBatch{lostBatch, laterBatch}},
		{name: "lost token is assigned again", rule: "P4 token order", isLossy: true,
			holds: []lockHold{{Token: nextRevision, Start: 190}, {Token: nextRevision, Start: 200}}},
		{name: "lost holds overlap", rule: "P4 one holder", isLossy: true,
			holds: []lockHold{{Token: nextRevision, Start: 190, End: 210}, {Token: nextRevision + 1, Start: 200}}},
	} {
		r := createValidRecord()
		r.FaultsSince = bumpEnd - 1
		r.FinalRevision, r.FinalEntries, r.Holds = later.ModRevision, append(r.FinalEntries, later),
			append(r.Holds, planted.holds...)
		for index := range r.Watches {
			r.Watches[index].Batches = append(r.Watches[index].Batches, laterBatch)
		}
		r.Watches = append(r.Watches, watchRecord{
			Client: "late", Prefix: rootPrefix, StartRevision: nextRevision, Batches: planted.batches,
			IsCompacted: planted.batches != nil,
		})
		requireRule(t, checkRestartRecord(*r, restartCase{isLossy: planted.isLossy}), planted.name, planted.rule)
	}
}

func TestCheckerBoundsTheExemptionsOfALoss(t *testing.T) {
	const olderKey, newerKey, idlePrefix = lockPrefix + "revived/1", lockPrefix + "revived/2", rootPrefix + "kept/"
	bumpEnd := time.Now().UnixMicro()
	// The older contender is created at nextRevision, and its deletion is lost. The newer one then writes.
	older, lostDeletion := entry{olderKey, "", nextRevision, nextRevision, 1},
		entry{olderKey, "", 0, nextRevision + 2, 0}
	createRecord := func(newerRevision int64, lost []entry, watch watchRecord) record {
		r := createValidRecord()
		r.FaultsSince = bumpEnd - 1
		events := []entry{older, {newerKey, "", newerRevision, newerRevision, 1},
			{newerKey, "0 guarded", newerRevision, bumpEnd + 2, 2},
			{olderKey, "", 0, bumpEnd + 3, 0}, {newerKey, "", 0, bumpEnd + 4, 0}}
		for index := range r.Watches {
			r.Watches[index].Batches = append(r.Watches[index].Batches, eventBatch{200, events})
		}
		r.Operations = append(r.Operations, operation{
			Client: "e", Kind: kindProclaim, Key: newerKey, Value: "0 guarded", GuardKey: newerKey,
			ExpectedRevision: newerRevision,
			Start:            190, End: 200, Outcome: outcomeAcknowledged, Revision: bumpEnd + 2, HadEffect: true,
		})
		if lost != nil {
			r.Watches = append(r.Watches, watchRecord{
				Prefix: olderKey, StartRevision: nextRevision + 1, Batches: []eventBatch{{150, lost}},
				IsCompacted: true,
			})
		}
		r.Watches, r.FinalRevision, r.BackupAt = append(r.Watches, watch), bumpEnd+4, 120
		return *r
	}
	lost, waiterRevision := []entry{lostDeletion}, int64(nextRevision+1)
	idle := watchRecord{Client: "stock", Prefix: idlePrefix, StartRevision: nextRevision, IsCompacted: true}
	for _, planted := range []struct {
		name, rule string
		isRevived  bool
		record     record
	}{
		{"valid", "", false, createRecord(waiterRevision, lost, idle)},
		{"valid cursor on an abandoned branch", "", true,
			createRecord(waiterRevision, lost,
				watchRecord{Prefix: idlePrefix, StartRevision: nextRevision, Cursor: bumpEnd - 1})},
		{"contender from after the restore skips a revived key", "P4 arrival order", false,
			createRecord(bumpEnd+1, lost, idle)},
		{"etcd watch is compacted by a gap without loss", "P3 explicit end", false,
			createRecord(waiterRevision, nil, idle)},
		{"abandoned watch misses an event before the backup", "P3 exactly once", true,
			createRecord(waiterRevision, lost, watchRecord{Prefix: idlePrefix, StartRevision: 2, Cursor: bumpEnd - 1})},
	} {
		requireRule(t, checkRestartRecord(planted.record, restartCase{isLossy: true, isRevived: planted.isRevived}),
			planted.name, planted.rule)
	}
}

func TestOnlyAWriteFromDuringTheBackupMayReturnAtAnotherRevision(t *testing.T) {
	bumpEnd := time.Now().UnixMicro()
	events := []entry{
		{dataPrefix + "returned", "e 1", nextRevision, nextRevision, 1},
		{rootPrefix + "kept/3", "", bumpEnd + 1, bumpEnd + 1, 1},
	}
	for start, isValid := range map[time.Duration]bool{150: true, 170: false} {
		r := createValidRecord()
		r.FaultsSince, r.BackupAt, r.BackupEndedAt = bumpEnd-1, 140, 160
		r.FinalRevision, r.FinalEntries = bumpEnd+1, append(r.FinalEntries, events...)
		slices.SortFunc(r.FinalEntries, func(a, b entry) int { return cmp.Compare(a.Key, b.Key) })
		for index := range r.Watches {
			r.Watches[index].Batches = append(r.Watches[index].Batches, eventBatch{200, events})
		}
		r.Operations = append(r.Operations, operation{
			Client: "e", Kind: kindPut, Key: events[0].Key, Value: events[0].Value,
			Start: start, End: 180, Outcome: outcomeAcknowledged, Revision: nextRevision + 5, HadEffect: true,
		})
		if violations := checkRestartRecord(*r, restartCase{isLossy: true}); (len(violations) == 0) != isValid {
			t.Errorf("a write from time %d has the violations %v, expected none: %t", start, violations, isValid)
		}
	}
}
