package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

var (
	seedStep     = core.Step{Action: core.ActionSeed}
	promoteStep  = core.Step{Action: core.ActionPromote}
	rollbackStep = core.Step{Action: core.ActionRollback, Group: plan.AllGroups}
)

// runStep reports whether step has succeeded within timeout. Otherwise it may still be running.
func (s *simulation) runStep(step core.Step, timeout time.Duration) bool {
	s.submissionCount++
	id := core.OperationID(fmt.Sprint(s.submissionCount))
	s.appendEntry(core.Entry{Submission: &core.Submission{ID: id, Plan: simulatedPlan, Sites: []string{siteName},
		Step: step}, DefersPlan: true})
	for deadline := s.now + timeout; s.now < deadline && s.ctx.Err() == nil; s.sleep(tickInterval) {
		if progress, _ := s.log.Sites[siteName].FindProgress(id); progress.Outcome != core.OutcomeRunning {
			s.logf("%v: %s %s: %s", s.now, step, progress.Outcome, progress.Message)
			s.lastMessage = progress.Message
			return progress.Outcome == core.OutcomeDone
		}
	}
	return false
}

func (s *simulation) getSiteStatus() core.SiteStatus {
	view := core.OrchestratorView{HasLeader: true,
		Orchestration: s.log.Sites[siteName].DescribeOrchestration(core.Progress{})}
	return core.DescribeSite(simulatedPlan.Sites[0], simulatedPlan.Settings, s.leader.getObservation(), view)
}

// followInstruction restores the standby whenever the status asks for that, or the standby is destroyed. With faults it
// also tries at random, and then relies on the refusal.
func (s *simulation) followInstruction() {
	s.sleep(s.drawDuration(400 * time.Millisecond))
	isRandom := s.isInjecting && s.drawChance(0.05)
	if !isRandom && !s.clusters[s.getPrimary().GetOther()].isDestroyed && s.getSiteStatus().Instruction == nil {
		return
	}
	operator, start := &process{simulation: s}, s.now
	var snapshot *model
	if s.isInjecting && s.drawChance(0.2) {
		operator.cutUntil[s.getPrimary().GetOther()] = start + time.Second // The standby has been stopped early.
	}
	if standby := s.getPrimary().GetOther(); s.isInjecting && s.drawChance(0.2) {
		s.schedule(s.drawDuration(300*time.Millisecond), func() { s.injectStrayWrite(standby) })
	}
	if s.isInjecting && s.drawChance(0.1) {
		s.startTask(s.runPausedSnapshot)
	}
	isDestroyed := [2]bool{s.clusters[0].isDestroyed, s.clusters[1].isDestroyed}
	saved, err := (&etcd.Director{Site: operator.getSite()}).PublishSnapshot(s.ctx, isDestroyed,
		func(primary protocol.Side) (int64, error) {
			s.sleep(s.drawDuration(100 * time.Millisecond))
			snapshot = s.clusters[primary].takeSnapshot()
			return snapshot.getRevision(), nil
		})
	if refusal, isStray := errors.AsType[*etcd.StrayError](err); isStray && !isRandom {
		s.discardStrays(refusal.Standby, refusal.StrayWrites)
	}
	if err != nil {
		return
	}
	s.sleep(s.drawDuration(200 * time.Millisecond))
	primary := s.clusters[saved.Standby.GetOther()].getState(saved.Standby.GetOther())
	if primary.Epoch.Seed == saved.Seed && primary.Epoch.Mode == protocol.ModeSeeding {
		s.logf("%v: restored %+v", s.now, saved)
		if !isDestroyed[saved.Standby] {
			s.checkErasure(saved.Standby)
		}
		snapshot.restartLeases(s.now)
		s.clusters[saved.Standby] = simulatedCluster{model: snapshot, term: s.clusters[saved.Standby].term}
		s.stepCounts["restore"]++
	}
	// Under faults, the standby may take this long to be noticed.
	for deadline := s.now + 5*time.Second; s.now < deadline && s.ctx.Err() == nil; s.sleep(tickInterval) {
		if s.clusters[primary.Side].getState(primary.Side).Epoch != primary.Epoch {
			s.sleep(4 * tickInterval)
			return
		}
	}
}

