package core

import (
	"fmt"
	"strings"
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

func TestRetireWaitsForStreamsToLeaveOnce(t *testing.T) {
	const oldClientAge = 1000 * time.Second
	for _, test := range []struct {
		name string
		// changeReport edits a node's report of two clients. The first started 0.1 s after the retire.
		changeReport func(node *hostClients, hostIndex int, elapsed time.Duration)
		expected     Outcome
	}{
		{"each host is without a stream at another time", func(node *hostClients, hostIndex int, elapsed time.Duration) {
			node.HasStream = int(elapsed/time.Second) != 3+hostIndex
		}, OutcomeDone},
		{"stream of the new client", func(node *hostClients, _ int, _ time.Duration) { node.StreamDialAge = node.Connections[0].Age }, OutcomeRefused},
		{"stream of the new client that leaves", func(node *hostClients, _ int, elapsed time.Duration) {
			node.HasStream, node.StreamDialAge = elapsed < 8*time.Second, node.Connections[0].Age
		}, OutcomeDone},
		{"first stream of the new client after its host has passed", func(node *hostClients, hostIndex int, elapsed time.Duration) {
			if node.HasStream = elapsed < 5*time.Second; hostIndex == 0 {
				node.HasStream, node.StreamDialAge = elapsed > 2*time.Second, node.Connections[0].Age
			}
		}, OutcomeRefused},
		{"returning stream that leaves", func(node *hostClients, _ int, elapsed time.Duration) {
			node.HasStream, node.ReturningCount = elapsed < 5*time.Second, 1
		}, OutcomeDone},
		{"returning stream on a host that has passed", func(node *hostClients, hostIndex int, elapsed time.Duration) {
			if node.HasStream = elapsed < 5*time.Second; hostIndex == 0 {
				node.HasStream, node.ReturningCount = elapsed > 3*time.Second, 1
			}
		}, OutcomeRefused},
		{"stream of the old client", func(*hostClients, int, time.Duration) {}, OutcomeRefused},
		{"node of an earlier release", func(node *hostClients, _ int, _ time.Duration) { node.StreamDialAge = 0 }, OutcomeRefused},
		{"stream that every other status hides", func(node *hostClients, _ int, elapsed time.Duration) {
			node.HasStream = elapsed/(100*time.Millisecond)%2 == 0 || elapsed > 5*time.Second
		}, OutcomeRefused},
		{"old client that replaces a broken connection", func(node *hostClients, _ int, elapsed time.Duration) {
			if redialAge := elapsed - 5*time.Second; redialAge > 0 {
				node.StreamDialAge, node.Connections[1].Age = redialAge, redialAge
			}
		}, OutcomeRefused},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			start := s.now
			listHosts := func() (hosts []hostClients) {
				for index := range 3 {
					clients := newClients(0, oldClientAge/time.Second)
					clients.Host, clients.Connections[0].Age = fmt.Sprint("host-", index), max(0, s.now.Sub(start)-100*time.Millisecond)
					hosts = append(hosts, clients)
				}
				return hosts
			}
			s.source.modifyStatus = func(status *replication.Status) {
				if status.Control.Configuration.Mode == replication.ModeStandalone {
					return
				}
				s.views[RoleGateway], status.UnmanagedHosts = []NodeView{{Status: &replication.Status{UnmanagedHosts: listHosts()}}}, listHosts()
				for index := range status.UnmanagedHosts {
					node := &status.UnmanagedHosts[index]
					node.HasStream, node.StreamDialAge = true, oldClientAge
					test.changeReport(node, index, s.now.Sub(start))
				}
			}
			if id := s.submitStep("retire"); test.expected == OutcomeRefused {
				s.expectOutcome(id, OutcomeRefused, "stream has not left the source")
			} else {
				s.expectOutcome(id, test.expected)
			}
		})
	}
}

