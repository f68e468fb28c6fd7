package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// failoverSimulation runs a model in steps of 1 ms, with a delay for each link and a tick phase for each node.
type failoverSimulation struct {
	*model
	running []*modelNode
	// detectionTimes holds when each node calls startFailover.
	detectionTimes map[*modelNode]time.Duration
	maxDelay       time.Duration
}

func drawMilliseconds(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(limit.Milliseconds()+1)) * time.Millisecond
}

// run returns after duration, or once a running node leads a term above term. Only the leader's Raft ticks, so no
// election timeout fires.
func (s *failoverSimulation) run(duration time.Duration, term uint64) {
	delays, phases, due := map[[2]nodeID]time.Duration{}, map[nodeID]time.Duration{}, map[time.Duration][]modelMessage{}
	for _, from := range s.nodes {
		phases[from.id] = drawMilliseconds(s.random, tickInterval)
		for _, to := range s.nodes {
			delays[[2]nodeID{from.id, to.id}] = time.Millisecond + drawMilliseconds(s.random, s.maxDelay)
		}
	}
	for now := time.Duration(0); now < duration && s.leaders[term+1] == 0; now += time.Millisecond {
		for _, sent := range due[now] {
			if slices.Contains(s.running, s.nodes[sent.to-1]) {
				s.deliver(sent)
			}
		}
		for _, node := range s.running {
			if detectionTime, found := s.detectionTimes[node]; found && detectionTime == now {
				node.replica.startFailover()
			}
			if (now+phases[node.id])%tickInterval == 0 {
				node.replica.tickFailover()
				if node.isLeader() {
					node.replica.raft.Tick()
				}
			}
			s.flush(node)
			s.completeWrites(node, 1)
		}
		for _, sent := range s.network {
			arrival := now + delays[[2]nodeID{sent.from, sent.to}]
			due[arrival] = append(due[arrival], sent)
		}
		s.network = nil
	}
}

// newFailoverSimulation elects a leader, whose last entries reach only some of the followers.
func newFailoverSimulation(seed uint64) (s *failoverSimulation, leader *modelNode) {
	s = &failoverSimulation{
		model: newModel(3+2*int(seed%2), seed, ruleNone), detectionTimes: map[*modelNode]time.Duration{},
	}
	s.heal()
	leader = s.nodes[slices.IndexFunc(s.nodes, (*modelNode).isLeader)]
	for range s.random.IntN(3) {
		s.advanceLeader(leader)
		s.exchange(s.pickGroup(leader, 1+s.random.IntN(len(s.nodes)))...)
	}
	s.network, s.maxDelay = nil, []time.Duration{0, 2 * time.Millisecond, 10 * time.Millisecond}[seed%3]
	return s, leader
}

func TestFailoverElectsInTheNextTermBeforeTheElectionTimeout(t *testing.T) {
	t.Parallel()
	for seed := range 20 * testsupport.GetSeedCount(*seedCountFlag) {
		s, leader := newFailoverSimulation(seed)
		term := leader.replica.raft.BasicStatus().GetTerm()
		s.running = s.pickGroup(leader, len(s.nodes))[1:]
		s.running = s.running[:max(len(s.running)-s.random.IntN(2), getQuorumSize(len(s.nodes)))]
		maxSkew := []time.Duration{time.Millisecond, 60 * time.Millisecond}[s.random.IntN(2)]
		for _, node := range s.running {
			s.detectionTimes[node] = drawMilliseconds(s.random, maxSkew)
		}
		s.run(electionTicks*tickInterval, term)
		if s.leaders[term+1] == 0 {
			var states []string
			for _, node := range s.running {
				states = append(states,
					fmt.Sprintf("%d: %v at %v", node.id, node.replica.raft.BasicStatus().RaftState, node.storage.last))
			}
			t.Errorf("seed %d: term %d has no leader; %q", seed, term+1, states)
		}
	}
}

func TestFailoverOfAMinorityKeepsTheLeader(t *testing.T) {
	t.Parallel()
	for seed := range testsupport.GetSeedCount(*seedCountFlag) {
		s, leader := newFailoverSimulation(seed)
		term := leader.replica.raft.BasicStatus().GetTerm()
		s.running = s.nodes
		for _, node := range s.pickGroup(leader, getQuorumSize(len(s.nodes)))[1:] {
			s.detectionTimes[node] = drawMilliseconds(s.random, 10*time.Millisecond)
		}
		s.run(electionTicks*tickInterval, term)
		for _, node := range s.nodes {
			if status := node.replica.raft.BasicStatus(); status.GetTerm() != term || nodeID(status.Lead) != leader.id {
				t.Fatalf("seed %d: node %d follows %d in term %d, expected %d in term %d", seed, node.id, status.Lead,
					status.GetTerm(), leader.id, term)
			}
		}
	}
}

const failoverLogMessage = "refuses new ones"

func TestFollowersOfAStoppedLeaderStartAFailover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	leader := c.waitForLeader()
	c.stop(leader)
	c.write(c.waitForLeader(), 1)
	for index, node := range c.nodes {
		if index != leader && !strings.Contains(node.log.String(), failoverLogMessage) {
			t.Errorf("node %s started no failover", c.peers[index].Name)
		}
	}
	c.verify()
}

func TestResetConnectionsOfARunningLeaderStartNoFailover(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, codec.V2, 3)
	c.startAll()
	for range 10 {
		c.write(0, 1)
		for index := range c.nodes {
			for _, link := range c.getProcess(index).transport.getLinks() {
				if current := link.current.Load(); current != nil {
					_ = current.socket.Close() // it may be closed already
				}
			}
		}
		testsupport.RequireNoError(t, c.getProcess(1).ReadBarrier(t.Context()))
	}
	for index, node := range c.nodes {
		if strings.Contains(node.log.String(), failoverLogMessage) {
			t.Errorf("node %s started a failover", c.peers[index].Name)
		}
	}
	c.verify()
}
