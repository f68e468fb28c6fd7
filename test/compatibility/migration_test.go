package compatibility

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/test/testsupport"
)

// roundsPerStep is how many rounds each load completes between two steps.
const roundsPerStep = 5

// load is a client that works throughout a migration.
type load struct {
	name string
	// countRounds returns how much work the load has completed, or the error that ended it.
	countRounds func() (int, error)
}

// migrateUnderLoad runs migrationSteps. After each step it calls afterStep, and waits until every load has advanced.
func (s *site) migrateUnderLoad(afterStep func(), loads ...load) {
	s.t.Helper()
	for _, step := range append([]string{""}, migrationSteps...) {
		if start := time.Now(); step != "" {
			testsupport.RequireNoError(s.t, s.runStep(step))
			s.t.Logf("%s: %s", step, time.Since(start).Round(time.Millisecond))
		}
		waitForRounds(s.t, step, loads)
		afterStep()
	}
}

func waitForRounds(t *testing.T, step string, loads []load) {
	t.Helper()
	expectedCounts := make([]int, len(loads))
	waitUntil(t, func(context.Context) (pending error) {
		for index, load := range loads {
			count, err := load.countRounds()
			if err != nil {
				t.Fatalf("%s failed during or after step %q: %v", load.name, step, err)
			}
			if expectedCounts[index] == 0 {
				expectedCounts[index] = count + roundsPerStep
			}
			if count < expectedCounts[index] {
				pending = fmt.Errorf("after step %q, %s has completed %d rounds; expected %d", step, load.name, count,
					expectedCounts[index])
			}
		}
		return pending
	})
}

// startLoad repeats runRound until it fails or the test ends.
func startLoad(t *testing.T, name string, runRound func(ctx context.Context) error) load {
	var roundCount atomic.Int64
	var failure atomic.Pointer[error]
	var running sync.WaitGroup
	var longestRound time.Duration
	t.Cleanup(func() {
		running.Wait()
		t.Logf("%s: %d rounds; the longest took %s", name, roundCount.Load(), longestRound.Round(time.Millisecond))
	})
	running.Go(func() {
		for t.Context().Err() == nil {
			start := time.Now()
			if err := runRound(t.Context()); err != nil {
				failure.Store(&err)
				return
			}
			roundCount.Add(1)
			longestRound = max(longestRound, time.Since(start))
		}
	})
	return load{name: name, countRounds: func() (int, error) {
		if err := failure.Load(); err != nil {
			return 0, *err
		}
		return int(roundCount.Load()), nil
	}}
}

// newCompactor returns a function that compacts through the revision of its previous call. That is
// behind every reader, and ahead of the revision at which an idle watch was created.
func newCompactor(t *testing.T, etcd *clientv3.Client) func() {
	var previous int64
	return func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		if previous > 0 {
			_, err := etcd.Compact(ctx, previous)
			testsupport.RequireNoError(t, err)
		}
		response, err := etcd.Put(ctx, "compactor", "")
		testsupport.RequireNoError(t, err)
		previous = response.Header.Revision
	}
}