func TestRetireEndsWhileClientsKeepStartingOnNewHosts(t *testing.T) {
	for startInterval, maxDuration := range map[time.Duration]time.Duration{2 * time.Second: 2 * streamMoveTimeout, 200 * time.Millisecond: streamMoveTimeout / 2} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		start := s.now
		s.source.modifyStatus = func(status *replication.Status) {
			if status.Control.Configuration.Mode == replication.ModeStandalone {
				return
			}
			// A client starts each startInterval, and its stream leaves the source after 4 s.
			var hosts []hostClients
			for age := s.now.Sub(start); age > 0; age -= startInterval {
				clients := newClients(0)
				clients.Host, clients.Connections[0].Age = fmt.Sprint("host-", len(hosts)), age
				clients.HasStream, clients.StreamDialAge = age < 4*time.Second, age
				hosts = append(hosts, clients)
			}
			s.views[RoleGateway], status.UnmanagedHosts = []NodeView{{Status: &replication.Status{UnmanagedHosts: hosts}}}, hosts
		}
		s.expectOutcome(s.submitStep("retire"), OutcomeDone)
		// These clients never close their connections, for which the step then waits.
		if duration := s.now.Sub(start) - etcdCloseTimeout; duration > maxDuration {
			t.Errorf("with a start each %s the retire took %s, expected at most %s", startInterval, duration, maxDuration)
		}
	}
}

func TestChanceReturnOfANewClientDoesNotBlockRetireUnderChurn(t *testing.T) {
	for _, test := range []struct {
		name                                string
		listedNodeCount, returningNodeCount int
		isOwnerOld                          bool
		expected                            Outcome
	}{
		{"one of three nodes", 3, 1, false, OutcomeDone},
		{"two of three nodes", 3, 2, false, OutcomeRefused},
		{"only node of the client", 1, 1, false, OutcomeRefused},
		{"client that is older than the retire", 3, 1, true, OutcomeRefused},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.runSteps("run")
			start, nodeIndexes := s.now, map[string]int{}
			listHosts := func() (hosts []hostClients) {
				for index := range minChurnHostCount {
					clients := newClients(0, 1000)
					clients.Host, clients.Connections[0].Age = fmt.Sprint("host-", index), max(0, s.now.Sub(start)-300*time.Millisecond)
					hosts = append(hosts, clients)
				}
				return hosts
			}
			s.source.modifyStatus = func(status *replication.Status) {
				if status.Control.Configuration.Mode == replication.ModeStandalone {
					return
				}
				if _, found := nodeIndexes[status.Node]; !found {
					nodeIndexes[status.Node] = len(nodeIndexes)
				}
				hosts, elapsed, nodeIndex := listHosts(), s.now.Sub(start), nodeIndexes[status.Node]
				s.views[RoleGateway], status.UnmanagedHosts = []NodeView{{Status: &replication.Status{UnmanagedHosts: listHosts()}}}, hosts
				// This host delays the decision until the other's stream has returned.
				hosts[1].HasStream = elapsed < 5*time.Second
				if node := &hosts[0]; nodeIndex >= test.listedNodeCount {
					node.ConnectionCount, node.Connections = 1, node.Connections[1:]
				} else if nodeIndex < test.returningNodeCount && elapsed > 3*time.Second {
					if node.HasStream, node.ReturningCount, node.StreamDialAge = true, 1, node.Connections[0].Age; test.isOwnerOld {
						node.StreamDialAge = node.Connections[1].Age
					}
				}
			}
			if id := s.submitStep("retire"); test.expected == OutcomeRefused {
				s.expectOutcome(id, OutcomeRefused, "stream has not left the source")
			} else {
				s.expectOutcome(id, test.expected)
			}
		})
	}
}

func TestRetireWaitsWhileStreamsKeepLeaving(t *testing.T) {
	for _, test := range []struct {
		// moveSeconds tells when each host's stream leaves the source.
		moveSeconds []time.Duration
		expected    Outcome
	}{
		{[]time.Duration{8, 16}, OutcomeDone},
		{[]time.Duration{0, 16}, OutcomeRefused},
		{[]time.Duration{8, 16, 24}, OutcomeRefused},
	} {
		s := newSimulation(t, 1)
		s.runSteps("run")
		start := s.now
		s.source.modifyStatus = func(status *replication.Status) {
			if status.Control.Configuration.Mode == replication.ModeStandalone {
				return
			}
			var hosts []hostClients
			for index, seconds := range test.moveSeconds {
				clients := newClients(0, 1000)
				clients.Host, clients.HasStream = fmt.Sprint("host-", index), s.now.Sub(start) < seconds*time.Second
				hosts = append(hosts, clients)
			}
			s.views[RoleGateway], status.UnmanagedHosts = []NodeView{{Status: &replication.Status{UnmanagedHosts: hosts}}}, hosts
		}
		id := s.submitStep("retire")
		s.runUntil("the step reports its longest wait", func() bool { return strings.Contains(s.progress.Message, "waiting up to 20s") })
		s.expectOutcome(id, test.expected)
	}
}
