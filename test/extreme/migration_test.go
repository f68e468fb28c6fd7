//go:build faults

package extreme_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

var (
	firstSeed = flag.Uint64("extreme-seed", 1, "seed of the first run")
	runCount  = flag.Uint64("extreme-runs", 1, "number of runs, with consecutive seeds")
)

// concurrentActionCount is how many extreme actions run at once.
const concurrentActionCount = 3

func TestExtremeRequestsDuringMigration(t *testing.T) {
	binary := buildBinary(t)
	for seed := *firstSeed; seed < *firstSeed+*runCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := startSite(t, binary)
			s.requireSuccess(s.runMigration(rand.New(rand.NewPCG(seed, 0)), seed%2 == 1))
		})
	}
}

// runMigration ends one large lease while the source is the primary, and one in sync mode. One is revoked and one
// expires.
func (s *site) runMigration(random *rand.Rand, expiresInSyncMode bool) error {
	s.requireSuccess(s.putLargeValues(largePrefix, largeValueCount))
	checkBystanders := s.startBystanders()
	first, second := s.grantLargeLease("first"), s.grantLargeLease("second")
	s.requireSuccess(first.putKeys())

	s.runPhase(random, "seed", s.newStepTask(core.Step{Action: core.ActionSeed}))
	s.runPhase(random, "move", s.newStepTask(core.Step{Action: core.ActionMove, Group: plan.AllGroups}),
		func() error { return first.endLease(!expiresInSyncMode) })
	s.requireSuccess(second.putKeys())
	s.runPhase(random, "promote", s.newStepTask(core.Step{Action: core.ActionPromote}))
	s.requireConfiguration(s.Target.Name, replication.ModeSync)
	s.runPhase(random, "sync mode", func() error { return second.endLease(expiresInSyncMode) })
	s.requireConfiguration(s.Target.Name, replication.ModeSync)
	s.runPhase(random, "rollback", s.newStepTask(core.Step{Action: core.ActionRollback, Group: plan.AllGroups}))
	s.requireConfiguration(s.Source.Name, replication.ModeAsync)

	s.requireSuccess(checkBystanders())
	s.requireSuccess(s.newStepTask(core.Step{Action: core.ActionVerify})())
	s.requireSuccess(s.checkNoRecovery())
	return s.compareClusters()
}

// runPhase runs every action once, in a random order, and starts each task after a random number of them.
// The clients that never read stay connected until the phase ends.
func (s *site) runPhase(random *rand.Rand, name string, tasks ...func() error) {
	startedAt := time.Now()
	ctx, cancel := context.WithCancel(s.ctx)
	var stalledClients sync.WaitGroup
	defer stalledClients.Wait()
	defer cancel()
	var taskGroup, actionGroup errgroup.Group
	actionGroup.SetLimit(concurrentActionCount)
	taskStarts := make([]int, len(tasks))
	for index := range tasks {
		taskStarts[index] = concurrentActionCount + random.IntN(len(actions)-concurrentActionCount)
	}
	for position, index := range random.Perm(len(actions)) {
		g := &generator{
			site: s, ctx: ctx, random: rand.New(rand.NewPCG(random.Uint64(), 0)), stalledClients: &stalledClients,
		}
		actionGroup.Go(func() error {
			actionStartedAt := time.Now()
			err := actions[index].run(g)
			s.logEvent("%s: %s through %s took %.1fs", name, actions[index].name, g.route,
				time.Since(actionStartedAt).Seconds())
			if err != nil {
				s.fail(fmt.Errorf("%s: %s through %s: %w", name, actions[index].name, g.route, err))
			}
			return err
		})
		for taskIndex, start := range taskStarts {
			if start == position {
				taskGroup.Go(tasks[taskIndex])
			}
		}
	}
	actionErr, taskErr := actionGroup.Wait(), taskGroup.Wait()
	s.requireSuccess(actionErr)
	s.requireSuccess(taskErr)
	s.requireSuccess(s.waitForMirror())
	s.requireSuccess(s.checkNoRecovery())
	s.logEvent("phase %s took %.1fs", name, time.Since(startedAt).Seconds())
}
