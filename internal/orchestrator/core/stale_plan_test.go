package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// newSpareCluster returns an empty cluster with the target's name, on other machines.
func (s *simulation) newSpareCluster() *fakeCluster {
	return newFakeSite(newTestPlan(9).Sites[8], s.now).target
}

// planTarget makes the plan and the bridges name target, and returns the previous one.
func (s *simulation) planTarget(target *fakeCluster) (previous *fakeCluster) {
	previous, s.target, s.views = s.target, target, Observation{}
	s.plan.Sites[0].Target, s.Target = target.Cluster, target.Cluster
	s.replaceLeader()
	return previous
}

func (s *simulation) restoreLog(backup State) {
	s.state, s.queue = backup.applyRestart(false), map[int][]func(){}
	s.replaceLeader()
}

func TestNoPlanMakesARetiredSourceThePrimary(t *testing.T) {
	for name, useEarlierPlan := range map[string]func(s *simulation, backup State){
		"reviewed pause": func(s *simulation, _ State) {
			s.pollNodes(s.now, 0, true)
			s.expectOutcome(s.submitStep("pause"), OutcomeRefused, "has reached epoch 4")
		},
		"pause": func(s *simulation, _ State) { s.keepsPlan = true; s.runSteps("pause") },
		"run": func(s *simulation, _ State) {
			s.expectOutcome(s.submitStep("run"), OutcomeRefused, "has reached epoch 4")
		},
		"restored log": func(s *simulation, backup State) { s.restoreLog(backup) },
		"empty log":    func(s *simulation, _ State) { s.eraseLog(); s.runSteps("resume") },
		"unfenced source": func(s *simulation, _ State) {
			s.source.control.Phase, s.source.control.LaterEpoch = replication.PhaseReady, 0
			s.runSteps("resume")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed")
			backup := s.state
			replaced := s.planTarget(s.newSpareCluster())
			s.runSteps("seed", "run --retire")
			current := s.planTarget(replaced)
			useEarlierPlan(s, backup)
			if s.state.Sites[s.Name].Site.Target.Equal(current.Cluster) {
				s.planTarget(current) // A driver polls the clusters of the stored plan.
			}
			s.runFor(time.Minute)
			s.expectTransitions("attach promote retire")
		})
	}
}

func TestReplacedTargetDoesNotStandInForADetachedOne(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.AsyncReverseMirror = true
	s.runSteps("seed")
	backup := s.state
	replaced := s.planTarget(s.newSpareCluster())
	s.runSteps("seed", "run")
	s.planTarget(replaced)
	s.restoreLog(backup)
	s.runFor(time.Minute)
	if record := s.getRecord(); !record.IsUnverified {
		t.Errorf("the record is %+v, expected no reconciliation", record)
	}
	s.expectTransitions("attach promote detach")
}

func TestRefusedStepKeepsTheRunningPlan(t *testing.T) {
	for first, refused := range map[string]string{"pause": "run", "resume": "move typo"} {
		s := newSimulation(t, 1)
		s.runSteps("run", first)
		s.plan.AsyncReverseMirror = true
		s.expectOutcome(s.submitStep(refused), OutcomeRefused)
		s.runFor(5 * time.Second)
		s.expectTransitions("attach promote")
	}
}

func TestRefusedStepKeepsTheRunningStep(t *testing.T) {
	s, id := newBakingSimulation(t, 1)
	s.expectOutcome(s.submitStep("rollback typo"), OutcomeRefused, "nothing changed")
	if progress, _ := s.state.Sites[s.Name].FindProgress(id); progress.Outcome != OutcomeRunning {
		t.Fatalf("the run is %+v, expected it to continue", progress)
	}
	s.source.down = true
	s.runFor(time.Second)
	s.expectOutcome(s.submitStep("rollback billing"), OutcomeInterrupted,
		`"run" was interrupted, but cluster old has 0 of 5`)
}

func TestPauseOutlastsAPlanWithOtherClusters(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.Sites[0].Target.Name = "draft"
	s.runSteps("pause")
	s.plan.Sites[0].Target.Name = s.Target.Name
	s.expectOutcome(s.submitStep("run"), OutcomeRefused, "paused")
}

