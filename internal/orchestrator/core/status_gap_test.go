package core

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestStatusGapKeepsTheClientGate(t *testing.T) {
	s := newSimulation(t, 1)
	s.plan.Sites[0].Groups = []string{"routing", "billing"}
	s.runSteps("seed")
	s.source.hidden = true
	s.runFor(time.Second)
	s.source.hidden = false
	id := s.submitStep("run")
	s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	s.groupSizes["routing"] = 0
	s.expectOutcome(id, OutcomeInterrupted, "responsive clients fell from 20 to 0")
}

func TestStatusGapDropsNoFailedRequest(t *testing.T) {
	for gap, expectedRate := range map[time.Duration]float64{time.Second: 500, 20 * time.Second: 50} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.runFor(5 * time.Second)
		s.target.hidden = true
		s.runFor(gap)
		s.target.hidden, s.target.failedCount = false, 200 // Each of five nodes reports it.
		s.runFor(time.Second)
		rate := s.machines[s.Name].rates.computeRates(recentSampleCount).ErrorsPerSecond
		if rate < 0.9*expectedRate || rate > 1.1*expectedRate {
			t.Errorf("after a gap of %s the rate is %.0f/s, expected about %.0f/s", gap, rate, expectedRate)
		}
	}
}

func TestStatusGapKeepsThePaceOfARollback(t *testing.T) {
	for name, gapOffset := range map[string]time.Duration{"before the count": -time.Second, "after it": time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("seed", "move billing")
			s.target.hidden = gapOffset < 0
			s.runFor(max(0, -gapOffset))
			id := s.submitStep("rollback billing")
			s.runFor(max(0, gapOffset))
			s.target.hidden = true
			s.runFor(time.Second)
			if route := s.getRoute("billing"); route.Home != s.target.Name ||
				route.Admitted == replication.FullAdmission {
				t.Errorf("the route is %+v after the gap, expected a partial admission", route)
			}
			s.target.hidden = false
			s.expectOutcome(id, OutcomeDone)
		})
	}
}

func TestRollbackCompletesWithoutTheTargetsStatuses(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move billing")
	s.target.hidden = true
	s.runFor(time.Second)
	s.runSteps("rollback billing")
	s.expectHome("billing", s.source.Name)
}

func TestAdapterReportsRaiseAlerts(t *testing.T) {
	for expected, report := range map[AlertKind]replication.AdapterStatus{
		AlertDatabaseFull: {HasSpaceAlarm: true},
		// The standby has the alarm too.
		AlertDatabaseNearlyFull: {HasSpaceAlarm: true},
		AlertGatewayDown:        {GatewayProblem: `gateway "first" does not reach cluster new`},
	} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.source.modifyStatus = func(status *replication.Status) { status.Adapter = report }
		s.target.modifyStatus = s.source.modifyStatus
		s.runFor(time.Second)
		alerts := s.describeSite().Alerts
		if !slices.ContainsFunc(alerts, func(alert Alert) bool { return alert.Kind == expected }) {
			t.Errorf("the report %+v raised %+v, expected %s", report, alerts, expected)
		}
	}
}

func TestBaselineCountsStatusesThatArriveAfterTheLatestSample(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	s.source.hidden = true
	s.runFor(time.Second)
	s.replaceLeader()
	s.runFor(2 * time.Second)
	s.source.hidden = false
	s.pollNodes(s.now, 0, true)
	machine := s.machines[s.Name]
	present := machine.beginTick(Input{Now: machine.lastTick, State: s.state, Observation: s.views})
	if count := present.countSteadyClients("routing"); count != 20 {
		t.Errorf("the baseline has %d clients, expected 20", count)
	}
}
