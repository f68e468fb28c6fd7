package core

import (
	"syscall"
	"testing"
	"time"
)

func TestRetireIsRefusedWhileTheSourceIsPartitioned(t *testing.T) {
	s := startWithClientsOnLastNode(t, "run")
	s.source.hidden, s.linkDown = true, true
	s.runFor(time.Minute)
	s.connectSourceClient()
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "cannot be counted", s.Source.Endpoints[0],
		"--abandon-source")
	s.runSteps("retire --abandon-source")
}

func TestRetireIsRefusedWhileAFirewallRejectsConnectionsToTheSource(t *testing.T) {
	s := startWithClientsOnLastNode(t, "run")
	s.source.hidden, s.source.pollErr, s.linkDown = true, syscall.ECONNREFUSED, true
	s.runFor(time.Minute)
	s.connectSourceClient()
	s.expectOutcome(s.submitStep("retire"), OutcomeRefused, "cannot be counted", s.Source.Endpoints[0],
		"--abandon-source")
	s.runSteps("retire --abandon-source")
}

func TestAbandonSourceKeepsTheGateForCountedClients(t *testing.T) {
	s := startWithClientsOnLastNode(t, "run")
	s.connectSourceClient()
	s.expectOutcome(s.submitStep("retire --abandon-source"), OutcomeRefused, `1 of group "routing"`)
}
