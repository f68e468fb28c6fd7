package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const backupInterval = 700 * time.Millisecond

// backup is a copy of all disks of a cluster. The zero value is empty disks.
type backup struct {
	log    []logEntry
	image  *storedImage
	staged [nodeCount]stagedSeed
	// isVisible is true if `cutover backup` could have written image.
	isVisible bool
}

func (c *cluster) takeBackup() {
	if n := drawElement(c.scheduler, c.nodes); !n.down && !n.recovering {
		taken := backup{log: slices.Clip(c.log[:n.appliedCount]), image: n.saveCheckpoint(n.machine, n.appliedCount)}
		taken.isVisible = n.view.IsReady() && n.view.GetVisible() == n.view.Position
		for index, member := range c.nodes {
			// A node stages a seed only after its checkpoint holds that seed's beginning.
			if progress := member.staged.progress; progress.Complete && progress.SeedID <= n.view.Control.Link.SeedID {
				taken.staged[index] = member.staged
			}
		}
		c.backups = append(c.backups, taken)
	}
}

// drawBackup returns one of any age, and the latest more often.
func drawBackup[T any](s *scheduler, backups []T) T {
	if s.drawChance(0.3) {
		return backups[len(backups)-1]
	}
	return drawElement(s, backups)
}

// replaceDisks stops c and gives it the disks of restored, if the seed allows what that may lose.
func (s *site) replaceDisks(c *cluster, restored backup) {
	isCovered := s.canLose(c)
	hasCopy := restored.image != nil && restored.image.header.Control.HoldsCopy()
	if !isCovered && (!s.allowsLoss || !hasCopy && !c.peer.committed.Control.HoldsCopy()) {
		return
	}
	c.crashAll()
	c.log, c.startsAsPrimary, c.isRestored, c.visibleRevision, c.erasedIndex = restored.log, false, true, 0, 0
	action := "wiped"
	c.reference = c.newMachine()
	if restored.image != nil {
		action, c.reference = "restored", restored.image.load(c)
	}
	c.refreshCommitted()
	s.checker.forgetEpochsAfter(max(c.committed.Control.Configuration.Epoch,
		c.peer.committed.Control.Configuration.Epoch))
	for index, n := range c.nodes {
		n.checkpoint, n.staged = restored.image, restored.staged[index]
	}
	s.tracef("%s is %s to %+v; covered: %t", c.Name, action, getOutcome(c.committed), isCovered)
	s.coverage[fmt.Sprint(action, " ", c.Name)]++
	if !isCovered {
		s.coverage["uncovered loss"]++
		s.checker.allowRewind()
		s.checker.lostHolderCount = 0 // The disks may predate a lock delay.
	}
	if s.drawChance(0.5) {
		s.closeConnections(c)
	}
}

// canLose reports whether the promises cover the loss of all of c's disks now. They do
// not if c is the only cluster with some acknowledged write, or has been chosen to become that.
func (s *site) canLose(c *cluster) bool {
	record := s.orchestrator.getRecord()
	transition, peer := record.Transition, c.peer.committed
	// A primary that has merely restarted still holds every write.
	isPeerIntact := peer.IsReady() || peer.Control.ClaimsAuthority(c.peer.Name)
	switch {
	case s.orchestrator.uncommittedCount > 0 || transition.To.Epoch == 0 || record.IsUnverified || !isPeerIntact ||
		c.peer.isRestored || s.checker.mayRewind:
		return false
	case c == s.source:
		return transition.To.Primary == s.target.Name && record.Applied && peer.IsPrimary() &&
			peer.Control.Configuration == transition.To
	case transition.To.Primary != c.Name:
		return true
	}
	return transition.To.Mode == replication.ModeSync &&
		(transition.Kind == replication.Promote || peer.Control.Configuration == transition.To)
}

// replaceLog stops the orchestrator and gives it restored as its log.
func (o *orchestrator) replaceLog(action string, restored core.State) {
	o.kill()
	o.tracef("the orchestrator is %s to %+v", action, restored.Sites[siteName].Record.Transition)
	o.coverage[action+" orchestrator"]++
	restored.Term, o.logSerial = o.state.Term, o.logSerial+1
	o.state = restored
	o.stopQuorum()
}

// stopQuorum stops the orchestrator as a whole, so that no replica verifies its log.
func (o *orchestrator) stopQuorum() {
	o.kill()
	o.state, _ = o.state.Apply(core.Entry{Restart: true}) // A restart cannot fail.
}

var overridePattern = regexp.MustCompile(`cutover recover --(?:primary (\w+)(?: --destroyed (\w+))?|discard (\S+),)`)

func (s *site) followAlertsUntilQuiet() {
	const quietDuration = 6 * time.Second
	for deadline, quietSince := s.Now+3*progressTimeout,
		s.Now; s.Now-quietSince < quietDuration; s.RunFor(time.Second) {
		if s.followAlerts() {
			quietSince = s.Now
		}
		if s.Now > deadline {
			failf("no progress: the overrides that the status names do not end its alerts")
		}
	}
}

// followAlerts acts as an operator who runs an override that the status names. It reports whether one is running.
func (s *site) followAlerts() bool {
	o := s.orchestrator
	if operation := o.getRecord().Operation; operation != nil && operation.Step.Action == core.ActionRecover {
		return true
	}
	for _, alert := range s.listAlerts() {
		matches := overridePattern.FindAllStringSubmatch(alert.Next, -1)
		if len(matches) == 0 {
			continue
		}
		match := matches[0]
		if s.drawChance(0.2) {
			match = matches[len(matches)-1]
		}
		step := core.Step{
			Action: core.ActionRecover, Primary: kv.ClusterName(match[1]), Destroyed: kv.ClusterName(match[2]),
		}
		if step.Primary == "" {
			_, err := fmt.Sscanf(match[3], "%d-%d", &step.Discard.First, &step.Discard.Last)
			requireNoError(err, "parse an alert's revisions")
		} else {
			step.LongestTTL = longestTTL
		}
		s.coverage[string(alert.Kind)]++
		o.submit(step)
		return true
	}
	return false
}

func (s *site) listAlerts() []core.Alert {
	o := s.orchestrator
	view := core.OrchestratorView{
		HasLeader: true, Orchestration: o.state.Sites[siteName].DescribeOrchestration(o.progress),
	}
	return core.DescribeSite(s.plan.Sites[0], s.plan.Settings, o.observe(), view).Alerts
}

// requireOverride requires that the site serves nothing until the operator makes c the primary, as the status suggests.
func (s *site) requireOverride(c *cluster) {
	s.runUntil("the status named the override", func() bool {
		alerts := s.listAlerts()
		return len(alerts) > 0 && strings.Contains(alerts[0].Next, fmt.Sprintf("cutover recover --primary %s,", c.Name))
	})
	s.requireNoWrite(2 * time.Second)
	s.requireStep(core.Step{Action: core.ActionRecover, Primary: c.Name, LongestTTL: longestTTL})
}

// forgetWatermark makes it as if the lost writes had followed the last observation of the orchestrator and the bridges.
func (o *orchestrator) forgetWatermark() {
	for _, b := range o.bridges {
		b.clearWitnesses()
		b.directions[0].from.forget()
		b.directions[0].to.forget()
	}
	if site, isKnown := o.state.Sites[siteName]; isKnown {
		site.Watermark = core.Watermark{}
		o.state.Sites, o.logSerial = map[string]core.SiteState{siteName: site}, o.logSerial+1
		o.kill()
		o.restart()
	}
}