// runPausedSnapshot is a second snapshot command, which is paused at a random point and saves no file.
func (s *simulation) runPausedSnapshot() {
	operator := &process{simulation: s}
	s.schedule(s.drawDuration(4*s.latency), func() { operator.pausedUntil = s.now + s.drawDuration(3*time.Second) })
	_, _ = (&etcd.Director{Site: operator.getSite()}).PublishSnapshot(s.ctx, [2]bool{true, true},
		func(protocol.Side) (int64, error) { return 0, context.Canceled })
}

// strayWrite is one that has bypassed the gateways.
type strayWrite struct {
	value    string
	revision int64
}

func (s *simulation) injectStrayWrite(side protocol.Side) {
	if cluster := &s.clusters[side]; !cluster.isDestroyed && !cluster.getState(side).IsPrimary() &&
		cluster.getState(side).Epoch.Number != 0 {
		value := s.newValue()
		if _, err := s.executeTxn(side, newTxn(newPut("stray", value, 0))); err == nil {
			cluster.strays = append(cluster.strays, strayWrite{value, cluster.getRevision()})
		}
	}
}

// checkErasure requires that the standby, which the operator erases as instructed, holds no stray write that the
// primary lacks and the operator has not discarded.
func (s *simulation) checkErasure(standby protocol.Side) {
	history := s.clusters[standby.GetOther()].history
	for _, stray := range s.clusters[standby].strays {
		isKept := stray.revision < int64(len(history)) && slices.ContainsFunc(history[stray.revision].events,
			func(event *mvccpb.Event) bool { return string(event.Kv.Value) == stray.value })
		if stray.revision > s.clusters[standby].discardedRevision && !isKept {
			s.reportViolation("silent erasure: the %s has the stray write %s at revision %d", standby, stray.value,
				stray.revision)
		}
	}
}

func (s *simulation) discardStrays(standby protocol.Side, strays replication.StrayWrites) {
	cluster := &s.clusters[standby]
	cluster.discardedRevision = max(cluster.discardedRevision, int64(strays.Last))
	s.runStep(core.Step{Action: core.ActionRecover,
		Discard: core.RevisionRange{First: strays.First, Last: strays.Last}},
		2*time.Second)
}

// takeGuidedStep takes the step that leads toward the next handover, and reports whether it was that handover.
func (s *simulation) takeGuidedStep(timeout time.Duration) bool {
	standby, status := s.getPrimary().GetOther(), s.getSiteStatus()
	strays := s.leader.monitor.DescribeCluster(standby).Adapter.Strays
	switch {
	case strays.First != 0 && !s.clusters[standby].isDestroyed:
		s.discardStrays(standby, strays)
	case status.Link != replication.LinkFollowing.String() || !status.Verified:
		s.runStep(seedStep, timeout)
	case standby == protocol.Target:
		return s.runStep(promoteStep, timeout)
	default:
		return s.runStep(rollbackStep, timeout)
	}
	return false
}

// takeRandomStep prefers the step that leads on, but tries every step in every state. After minFaultDuration it heads
// for a forced rollback.
func (s *simulation) takeRandomStep() {
	timeout := s.drawDuration(4 * time.Second)
	switch choice := s.random.IntN(16); {
	case s.now >= minFaultDuration && s.getRecord().Transition.To.Mode == replication.ModeSync:
		s.abandonCluster(protocol.Target, s.drawChance(0.2))
	case s.now < minFaultDuration && choice < 4:
		s.runStep([]core.Step{seedStep, promoteStep, rollbackStep, {Action: core.ActionCancel}}[choice], timeout)
	default:
		s.takeGuidedStep(timeout)
	}
}

func (s *simulation) cutProcesses(processes []*process, side protocol.Side, end time.Duration) {
	for _, p := range processes {
		p.cutUntil[side] = end
	}
}

