package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueSourceWaitsForTheMajorityOfAnEmptyTarget(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("resume")
	s.runFor(10 * time.Second)
	s.source.restartQuorum(len(s.source.log))
	s.target.deadNodeCount, s.views = 3, Observation{}
	s.target.modifyStatus = func(status *replication.Status) {
		status.Recovering, status.IsLeader, status.Leader, status.WasVacantAtStart = true, false, "", true
	}
	s.restoreLog(s.state)
	s.runFor(time.Minute)
	isWaiting := !s.source.control.IsUsable()
	s.target.deadNodeCount = 2
	s.runUntil("the source resumes", s.source.control.IsUsable)
	testsupport.ExpectFailure(t, "bug-unused-target-blocks-source", isWaiting,
		"the source served nothing while 3 of the empty target's 5 nodes were down")
}

func TestKnownIssueRefusedStepReplacesTheGatewaysInLogFormat3(t *testing.T) {
	s := newSimulation(t, 1)
	s.keepsPlan = true
	s.runSteps("run --retire")
	s.changePlan("stopped")
	submission := s.newSubmission("rollback all")
	s.state, _ = s.state.Apply(Entry{Submission: &submission}) // Format 3 has no DefersPlan.
	s.expectOutcome(submission.ID, OutcomeRefused, "nothing changed")
	s.runFor(time.Second)
	gateways := s.target.control.Topology.Gateways
	testsupport.ExpectFailure(t, "bug-refused-step-replaces-gateways",
		slices.ContainsFunc(gateways, func(server replication.Server) bool { return server.Name == "stopped" }),
		"the target stores the gateways %v of the refused plan", gateways)
}

func TestKnownIssueRetiredNodeWithoutATopologyGetsNone(t *testing.T) {
	isTopologySent := func(storedVersion uint64) bool {
		s := newForwardingSimulation(t, func(*replication.Status) {})
		s.runSteps("run --retire")
		s.source.deadNodeCount = 3
		s.source.modifyStatus = func(status *replication.Status) {
			status.Forwarding = &replication.Forwarding{TopologyVersion: storedVersion}
		}
		s.commands = nil
		s.runFor(time.Minute)
		return slices.ContainsFunc(s.commands, func(command Command) bool {
			return command.Execute != nil && command.Execute.ForwardingTopology != nil
		})
	}
	if !isTopologySent(1) {
		t.Fatal("a retired node with an outdated topology was sent no new one")
	}
	testsupport.ExpectFailure(t, "bug-refused-plan-strands-retired-node", !isTopologySent(0),
		"a retired node without a quorum and a topology learns of no gateway")
}

func TestKnownIssueStatusOfARestoredTargetIsBlockedWithoutTheSource(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.down = true
	s.target.loadBackup(replication.Link{Keyspace: 8})
	s.runFor(time.Second)
	s.checkWrites()
	reason := DescribeSite(s.Site, s.plan.Settings, s.views, OrchestratorView{}).WritesBlocked
	testsupport.ExpectFailure(t, "bug-restore-at-new-addresses", reason != "",
		"the target acknowledges writes, which the status calls blocked: %s", reason)
}

func TestKnownIssueRevertedOrchestratorForgetsAPause(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	snapshot := s.state
	s.source.hidden, s.target.hidden = true, true // No cluster stores the pause.
	s.runSteps("pause")
	s.restoreLog(snapshot) // A volume snapshot keeps the files' identities, so it is not detected as a copy.
	s.source.hidden, s.target.hidden = false, false
	s.runFor(5 * time.Second)
	progress := s.waitForOutcome(s.Name, s.submitStep("promote"))
	testsupport.ExpectFailure(t, "bug-unstored-pause-is-lost", progress.Outcome == OutcomeDone,
		"the paused site was promoted without a resume")
}

func TestKnownIssueLateExpiriesFailTheBakeOfTheNextGroup(t *testing.T) {
	s := newSimulation(t, 1)
	id := s.startStrictRun("run")
	s.runUntil("billing has moved", func() bool { return s.getRoute("billing").Home == s.target.Name })
	// The move has ended the renewals of a lease of billing, whose TTL exceeds bake_time.
	s.runFor(*s.plan.BakeTime + 5*time.Second)
	s.source.expiredLeaseCount++
	progress := s.waitForOutcome(s.Name, id)
	testsupport.ExpectFailure(t, "known-issue-tests",
		strings.Contains(progress.Message, "max_lease_expiry_rate") && s.getRoute("billing").Home == s.target.Name &&
			s.getRoute("routing").Home == s.source.Name, "routing was moved back instead of billing: %s",
		progress.Message)
}
