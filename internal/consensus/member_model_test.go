package consensus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/test/testsupport"
)

// This file extends the model with changes of the membership. A removed node keeps running, and may restart with any of
// its disks.

const maxModelNodeCount = 7

func (node *modelNode) getMembers() *Membership { return node.table.current.Load() }

// exchangeMembers is the part of a handshake that compares memberships. It reports whether dialer gets a report.
func (m *model) exchangeMembers(dialer, acceptor *modelNode) bool {
	members := dialer.getMembers()
	if acceptor.reporter.identity.Instance != 0 || acceptor.getMembers().isChanged() {
		acceptor.table.adopt(members.getRecord())
	}
	dialer.table.adopt(acceptor.getMembers().getRecord())
	dialer.probed = append(dialer.probed, acceptor.id)
	return slices.Equal(members.Peers, acceptor.getMembers().Peers) && members.Entry == acceptor.getMembers().Entry &&
		slices.Contains(members.listPolled(), acceptor.id) && slices.Contains(members.listIDs(), dialer.id)
}

// reconnect lets the links of all running nodes shake hands.
func (m *model) reconnect() {
	for _, node := range m.nodes {
		if node.replica == nil {
			continue
		}
		for _, peer := range node.replica.peers {
			probed := node.probed
			m.exchangeMembers(node, m.nodes[peer-1])
			node.probed = probed
		}
		m.updateMembers(node)
	}
}

// decideJoin is Node.decideFromAnswers.
func (m *model) decideJoin(node *modelNode, declared declaration) (joinDecision, error) {
	members := node.getMembers()
	maps.DeleteFunc(node.reports, func(_ nodeID, answer report) bool { return answer.MembersEntry != members.Entry })
	missingCount := len(members.listPolled()) - len(node.reports) - len(declared.members)
	for _, id := range node.configured {
		if members.getPeer(id).Name == "" && !slices.Contains(node.probed, id) && m.omitted != ruleConfigured {
			missingCount++
		}
	}
	reports := maps.Clone(node.reports)
	if m.omitted == ruleMajority && members.isChanged() {
		members = new(*members)
		members.Entry = entryID{}
		for id, answer := range reports {
			answer.MembersEntry = entryID{}
			reports[id] = answer
		}
	}
	return decideJoin(members, node.reporter.getReport(), reports, missingCount, declared)
}

func (m *model) saveMembers(node *modelNode) {
	if m.omitted != ruleSaveMembers {
		node.savedMembers = node.getMembers().getRecord()
	}
}

// updateMembers is loop.updateMembers.
func (m *model) updateMembers(node *modelNode) {
	for node.replica.hasOldMembers() {
		m.handleReady(node)
		node.replica.updateMembers()
		m.startGeneration(node)
		m.handleReady(node)
	}
}

func decodeMembership(entry *raftpb.Entry) *Membership {
	table := newTestTable(1, 1)
	checkError(table.recordCommitted([]*raftpb.Entry{entry}))
	return table.current.Load()
}

// recordLatest checks that the committed membership in entry changes the role of at most one member.
func (m *model) recordLatest(entry *raftpb.Entry) {
	next, changeCount := decodeMembership(entry), 0
	for id := range nodeID(maxModelNodeCount) {
		if next.getPeer(id+1) != m.latest.getPeer(id+1) {
			changeCount++
		}
	}
	if changeCount > 1 {
		panic(fmt.Sprintf("the membership %v follows %v", describeRoles(next), describeRoles(m.latest)))
	}
	m.latest, m.proposedVoters = next, nil
}

// proposeRole lets leader propose that member id takes role, if a quorum of the resulting voters has complete disks.
func (m *model) proposeRole(leader *modelNode, id nodeID, role Role) {
	if leader.replica == nil {
		return
	}
	peers, err := ChangePeers(leader.replica.members.Peers, newTestPeer(id, role))
	if err != nil || slices.Equal(peers, leader.replica.members.Peers) ||
		peers[len(peers)-1].Name != newTestPeer(nodeID(len(peers)), role).Name {
		return
	}
	if len(peers) > len(m.nodes) {
		m.nodes = append(m.nodes, &modelNode{id: id})
		m.boot(m.nodes[id-1], modelDisk{})
	}
	voters := (&Membership{memberRecord: memberRecord{Peers: peers}}).listByRole(RoleVoter)
	complete := slices.DeleteFunc(slices.Clone(voters), func(id nodeID) bool {
		return !m.nodes[id-1].reporter.identity.IsComplete
	})
	if len(complete) < getQuorumSize(len(voters)) {
		return
	}
	committed := leader.table.committed
	if m.omitted == ruleOwnTerm {
		leader.table.committed.Term = leader.replica.raft.BasicStatus().GetTerm()
	}
	if leader.replica.proposeMembers(m.getInstance(), peers) == nil {
		m.proposedVoters = append(m.proposedVoters, voters)
	}
	leader.table.committed = committed
	m.flush(leader)
}