// aimFault follows a decision. Random faults rarely hit the few milliseconds in which it takes effect.
func (s *simulation) aimFault(transition replication.Transition, previousLog core.State) {
	isHandover := transition.Kind == replication.Promote || transition.Kind == replication.Rollback
	switch choice, primary := s.random.IntN(10), s.getPrimary(); {
	case s.hasFaults && choice < 3 && transition.Kind == replication.Retire && primary == protocol.Target:
		s.schedule(s.drawDuration(200*time.Millisecond), func() { s.injectStrayWrite(protocol.Source) })
	case !s.isInjecting:
	case choice >= 8 && (transition.Kind == replication.ForcedRollback || transition.Kind == replication.Detach):
		s.leader.onWrite = func(deliver func()) { s.loseDecision(transition, previousLog, deliver) }
	case choice == 0 && isHandover:
		s.schedule(s.drawDuration(300*time.Millisecond), func() { s.injectStrayWrite(primary) })
	case choice == 1 && (isHandover || transition.Kind == replication.Reattach):
		s.cutProcesses(s.bridges, sides[s.random.IntN(2)], s.now+s.drawDuration(3*time.Second))
	case choice < 5 && transition.Kind == replication.ForcedRollback:
		s.processes[s.random.IntN(len(s.gateways))].cutUntil[primary] = s.now + s.drawDuration(3*time.Second)
	case choice < 8 && transition.To.Mode == replication.ModeSync:
		s.schedule(s.drawDuration(time.Second), func() { s.abandonCluster(sides[choice%2], s.drawChance(0.5)) })
	}
}

// loseDecision restarts the orchestrator from previousLog while the transaction of lost is in flight. The next leader
// then decides the opposite recovery, which together with lost would make two primaries.
func (s *simulation) loseDecision(lost replication.Transition, previousLog core.State, deliver func()) {
	if !s.isInjecting || s.getRecord().Transition != lost || s.clusters[0].isDestroyed || s.clusters[1].isDestroyed {
		s.schedule(s.drawDuration(2*time.Second), deliver)
		return
	}
	s.logf("%v: the log loses its %s", s.now, lost.Kind)
	s.stepCounts["lost decision"]++
	abandoned := s.getPrimary()
	previousLog.Term = s.log.Term
	s.log = previousLog
	s.restartOrchestrator()
	isEarly := s.drawChance(0.3)
	if isEarly {
		s.schedule(s.drawDuration(500*time.Millisecond), deliver)
	}
	s.startTask(func() {
		for s.isInjecting && s.isReconciling() && s.ctx.Err() == nil {
			s.sleep(tickInterval)
		}
		s.abandonCluster(abandoned, false)
		if !isEarly {
			s.schedule(s.drawDuration(100*time.Millisecond), deliver)
		}
	})
}

// restartOrchestrator ends every leader, and leaves the log unverified.
func (s *simulation) restartOrchestrator() {
	for _, l := range s.leaders {
		l.stop()
	}
	s.processes[len(s.processes)-1].restart()
	s.appendEntry(core.Entry{Restart: true})
}

// abandonCluster decides to continue without side. A cluster may be destroyed only while the other holds everything.
// The orchestrator then decides nothing else.
func (s *simulation) abandonCluster(side protocol.Side, shouldDestroy bool) {
	kind := []replication.TransitionKind{replication.Detach, replication.ForcedRollback}[side]
	// A leader that meets a higher orchestrator generation needs both clusters to continue.
	isRaising := s.isReconciling()
	if !s.decideRecovery(kind) {
		return
	}
	if isRaising {
		s.stepCounts["recovery during a generation raise"]++
	} else if shouldDestroy {
		s.clusters[side].isDestroyed = true
		s.stepCounts["destruction"]++
		if s.hasFaults && s.drawChance(0.1) { // A script has no random fault.
			s.restartOrchestrator()
		}
	}
}

func (s *simulation) startElection(side protocol.Side, maxDuration time.Duration) {
	cluster := &s.clusters[side]
	cluster.term++
	cluster.leaderlessUntil = max(cluster.leaderlessUntil, s.now+s.drawDuration(maxDuration))
	cluster.restartLeases(cluster.leaderlessUntil)
}

func (s *simulation) injectFault() {
	p, side := s.processes[s.random.IntN(len(s.processes))], sides[s.random.IntN(2)]
	cluster, end := &s.clusters[side], s.now+s.drawDuration(4*time.Second)
	choice := s.random.IntN(16)
	s.logf("%v: fault %d on the %s until %v", s.now, choice, side, end)
	switch choice {
	case 0, 1:
		p.restart()
	case 2, 3:
		p.pausedUntil = end
	case 4, 5, 6:
		p.cutUntil[side] = end
	case 7:
		s.cutProcesses(s.processes[:len(s.gateways)], side, end)
	case 8, 9:
		s.cutProcesses(s.bridges, side, end)
	case 10:
		s.startElection(side, time.Second)
		if s.drawChance(0.5) {
			s.pauseStandbyLeader(end - s.now)
		}
	case 11:
		s.injectStrayWrite(side)
	case 12:
		// etcd's automatic compaction ignores the mirror.
		if cluster.compactHistory(cluster.getRevision()) == nil {
			cluster.automaticCompaction = cluster.compaction
		}
	case 13, 14:
		s.abandonCluster(side, true)
	case 15:
		s.processes[len(s.processes)-1].restart()
	}
}

