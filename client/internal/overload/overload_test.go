package overload

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

var (
	seedCount  = flag.Uint64("seeds", 1, "number of seeds of each scenario")
	replaySeed = flag.Uint64("seed", 0, "simulate only this seed, and print each second")
)

// minElectionTimeout is that of package consensus.
const minElectionTimeout = 300 * time.Millisecond

// trial is one seed of a test.
type trial struct {
	*site
	t    *testing.T
	seed uint64
}

func runSeeds(t *testing.T, scenario func(trial)) {
	if *replaySeed != 0 {
		scenario(trial{newSite(*replaySeed, os.Stdout), t, *replaySeed})
		return
	}
	t.Parallel()
	for seed := uint64(1); seed <= *seedCount && !t.Failed(); seed++ {
		scenario(trial{newSite(seed, nil), t, seed})
	}
}

func (r trial) requireTrue(condition bool, failure string, observed period) {
	r.t.Helper()
	if !condition {
		r.t.Errorf("at %v: %s: %v\nreplay: go test ./client/internal/overload -run %s -seed %d", r.Now, failure,
			observed, r.t.Name(), r.seed)
	}
}

// requireStable fails if load alone has caused an election or moved clients.
func (r trial) requireStable(observed period) {
	r.t.Helper()
	r.requireTrue(observed.longestCommit < minElectionTimeout, "Raft starves", observed)
	r.requireTrue(observed.dialCount == 0, "clients leave busy nodes", observed)
}

func TestThroughputHoldsAtTwiceTheCapacity(t *testing.T) {
	for _, timeout := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
		t.Run("timeout_"+timeout.String(), func(t *testing.T) {
			runSeeds(t, func(r trial) {
				g := r.addGroup("group", 600)
				r.runSeconds(3)
				g.load, g.timeout = 2, timeout
				first, last := r.runSeconds(3), r.runSeconds(5)
				r.requireTrue(last.getThroughput() > max(0.75, 0.9*first.getThroughput()), "throughput collapses", last)
				r.requireStable(first)
				r.requireStable(last)
				if timeout != 0 {
					g.load = 0.5
					// The backlog of the busiest clients lasts until it expires.
					r.runSeconds(1 + int(timeout/time.Second))
					after := r.runSeconds(1)
					r.requireTrue(after.longestWaits[g.name] < 100*time.Millisecond, "the overload outlasts its cause",
						after)
				}
			})
		})
	}
}

func TestLightGroupKeepsItsShareBesideAGreedyOne(t *testing.T) {
	runSeeds(t, func(r trial) {
		light, greedy := r.addGroup("light", 300), r.addGroup("greedy", 300)
		r.runSeconds(3)
		light.load, greedy.load = 0.2, 8
		onset, steady := r.runSeconds(2), r.runSeconds(3)
		r.requireTrue(onset.longestWaits[light.name] < 500*time.Millisecond, "the light group starves", onset)
		r.requireTrue(steady.longestWaits[light.name] < 100*time.Millisecond, "the light group starves", steady)
		r.requireTrue(steady.getThroughput() > 0.75, "throughput collapses", steady)
		r.requireStable(onset)
		r.requireStable(steady)
	})
}

func TestClientsStayOnNodesWhoseLinksDropPackets(t *testing.T) {
	runSeeds(t, func(r trial) {
		setLinkSpeed := func(speed float64) {
			for _, n := range r.nodes {
				n.link.speed = speed
			}
		}
		g := r.addGroup("group", 1200)
		r.runSeconds(3)
		g.load = 0.4
		setLinkSpeed(0.1)
		r.runSeconds(6)
		steady := r.runSeconds(4)
		r.requireTrue(steady.getThroughput() > 0.75*g.load, "throughput collapses", steady)
		r.requireTrue(steady.dialCount < len(g.clients)/8, "clients leave busy nodes", steady)
		setLinkSpeed(1)
		// TCP's longest retransmission timeout passes first.
		r.runSeconds(8)
		after := r.runSeconds(1)
		r.requireTrue(after.longestWaits[g.name] < 100*time.Millisecond, "the overload outlasts its cause", after)
	})
}

func TestClientsLeaveTheOneNodeThatIsShortOfCPU(t *testing.T) {
	runSeeds(t, func(r trial) {
		g := r.addGroup("group", 600)
		r.runSeconds(3)
		g.load, r.nodes[0].cpu.speed = 0.4, 0.2
		r.runSeconds(8)
		after := r.runSeconds(2)
		r.requireTrue(after.longestWaits[g.name] < 500*time.Millisecond, "the slow node starves its clients", after)
	})
}

func TestCopyTakesOnlyTheHeadroom(t *testing.T) {
	runSeeds(t, func(r trial) {
		g := r.addGroup("group", 300)
		r.runSeconds(3)
		g.load = 0.6
		r.runSeconds(2)
		for _, n := range r.nodes {
			r.copyPages(n)
		}
		copying := r.runSeconds(8)
		r.requireTrue(copying.getThroughput() > 0.97*g.load && copying.longestWaits[g.name] < 500*time.Millisecond,
			"the copy starves the clients", copying)
		fullCount := copying.secondCount * nodeCount * int(time.Second/pageInterval)
		r.requireTrue(copying.pageCount > fullCount/5, "the copy leaves headroom unused", copying)
		r.requireStable(copying)
	})
}

func TestSeedIsDeterministic(t *testing.T) {
	var traces [2]strings.Builder
	for index := range traces {
		s := newSite(1, &traces[index])
		s.addGroup("first", 100).load, s.addGroup("second", 100).load = 1, 0.5
		s.nodes[0].link.speed = 0.1
		s.runSeconds(3)
		fmt.Fprintln(&traces[index], s.EventCount, s.random.Uint64())
	}
	if traces[0].String() != traces[1].String() {
		t.Fatalf("two runs of one seed differ:\n%s\n%s", &traces[0], &traces[1])
	}
}
