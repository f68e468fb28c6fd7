package etcdmirror

import (
	"context"
	"errors"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// runStep runs one step of director with a timeout, and reports whether it succeeded.
func (s *simulation) runStep(ctx context.Context, name string, step func(context.Context) error) bool {
	err := step(s.withTimeout(ctx, time.Second+s.drawDuration(7*time.Second)))
	s.logf("%v: %s: %v", s.now, name, err)
	if err == nil {
		s.stepCounts[name]++
	}
	return err == nil
}

// seedStandby restores a snapshot that is some revisions after the start of the link.
func (s *simulation) seedStandby(ctx context.Context, director *etcd.Director) error {
	return director.Seed(ctx, func(standby protocol.Side) (int64, error) {
		decision := s.decision
		s.sleep(s.drawDuration(100 * time.Millisecond))
		snapshot := s.clusters[standby.GetOther()].takeSnapshot()
		s.sleep(s.drawDuration(200 * time.Millisecond))
		if s.decision != decision || decision.Transition != protocol.TransitionSeed ||
			decision.Epoch.Primary == standby {
			return 0, errors.New("a later decision has replaced the seed")
		}
		snapshot.restartLeases(s.now)
		s.clusters[standby] = simulatedCluster{model: snapshot}
		return snapshot.getRevision(), nil
	})
}

// needsSeed reports whether the standby cannot follow any more, by the product's own checks.
func (s *simulation) needsSeed() bool {
	primary := s.decision.Epoch.Primary
	standby := s.clusters[primary.GetOther()]
	position, err := standby.getState(primary.GetOther()).CheckStandby(s.decision.Epoch)
	return err != nil || standby.isDestroyed || position < s.clusters[primary].compaction
}

// takeRandomStep prefers the step that leads on, but tries every step in every state.
func (s *simulation) takeRandomStep(ctx context.Context, director *etcd.Director) {
	side := sides[s.random.IntN(2)]
	choice := s.random.IntN(12)
	switch isGuided := choice >= 6; {
	case !s.decision.Epoch.RequiresAnchors() && choice > 2:
		s.runStep(ctx, "adopt", director.Adopt)
	case choice == 4 && s.drawChance(0.5):
		s.runStep(ctx, "detach", director.Detach)
		s.runStep(ctx, "retire", director.Retire)
	case choice == 0 || isGuided && s.decision.IsStandbyReady && s.drawChance(0.2):
		s.runStep(ctx, "takeover", func(ctx context.Context) error { return director.TakeOver(ctx, side) })
	case choice == 1:
		s.runStep(ctx, "detach", director.Detach)
	case choice == 2:
		s.runStep(ctx, "resume", director.Resume)
	case choice == 3 || isGuided && s.decision.IsStandbyReady:
		s.runStep(ctx, "handover", director.HandOver)
	case choice > 4 && s.needsSeed():
		s.runStep(ctx, "resume", director.Resume)
		s.runStep(ctx, "seed", func(ctx context.Context) error { return s.seedStandby(ctx, director) })
	default:
		s.runStep(ctx, "synchronize", director.Synchronize)
	}
}

func (s *simulation) injectStrayWrite(side protocol.Side) {
	if cluster := s.clusters[side]; !cluster.isDestroyed && !cluster.getState(side).IsPrimary() {
		_, _ = s.executeTxn(side, newTxn(newPut("stray", s.newValue(), 0)))
	}
}

func (s *simulation) cutBridges(side protocol.Side, end time.Duration) {
	for _, bridge := range s.bridges {
		bridge.cutUntil[side] = end
	}
}

// aimFault follows a decision. Random faults rarely hit the few milliseconds in which it takes effect.
func (s *simulation) aimFault() {
	switch choice := s.random.IntN(10); {
	case !s.hasFaults || s.now > faultDuration:
	case choice == 0 && s.decision.Transition == protocol.TransitionHandover:
		s.injectStrayWrite(s.decision.Epoch.Primary)
	case choice == 1 && s.decision.IsStandbyReady:
		s.cutBridges(sides[s.random.IntN(2)], s.now+s.drawDuration(3*time.Second))
	case choice < 5 && s.decision.Transition == protocol.TransitionTakeover:
		gateway := s.processes[s.random.IntN(len(s.gateways))]
		gateway.cutUntil[s.decision.Epoch.Primary] = s.now + s.drawDuration(3*time.Second)
	}
}

func (s *simulation) injectFault() {
	p, side := s.processes[s.random.IntN(len(s.processes))], sides[s.random.IntN(2)]
	cluster, end := &s.clusters[side], s.now+s.drawDuration(4*time.Second)
	choice := s.random.IntN(14)
	s.logf("%v: fault %d on the %s until %v", s.now, choice, side, end)
	switch choice {
	case 0, 1:
		p.restart()
	case 2, 3:
		p.pausedUntil = end
	case 4, 5, 6, 7:
		p.cutUntil[side] = end
	case 8, 9:
		s.cutBridges(side, end)
	case 10:
		cluster.leaderlessUntil = max(cluster.leaderlessUntil, s.now+s.drawDuration(time.Second))
		cluster.restartLeases(cluster.leaderlessUntil)
	case 11:
		s.injectStrayWrite(side)
	case 12:
		_ = cluster.compactHistory(cluster.getRevision()) // etcd's automatic compaction ignores the mirror.
	case 13:
		// A cluster may be destroyed only while the other holds everything. The orchestrator then decides nothing else.
		if next, err := s.decision.TakeOver(side.GetOther()); err == nil && !s.clusters[side.GetOther()].isDestroyed {
			cluster.isDestroyed = true
			_ = s.Append(s.ctx, s.decision, next)
			s.stepCounts["destruction"]++
		}
	}
}

// runFaults runs two orchestrators at once, which share only the log, and heals every fault at its end.
func (s *simulation) runFaults() {
	s.lossRate = []float64{0, 0.002, 0.01}[s.random.IntN(3)]
	faultContext := s.withTimeout(s.ctx, faultDuration)
	for _, idleLimit := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		s.addProcess(func(ctx context.Context, p *process) {
			ctx = s.withTimeout(ctx, max(faultDuration-s.now, 0))
			director := &etcd.Director{Site: p.getSite(), Log: s}
			s.startLoop(ctx, func() {
				s.takeRandomStep(ctx, director)
				s.sleep(s.drawDuration(idleLimit))
			})
		})
	}
	for gapLimit := 400*time.Millisecond + s.drawDuration(2*time.Second); faultContext.Err() == nil; {
		s.injectFault()
		s.sleep(s.drawDuration(gapLimit))
	}
	s.lossRate = 0
	for _, p := range s.processes {
		p.cutUntil, p.pausedUntil = [2]time.Duration{}, 0
	}
}

