package core

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// stallDisks stops the commits of cluster until resume is called. If isIdle is true, the cluster begins a log write
// only for a command.
func (s *simulation) stallDisks(cluster *fakeCluster, role Role, isIdle bool) (resume func()) {
	writeStart, commandCount := s.now, len(s.commands)
	cluster.modifyStatus = func(status *replication.Status) {
		for _, command := range s.commands[commandCount:] {
			if isIdle && command.Cluster == role {
				writeStart, isIdle = s.now, false
			}
		}
		if !isIdle {
			status.LogWriteAge = s.now.Sub(writeStart)
		}
	}
	return func() { cluster.modifyStatus = nil }
}

func startSyncModeWithSourceClients(t *testing.T) *simulation {
	s := newSimulation(t, 1)
	s.runSteps("seed", "move routing", "promote")
	s.runFor(time.Second)
	return s
}

func TestSharedDiskStallCausesNoRecovery(t *testing.T) {
	for _, stoppedRole := range []Role{RoleSource, RoleTarget} {
		s := startSyncModeWithSourceClients(t)
		// The stall meets a change on one cluster, and the other then has nothing to write.
		resumeSource, resumeTarget := s.stallDisks(s.source, RoleSource, stoppedRole != RoleSource),
			s.stallDisks(s.target, RoleTarget, stoppedRole != RoleTarget)
		s.mirrorStalled = stoppedRole == RoleSource
		if stoppedRole == RoleTarget {
			s.target.hung, s.target.writeLatency = true, time.Minute
		}
		s.runFor(10 * time.Second)
		resumeSource()
		resumeTarget()
		s.runFor(StallTimeout / 2) // The backlog takes time too.
		s.mirrorStalled, s.target.hung, s.target.writeLatency = false, false, 0
		s.runFor(10 * time.Second)
		s.expectTransitions("attach promote")
	}
}

func TestRecoveryKeepsTheClusterThatCanCommit(t *testing.T) {
	for _, test := range []struct {
		name     string
		inject   func(*simulation)
		expected string
	}{
		{"source's disks", func(s *simulation) {
			s.stallDisks(s.source, RoleSource, false)
			s.mirrorStalled = true
		}, "detach"},
		{"target's disks", func(s *simulation) {
			s.stallDisks(s.target, RoleTarget, false)
			s.target.hung, s.target.writeLatency = true, time.Minute
		}, "forced_rollback"},
		{"all disks and the link", func(s *simulation) {
			s.stallDisks(s.source, RoleSource, false)
			s.stallDisks(s.target, RoleTarget, false)
			s.linkDown = true
		}, "forced_rollback"},
	} {
		s := startSyncModeWithSourceClients(t)
		test.inject(s)
		s.runFor(5 * time.Second)
		if transitions := strings.Join(s.listTransitions(), " "); !strings.HasPrefix(transitions,
			"attach promote "+test.expected) {
			t.Errorf("%s: transitions are %q, expected %s after the promote", test.name, transitions, test.expected)
		}
	}
}
