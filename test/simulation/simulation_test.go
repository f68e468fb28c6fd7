package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

const maxFailureCount = 5

var (
	seedCount  = flag.Uint64("seeds", defaultSeedCount, "number of seeds to simulate")
	firstSeed  = flag.Uint64("first-seed", 1, "first seed to simulate")
	replaySeed = flag.Uint64("seed", 0, "simulate only this seed, and print its trace")
)

// runSeed returns the site at its end, and the first violation or panic.
func runSeed(seed uint64, trace io.Writer) (s *site, err error) {
	s = newSite(seed, trace)
	return s, s.catchViolation(func() {
		s.runFaults()
		s.requireProgress()
	})
}

func (s *site) catchViolation(run func()) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", s.Now, failure)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.Now, failure, debug.Stack())
		}
	}()
	run()
	return nil
}

func TestMigrationKeepsItsPromises(t *testing.T) {
	if *replaySeed != 0 {
		if _, err := runSeed(*replaySeed, os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}
	var startedCount, failureCount atomic.Uint64
	var mutex sync.Mutex
	var group sync.WaitGroup
	coverage, failures := map[string]int{}, map[uint64]error{}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			// Every index that is taken runs, so the lowest maxFailureCount failing seeds do not depend on scheduling.
			for failureCount.Load() < maxFailureCount {
				index := startedCount.Add(1)
				if index > testsupport.GetSeedCount(*seedCount) {
					return
				}
				seed := *firstSeed + index - 1
				s, err := runSeed(seed, nil)
				mutex.Lock()
				if err != nil {
					failureCount.Add(1)
					failures[seed] = err
				}
				for name, count := range s.coverage {
					coverage[name] += count
				}
				coverage["events"] += int(s.EventCount)
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	for _, seed := range slices.Sorted(maps.Keys(failures))[:min(len(failures), maxFailureCount)] {
		t.Errorf("%v\nreplay: go test ./test/simulation -run %s -seed %d", failures[seed], t.Name(), seed)
	}
	t.Logf("%d seeds: %v", testsupport.GetSeedCount(*seedCount), coverage)
	if t.Failed() || testsupport.GetSeedCount(*seedCount) < defaultSeedCount {
		return
	}
	for _, name := range []string{
		"promote", "rollback", "forced_rollback", "detach", "reattach", "retire", "move",
		"takeover", "unproven", "quarantined", "uncovered loss", "restore command",
		"wiped source", "wiped target", "wiped orchestrator", "restored source", "restored target",
		"restored orchestrator", "fenced write", "lock",
	} {
		if coverage[name] == 0 {
			t.Errorf("none of %d seeds reached %q", testsupport.GetSeedCount(*seedCount), name)
		}
	}
}

func TestSeedIsDeterministic(t *testing.T) {
	for seed := range uint64(10) {
		var traces [2]strings.Builder
		for index := range traces {
			s, err := runSeed(seed, &traces[index])
			fmt.Fprintln(&traces[index], s.EventCount, s.random.Uint64(), err)
		}
		if traces[0].String() != traces[1].String() {
			t.Fatalf("two runs of seed %d differ:\n%s\n%s", seed, &traces[0], &traces[1])
		}
	}
}
