package consensus

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

// restartPrefix starts the data of a restart command in the model. An id from generateID follows, as in any other
// command.
const restartPrefix = "restart "

// runGroup lets group elect a leader if it has none, and commit an entry if it can.
// It then passes a read barrier on each member that has that entry, which proves the member.
func (m *model) runGroup(group ...*modelNode) {
	for _, node := range group {
		if node.replica == nil || node.replica.isBehind {
			for _, peer := range group {
				if peer != node {
					m.poll(node, peer.id)
				}
			}
			m.join(node)
		}
	}
	if !slices.ContainsFunc(group, (*modelNode).isLeader) {
		m.elect(group[m.random.IntN(len(group))], group...)
	}
	for _, leader := range group {
		data := m.advanceLeader(leader)
		m.runUntilIdle(group...)
		if !leader.isLeader() {
			continue
		}
		status := leader.replica.raft.BasicStatus()
		if !leader.replica.isRestartSettled(status.GetTerm(), status.GetCommit()) || !leader.hasCommitted(data) {
			continue
		}
		for _, node := range group {
			if node.hasCommitted(data) && m.random.IntN(4) > 0 {
				node.replica.recordBarrier()
				m.flush(node)
			}
		}
		m.checkRestartRecorded(leader)
	}
}

func (node *modelNode) listCommitted() []*raftpb.Entry {
	entries := node.copyDisk().entries
	return entries[:min(node.replica.raft.BasicStatus().GetCommit(), uint64(len(entries)))]
}

func (node *modelNode) hasCommitted(data string) bool {
	return node.replica != nil && slices.ContainsFunc(node.listCommitted(), func(entry *raftpb.Entry) bool {
		return string(entry.GetData()) == data
	})
}

// checkRestartRecorded checks a leader that passes read barriers. If it lacks an entry that
// was once committed, it must have committed a restart command that is newer than that entry.
func (m *model) checkRestartRecorded(leader *modelNode) {
	var newestRestartID uint64
	for _, entry := range leader.listCommitted() {
		if text, isRestart := bytes.CutPrefix(entry.GetData(), []byte(restartPrefix)); isRestart {
			id, err := strconv.ParseUint(string(text), 10, 64)
			checkError(err)
			newestRestartID = max(newestRestartID, id)
		}
	}
	for _, data := range slices.Sorted(maps.Keys(m.commitTimes)) {
		if !leader.hasCommitted(data) && newestRestartID <= m.commitTimes[data] {
			panic(fmt.Sprintf(
				"node %d passes read barriers without the committed entry %q, and without a later restart command",
				leader.id, data))
		}
	}
}

// restoreMajority isolates a minority, which may include the leader. The others go on, and then return to their disks
// of that time.
func (m *model) restoreMajority() {
	size := len(m.nodes)
	nodes := m.pickGroup(m.pickNode(), size)
	restored := nodes[:getQuorumSize(size)+m.random.IntN(size-getQuorumSize(size)+1)]
	if m.random.IntN(2) == 0 {
		// The backup holds an entry that is not committed yet.
		for _, node := range nodes {
			m.advanceLeader(node)
		}
		m.exchange(nodes...)
	}
	var backups []modelDisk
	for _, node := range restored {
		backups = append(backups, node.copyDisk())
	}
	if !slices.ContainsFunc(restored, (*modelNode).isLeader) || m.random.IntN(2) == 0 {
		m.elect(restored[0], restored...)
	}
	for range 1 + m.random.IntN(2) {
		m.runGroup(restored...)
	}
	for index, node := range restored {
		m.boot(node, backups[index])
	}
	// The messages of the lost history end with the connections of its processes.
	m.network = nil
	clear(m.committed)
	clear(m.leaders)
}

func simulateRestores(seed uint64, omitted rule) string {
	return findViolation(func() {
		m := newModel(3+2*int(seed%2), seed, omitted)
		m.commitTimes = map[string]uint64{}
		for range 3 {
			for range m.random.IntN(4) {
				m.runGroup(m.pickGroup(m.pickNode(), len(m.nodes)-m.random.IntN(2))...)
			}
			m.heal()
			m.runGroup(m.nodes...)
			m.restoreMajority()
		}
		m.heal()
		m.runGroup(m.nodes...)
	})
}

func TestModelRecordsEveryRestoreOfAMajority(t *testing.T) {
	t.Parallel()
	for seed := *firstSeedFlag; seed < *firstSeedFlag+testsupport.GetSeedCount(*seedCountFlag); seed++ {
		if violation := simulateRestores(seed, ruleNone); violation != "" {
			t.Fatalf("%s\nreplay: go test ./internal/consensus -run TestModelRecords -model-first-seed %d "+
				"-model-seeds 1", violation, seed)
		}
	}
}

func TestModelFindsOmittedRestartRule(t *testing.T) {
	t.Parallel()
	for _, omitted := range []rule{ruleVerify, rulePeerHeader, ruleCover} {
		violation := ""
		for seed := uint64(0); seed < 200 && violation == ""; seed++ {
			violation = simulateRestores(seed, omitted)
		}
		if !strings.Contains(violation, "without a later restart command") {
			t.Errorf("without the rule %q the violation is %q, expected a missing restart command", omitted, violation)
		}
	}
}
