package consensus

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	seedCountFlag = flag.Uint64("model-seeds", 100, "number of seeds for TestModel")
	firstSeedFlag = flag.Uint64("model-first-seed", 0, "first seed for TestModel")
)

const modelStepCount = 150

func (m *model) pickNode() *modelNode { return m.nodes[m.random.IntN(len(m.nodes))] }

// pickGroup returns count distinct nodes, starting with first.
func (m *model) pickGroup(first *modelNode, count int) []*modelNode {
	group := []*modelNode{first}
	for len(group) < count {
		if node := m.pickNode(); !slices.Contains(group, node) {
			group = append(group, node)
		}
	}
	return group
}

// restart reboots node with its current disk, or with an old or an empty one if canReplaceDisk allows that.
func (m *model) restart(node *modelNode) {
	var contents modelDisk
	choice := m.random.IntN(5)
	if choice < 3 && len(node.backups) > 0 {
		contents = node.backups[len(node.backups)-1-m.random.IntN(min(len(node.backups), 2))]
	}
	if choice == 4 || !m.canReplaceDisk(node, contents) {
		contents = node.copyDisk()
	} else {
		node.configured = m.latest.voters
	}
	m.boot(node, contents)
}

// canReplaceDisk reports whether the protocol's assumptions hold if node gets contents: a quorum of complete disks, and
// at least one voter's disk for each entry that is committed, or that a leader may commit with the answers in flight.
func (m *model) canReplaceDisk(node *modelNode, contents modelDisk) bool {
	for _, voters := range append(slices.Clip(m.proposedVoters), m.latest.voters) {
		var disks []modelDisk
		completeCount := 0
		for _, id := range voters {
			remaining := m.nodes[id-1].copyDisk()
			if id == node.id {
				remaining = contents
			}
			disks = append(disks, remaining)
			if remaining.identity.IsComplete {
				completeCount++
			}
		}
		for position, entry := range node.syncedEntries {
			isHeld := slices.ContainsFunc(disks, func(remaining modelDisk) bool {
				return position < len(remaining.entries) && remaining.entries[position].GetTerm() == entry.GetTerm()
			})
			if !isHeld && (m.committed[entry.GetIndex()] == describeEntry(entry) || m.isInLeadersLog(entry)) {
				return false
			}
		}
		if completeCount < getQuorumSize(len(voters)) {
			return false
		}
	}
	return true
}

func (m *model) isInLeadersLog(entry *raftpb.Entry) bool {
	return slices.ContainsFunc(m.nodes, func(node *modelNode) bool {
		term, _ := node.storage.Term(entry.GetIndex())
		return node.isLeader() && term == entry.GetTerm()
	})
}

// takeRandomStep mostly runs small groups for a few message delays, because the
// dangerous states are quorums that are half formed when a member restarts.
func (m *model) takeRandomStep() {
	node, quorumSize := m.pickNode(), min(getQuorumSize(len(m.nodes)), len(m.nodes)-1)
	group := m.pickGroup(node, 2+m.random.IntN(quorumSize))
	switch choice := m.random.IntN(100); {
	case choice < 25:
		for range 1 + m.random.IntN(6) {
			m.exchange(group...)
		}
	case choice < 45:
		m.campaign(node, group...)
		for range m.random.IntN(9) {
			m.exchange(group...)
		}
	case choice < 60:
		for _, member := range group {
			m.advanceLeader(member)
		}
		for range m.random.IntN(5) {
			m.exchange(group...)
		}
	case choice < 72:
		m.restart(node)
		for _, peer := range m.pickGroup(node, min(quorumSize+m.random.IntN(2), len(m.nodes)-1)+1)[1:] {
			if m.random.IntN(8) > 0 {
				m.join(node, peer.id)
			}
		}
	case choice < 82:
		for _, member := range m.nodes {
			if peer := m.pickGroup(member, 2)[1]; member.replica == nil || member.replica.isBehind {
				m.join(member, peer.id)
			}
		}
	case choice < 88:
		for _, member := range group {
			member.backups = append(member.backups, member.copyDisk())
		}
	case choice < 91:
		m.completeWrites(node, 1)
	case choice < 95:
		m.dropMessagesTo(node)
	case len(m.network) > 0:
		// The message stays in flight, so it is both reordered and duplicated.
		m.deliver(m.network[m.random.IntN(len(m.network))])
	}
}

// heal checks that, without further faults, every node joins and a new entry commits.
func (m *model) heal() {
	for range 200 {
		for _, node := range m.nodes {
			if node.replica == nil || node.replica.isBehind {
				m.join(node, listOthers(node.id, len(m.nodes))...)
			}
		}
		m.reconnect()
		if !slices.ContainsFunc(m.nodes, (*modelNode).isLeader) {
			m.campaign(m.pickNode(), m.nodes...)
		}
		m.runUntilIdle(m.nodes...)
		for _, node := range m.nodes {
			data := m.advanceLeader(node)
			m.runUntilIdle(m.nodes...)
			isAnyBehind := slices.ContainsFunc(m.nodes, func(other *modelNode) bool {
				return m.latest.getPeer(other.id).Role < RoleLeaving &&
					(other.replica == nil || other.replica.isBehind || other.storage.last != node.storage.last)
			})
			if !isAnyBehind && strings.Contains(m.committed[node.storage.last.Index], `"`+data+`"`) {
				return
			}
		}
	}
	panic("the cluster made no progress after the faults ended")
}

// findViolation runs script and returns what it panicked with, or "".
func findViolation(script func()) (violation string) {
	defer func() {
		if cause := recover(); cause != nil {
			violation = fmt.Sprint(cause)
		}
	}()
	script()
	return ""
}

func simulateSeed(seed uint64, omitted rule) string {
	return findViolation(func() {
		m := newModel(3+2*int(seed%2), seed, omitted)
		for range modelStepCount {
			m.takeRandomStep()
		}
		m.heal()
	})
}

func TestModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeedFlag; seed < *firstSeedFlag+testsupport.GetSeedCount(*seedCountFlag); seed++ {
		if violation := simulateSeed(seed, ruleNone); violation != "" {
			t.Fatalf("%s\nreplay: go test ./internal/consensus -run 'TestModel$' -model-first-seed %d -model-seeds 1",
				violation, seed)
		}
	}
}

func TestModelFindsOmittedRule(t *testing.T) {
	t.Parallel()
	for _, omitted := range []rule{ruleLowerBound, ruleAcknowledgedGeneration, ruleEveryMember} {
		isFound := false
		for seed := uint64(0); seed < 200 && !isFound; seed++ {
			isFound = simulateSeed(seed, omitted) != ""
		}
		if !isFound {
			t.Errorf("no seed violated an invariant without the rule %q", omitted)
		}
	}
}
