package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	siteName    = "site"
	clientCount = 4
	// progressTimeout bounds each wait on a site without faults.
	progressTimeout = 20 * time.Second
)

// site is one simulated migration.
type site struct {
	*scheduler
	plan           *plan.Plan
	source, target *cluster
	bridges        []*bridge
	gateways       []*gateway
	orchestrator   *orchestrator
	clients        []*client
	checker        *checker
	// leasesEnded stops all grants and renewals.
	leasesEnded bool
	// allowsLoss permits faults that destroy the only copy of a write. Only after one may the operator use an override.
	allowsLoss, isHealed bool
	// needsOverride is true after a rollback to a source that had just lost its disks. Nothing is lost, but no party
	// can prove that.
	needsOverride bool
	// upgradeTime is when every build supports the current feature version. Until then the clusters are at version 3.
	upgradeTime time.Duration
	// keepsClients keeps every client running, also after a loss.
	keepsClients bool
	// longestWrite is the longest time from a write's first attempt to its reply.
	longestWrite time.Duration
	// coverage counts decisions, faults and client outcomes by name.
	coverage map[string]int
	// relaysBatches makes a standby relay its writes in batches from feature version 4 on.
	relaysBatches bool
}

func newPlan(s *scheduler) *plan.Plan {
	listAddresses := func(firstPort, count int) (addresses []string) {
		for index := range count {
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", firstPort+index))
		}
		return addresses
	}
	return &plan.Plan{
		Orchestrators: listAddresses(3000, 3),
		Sites: []plan.Site{{
			Name: siteName, Groups: groupNames,
			Source:  plan.Cluster{Name: "source", Version: codec.V1, Endpoints: listAddresses(1000, nodeCount)},
			Target:  plan.Cluster{Name: "target", Version: codec.V2, Endpoints: listAddresses(2000, nodeCount)},
			Bridges: []plan.Bridge{{Name: "bridge", SourceRelay: "127.0.0.1:4000", TargetRelay: "127.0.0.1:4001"}},
		}},
		Settings: plan.Settings{
			BakeTime: new(100 * time.Millisecond), RetentionBytes: new(drawElement(s, []int64{12 << 10, 1 << 30})),
			Gates: plan.Gates{RollbackAfter: new(2 * time.Second)},
			Pace: plan.Pace{
				ClientsPerSecond: new(drawElement(s, []int{10, 1000})),
				FenceTimeout:     new(drawElement(s, []time.Duration{time.Millisecond, time.Second})),
			},
		},
	}
}

func newSite(seed uint64, trace io.Writer) *site {
	s := &site{scheduler: &scheduler{random: rand.New(rand.NewPCG(seed, 0)), trace: trace}, coverage: map[string]int{}}
	s.plan = newPlan(s.scheduler)
	planned := s.plan.Sites[0]
	s.checker = newChecker(s.scheduler, planned.Source.Name)
	s.source, s.target = newCluster(s, planned.Source, true), newCluster(s, planned.Target, false)
	s.source.peer, s.target.peer = s.target, s.source
	s.source.restartAll()
	s.target.restartAll()
	for range 1 + s.random.IntN(2) {
		s.bridges = append(s.bridges, newBridge(s))
	}
	for index := range clientCount {
		s.clients = append(s.clients, newClient(s, index))
		s.runClients(index)
	}
	s.orchestrator = newOrchestrator(s)
	return s
}

func (s *site) runUntil(description string, condition func() bool) {
	for deadline := s.Now + progressTimeout; !condition(); s.RunFor(50 * time.Millisecond) {
		if s.Now > deadline {
			failf("no progress: %v passed before %s\nactivity: %s\nrecord: %+v\nsource: %+v\ntarget: %+v",
				progressTimeout, description,
				s.orchestrator.progress.Message, s.orchestrator.getRecord(), getOutcome(s.source.committed),
				getOutcome(s.target.committed))
		}
	}
}

func (s *site) requireWrites() {
	since := s.Now
	s.runUntil("every client completed a write", func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return c.writeStartedAt < since })
	})
}

// requireStep repeats step, as an operator would, while the recovery from earlier faults refuses it.
func (s *site) requireStep(step core.Step) {
	id := s.orchestrator.submit(step)
	s.runUntil(fmt.Sprintf("%q was done", step), func() bool {
		progress, _ := s.orchestrator.state.Sites[siteName].FindProgress(id)
		if progress.Outcome == core.OutcomeRefused || progress.Outcome == core.OutcomeInterrupted {
			s.RunFor(500 * time.Millisecond)
			id = s.orchestrator.submit(step)
		}
		return progress.Outcome == core.OutcomeDone
	})
}

// requireProgress runs after the faults have ended. Writes resume unaided, dead leases
// expire, and the migration finishes, also if one cluster is lost for good in sync mode.
func (s *site) requireProgress() {
	s.leasesEnded = true
	if _, isKnown := s.orchestrator.state.Sites[siteName]; !isKnown {
		// A wiped orchestrator learns the plan from any step.
		s.orchestrator.submit(core.Step{Action: core.ActionResume})
	}
	if s.checker.hasLoss {
		s.followAlertsUntilQuiet()
		if !s.source.committed.Control.HoldsCopy() && !s.target.committed.Control.HoldsCopy() {
			return // The primary was wiped while its seed was erasing the standby.
		}
	} else if s.needsOverride {
		// The checker excuses what any override loses, but this one must lose nothing.
		acknowledged := s.checker.head
		s.followAlertsUntilQuiet()
		if s.checker.hasLoss {
			s.coverage["override without a loss"]++
		}
		s.requireHistoryWith(acknowledged)
	}
	s.requireWrites()
	if s.hasOnlyRestoredTarget() {
		s.coverage["restored target outside the plan"]++
		s.requireFinalPrimary(s.target)
		return
	}
	s.requireStep(core.Step{Action: core.ActionResume})
	s.requireStep(core.Step{Action: core.ActionRun})
	survivor, last := s.target, core.Step{Action: core.ActionRetire}
	if s.orchestrator.getRecord().Transition.To.Mode == replication.ModeSync && !s.checker.mayRewind &&
		s.drawChance(0.3) {
		s.runUntil("the source was in sync mode", func() bool { return s.canLose(s.target) && s.canLose(s.source) })
		if s.drawChance(0.5) {
			survivor, last = s.source, core.Step{Action: core.ActionCancel}
		}
		s.tracef("fault: %s is lost for good", survivor.peer.Name)
		survivor.peer.crashAll()
		last.AbandonsSource = survivor == s.target
		s.requireWrites()
	}
	s.requireStep(last)
	s.requireFinalPrimary(survivor)
}

// hasOnlyRestoredTarget reports whether nothing ties the target to this plan since its restore. It is then the source
// of the next plan.
func (s *site) hasOnlyRestoredTarget() bool {
	control := s.target.committed.Control
	return control.Restore.UnixMicroseconds != 0 && len(control.Link.Members) == 0 &&
		!s.source.committed.Control.HoldsCopy() && s.orchestrator.getRecord().Keyspace == 0
}

// requireFinalPrimary requires that survivor accepts writes, expires every lease and holds the latest visible revision.
func (s *site) requireFinalPrimary(survivor *cluster) {
	s.requireWrites()
	s.runUntil("all leases expired", func() bool { return survivor.committed.LeaseCount == 0 })
	if final := survivor.committed; !final.IsAuthoritative() || final.Position.Revision < s.checker.head &&
		!s.checker.mayHaveTwoPrimaries {
		failf("cluster %s ends at %+v, expected the primary at revision %d", final.Name, getOutcome(final),
			s.checker.head)
	}
}
