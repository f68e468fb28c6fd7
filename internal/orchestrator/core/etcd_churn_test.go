package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestRetireUnderClientChurn(t *testing.T) {
	const hostCount, skew = 20, 100 * time.Millisecond
	for _, test := range []struct {
		name string
		// isDependent reports whether the host "forgotten" has a client without a gateway.
		isDependent func(elapsed time.Duration) bool
		expected    Outcome
	}{
		{"no forgotten client", func(time.Duration) bool { return false }, OutcomeDone},
		{"connected", func(time.Duration) bool { return true }, OutcomeRefused},
		{"connects during the first hold", func(elapsed time.Duration) bool { return elapsed > 400*time.Millisecond }, OutcomeRefused},
		{"connects after its host has passed", func(elapsed time.Duration) bool { return elapsed > 700*time.Millisecond }, OutcomeRefused},
		{"hidden by every other status for 5 s", func(elapsed time.Duration) bool { return elapsed/skew%2 == 0 || elapsed > 5*time.Second }, OutcomeRefused},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			start := s.now
			s.source.modifyStatus = func(status *replication.Status) {
				if status.Control.Configuration.Mode == replication.ModeStandalone {
					return
				}
				// At any time one host, each in turn, has a new client that only the source has reported.
				elapsed, clients := s.now.Sub(start), newClients(0)
				clients.Host = fmt.Sprint("host-", int(elapsed/skew)%hostCount)
				status.UnmanagedHosts = []hostClients{clients}
				// This host delays the decision until the others have long passed.
				if clients.Host = "slow"; elapsed < time.Second {
					status.UnmanagedHosts = append(status.UnmanagedHosts, clients)
				}
				if clients.Host = "forgotten"; test.isDependent(elapsed) {
					status.UnmanagedHosts = append(status.UnmanagedHosts, clients)
				}
			}
			if id := s.submitStep("retire"); test.expected == OutcomeRefused {
				s.expectOutcome(id, OutcomeRefused, "no connection to a gateway")
			} else {
				s.expectOutcome(id, test.expected)
			}
		})
	}
}
