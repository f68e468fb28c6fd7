package simulation

import (
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

const (
	faultPeriod      = 10 * time.Second
	maxFaultDuration = 4 * time.Second
	// maxLongFaultDuration lets a single fault outlast a lease.
	maxLongFaultDuration = virtual.MaxDelay
	maxControlDelay      = 300 * time.Millisecond
)

// runFaults lets an operator issue random steps under random faults, and then heals the site.
func (s *site) runFaults() {
	s.faultRate = drawElement(s.scheduler, []float64{0, 0.005, 0.03})
	s.allowsLoss = s.drawChance(0.4)
	if s.drawChance(0.2) {
		s.upgradeTime = s.drawDuration(2 * faultPeriod)
	}
	s.orchestrator.submit(core.Step{Action: core.ActionSeed})
	// Transitions are short, so random times alone would rarely hit one.
	s.orchestrator.onTransition = func() {
		if s.drawChance(0.3) {
			s.Schedule(s.drawDuration(drawElement(s.scheduler,
				[]time.Duration{20 * time.Millisecond, 200 * time.Millisecond})), s.injectFault)
		}
	}
	faultChance := drawElement(s.scheduler, []float64{0.05, 0.15, 0.4})
	for end := s.Now + faultPeriod +
		s.drawDuration(faultPeriod); s.Now < end; s.RunFor(s.drawDuration(600 * time.Millisecond)) {
		if s.drawChance(faultChance) {
			s.injectFault()
		}
		if s.orchestrator.getRecord().Operation == nil || s.drawChance(0.05) {
			s.orchestrator.submit(s.drawStep())
		}
	}
	s.orchestrator.onTransition = func() {}
	s.RunFor(200 * time.Millisecond)
	s.heal()
}

func (s *site) drawStep() core.Step {
	decided := s.orchestrator.getRecord().Transition.To
	switch {
	case s.orchestrator.state.Sites[siteName].Paused:
		return core.Step{Action: core.ActionResume}
	case decided.Mode == replication.ModeStandalone:
		return core.Step{Action: core.ActionSeed}
	case s.drawChance(0.1):
		return core.Step{
			Action: drawElement(s.scheduler, []core.Action{
				core.ActionCancel, core.ActionRetire, core.ActionPause, core.ActionVerify, core.ActionSeed,
			}),
		}
	}
	return drawElement(s.scheduler, []core.Step{
		{Action: core.ActionPromote}, {Action: core.ActionPromote}, {Action: core.ActionPromote},
		{Action: core.ActionRun},
		{Action: core.ActionMove, Group: "all"}, {Action: core.ActionMove, Group: groupNames[0]},
		{Action: core.ActionRollback, Group: "all"}, {Action: core.ActionRollback, Group: groupNames[0]},
	})
}

func (s *site) heal() {
	s.tracef("all faults end")
	s.faultRate, s.isHealed = 0, true
	for _, c := range []*cluster{s.source, s.target} {
		c.isolated, c.hidden, c.controlDelay = false, false, 0
		c.restartAll()
	}
	for _, b := range s.bridges {
		b.down = false
	}
	s.orchestrator.restart()
}

// fault is one kind of failure. end may be nil.
type fault struct {
	name       string
	start, end func()
}

func (s *site) injectFault() {
	if s.isHealed {
		return
	}
	c := drawElement(s.scheduler, []*cluster{s.source, s.target})
	n, b, duration := drawElement(s.scheduler, c.nodes), drawElement(s.scheduler, s.bridges),
		s.drawDuration(maxFaultDuration)
	if s.drawChance(0.2) {
		duration = s.drawDuration(maxLongFaultDuration)
	}
	o := s.orchestrator
	setLink := func(cut bool) func() { return func() { c.isolated, c.peer.isolated = cut, cut } }
	chosen := drawElement(s.scheduler, []fault{
		{"node crash", n.crash, n.restart},
		{"node disk loss", func() { s.loseDisk(n) }, n.restart},
		{"node stall", func() { n.stalledUntil = s.Now + duration }, nil},
		{"election", c.startElection, nil},
		{"cluster outage", c.crashAll, c.restartAll},
		{"cluster wiped", func() { s.replaceDisks(c, backup{}) }, c.restartAll},
		{"cluster restored", func() { s.replaceDisks(c, drawBackup(s.scheduler, c.backups)) }, c.restartAll},
		{"cluster restored", func() { s.replaceDisks(c, drawBackup(s.scheduler, c.backups)) }, c.restartAll},
		{"restore command", func() { s.restoreAfterDestruction(c) }, c.peer.restartAll},
		{"power loss", s.cutPower, s.restorePower},
		{"orchestrator wiped", func() { o.replaceLog("wiped", core.State{}) }, o.restart},
		{"orchestrator restored", func() { o.replaceLog("restored", drawBackup(s.scheduler, o.backups)) }, o.restart},
		{"link cut", setLink(true), setLink(false)},
		{"link cut on one side", func() { c.isolated = true }, func() { c.isolated = false }},
		{"control partition", func() { c.hidden = true }, func() { c.hidden = false }},
		{"slow control path", func() {
			c.controlDelay = s.drawDuration(maxControlDelay)
		}, func() { c.controlDelay = 0 }},
		{"bridge crash", b.kill, func() { b.down = false }},
		{"orchestrator crash", s.orchestrator.kill, s.orchestrator.restart},
	})
	s.tracef("fault: %s (%s, %s) for %v", chosen.name, c.Name, n.address, duration)
	chosen.start()
	if chosen.end != nil {
		s.Schedule(duration, chosen.end)
	}
}

// loseDisk makes n start from a peer's checkpoint.
func (s *site) loseDisk(n *node) {
	n.crash()
	n.checkpoint = n.saveCheckpoint(n.reference, len(n.log))
}

func (s *site) cutPower() {
	s.source.crashAll()
	s.target.crashAll()
	s.orchestrator.stopQuorum()
}

func (s *site) restorePower() {
	for _, restart := range []func(){s.source.restartAll, s.target.restartAll, s.orchestrator.restart} {
		s.Schedule(s.drawDuration(time.Second), restart)
	}
}

func (s *site) closeConnections(c *cluster) {
	observers := s.orchestrator.observers[:]
	for _, b := range s.bridges {
		observers = append(observers, b.directions[0].from, b.directions[0].to)
	}
	for _, observer := range observers {
		if observer.cluster == c {
			observer.forget()
		}
	}
}