func TestStoppingStepsIgnoreAPlanWithOtherClusters(t *testing.T) {
	s := newSimulation(t, 1)
	s.keepsPlan = true
	s.runSteps("run")
	s.plan.Sites[0].Target.Name = "third"
	s.runSteps("pause", "rollback all")
	s.expectTransitions("attach promote rollback")
}

func TestSiteRemembersThatAnEarlierSiteIsDone(t *testing.T) {
	s := newSimulation(t, 3)
	sites, id := s.sites, s.submitStep("run")
	s.expectOutcome(id, OutcomeDone)
	s.runFor(time.Second)
	s.sites = sites[:1]
	for range maxHistoryCount {
		s.submitStep("resume")
	}
	s.sites = sites
	if progress := s.waitForOutcome("site-3", id); progress.Outcome != OutcomeDone {
		t.Errorf("the third site is %+v, expected it to be done", progress)
	}
}

func TestSiteWaitsForEveryEarlierSite(t *testing.T) {
	s := newSimulation(t, 3)
	sites := s.sites
	s.sites, s.target.down = sites[1:2], true
	s.submitStep("run")
	s.sites = sites
	if progress := s.waitForOutcome("site-3", s.submitStep("run")); progress.Outcome != OutcomeRefused {
		t.Errorf("the third site is %+v, expected a refusal after the first has failed", progress)
	}
}

func TestRenamedSiteIsDrivenUnderOneName(t *testing.T) {
	s := newSimulation(t, 1)
	s.keepsPlan = true
	rename := func(name string) { s.plan.Sites[0].Name, s.Name = name, name }
	s.runSteps("seed")
	rename("renamed")
	s.expectOutcome(s.submitStep("run"), OutcomeRefused, "has the primary of site site-1")
	rename("site-1")
	s.runSteps("cancel", "pause")
	rename("renamed")
	s.expectOutcome(s.submitStep("run"), OutcomeRefused, "paused")
	s.runSteps("resume", "run")
	if output := s.machines["site-1"].Tick(Input{Now: s.now, State: s.state, Observation: s.views}); len(
		output.Commands) > 0 {
		t.Errorf("the earlier name's machine sends %+v, expected nothing", output.Commands[0].Execute)
	}
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) {
		if status.Node == "n1" {
			status.Instance++
		}
	}
	s.expectOutcome(s.submitStep("seed"), OutcomeRefused, "two different clusters named old")
	if report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight}); !report.HasFailed() ||
		len(s.commands) > 0 {
		t.Errorf("got report %+v and %d commands, expected a failure and none", report, len(s.commands))
	}
}

func TestSourceFromBeforeTheMigrationIsFencedWithoutTheTarget(t *testing.T) {
	s := newSimulation(t, 1)
	backup := s.source.control
	s.runSteps("run")
	s.source.control, s.source.log, s.target.down, s.views = backup, nil, true, Observation{}
	s.restoreLog(s.state)
	s.runFor(replication.StandaloneResumeDelay)
	if phase := s.source.control.Phase; phase != replication.PhaseFenced {
		t.Errorf("the source is %s, expected fenced", phase)
	}
}

func TestLaterOverrideOutranksAnEarlierOne(t *testing.T) {
	now, previous := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), replication.Epoch(0)
	for _, role := range []Role{RoleTarget, RoleSource, RoleTarget} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		s.getCluster(role).control.Restart.ID, s.getCluster(1-role).down, s.views = 1, true, Observation{}
		s.frozen = true
		s.runFor(time.Second)
		s.pollNodes(s.now, 0, true)
		step := Step{Primary: s.getCluster(role).Name, Destroyed: s.getCluster(1 - role).Name}
		override, err := NewStandaloneTakeover(now, s.Site, s.views, step)
		if err != nil {
			t.Fatal(err)
		}
		if epoch := override.Takeover.Transition.To.Epoch; epoch <= previous {
			t.Errorf("the override has epoch %d, expected one above %d", epoch, previous)
		}
		now, previous = now.Add(2*time.Second), override.Takeover.Transition.To.Epoch
	}
}

