package core

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	successionTickInterval = 20 * time.Millisecond
	successionPollTicks    = int(ReplicaPollInterval / successionTickInterval)
)

// replicaGroup is three replicas that poll one migrating site at different times, and share a log.
type replicaGroup struct {
	input       SuccessionInput
	tickCount   int
	leaderIndex int
	replicas    [3]Succession
	pollOffsets [3]int
	views       [3]Observation
	// isCut says which replica gets no answer from which cluster.
	isCut         [3][2]bool
	transferCount int
}

func newReplicaGroup(t *rapid.T) *replicaGroup {
	site := SiteState{Site: newTestPlan(1).Sites[0], Record: Record{Operation: &Operation{}}}
	g := &replicaGroup{
		input: SuccessionInput{
			Now: time.Unix(1000, 0), Term: 1, State: State{Sites: map[string]SiteState{"site-1": site}},
		},
	}
	for index := range g.replicas {
		g.replicas[index].Replica = fmt.Sprint(index)
		g.pollOffsets[index] = rapid.IntRange(0, successionPollTicks-1).Draw(t, "poll offset")
		for role, cluster := range []plan.Cluster{site.Site.Source, site.Site.Target} {
			for range cluster.Endpoints {
				g.views[index][role] = append(g.views[index][role],
					NodeView{Status: &replication.Status{Cluster: cluster.Name, Version: cluster.Version.String()}})
			}
		}
	}
	return g
}

func (g *replicaGroup) runFor(duration time.Duration) {
	for range duration / successionTickInterval {
		g.tickCount, g.input.Now = g.tickCount+1, g.input.Now.Add(successionTickInterval)
		for index := range g.replicas {
			g.pollNodes(index)
			g.input.IsLeader, g.input.Observations = index == g.leaderIndex,
				map[string]Observation{"site-1": g.views[index]}
			switch output := g.replicas[index].Tick(g.input); {
			case output.Successor != "":
				g.leaderIndex, g.input.Term, g.transferCount = int(output.Successor[0]-'0'), g.input.Term+1,
					g.transferCount+1
			case output.Reach != nil && output.Reach.IsOffer:
				g.input.Offer = *output.Reach
			case output.Reach != nil:
				g.input.Query = *output.Reach
			}
		}
	}
}

func (g *replicaGroup) pollNodes(index int) {
	for role, isCut := range g.isCut[index] {
		for node := range g.views[index][role] {
			view := &g.views[index][role][node]
			view.Age += successionTickInterval
			if !isCut && g.tickCount%successionPollTicks == g.pollOffsets[index] {
				view.Age = time.Millisecond
			}
		}
	}
}

func (g *replicaGroup) countCuts(index int) (count int) {
	for _, isCut := range g.isCut[index] {
		if isCut {
			count++
		}
	}
	return count
}

func TestLeadershipSettlesOnAReplicaWithTheFewestCuts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newReplicaGroup(t)
		for range 4 {
			for index := range g.isCut {
				g.isCut[index] = [2]bool{rapid.Bool().Draw(t, "source cut"), rapid.Bool().Draw(t, "target cut")}
			}
			g.runFor(4 * time.Second)
			g.transferCount = 0
			g.runFor(10 * time.Second)
			if g.transferCount > 0 || g.countCuts(g.leaderIndex) > min(g.countCuts(0), g.countCuts(1), g.countCuts(2)) {
				t.Fatalf("with the cuts %v replica %d leads, after %d further transfers", g.isCut, g.leaderIndex,
					g.transferCount)
			}
		}
	})
}

func TestCutLeaderIsReplacedWithin800Milliseconds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newReplicaGroup(t)
		g.runFor(time.Second)
		g.isCut[0] = [2]bool{true, true}
		if rapid.Bool().Draw(t, "the target stops at the same time") {
			g.isCut[1][RoleTarget], g.isCut[2][RoleTarget] = true, true
		}
		g.runFor(800 * time.Millisecond)
		if g.leaderIndex == 0 {
			t.Fatalf("replica 0 still leads")
		}
	})
}

func TestOutageOfAClusterCausesNoTransfer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := newReplicaGroup(t)
		for range 10 {
			role, isDown := rapid.IntRange(0, 1).Draw(t, "role"), rapid.Bool().Draw(t, "down")
			for index := range g.isCut {
				g.isCut[index][role] = isDown
			}
			g.runFor(time.Duration(rapid.IntRange(10, 150).Draw(t, "tick count")) * successionTickInterval)
		}
		if g.transferCount > 0 {
			t.Fatalf("got %d transfers, expected none", g.transferCount)
		}
	})
}
