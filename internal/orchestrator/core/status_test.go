package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (s *simulation) getOrchestratorView() OrchestratorView {
	view := OrchestratorView{HasLeader: true}
	if site, found := s.state.Sites[s.Name]; found {
		view.Orchestration = site.DescribeOrchestration(s.progress)
	}
	return view
}

func (s *simulation) describeSite() SiteStatus {
	s.runFor(100 * time.Millisecond)
	return DescribeSite(s.Site, s.plan.Settings, s.views, s.getOrchestratorView())
}

func TestSuggestedCommandsCompleteTheMigration(t *testing.T) {
	s := newSimulation(t, 1)
	for _, expected := range []string{"seed", "move billing", "move routing", "promote", "retire"} {
		status := s.describeSite()
		if status.Next != "cutover "+expected || status.WritesBlocked != "" || status.RollbackBlocked != "" {
			t.Fatalf("status is %+v, expected next command %q", status, expected)
		}
		s.runSteps(expected)
	}
	status := s.describeSite()
	if status.Next != "" || status.Primary != "new" || status.RollbackBlocked == "" ||
		status.Groups[0].TargetClientCount != 10_000 {
		t.Fatalf("status after retire is %+v", status)
	}
}

func TestStatusWithoutOrchestratorOrClusters(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.state, s.target.down = State{}, true
	s.runFor(2 * time.Second)
	status := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{})
	if status.Mode != Unknown || status.Epoch != 3 || !strings.Contains(status.WritesBlocked, "0 of 5") ||
		status.Rollback != RollbackUnavailable || status.Groups[0].Home != "new" {
		t.Errorf("status without the target is %+v", status)
	}
	s.source.down = true
	s.runFor(2 * time.Second)
	status = DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{})
	if status.Primary != "" || status.Mode != "unknown" || len(status.Source.Problems) != 5 ||
		status.RollbackBlocked == "" {
		t.Errorf("status without both clusters is %+v", status)
	}
}

func TestDryRunReportsWhatWouldMove(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move routing")
	s.target.deadNodeCount = 1
	s.runFor(time.Second)
	report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionRun, Retire: true})
	for _, expected := range []string{
		"10000 clients, 100000 watches, 60 leases", "{node warning 127.0.0.1:1015 does not answer}",
		"{seed already done}",
		"{move billing move 10000 clients with 100000 watches", "{move routing already done}",
		"{retire drop cluster old",
	} {
		if text := fmt.Sprint(report); !strings.Contains(text, expected) || report.HasFailed() {
			t.Errorf("report is %s, expected it to pass with %q", text, expected)
		}
	}
}

func TestPreflightPassesNoCheckWithoutAnAnswer(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.down, s.target.down = true, true
	s.runFor(time.Second)
	report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight})
	if text := fmt.Sprint(report); strings.Contains(text, " ok ") || !report.HasFailed() {
		t.Errorf("report is %s, expected only failed checks", text)
	}
	s.source.down = false
	s.runFor(time.Second)
	report = RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight})
	if text, expected := fmt.Sprint(report), "{identity ok 5 of 10 nodes answered"; !strings.Contains(text, expected) {
		t.Errorf("report is %s, expected %q", text, expected)
	}
}

func TestStatusShowsADetachWhoseTargetIsDown(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.source.down = true
	s.runFor(3 * time.Second)
	s.expectTransitions("attach promote detach")
	s.source.down, s.target.down = false, true
	s.runFor(time.Second)
	status := s.describeSite()
	if status.Epoch != 4 || status.Mode != "async" || status.Link != "unknown" || status.RollbackBlocked == "" ||
		status.WritesBlocked == "" {
		t.Errorf("status is %+v, expected the decided epoch 4 without a rollback", status)
	}
	s.expectOutcome(s.submitStep("rollback all"), OutcomeRefused, status.RollbackBlocked)
}

func TestStatusOfAMirrorThatNobodyReports(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"dead bridges":           func(s *simulation) { s.linkDown = true },
		"standby without quorum": func(s *simulation) { s.target.deadNodeCount = 3 },
		"primary without quorum": func(s *simulation) { s.source.deadNodeCount = 3 },
	} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		if status := s.describeSite(); status.Link != "following" || status.Lag == nil || len(status.Alerts) > 0 {
			t.Fatalf("status is %+v, expected a following mirror", status)
		}
		inject(s)
		s.runFor(2 * time.Second)
		status := s.describeSite()
		if status.Link != Unknown || status.IsMirroring || status.Lag != nil || status.LagRevisions != nil ||
			len(status.Alerts) != 1 || status.Alerts[0].Kind != AlertMirrorUnknown {
			t.Errorf("%s: status is %+v, expected an unknown mirror and its alert", name, status)
		}
	}
}