// finishMigration checks liveness. From any state it must reach a promote, a rollback and equal histories. Messages
// from before the faults ended may still cost seeds. Without faults the first seed must last through many handovers.
func (s *simulation) finishMigration() {
	director := &etcd.Director{Site: (&process{simulation: s}).getSite(), Log: s}
	expectedCount, deadline := 2, s.now+time.Minute
	if !s.hasFaults {
		expectedCount = 24
	}
	for handoverCount := 0; handoverCount < expectedCount && s.ctx.Err() == nil; {
		s.runStep(s.ctx, "resume", director.Resume)
		primary := s.decision.Epoch.Primary
		switch {
		case s.now > deadline:
			s.reportViolation("no progress: the last decision is %+v", s.decision)
		case !s.clusters[primary].getState(primary).IsPrimary() && !s.hasFaults:
			s.reportViolation("disruption without a fault: the handover %+v failed", s.decision)
		case !s.clusters[primary].getState(primary).IsPrimary():
			s.runStep(s.ctx, "takeover",
				func(ctx context.Context) error { return director.TakeOver(ctx, primary.GetOther()) })
		case !s.decision.Epoch.RequiresAnchors():
			s.runStep(s.ctx, "adopt", director.Adopt)
		case s.needsSeed() && !s.hasFaults && s.stepCounts["seed"] > 0:
			s.reportViolation("disruption without a fault: the standby of %+v needs a seed", s.decision)
		case s.needsSeed():
			handoverCount = 0
			s.runStep(s.ctx, "seed", func(ctx context.Context) error { return s.seedStandby(ctx, director) })
		case s.runStep(s.ctx, "synchronize", director.Synchronize) && s.runStep(s.ctx, "handover", director.HandOver):
			handoverCount++
			if !s.hasFaults && s.drawChance(0.3) {
				s.runStep(s.ctx, "detach", director.Detach)
				s.sleep(s.drawDuration(4 * time.Second))
			}
		}
		s.sleep(s.drawDuration(400 * time.Millisecond))
	}
	for s.ctx.Err() == nil && s.decision.Epoch.Mode != protocol.ModeTransparent {
		if s.now > deadline+time.Minute {
			s.reportViolation("no progress: the retire fails after %+v", s.decision)
		}
		s.runStep(s.ctx, "detach", director.Detach)
		s.runStep(s.ctx, "retire", director.Retire)
	}
	s.sleep(time.Second)
	for value := s.newValue(); s.ctx.Err() == nil; value = s.newValue() {
		if _, err := s.sendTxn(value, newTxn(newPut("last", value, 0))); err == nil {
			return
		}
		if s.now > deadline {
			s.reportViolation("no progress: writes fail after %+v", s.decision)
		}
	}
}
