package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

var randomSteps = []string{
	"seed", "verify", "move all", "move routing", "promote", "promote", "run", "run", "rollback billing",
	"rollback all", "cancel", "pause", "resume", "resume",
}

func (s *simulation) healFaults() {
	s.linkDown, s.mirrorStalled, s.frozen = false, false, false
	for _, cluster := range []*fakeCluster{s.source, s.target} {
		cluster.down, cluster.hidden, cluster.refusesPromote, cluster.deadNodeCount = false, false, false, 0
	}
}

func (s *simulation) injectRandomFault(random *rand.Rand) {
	cluster := s.getCluster(Role(random.IntN(2)))
	decided := s.getRecord()
	isAsyncPrimary := decided.Applied && decided.Transition.To.Mode == replication.ModeAsync &&
		decided.Transition.To.Primary == cluster.Name
	switch random.IntN(13) {
	case 0:
		cluster.down = true
	case 1:
		cluster.hidden = true
	case 2:
		cluster.deadNodeCount = random.IntN(4)
	case 3:
		cluster.startElection(s.now.Add(time.Duration(random.IntN(1500)) * time.Millisecond))
	case 4:
		s.linkDown = true
	case 5:
		s.mirrorStalled = true
	case 6:
		s.frozen = true
	case 7:
		s.replaceLeader()
	case 8:
		s.source.refusesPromote = true
	case 9:
		cluster.pinnedSeed = 0
	case 10:
		// The retention limit is reached.
		if isAsyncPrimary && cluster.control.Link.IsRetaining() {
			cluster.control.Link.State = replication.LinkBroken
		}
	case 11:
		// The target is destroyed, in working sync mode. After a stall, a Detach could be on its way.
		if !s.plan.AsyncReverseMirror && decided.Transition.Kind == replication.Promote &&
			s.source.control.Configuration == decided.Transition.To &&
			s.lastAcknowledged.Equal(s.now) && s.now.Sub(s.lastStallEnd) > time.Second {
			s.target.eraseDisks()
			s.healFaults()
		}
	case 12:
		s.healFaults()
	}
}

// runRandomSchedule issues random steps under random faults, with messages that are
// lost, delayed and duplicated. Faults also start exactly at decisions.
func runRandomSchedule(t failer, seed uint64, settings plan.Settings) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newSimulation(t, 1)
	s.tickInterval, s.groupSizes["billing"] = 50*time.Millisecond, 1000
	s.plan.Settings = settings
	s.plan.BakeTime = new(100 * time.Millisecond)
	s.runSteps("seed")
	s.getDelays = func() []int {
		return [][]int{{}, {1, 1 + random.IntN(300)}, {1 + random.IntN(20)}, {1}}[min(random.IntN(12), 3)]
	}
	s.onDecision = func(decision Decision) {
		if !decision.Record.Applied && random.IntN(3) == 0 {
			s.injectRandomFault(random)
		}
	}
	for range 20 {
		switch random.IntN(4) {
		case 0:
			s.injectRandomFault(random)
		case 1:
			s.healFaults()
		default:
			s.submitStep(randomSteps[random.IntN(len(randomSteps))])
		}
		s.runFor(time.Duration(random.IntN(2500)) * time.Millisecond)
	}
	s.healFaults()
	s.getDelays, s.onDecision = func() []int { return []int{1} }, func(Decision) {}
	return s
}

// The simulation checks in every tick that each epoch has one configuration, and
// that each command follows from a committed decision.
func TestRandomSchedulesAreSafeAndFinish(t *testing.T) { checkRandomSchedules(t, plan.Settings{}) }

func TestRandomSchedulesWithAsyncReverseMirror(t *testing.T) {
	checkRandomSchedules(t, plan.Settings{AsyncReverseMirror: true})
}

func TestRandomSchedulesWithPromoteFirst(t *testing.T) {
	checkRandomSchedules(t, plan.Settings{PromoteFirst: true})
}

func checkRandomSchedules(t *testing.T, settings plan.Settings) {
	rapid.Check(t, func(t *rapid.T) {
		s := runRandomSchedule(t, rapid.Uint64().Draw(t, "seed"), settings)
		s.runSteps("resume")
		s.runUntil("the running operation ends", func() bool { return s.getRecord().Operation == nil })
		s.runFor(4 * time.Second)
		if blocked := s.now.Sub(s.lastAcknowledged); blocked > 0 {
			t.Fatalf("writes have been blocked for %s after healing; transitions: %v", blocked, s.listTransitions())
		}
		s.checkWrites()
		s.runSteps("run --retire")
		s.checkWrites()
	})
}

func TestMachineIsDeterministic(t *testing.T) {
	first, second := runRandomSchedule(t, 7, plan.Settings{}), runRandomSchedule(t, 7, plan.Settings{})
	if difference := cmp.Diff(first.decisions, second.decisions) + cmp.Diff(first.commands,
		second.commands); difference != "" {
		t.Fatalf("two runs of one seed differ:\n%s", difference)
	}
}