func TestRestoredLogDoesNotUndoTheFenceOfALaterMigration(t *testing.T) {
	// Below feature version 3 the cluster stores no later epoch.
	for _, laterEpoch := range []replication.Epoch{7, 0} {
		s := newSimulation(t, 1)
		s.runSteps("run --retire")
		s.target.control.Phase, s.target.control.LaterEpoch = replication.PhaseFenced, laterEpoch
		s.runFor(10 * time.Second)
		s.expectTransitions("attach promote retire")
		if alerts := s.describeSite().Alerts; len(alerts) == 0 ||
			!strings.Contains(alerts[0].Next, "cutover recover --primary new") {
			t.Errorf("the alerts are %+v, expected the first to name the override", alerts)
		}
	}
}

func TestOverrideOfAnEmptyLogKeepsAWorkingPrimary(t *testing.T) {
	for _, electionDuration := range []time.Duration{0, time.Second} {
		s := newSimulation(t, 1)
		s.runSteps("seed", "cancel")
		s.eraseLog()
		s.source.startElection(s.now.Add(electionDuration))
		s.views = Observation{}
		s.state, _ = s.state.Apply(Entry{
			Submission: &Submission{
				ID: "a", Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: ActionRecover, Primary: "new"},
			},
		})
		s.expectOutcome("a", OutcomeRefused, "cluster old is a working primary")
	}
}

func TestPlanWithAReplacedSourceDoesNotUndoACancel(t *testing.T) {
	for _, isLogRestored := range []bool{false, true} {
		s := newSimulation(t, 1)
		planSource := func(source *fakeCluster) {
			s.source, s.plan.Sites[0].Source, s.Source, s.views = source, source.Cluster, source.Cluster, Observation{}
			s.replaceLeader()
		}
		s.runSteps("run")
		backup, replaced, spare := s.state, s.source, s.newSpareCluster()
		spare.Name, spare.Version = replaced.Name, replaced.Version
		planSource(spare)
		s.runSteps("resume")
		s.runUntil("the spare is reattached", func() bool {
			return spare.control.Configuration.Mode == replication.ModeSync
		})
		s.runSteps("cancel")
		planSource(replaced)
		if isLogRestored {
			s.restoreLog(backup)
		}
		s.submitStep("resume")
		s.runFor(time.Minute)
		s.expectTransitions("attach promote detach reattach rollback retire")
	}
}

func TestRecordWithoutAKeyspaceTakesThatOfItsSeed(t *testing.T) {
	s := newSimulation(t, 1)
	initial := s.source.control
	s.plan.AsyncReverseMirror = true
	s.runSteps("run")
	// Release v0.1.0 recorded no keyspace, and made an emptied source a primary, which gets a new id.
	record := s.getRecord()
	record.Keyspace, initial.Link.Keyspace = 0, 8
	s.source.control = initial
	s.pollNodes(s.now, 0, true)
	if keyspace := newObservedSite(s.Site, s.plan.Settings, record, s.views).getKeyspace(); keyspace != 7 {
		t.Errorf("the keyspace is %d, expected the target's, 7", keyspace)
	}
}

func TestSiteWithoutARecordIgnoresTheKeyspaceOfAFencedBackup(t *testing.T) {
	s := newSimulation(t, 1)
	initial := s.source.control.Configuration
	s.runSteps("run --retire")
	keyspace := s.target.control.Link.Keyspace
	s.source.instance++ // The link names the instance that followed a loss of the source's disks.
	s.source.control.Configuration, s.source.control.Link, s.views = initial, replication.Link{Keyspace: keyspace + 1},
		Observation{}
	s.pollNodes(s.now, 0, true)
	if status := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}); status.WritesBlocked != "" ||
		!status.IsRetired {
		t.Errorf("status has WritesBlocked %q and IsRetired %t, expected a working, retired site", status.WritesBlocked,
			status.IsRetired)
	}

	// Another instance with a link of its own may be the source of another site.
	s.source.control.Link.SeedID = 1
	s.pollNodes(s.now, 0, true)
	if !newObservedSite(s.Site, s.plan.Settings, Record{}, s.views).isTargetForeign() {
		t.Error("the target of another source counts as this site's, expected it to be foreign")
	}
}
