package consensus

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// rule names a part of the recovery protocol that a model can leave out, to
// show that the model notices.
type rule string

const (
	ruleNone                   rule = "none"
	ruleLowerBound             rule = "vote only for logs at the lower bound"
	ruleTerm                   rule = "do not vote in the adopted term"
	rulePollCount              rule = "pass restarts on in headers"
	ruleAcknowledgedGeneration rule = "require the current generation"
	ruleIncomplete             rule = "do not count incomplete disks"
	ruleEveryMember            rule = "wait for every member unless enough peers verify the log"
	ruleVerify                 rule = "count only running peers as verifiers"
	rulePeerHeader             rule = "record a restart for an unverified peer"
	ruleCover                  rule = "cover only processes that had started"
	ruleMajority               rule = "require a majority of verifiers after a change"
	ruleSaveMembers            rule = "store the membership before a vote or an entry"
	ruleConfigured             rule = "wait for configured peers that the membership lacks"
	ruleOwnTerm                rule = "commit in the leader's term before a change"
)

// modelDisk is everything that survives a restart.
type modelDisk struct {
	identity   identity
	term, vote uint64
	entries    []*raftpb.Entry
	accepted   []entryID
	members    *memberRecord
}

// modelNode runs the production replica, reporter, logStorage and decideJoin.
// Its disk writes, polls and messages complete only when the model says so.
type modelNode struct {
	id       nodeID
	backups  []modelDisk
	storage  *logStorage
	reporter *reporter
	table    *memberTable
	// savedMembers is the record on disk, and configured the members that the node's flags list.
	savedMembers *memberRecord
	configured   []nodeID
	// probed lists the configured peers outside its membership that have answered.
	probed []nodeID
	// replica is nil until the node has joined.
	replica *replica
	reports map[nodeID]report
	writes  []*raftpb.Message
	// syncedEntries is the log on disk, which starts at index 1.
	syncedEntries []*raftpb.Entry
}

type modelMessage struct {
	from, to    nodeID
	peerHeader  peerHeader
	message     peerMessage
	finalCommit *entryID
	members     *memberRecord
}

// model checks two invariants: one leader per term, and one entry per committed
// index, so that no acknowledged write is lost. A violation panics, as do the Raft library's own assertions.
type model struct {
	random    *rand.Rand
	omitted   rule
	nodes     []*modelNode
	network   []modelMessage
	leaders   map[uint64]nodeID
	committed map[uint64]string
	counter   uint64
	// commitTimes is set if the model restores majorities. It maps each command that was ever committed to counter at
	// that time.
	commitTimes map[string]uint64
	// size is the number of members at the creation, and latest the newest committed membership.
	size   int
	latest *Membership
	// proposedVoters holds those of each membership that may follow latest.
	proposedVoters [][]nodeID
	// isolated lists the nodes that a script leaves out of its changes.
	isolated []nodeID
}

func newModel(size int, seed uint64, omitted rule) *model {
	m := &model{
		random: rand.New(rand.NewPCG(seed, 0)), omitted: omitted, leaders: map[uint64]nodeID{},
		committed: map[uint64]string{},
	}
	m.size, m.latest = size, newTestTable(1, size).current.Load()
	for index := range size {
		m.nodes = append(m.nodes, &modelNode{id: nodeID(index + 1)})
	}
	for _, node := range m.nodes {
		m.boot(node, modelDisk{})
	}
	for _, node := range m.nodes {
		m.join(node, listOthers(node.id, size)...)
	}
	m.runUntilIdle(m.nodes...)
	return m
}

