package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStatusNamesTheOverrideForALostAsyncPrimary(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.down = true
	s.runFor(2 * time.Second)
	if next := s.describeSite().Next; !strings.HasPrefix(next, "bring back cluster old") ||
		!strings.Contains(next, "cutover recover --primary new") {
		t.Errorf("next is %q, expected the repair and then the override", next)
	}
}

func TestStatusShowsThePhaseOfARestartedCluster(t *testing.T) {
	for expected, modifyStatus := range map[string]func(*replication.Status){
		"unproven": func(status *replication.Status) { status.Control.Restart.ID = 1 },
		"recovering": func(status *replication.Status) {
			status.Recovering, status.Control = true, replication.Control{}
		},
	} {
		s := newSimulation(t, 1)
		s.source.modifyStatus = modifyStatus
		if actual := s.describeSite().Source.Phase; actual != expected {
			t.Errorf("the phase is %q, expected %q", actual, expected)
		}
	}
}

func TestRestoredLogDoesNotReconcileALaterMigration(t *testing.T) {
	for name, later := range map[string]replication.Configuration{
		"seeding a third cluster": {Epoch: 5, Primary: "new", Mode: replication.ModeAsync},
		"following that cluster":  {Epoch: 6, Primary: "third", Mode: replication.ModeSync},
	} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		backup := s.state
		s.runSteps("retire")
		s.target.modifyStatus = func(status *replication.Status) {
			status.Control.Configuration = later
			status.Control.Link.State, status.Control.Link.Members = replication.LinkFollowing,
				[]replication.Member{{Name: "new"}, {Name: "third"}}
		}
		s.runFor(time.Second)
		s.state = backup.applyRestart(false)
		s.replaceLeader()
		s.runFor(5 * time.Second)
		if record := s.getRecord(); record.Transition != backup.Sites[s.Name].Record.Transition ||
			!record.IsUnverified {
			t.Errorf("%s: the record is %+v, expected it to stay unproven and unchanged", name, record)
		}
		if alerts := s.describeSite().Alerts; len(alerts) == 0 ||
			!strings.Contains(alerts[0].Message, "later migration") {
			t.Errorf("%s: the alerts are %+v, expected the first to name the later migration", name, alerts)
		}
	}
}

func TestRetiredSiteDoesNotFenceThePrimaryOfALaterMigration(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run", "retire")
	// The site has migrated back to its first cluster, under another plan.
	s.source.modifyStatus = func(status *replication.Status) {
		status.Control.Configuration = replication.Configuration{Epoch: 7, Primary: "old"}
	}
	s.runFor(time.Second)
	output := NewMachine(s.Name, s.state.Term).Tick(Input{Now: s.now, State: s.state, Observation: s.views})
	for _, command := range output.Commands {
		t.Errorf("the orchestrator sends %+v, expected no command", command.Execute)
	}
}

func TestAlertsLeadAWipedOrchestratorPastALostSyncCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run")
	s.eraseLog()
	s.source.down = true
	for _, expected := range []string{"cutover resume", "cutover recover --primary new"} {
		s.runFor(2 * time.Second)
		if alerts := s.describeSite().Alerts; len(alerts) == 0 || !strings.Contains(alerts[0].Next, expected) {
			t.Errorf("the alerts are %+v, expected the first to name %q", alerts, expected)
		}
		s.submitStep("resume")
	}
}

func TestPreflightWarnsThatASeedErasesAnEarlierCopy(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "cancel")
	s.runFor(time.Second)
	if report := fmt.Sprint(RunPreflight(s.Site, s.plan.Settings, s.views,
		Step{Action: ActionPreflight})); !strings.Contains(report, "warning a seed erases") {
		t.Errorf("report is %s, expected a warning about the target's copy", report)
	}
}
