package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// tickAll ticks nodes tickCount times, and delivers the messages among connected after each tick.
func (m *model) tickAll(tickCount int32, nodes, connected []*modelNode) {
	for range tickCount {
		for _, node := range nodes {
			node.replica.tick(true)
			if node.isLeader() {
				node.replica.stepLocal(raftpb.MsgBeat)
			}
			m.flush(node)
		}
		m.runUntilIdle(connected...)
	}
}

func newModelWithLeader(seed uint64) (m *model, leader *modelNode, followers []*modelNode) {
	m = newModel(5, seed, ruleNone)
	m.heal()
	m.tickAll(1, m.nodes, m.nodes)
	leader = m.nodes[slices.IndexFunc(m.nodes, (*modelNode).isLeader)]
	return m, leader, m.pickGroup(leader, len(m.nodes))[1:]
}

// delayLeader holds the leader's traffic for idle times that double up to 720 ms, as a growing backlog or TCP's backoff
// does.
func (m *model) delayLeader(followers []*modelNode) {
	for _, idleTicks := range []int32{6, 12, 24, 48, 48} {
		m.tickAll(idleTicks, m.nodes, followers)
		m.runUntilIdle(m.nodes...)
	}
}

func TestSlowLeaderStaysInOffice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		m, leader, followers := newModelWithLeader(seed)
		term := leader.replica.raft.BasicStatus().GetTerm()
		m.delayLeader(followers)
		for _, node := range m.nodes {
			if status := node.replica.raft.BasicStatus(); status.GetTerm() != term || nodeID(status.Lead) != leader.id {
				t.Fatalf("seed %d: node %d follows %d in term %d, expected %d in term %d", seed, node.id, status.Lead,
					status.GetTerm(), leader.id, term)
			}
		}
	}
}

func TestCutOffLeaderIsReplacedAndStepsDownAtTheTimeout(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		wasSlow                    bool
		healthyTicks, timeoutTicks int32
	}{
		"never slow":    {false, 100, minTimeoutTicks},
		"recently slow": {true, 100, maxTimeoutTicks},
		"slow 30 s ago": {true, 2000, minTimeoutTicks},
	} {
		m, leader, followers := newModelWithLeader(1)
		if testCase.wasSlow {
			m.delayLeader(followers)
		}
		m.tickAll(testCase.healthyTicks, m.nodes, m.nodes)
		m.tickAll(testCase.timeoutTicks, m.nodes, followers)
		if !leader.isLeader() || slices.ContainsFunc(followers, (*modelNode).isLeader) {
			t.Errorf("%s: the leader changed within %d ticks", name, testCase.timeoutTicks)
		}
		m.tickAll(1, m.nodes, followers)
		if leader.isLeader() {
			t.Errorf("%s: the leader did not step down after %d ticks", name, testCase.timeoutTicks+1)
		}
		m.tickAll(2, m.nodes, followers)
		if !slices.ContainsFunc(followers, (*modelNode).isLeader) {
			t.Errorf("%s: no successor was elected after %d ticks", name, testCase.timeoutTicks+3)
		}
	}
}

func TestLeaderThatHearsNoFollowerIsReplaced(t *testing.T) {
	t.Parallel()
	m, leader, followers := newModelWithLeader(1)
	for range 2*minTimeoutTicks + 4 {
		m.tickAll(1, m.nodes, followers)
		for _, sent := range slices.Clone(m.network) {
			if sent.from == leader.id {
				m.deliver(sent)
			}
		}
		m.network = nil
	}
	if status := leader.replica.raft.BasicStatus(); status.RaftState == raft.StateLeader ||
		!slices.ContainsFunc(followers, (*modelNode).isLeader) {
		t.Fatalf("the node that received nothing is in %v, and no other leads", status.RaftState)
	}
}

func TestKeepalivesOfTheCurrentTermKeepALateLeaderInOffice(t *testing.T) {
	t.Parallel()
	for _, isCurrent := range []bool{true, false} {
		m, leader, followers := newModelWithLeader(1)
		term := leader.replica.raft.BasicStatus().GetTerm()
		if !isCurrent {
			term = 0
		}
		for range 2 * maxTimeoutTicks / 10 {
			m.tickAll(10, followers, followers)
			for _, follower := range followers {
				follower.replica.liveness.recordKeepalive(leader.id, term)
			}
		}
		if isReplaced := slices.ContainsFunc(followers, (*modelNode).isLeader); isReplaced == isCurrent {
			t.Errorf("keepalives with term %d: the leader was replaced: %t", term, isReplaced)
		}
	}
}

func TestLeaderWithBlockedLoopIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.getProcess(c.waitForLeader())
	term := leader.GetState().Term
	// The loop takes this mutex in every step.
	leader.proposals.mutex.Lock()
	time.Sleep(3 * time.Duration(maxTimeoutTicks) * tickInterval / 2)
	leader.proposals.mutex.Unlock()
	for index := range c.nodes {
		c.write(index, 1)
		if actual := c.getProcess(index).GetState().Term; actual != term {
			t.Errorf("node %s is in term %d, expected %d", c.peers[index].Name, actual, term)
		}
	}
}