func (m *model) generateID() uint64 {
	m.counter += 1 << 20
	return m.counter
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func (m *model) boot(node *modelNode, contents modelDisk) {
	node.storage = newLogStorage(func() entryID { return entryID{} })
	checkError(node.storage.load(storedState{term: contents.term, vote: contents.vote, entries: contents.entries}))
	node.storage.accepted = slices.Clone(contents.accepted)
	node.table, node.savedMembers, node.probed = newTestTable(node.id, m.size), contents.members, nil
	node.table.adopt(contents.members)
	node.reporter = newReporter(bootID(m.generateID()), contents.identity, node.storage, node.table)
	node.syncedEntries = slices.Clone(contents.entries)
	node.replica, node.writes, node.reports = nil, nil, map[nodeID]report{}
}

func (node *modelNode) copyDisk() modelDisk {
	return modelDisk{
		identity: node.reporter.identity, term: node.storage.term, vote: node.storage.vote,
		entries: slices.Clone(node.syncedEntries), accepted: node.storage.listAccepted(), members: node.savedMembers,
	}
}

func (m *model) poll(node *modelNode, peer nodeID) {
	if !m.exchangeMembers(node, m.nodes[peer-1]) {
		return
	}
	answer := m.nodes[peer-1].reporter.answerPoll(node.id, node.reporter.boot)
	if m.omitted == ruleIncomplete {
		answer.Identity = identity{Instance: m.getInstance(), IsComplete: true}
	}
	answer.CanVerify = answer.CanVerify || m.omitted == ruleVerify || m.omitted == ruleIncomplete
	node.reports[peer] = answer
}

func (m *model) getInstance() (instance instanceID) {
	for _, node := range m.nodes {
		instance = max(instance, node.reporter.identity.Instance)
	}
	return instance
}

// join polls peers and then acts on all the reports so far, as joinCluster and waitForLowerBound do.
func (m *model) join(node *modelNode, peers ...nodeID) {
	for _, peer := range peers {
		m.poll(node, peer)
	}
	var declared declaration
	if m.omitted == ruleEveryMember {
		declared.members = slices.DeleteFunc(listOthers(node.id, len(m.nodes)), func(peer nodeID) bool {
			_, hasAnswered := node.reports[peer]
			return hasAnswered
		})
	}
	decision, err := m.decideJoin(node, declared)
	if err != nil {
		return
	}
	clear(node.reports)
	node.probed = nil
	if decision.isCreation && m.size == 2 {
		// Both disks may predate the first entry. The new cluster can then reuse a term that no disk stores.
		maps.DeleteFunc(m.leaders, func(term uint64, _ nodeID) bool {
			return !slices.ContainsFunc(m.nodes, func(other *modelNode) bool { return other.storage.term >= term })
		})
	}
	if m.omitted == ruleLowerBound {
		decision.lowerBound = entryID{}
	}
	if node.replica != nil {
		if node.replica.replaceLowerBound(decision) {
			m.startGeneration(node)
		}
		m.flush(node)
		return
	}
	if decision.identity.Instance == 0 {
		decision.identity.Instance = instanceID(m.generateID())
	}
	m.saveMembers(node)
	node.reporter.setIdentity(decision.identity)
	if decision.term > 0 && m.omitted != ruleTerm {
		node.storage.setVote(decision.term, uint64(node.id))
	}
	own := peerHeader{Boot: node.reporter.boot, Generation: m.generateID()}
	node.replica, err = newReplica(node.table, node.storage, own, decision, m.generateID, slog.New(slog.DiscardHandler))
	checkError(err)
	m.flush(node)
}

func (m *model) getPollCount(node *modelNode) uint64 {
	if m.omitted == rulePollCount {
		return 0
	}
	return node.reporter.pollCount.Load()
}

func (m *model) send(node *modelNode, message *raftpb.Message) {
	to := nodeID(message.GetTo())
	m.network = append(m.network, modelMessage{
		node.id, to, node.replica.getPeerHeader(to, m.getPollCount(node)), *convertFromRaft(message),
		node.replica.getFinalCommit(message.GetType()), node.replica.getRecordFor(to),
	})
}

func (m *model) startGeneration(node *modelNode) {
	for _, request := range node.replica.startGeneration() {
		m.send(node, request)
	}
}

func (m *model) recordPolls(node *modelNode) {
	if pollCount := m.getPollCount(node); pollCount != node.replica.own.PollCount {
		node.replica.own.PollCount = pollCount
		m.startGeneration(node)
		m.flush(node)
	}
}

func (m *model) deliver(sent modelMessage) {
	node := m.nodes[sent.to-1]
	if node.replica == nil {
		return
	}
	node.table.adopt(sent.members)
	m.updateMembers(node)
	if !node.replica.admitsSender(sent.from, sent.peerHeader) {
		return
	}
	m.recordPolls(node)
	showsRestart := node.replica.showsRestart(sent.from, sent.peerHeader)
	node.replica.recordPeerHeader(sent.from, sent.peerHeader)
	if showsRestart {
		m.startGeneration(node)
	}
	if m.omitted != rulePeerHeader && (m.omitted != ruleCover || node.replica.restart.term == 0) {
		node.replica.recordUnverifiedPeerHeader(sent.peerHeader)
	}
	if m.omitted == ruleAcknowledgedGeneration {
		sent.peerHeader.AcknowledgedGeneration = node.replica.own.Generation
	}
	node.replica.recordFinalCommit(sent.finalCommit)
	message := sent.message.convertToRaft(sent.from, sent.to)
	if answer := node.replica.answerRepeatedProbe(message, node.replica.raft.BasicStatus().GetCommit()); answer != nil {
		m.send(node, answer)
	}
	node.replica.stepPeer(message, sent.peerHeader.AcknowledgedGeneration)
	m.flush(node)
}

// completeWrites finishes the oldest count of a node's disk writes.
func (m *model) completeWrites(node *modelNode, count int) {
	for ; count > 0 && len(node.writes) > 0; count-- {
		write := node.writes[0]
		node.writes = node.writes[1:]
		if write.Term != nil || len(write.GetEntries()) > 0 {
			m.saveMembers(node)
		}
		if write.Term != nil {
			node.storage.setVote(write.GetTerm(), write.GetVote())
		}
		if entries := write.GetEntries(); len(entries) > 0 {
			node.syncedEntries = append(node.syncedEntries[:entries[0].GetIndex()-1], entries...)
			for _, entry := range entries {
				node.storage.recordAcceptance(entry, node.storage.term)
			}
			node.storage.setDurableEnd(getEntryID(entries[len(entries)-1]))
		}
		m.recordPolls(node)
		for _, response := range write.GetResponses() {
			if nodeID(response.GetTo()) == node.id {
				node.replica.step(response)
			} else if node.replica.admitOutgoing(response) {
				m.send(node, response)
			}
		}
		m.flush(node)
	}
}

func (m *model) flush(node *modelNode) {
	node.replica.checkLowerBound(node.storage.last)
	if !node.replica.isBehind {
		node.reporter.setIdentity(identity{Instance: node.reporter.identity.Instance, IsComplete: true})
		node.reporter.canVerify.Store(!node.replica.own.IsUnverified)
	}
	m.handleReady(node)
	m.updateMembers(node)
	term := node.replica.raft.BasicStatus().GetTerm()
	switch {
	case !node.isLeader() || !node.replica.isRestartDue(term):
		return
	case node.replica.isTermClockDerived(term):
		checkError(node.replica.proposeRestart(fmt.Append(nil, restartPrefix, m.generateID()),
			node.reporter.listPollers()))
	default:
		node.replica.campaignInClockTerm()
	}
	m.handleReady(node)
}

func (m *model) handleReady(node *modelNode) {
	for node.replica.raft.HasReady() {
		for _, message := range node.replica.takeReady().Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				node.replica.acceptWrite(message)
				node.writes = append(node.writes, message)
			case raft.LocalApplyThread:
				m.checkCommitted(node, message.GetEntries())
				checkError(node.table.recordCommitted(message.GetEntries()))
				node.replica.step(message.GetResponses()[0])
			default:
				if node.replica.admitOutgoing(message) {
					m.send(node, message)
				}
			}
		}
	}
	if node.isLeader() {
		term := node.replica.raft.BasicStatus().GetTerm()
		if leader := m.leaders[term]; leader != 0 && leader != node.id {
			panic(fmt.Sprintf("nodes %d and %d both lead term %d", leader, node.id, term))
		}
		m.leaders[term] = node.id
	}
}