func TestRollbackIsUnavailableWithoutAnOrchestratorLeader(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	view := s.getOrchestratorView()
	view.HasLeader = false
	if status := DescribeSite(s.Site, s.plan.Settings, s.views, view); status.Mode != "sync" ||
		status.Rollback != RollbackUnavailable {
		t.Errorf("status is %+v, expected sync mode without a rollback", status)
	}
	s.source.down = true
	s.runFor(2 * time.Second)
	s.source.down, s.target.down = false, true
	s.runFor(time.Second)
	if status := DescribeSite(s.Site, s.plan.Settings, s.views, view); status.Mode != Unknown || status.Primary != "" {
		t.Errorf("status is %+v, expected an unknown mode, because the view predates the detach", status)
	}
}

func TestStatusPredictsTheOutcomeOfARollback(t *testing.T) {
	testsupport.SkipIfShort(t)
	faults := map[string]func(*simulation){
		"none":          func(*simulation) {},
		"source down":   func(s *simulation) { s.source.down = true },
		"target down":   func(s *simulation) { s.target.down = true },
		"source hidden": func(s *simulation) { s.source.hidden = true },
		"target hidden": func(s *simulation) { s.target.hidden = true },
		"link down":     func(s *simulation) { s.linkDown = true },
		"all repaired": func(s *simulation) {
			s.source.down, s.target.down, s.source.hidden, s.target.hidden, s.linkDown = false, false, false, false,
				false
		},
		"source repaired": func(s *simulation) { s.source.down, s.source.hidden = false, false },
		"log erased":      func(s *simulation) { s.eraseLog() },
	}
	counts := map[RollbackState]int{}
	for _, steps := range [][]string{
		{"preflight"}, {"seed", "move billing"}, {"seed", "promote"}, {"run"}, {"run --retire"},
	} {
		for _, firstName := range []string{"source down", "target down", "target hidden", "link down"} {
			for secondName, second := range faults {
				s := newSimulation(t, 1)
				s.runSteps(steps...)
				for _, inject := range []func(*simulation){faults[firstName], second} {
					inject(s)
					s.runFor(4 * time.Second)
				}
				status := s.describeSite()
				progress := s.waitForOutcome(s.Name, s.submitStep("rollback all"))
				counts[status.Rollback]++
				if (status.Rollback == RollbackUnavailable) != (progress.Outcome != OutcomeDone) {
					t.Errorf("%v, %s, %s: status says %s (%s), and the rollback is %s: %s",
						steps, firstName, secondName, status.Rollback, status.RollbackBlocked, progress.Outcome,
						progress.Message)
				}
			}
		}
	}
	if counts[RollbackAvailable] == 0 || counts[RollbackUnavailable] == 0 {
		t.Errorf("the states are %v, expected both available and unavailable ones", counts)
	}
}

func TestSuggestedCommandsQuoteNames(t *testing.T) {
	for group, expected := range map[string]string{
		"a$(echo RAN)": `cutover move --site 'eu west' 'a$(echo RAN)'`,
		"cutover seed": `cutover move --site 'eu west' 'cutover seed'`,
		"--json":       `cutover move --site 'eu west' -- --json`,
	} {
		s := newSimulation(t, 1)
		s.groupSizes[group] = 1
		s.runSteps("run")
		status := s.describeSite()
		status.Name = "eu west"
		status.AddSiteFlag()
		if status.Next != expected {
			t.Errorf("the next command is %q, expected %q", status.Next, expected)
		}
	}
}

func TestStatusAlertsToTheDatabaseSize(t *testing.T) {
	for databaseBytes, expected := range map[int64][]AlertKind{
		850: nil, 851: {AlertDatabaseNearlyFull}, 1000: {AlertDatabaseFull},
	} {
		s := newSimulation(t, 1)
		s.source.modifyStatus = func(status *replication.Status) {
			status.DatabaseBytes, status.MaxDatabaseBytes = databaseBytes, 2000
			if status.Node == "n3" {
				status.MaxDatabaseBytes = 1000
			}
		}
		var kinds []AlertKind
		for _, alert := range s.describeSite().Alerts {
			kinds = append(kinds, alert.Kind)
		}
		if !slices.Equal(kinds, expected) {
			t.Errorf("at %d of 1000 bytes the alerts are %v, expected %v", databaseBytes, kinds, expected)
		}
	}
}

func TestEachSuggestedCommandGetsTheSiteFlag(t *testing.T) {
	next := "cutover " + Step{Action: ActionRecover, Primary: "a b"}.String() + ", which loses writes; or " +
		commandStatus
	if actual, expected := addSiteFlag(next, "eu"),
		"cutover recover --site eu --primary 'a b', which loses writes; or cutover status --site eu --watch"; actual !=
		expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestStatusRepeatsAMoveThatLeftAClientOnTheSource(t *testing.T) {
	s := newSimulation(t, 1)
	s.stuckCounts["billing"] = 1
	s.expectOutcome(s.submitStep("run"), OutcomeInterrupted, "still on cluster old")
	if next, expected := s.describeSite().Next, "cutover move billing"; next != expected {
		t.Errorf("next is %q, expected %q", next, expected)
	}
}