func (s *simulation) needsFaults() bool {
	return s.now < minFaultDuration ||
		s.now < maxFaultDuration && s.stepCounts[replication.ForcedRollback.String()] < minForcedRollbackCount
}

// runFaults heals every fault at its end.
func (s *simulation) runFaults() {
	s.lossRate = []float64{0, 0.002, 0.01}[s.random.IntN(3)]
	faultContext, endFaults := context.WithCancel(s.ctx)
	s.isInjecting = true
	s.startLoop(faultContext, func() {
		s.takeRandomStep()
		s.sleep(s.drawDuration(500 * time.Millisecond))
	})
	minGapLimit, gapLimitSpread := 400*time.Millisecond, 2*time.Second
	if s.hasSparseFaults {
		minGapLimit, gapLimitSpread = time.Second, 3*time.Second
	}
	for gapLimit := minGapLimit + s.drawDuration(gapLimitSpread); s.ctx.Err() == nil && s.needsFaults(); {
		s.injectFault()
		s.sleep(s.drawDuration(gapLimit))
	}
	endFaults()
	s.isInjecting, s.lossRate = false, 0
	for _, p := range s.processes {
		p.cutUntil, p.pausedUntil = [2]time.Duration{}, 0
	}
}

// finishMigration checks liveness. From any state it must reach a promote, a rollback, a promote and a retire. Messages
// from before the faults ended may still cost seeds. Without faults the first seed must last through many handovers.
func (s *simulation) finishMigration() {
	expectedCount, deadline := 2, s.now+time.Minute
	if !s.hasFaults {
		expectedCount = 24
	}
	var takeoverWait time.Duration
	for handoverCount := 0; s.ctx.Err() == nil; s.sleep(s.drawDuration(400 * time.Millisecond)) {
		deadline += s.outlastCompactedRevocations()
		takeoverWait = max(takeoverWait, s.getTakeoverWait())
		switch {
		case s.now > deadline+takeoverWait:
			s.reportViolation("no progress: %+v", s.getSiteStatus())
		case !s.hasFaults && (s.stepCounts["restore"] > 1 || s.getRecord().LastRecovery != ""):
			s.reportViolation("disruption without a fault: %d restores; %s", s.stepCounts["restore"],
				s.getRecord().LastRecovery)
		case handoverCount >= expectedCount && s.getPrimary() == protocol.Target &&
			s.runStep(core.Step{Action: core.ActionRetire}, 70*time.Second):
			s.checkRetiredSite()
			return
		case s.takeGuidedStep(10 * time.Second):
			handoverCount++
			if !s.hasFaults && s.getPrimary() == protocol.Source && s.drawChance(0.3) {
				s.sleep(s.drawDuration(4 * time.Second))
			}
		}
	}
}

func (s *simulation) checkRetiredSite() {
	target := s.clusters[protocol.Target]
	switch isErasable := strings.Contains(s.lastMessage, "refuses writes"); {
	case isErasable:
		s.injectStrayWrite(protocol.Source)
		s.checkErasure(protocol.Source)
	case len(s.clusters[protocol.Source].strays) == 0 && !s.hasFaults:
		s.reportViolation("disruption without a fault: %s", s.lastMessage)
	}
	s.sleep(time.Second)
	if pairs := target.history[target.getRevision()].pairs; len(pairs)-len(listClientPairs(pairs)) != 2 {
		s.reportViolation("no progress: the retire has left %d reserved keys, expected the epoch and the identity",
			len(pairs)-len(listClientPairs(pairs)))
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.schedule(10*time.Second, cancel)
	for value := s.newValue(); ctx.Err() == nil; value = s.newValue() {
		if _, err := s.sendTxn(value, newTxn(newPut("last", value, 0))); err == nil {
			return
		}
	}
	s.reportViolation("no progress: writes fail after the retire")
}