func describeEntry(entry *raftpb.Entry) string {
	return fmt.Sprintf("%q of term %d", entry.GetData(), entry.GetTerm())
}

func (m *model) checkCommitted(node *modelNode, entries []*raftpb.Entry) {
	for _, entry := range entries {
		if data := string(entry.GetData()); m.commitTimes != nil && data != "" && m.commitTimes[data] == 0 {
			m.commitTimes[data] = m.counter
		}
		value := describeEntry(entry)
		if expected, found := m.committed[entry.GetIndex()]; found && expected != value {
			panic(fmt.Sprintf("node %d applied %s at index %d, another applied %s", node.id, value, entry.GetIndex(),
				expected))
		}
		m.committed[entry.GetIndex()] = value
		if isMemberEntry(entry) && m.latest.Entry.isBefore(getEntryID(entry)) {
			m.recordLatest(entry)
		}
	}
}

func (node *modelNode) isLeader() bool {
	return node.replica != nil && node.replica.raft.BasicStatus().RaftState == raft.StateLeader
}

// exchange finishes the group's writes, and delivers the messages within it that
// are in flight by then. It reports whether there were any.
func (m *model) exchange(group ...*modelNode) bool {
	for _, node := range group {
		m.completeWrites(node, 1<<30)
	}
	var due []modelMessage
	m.network = slices.DeleteFunc(m.network, func(sent modelMessage) bool {
		isDue := slices.Contains(group, m.nodes[sent.from-1]) && slices.Contains(group, m.nodes[sent.to-1])
		if isDue {
			due = append(due, sent)
		}
		return isDue
	})
	for _, sent := range due {
		m.deliver(sent)
	}
	return len(due) > 0
}

func (m *model) dropMessagesTo(node *modelNode) {
	m.network = slices.DeleteFunc(m.network, func(sent modelMessage) bool { return sent.to == node.id })
}

// runUntilIdle exchanges messages within group until none is left.
func (m *model) runUntilIdle(group ...*modelNode) {
	for isBusy := true; isBusy; {
		isBusy = m.exchange(group...)
	}
}

// campaign lets the election timeout pass on the group's followers, first on candidate.
func (m *model) campaign(candidate *modelNode, group ...*modelNode) {
	for _, node := range group {
		if node.replica != nil {
			checkError(node.replica.raft.ForgetLeader())
		}
	}
	if candidate.replica != nil {
		checkError(candidate.replica.raft.Campaign())
		m.flush(candidate)
	}
}

// advanceLeader makes a leader send a new entry and a heartbeat, and returns the entry's data.
func (m *model) advanceLeader(node *modelNode) string {
	data := fmt.Sprint(m.generateID())
	if node.isLeader() {
		m.recordPolls(node)
	}
	if node.isLeader() {
		checkError(node.replica.raft.Propose([]byte(data)))
		for tick := 0; tick < heartbeatTicks && node.isLeader(); tick++ {
			node.replica.raft.Tick()
		}
		m.flush(node)
	}
	return data
}
