package simulation

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	gatewayCount = 2
	// nodeIdleTimeout and servingTimeout are those of package proxy.
	nodeIdleTimeout = 400 * time.Millisecond
	servingTimeout  = 1500 * time.Millisecond
	writeBound      = 2 * time.Second
	// rebalanceTimeout lets a client try each gateway that it prefers.
	rebalanceTimeout = 70 * time.Second
)

// gateway relays sessions, and lists both of the plan's clusters whatever their state.
type gateway struct {
	process
	*site
	address  string
	topology *kv.Topology
	isPaused bool
	// From cutOffAt on, unless that is 0, it answers clients but reaches no node.
	cutOffAt, servedAt time.Duration
}

func (s *site) addGateway() {
	g := &gateway{
		process: process{clock: s.scheduler}, site: s, address: fmt.Sprint("127.0.0.1:", 5000+len(s.gateways)),
	}
	planned := &s.plan.Sites[0]
	planned.Gateways = append(slices.Clip(planned.Gateways),
		plan.Gateway{Name: fmt.Sprint("gateway-", len(s.gateways)), Address: g.address})
	g.topology, s.gateways = new(planned.DescribeTopology()), append(s.gateways, g)
	s.runEvery(nodeInterval, func() {
		if g.canRelay() && slices.ContainsFunc(slices.Concat(s.source.nodes, s.target.nodes), isServing) {
			g.servedAt = s.Now
		}
	})
}

func (g *gateway) canRelay() bool { return !g.down && !g.isPaused && g.cutOffAt == 0 }

func (g *gateway) hasLostNodes() bool {
	return g.cutOffAt != 0 && g.Now-g.cutOffAt >= nodeIdleTimeout
}

func (g *gateway) getState() route.GatewayState {
	return route.GatewayState{
		Topology: g.topology, HeartbeatInterval: kv.ActiveHeartbeatInterval,
		IsCutOff: g.hasLostNodes() || g.Now-g.servedAt > servingTimeout,
	}
}

func (g *gateway) heal() { g.down, g.isPaused, g.cutOffAt = false, false, 0 }

func (g *gateway) listFaults() []fault {
	return []fault{
		{"gateway crash", g.kill, g.heal},
		{"gateway pause", func() { g.isPaused = true }, g.heal},
		{"gateway cut off", func() { g.cutOffAt = g.Now }, g.heal},
	}
}

// newRoutedSite returns a site with gateways, whose clients use the library's router.
func newRoutedSite(seed uint64, trace io.Writer) *site {
	s := newSite(seed, trace)
	for range gatewayCount {
		s.addGateway()
	}
	for index := range s.clients {
		s.clients[index] = newClient(s, index)
		s.runRouting(index)
	}
	return s
}

func runRoutedSeeds(t *testing.T, seedCount uint64, run func(*site)) map[string]int {
	t.Parallel()
	coverage := map[string]int{}
	first, seedCount, trace := *firstSeed, testsupport.GetSeedCount(seedCount), io.Writer(nil)
	if *replaySeed != 0 {
		first, seedCount, trace = *replaySeed, 1, os.Stdout
	}
	for seed := first; seed < first+seedCount; seed++ {
		s := newRoutedSite(seed, trace)
		if err := s.catchViolation(func() { run(s) }); err != nil {
			t.Fatalf("%v\nreplay: go test ./test/simulation -run %s -seed %d", err, t.Name(), seed)
		}
		for name, count := range s.coverage {
			coverage[name] += count
		}
	}
	return coverage
}

func TestRoutedClientsKeepThePromises(t *testing.T) {
	coverage := runRoutedSeeds(t, (*seedCount+19)/20, func(s *site) {
		s.runEvery(2*time.Second, func() {
			if chosen := drawElement(s.scheduler, drawElement(s.scheduler, s.gateways).listFaults()); !s.isHealed &&
				s.drawChance(0.5) {
				chosen.start()
				s.Schedule(s.drawDuration(maxFaultDuration), chosen.end)
			}
		})
		s.runFaults()
		s.requireProgress()
	})
	for _, name := range []string{"topology", "reply through a gateway", "retire", "lock"} {
		if coverage[name] == 0 && *replaySeed == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestFailedGatewayDelaysNoWritePastTheBound(t *testing.T) {
	runRoutedSeeds(t, 30, func(s *site) {
		s.plan.RetentionBytes, s.keepsClients = new(int64(1<<30)), true
		s.requireSteps(core.ActionSeed)
		for _, action := range []core.Action{core.ActionMove, core.ActionPromote, core.ActionRollback} {
			s.RunFor(time.Second)
			s.runUntil("a gateway served the first client", func() bool { return s.getGateway(s.clients[0]) != nil })
			chosen := drawElement(s.scheduler, s.getGateway(s.clients[0]).listFaults())
			s.longestWrite = 0
			chosen.start()
			s.requireSteps(action)
			s.requireWrites()
			chosen.end()
			if s.longestWrite > writeBound {
				failf("%s during %s: a write took %v", chosen.name, action, s.longestWrite)
			}
		}
	})
}

// getGateway returns the gateway of the client's active session, or nil.
func (s *site) getGateway(c *client) *gateway {
	if active := c.routing.getActive(); active != nil && active.via != nil {
		return active.via.gateway
	}
	return nil
}

func TestClientsDropAGatewayThatARestoreHasForgotten(t *testing.T) {
	runRoutedSeeds(t, 10, func(s *site) {
		s.allowsLoss, s.leasesEnded, s.keepsClients = true, true, true
		s.requireSteps(core.ActionResume)
		s.RunFor(2 * time.Second)
		old, oldGateways := s.saveDisks(s.source), s.plan.Sites[0].Gateways
		s.addGateway()
		added := s.gateways[gatewayCount]
		s.replacePlanGateways(s.plan.Sites[0].Gateways[gatewayCount:])
		s.RunFor(rebalanceTimeout)
		if s.getGateway(s.clients[0]) != added {
			failf("the first client has not moved to the only gateway of the topology")
		}
		// The restored record equals the plan, but is older than the clients'.
		s.orchestrator.kill()
		s.replaceDisks(s.source, old)
		s.orchestrator.replaceLog("wiped", core.State{})
		s.orchestrator.forgetWatermark()
		s.restorePower()
		s.RunFor(5 * time.Second)
		s.replacePlanGateways(oldGateways)
		s.RunFor(rebalanceTimeout)
		if g := s.getGateway(s.clients[0]); g == nil || g == added {
			failf("the first client is on no gateway of the restored topology")
		}
	})
}

func (s *site) replacePlanGateways(gateways []plan.Gateway) {
	next := *s.plan
	next.Sites = slices.Clone(next.Sites)
	next.Sites[0].Gateways, s.plan = gateways, &next
	s.requireSteps(core.ActionResume)
}