// proposeRandomChange lets every leader advance a random member, itself too, or add one.
func (m *model) proposeRandomChange() {
	for _, node := range m.nodes {
		if !node.isLeader() {
			continue
		}
		members := node.replica.members
		id := nodeID(1 + m.random.IntN(min(members.getTableSize()+1, maxModelNodeCount)))
		if learners := members.listByRole(RoleLearner); len(learners) > 0 && m.random.IntN(2) == 0 {
			id = learners[0]
		}
		next := map[Role]Role{
			RoleLearner: RoleVoter, RoleVoter: RoleLeaving, RoleLeaving: RoleRemoved, RoleRemoved: RoleLearner,
		}
		m.proposeRole(node, id, next[members.getPeer(id).Role])
	}
}

// runChanges lets a random large group make up to count changes, so that the other nodes miss them.
func (m *model) runChanges(count int) {
	group := m.pickGroup(m.pickNode(), max(len(m.nodes)-m.random.IntN(3), 1))
	for range count {
		for _, node := range group {
			for _, peer := range group {
				if peer != node && (node.replica == nil || node.replica.isBehind) {
					m.join(node, peer.id)
				}
			}
		}
		if !slices.ContainsFunc(group, (*modelNode).isLeader) {
			m.elect(group[m.random.IntN(len(group))], group...)
		}
		for _, node := range group {
			m.advanceLeader(node)
		}
		m.runUntilIdle(group...)
		m.proposeRandomChange()
		for range m.random.IntN(6) {
			m.exchange(group...)
		}
	}
}

// simulateChanges returns a violation or "", and the number of members that have been added or have left.
func simulateChanges(seed uint64, omitted rule) (violation string, changeCount int) {
	return findViolation(func() {
		m := newModel(1+int(seed%5), seed, omitted)
		for range modelStepCount {
			switch choice := m.random.IntN(100); {
			case choice < 12 || len(m.nodes) == 1:
				m.runChanges(1 + m.random.IntN(4))
			case choice < 20:
				m.proposeRandomChange()
			default:
				m.takeRandomStep()
			}
		}
		m.heal()
		changeCount = len(m.latest.Peers) - m.size + len(m.latest.listByRole(RoleLeaving, RoleRemoved))
	}), changeCount
}

func TestModelChangesMembers(t *testing.T) {
	t.Parallel()
	seedCount, totalCount := testsupport.GetSeedCount(*seedCountFlag), 0
	for seed := *firstSeedFlag; seed < *firstSeedFlag+seedCount; seed++ {
		violation, changeCount := simulateChanges(seed, ruleNone)
		totalCount += changeCount
		if violation != "" {
			t.Fatalf("%s\nreplay: go test ./internal/consensus -run TestModelChangesMembers -model-first-seed %d "+
				"-model-seeds 1", violation, seed)
		}
	}
	t.Logf("%d members were added or left", totalCount)
	if seedCount >= 10 && totalCount < 2*int(seedCount) {
		t.Errorf("%d seeds changed only %d members", seedCount, totalCount)
	}
}

// makeChanges commits each role of each member in ids in turn.
func (m *model) makeChanges(leader *modelNode, ids []nodeID, roles ...Role) {
	for _, id := range ids {
		for _, role := range roles {
			// The first record of a group changes no voter, so it may take two.
			for attempt := 0; m.latest.getPeer(id).Role != role; attempt++ {
				if attempt == 2 {
					panic(fmt.Sprintf("member %d did not become a %v", id, role))
				}
				m.proposeRole(leader, id, role)
				m.runUntilIdle(m.listReachable()...)
			}
			if added := m.nodes[id-1]; role == RoleLearner {
				m.join(added, leader.id)
				m.join(added, m.latest.listIDs()...)
				m.advanceLeader(leader)
				m.runUntilIdle(m.listReachable()...)
			}
		}
	}
}

// listReachable returns the nodes that are not in m.isolated.
func (m *model) listReachable() []*modelNode {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(node *modelNode) bool {
		return slices.Contains(m.isolated, node.id)
	})
}

// revert restarts node with contents, and with the present voters in its flags.
func (m *model) revert(node *modelNode, contents modelDisk) {
	node.configured = m.latest.voters
	m.boot(node, contents)
}

