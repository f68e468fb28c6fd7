package consensus

import (
	"strings"
	"testing"
	"time"
)

// See journal/bug-old-copies-lose-writes.md.
func TestKnownIssueOldCopiesLoseACommittedEntry(t *testing.T) {
	// Only a, b and x hold an entry. Nodes b and x restart, and a is unreachable until the others have had an election.
	runScript := func(oldCopyCount int) (violation string) {
		return findViolation(func() {
			m := newModel(5, 0, ruleNone)
			m.commitTimes = map[string]uint64{}
			n := scriptNodes{m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3], m.nodes[4]}
			m.elect(n.a, m.nodes...)
			backups := []modelDisk{n.b.copyDisk(), n.x.copyDisk()}
			m.runGroup(n.a, n.b, n.x)
			m.network = nil
			for index, node := range []*modelNode{n.b, n.x} {
				contents := node.copyDisk()
				if index < oldCopyCount {
					contents = backups[index]
				}
				m.boot(node, contents)
			}
			for range 10 {
				m.runGroup(m.nodes[1:]...)
			}
			m.heal()
		})
	}
	if violation := runScript(1); violation != "" {
		t.Fatalf("with one old copy: %s", violation)
	}
	violation := runScript(2)
	if !strings.Contains(violation, "another applied") {
		t.Fatalf("the violation is %q, expected the known issue that two old copies replace a committed entry", violation)
	}
	t.Skipf("expected failure: %s", violation)
}

// See journal/bug-overload-adds-dials-and-elections.md.
func TestKnownIssueOverloadedLeaderCausesAnElection(t *testing.T) {
	const overloadDelay = 500 * time.Millisecond
	mustResign := func(followerDelay time.Duration) bool {
		table := newDelayTable(3)
		table.delays[2], table.delays[3] = followerDelay, followerDelay
		for range minTenureTicks + outlierTicks {
			table.tick(1, overloadDelay, overloadDelay, func(nodeID) bool { return true })
		}
		return table.mustResign()
	}
	if mustResign(overloadDelay) {
		t.Fatal("the leader resigns although all nodes have the same delay")
	}
	if !mustResign(overloadDelay / 5) {
		t.Fatal("the leader stays, expected the known issue that it hands over")
	}
	t.Skip("expected failure: an uneven overload causes an election")
}