// runHalfOfEvenVoters lets node 4 forget a write of the five voters, of which nodes 1 and 2 do not know.
func runHalfOfEvenVoters(m *model) {
	m.makeChanges(m.nodes[2], []nodeID{4}, RoleLearner, RoleVoter)
	m.makeChanges(m.nodes[2], []nodeID{5}, RoleLearner)
	n := m.nodes
	backup := n[3].copyDisk()
	m.proposeRole(n[2], 5, RoleVoter)
	m.exchange(n[0], n[2], n[3])
	m.exchange(n[0], n[2], n[3])
	m.advanceLeader(n[2])
	m.runUntilIdle(n[2], n[3], n[4])
	m.network = nil
	m.revert(n[3], backup)
	m.join(n[3], 1, 2)
	m.elect(n[0], n[0], n[1], n[3])
}

// runFirstVotersRestart grows the cluster to five, and restarts its first three nodes with the disks that getDisk
// returns.
func runFirstVotersRestart(m *model, getDisk func(node *modelNode, before modelDisk) modelDisk, hasNewFlags bool) {
	first := slices.Clone(m.nodes)
	var backups []modelDisk
	for _, node := range first {
		backups = append(backups, node.copyDisk())
	}
	m.makeChanges(first[2], []nodeID{4, 5}, RoleLearner, RoleVoter)
	m.advanceLeader(first[2])
	m.runUntilIdle(m.nodes[2:]...)
	m.network = nil
	for index, node := range first {
		m.revert(node, getDisk(node, backups[index]))
		if !hasNewFlags {
			node.configured = nil
		}
	}
	for range 2 {
		for _, node := range first {
			m.join(node, listOthers(node.id, 3)...)
		}
	}
	m.elect(first[0], first...)
}

// runNewLeaderChangesOldBase lets node 1 win with a record in its log, and propose another before it has committed
// that.
func runNewLeaderChangesOldBase(m *model) {
	m.makeChanges(m.nodes[2], []nodeID{4, 5}, RoleLearner)
	n := m.nodes
	m.proposeRole(n[2], 4, RoleVoter)
	m.exchange(n[0], n[2])
	m.network = nil
	m.completeWrites(n[0], 1)
	m.network = nil
	m.campaign(n[0], n[0], n[1])
	for !n[0].isLeader() {
		m.exchange(n[0], n[1])
	}
	m.proposeRole(n[0], 5, RoleVoter)
	m.runUntilIdle(n[0], n[1])
}

// TestMembershipCounterexamples shows for each rule a history that is safe only with it.
func TestMembershipCounterexamples(t *testing.T) {
	scripts := map[rule]func(*model){
		ruleMajority: runHalfOfEvenVoters,
		ruleOwnTerm:  runNewLeaderChangesOldBase,
		ruleConfigured: func(m *model) {
			runFirstVotersRestart(m, func(_ *modelNode, before modelDisk) modelDisk { return before }, true)
		},
		// Only nodes 4 and 5 keep the last write.
		ruleSaveMembers: func(m *model) {
			runFirstVotersRestart(m, func(node *modelNode, _ modelDisk) modelDisk {
				return m.nodes[min(node.id, 2)-1].copyDisk()
			}, false)
		},
	}
	for required, script := range scripts {
		run := func(omitted rule) string {
			return findViolation(func() {
				m := newModel(3, 0, omitted)
				m.elect(m.nodes[2], m.nodes...)
				script(m)
				m.heal()
			})
		}
		if violation := run(ruleNone); violation != "" {
			t.Errorf("the full protocol failed in the script for the rule %q: %s", required, violation)
		}
		if violation := run(required); !strings.Contains(violation, "another applied") &&
			!strings.Contains(violation, "follows") {
			t.Errorf("without the rule %q the violation is %q, expected a conflict", required, violation)
		}
	}
}

// Nodes 1 and 2 were a quorum of the first membership. They are removed while they are cut off, and never learn of it.
func TestRemovedNodesFormNoQuorum(t *testing.T) {
	violation := findViolation(func() {
		m := newModel(3, 0, ruleNone)
		first, leader := slices.Clone(m.nodes), m.nodes[2]
		m.elect(leader, first...)
		backup := leader.copyDisk()
		for _, id := range []nodeID{1, 2} {
			m.isolated = append(m.isolated, id)
			m.makeChanges(leader, []nodeID{id + 3}, RoleLearner, RoleVoter)
			m.makeChanges(leader, []nodeID{id}, RoleLeaving, RoleRemoved)
		}
		m.network = nil
		m.elect(first[0], first[:2]...)
		m.elect(first[1], first[:2]...)
		m.revert(leader, backup)
		m.join(leader, 1, 2)
		m.elect(first[1], first...)
		if slices.ContainsFunc(first, (*modelNode).isLeader) {
			panic("a node of the first membership leads")
		}
		m.heal()
	})
	if violation != "" {
		t.Fatal(violation)
	}
}
