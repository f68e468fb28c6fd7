package consensus

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// An election that finds no leader is repeated after 20 to 40 ticks: 300 to 600 ms.
	tickInterval   = 15 * time.Millisecond
	electionTicks  = 20
	heartbeatTicks = 3

	maxInflightMessages = 4096
	maxInflightBytes    = 32 << 20
	maxApplyingBytes    = 64 << 20
	maxUnappliedBytes   = 128 << 20
)

// bootID names one run of a node's process.
type bootID uint64

// peerHeader accompanies every message, so that no quorum is formed from a vote or
// acknowledgement that its sender may since have lost.
//
// A restarted node polls enough peers to intersect every quorum. A member of
// that intersection either answered a candidate or leader before the poll, and
// then reported so, or answers after it with a higher PollCount. The receiver
// then starts a new generation: it discards the answers that it has, and accepts
// only those that acknowledge the new generation, which a dead process cannot.
type peerHeader struct {
	Boot bootID `field:"1"`
	// PollCount is the number of restarted peers that have polled this process.
	PollCount uint64 `field:"2"`
	// Generation is the sender's generation.
	Generation uint64 `field:"3"`
	// AcknowledgedGeneration is the receiver's generation as the sender last saw it.
	AcknowledgedGeneration uint64 `field:"4"`
	// IsUnverified means that the sender's disk may be old; see restartRecord.
	IsUnverified bool `field:"5"`
	// CommittedIndex and CommittedTerm name the last entry that a recovering sender knows to be in every history.
	CommittedIndex uint64 `field:"6"`
	CommittedTerm  uint64 `field:"7"`
	// IsFromCopies is the sender's joinDecision.isFromCopies, while it IsUnverified.
	IsFromCopies bool `field:"8"`
	// MembersIndex and MembersTerm are memberRecord.Entry of the sender's membership.
	MembersIndex uint64 `field:"9"`
	MembersTerm  uint64 `field:"10"`
	// IsRecovering is the sender's State.Recovering.
	IsRecovering bool `field:"11"`
}

// replica is a raft.RawNode that stays safe when nodes lose their disks. It does no I/O.
type replica struct {
	raft    *raft.RawNode
	storage *logStorage
	self    nodeID
	// members is the membership that Raft has, which follows table.
	table    *memberTable
	members  *Membership
	proposal memberProposal
	// others lists the other voters, and peers the other voters and learners.
	others, peers []nodeID

	// own is this node's peerHeader, without AcknowledgedGeneration; seen holds each peer's newest.
	own  peerHeader
	seen map[nodeID]peerHeader
	// unverifiedGeneration is the first generation whose peerHeaders all had IsUnverified.
	unverifiedGeneration uint64
	// getClockTerm returns the lower bound of a clock-derived term.
	getClockTerm func() uint64

	// lowerBound is the most current log that the poll reported. While isBehind, this
	// node's log may lack entries that it once acknowledged.
	lowerBound entryID
	isBehind   bool
	// isIncomplete means that the disk is known to have been emptied.
	isIncomplete bool
	// isAbstaining means that this node is too slow to lead.
	isAbstaining bool
	// isDiskSlow means that this node's own vote would delay an election.
	isDiskSlow bool
	// unsavedSnapshotCount counts the accepted snapshots whose writes have not finished.
	unsavedSnapshotCount int

	// Votes cannot be withdrawn from Raft, so grants are held until they form a
	// quorum in one generation. voteRequests are repeated in a new generation.
	voteRequests []*raftpb.Message
	grants       map[nodeID]*raftpb.Message

	// ledTerm is the last term that this process has led, and finalCommit the latest envelope.FinalCommit of any
	// member.
	ledTerm     uint64
	finalCommit entryID

	restart  restartRecord
	failover failover
	liveness liveness
}

func newReplica(
	table *memberTable, storage *logStorage, own peerHeader, decision joinDecision, getClockTerm func() uint64,
	logger *slog.Logger,
) (*replica, error) {
	members := table.current.Load()
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(members.self),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   configuredStorage{storage, members},
		Applied:                   storage.getCheckpointID().Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxEntryBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{logger},
	})
	if err != nil {
		return nil, err
	}
	r := &replica{
		raft:         rawNode,
		storage:      storage,
		self:         members.self,
		table:        table,
		own:          own,
		seen:         map[nodeID]peerHeader{},
		lowerBound:   decision.lowerBound,
		isBehind:     true,
		isIncomplete: !decision.identity.IsComplete,
		grants:       map[nodeID]*raftpb.Message{},
		getClockTerm: getClockTerm,
	}
	r.setMembers(members)
	r.own.IsUnverified, r.unverifiedGeneration, r.restart.polled = decision.isUnverified, own.Generation, decision.boots
	r.own.IsFromCopies = decision.isFromCopies
	r.recordProof(decision.committed)
	_, last := storage.getPosition()
	r.checkLowerBound(last)
	return r, nil
}

// checkLowerBound ends the restrictions on voting once the durable log, which ends
// at last, has reached the lower bound.
func (r *replica) checkLowerBound(last entryID) {
	r.isBehind = r.isBehind && last.isBefore(r.lowerBound)
}

// replaceLowerBound applies a repeated poll. A smaller lower bound that too few peers verify may lack committed
// entries, and makes the node unverified. If it returns true, that has happened, and the caller next calls
// startGeneration.
func (r *replica) replaceLowerBound(decision joinDecision) (becameUnverified bool) {
	if !r.isBehind {
		return false
	}
	becameUnverified = decision.isUnverified && !r.own.IsUnverified && decision.lowerBound.isBefore(r.lowerBound)
	if becameUnverified {
		r.own.IsUnverified, r.unverifiedGeneration = true, r.own.Generation+1
	}
	r.lowerBound = decision.lowerBound
	if r.lowerBound.isBefore(r.own.getCommittedEntry()) {
		r.own.CommittedTerm, r.own.CommittedIndex = 0, 0
	}
	r.recordProof(decision.committed)
	return becameUnverified
}

func (r *replica) canCampaign() bool {
	return r.members.isVoter(r.self) && !r.isBehind && !r.isAbstaining
}

// getPeerHeader returns the peerHeader for a message to peer. pollCount must be read
// after the state that the message acknowledges became visible to polls.
func (r *replica) getPeerHeader(peer nodeID, pollCount uint64) peerHeader {
	sent := r.own
	sent.PollCount, sent.AcknowledgedGeneration = pollCount, r.seen[peer].Generation
	return sent
}

// showsRestart reports whether a peerHeader from peer reveals that some node has restarted.
func (r *replica) showsRestart(peer nodeID, received peerHeader) bool {
	known := r.seen[peer]
	return received.Boot != known.Boot || received.PollCount > known.PollCount
}

// recordPeerHeader notes a peerHeader from peer. If it showsRestart, the caller first
// sends Raft's pending messages, which belong to the old generation, and
// afterwards calls startGeneration.
func (r *replica) recordPeerHeader(peer nodeID, received peerHeader) {
	if known := r.seen[peer]; known.Boot == received.Boot {
		// The two connections from a peer are not ordered with each other.
		received.PollCount = max(received.PollCount, known.PollCount)
		received.Generation = max(received.Generation, known.Generation)
	}
	r.seen[peer] = received
}

// startGeneration discards the peers' votes and acknowledgements, and returns
// the vote requests to send again.
func (r *replica) startGeneration() []*raftpb.Message {
	r.own.Generation++
	maps.DeleteFunc(r.grants, func(voter nodeID, _ *raftpb.Message) bool { return voter != r.self })
	switch r.raft.BasicStatus().RaftState {
	case raft.StateLeader:
		r.resetProgress()
	case raft.StateCandidate:
		return slices.DeleteFunc(slices.Clone(r.voteRequests), func(request *raftpb.Message) bool {
			return !r.members.isVoter(nodeID(request.GetTo()))
		})
	}
	return nil
}

// stepPeer delivers a peer's message, whose peerHeader had the given AcknowledgedGeneration.
func (r *replica) stepPeer(message *raftpb.Message, acknowledgedGeneration uint64) {
	r.liveness.recordMessage(message)
	isCurrent := acknowledgedGeneration == r.own.Generation
	switch message.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgVoteResp:
		if !isCurrent {
			return
		}
	case raftpb.MsgApp:
		if r.own.IsUnverified &&
			(acknowledgedGeneration < r.unverifiedGeneration || acknowledgedGeneration > r.own.Generation) {
			return // The leader does not know yet that it needs a clock-derived term.
		}
	case raftpb.MsgHeartbeat:
		if !isCurrent {
			// The commit index may rest on what an earlier process acknowledged.
			message.Commit = nil
		}
	case raftpb.MsgVote, raftpb.MsgPreVote:
		candidate := entryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
		if r.isBehind && (r.isIncomplete || candidate.isBefore(r.lowerBound)) {
			return
		}
	case raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		// These are the only ways to become a candidate. A grant can arrive
		// without a request, if an earlier process sent that.
		if !r.canCampaign() && !message.GetReject() {
			return
		}
	}
	if r.admitInFailover(message) {
		r.step(message)
	}
}

// answerRepeatedProbe acknowledges commitIndex at once if message starts before it, and otherwise returns nil.
// Raft ignores such an append and queues the same answer behind the log write in progress, and until then the leader
// sends nothing newer. The entries are committed already, so no quorum can rest on this answer.
func (r *replica) answerRepeatedProbe(message *raftpb.Message, commitIndex uint64) *raftpb.Message {
	if message.GetType() != raftpb.MsgApp || message.GetIndex() >= commitIndex || r.unsavedSnapshotCount > 0 ||
		message.GetTerm() != r.raft.BasicStatus().GetTerm() {
		return nil
	}
	return &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: message.To, To: message.From, Term: message.Term, Index: new(commitIndex),
	}
}

// acceptWrite puts the contents of one of Raft's storage messages in memory, and tells Raft that they are stored.
// Raft then applies an entry as soon as any quorum has synced it, so a slow disk delays no command on its own node.
// Votes and acknowledgements, a leader's own too, stay in message and are delivered once it is durable.
func (r *replica) acceptWrite(message *raftpb.Message) {
	// MemoryStorage fails only for a snapshot older than its own, which Raft does not accept.
	if snapshot := message.GetSnapshot(); snapshot != nil {
		r.unsavedSnapshotCount++
		_ = r.storage.ApplySnapshot(snapshot)
	}
	_ = r.storage.Append(message.GetEntries())
	// Raft takes an unsaved snapshot for the end of its log once the entries after it are stored.
	last := len(message.GetResponses()) - 1
	if r.unsavedSnapshotCount == 0 && last >= 0 && message.Responses[last].GetType() == raftpb.MsgStorageAppendResp {
		r.step(message.Responses[last])
		message.Responses = message.Responses[:last]
	}
}

// step delivers a message from this node's own storage, or one that stepPeer accepted.
func (r *replica) step(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgStorageAppendResp && message.GetSnapshot() != nil {
		r.unsavedSnapshotCount--
	}
	// Step fails only for proposals and for unknown senders; neither comes this way.
	if message.GetType() != raftpb.MsgVoteResp || message.GetReject() {
		_ = r.raft.Step(message)
		return
	}
	status := r.raft.BasicStatus()
	if status.RaftState != raft.StateCandidate || message.GetTerm() != status.GetTerm() {
		return
	}
	r.grants[nodeID(message.GetFrom())] = message
	for voter, grant := range r.grants {
		if grant.GetTerm() != status.GetTerm() || !r.members.isVoter(voter) {
			delete(r.grants, voter)
		}
	}
	if r.grants[r.self] == nil || len(r.grants) < r.members.getQuorumSize() {
		return
	}
	if r.needsClockTerm(status.GetTerm()) {
		// Raft would append an empty entry at once, in a term that a lost history may have used.
		r.campaignInClockTerm()
		return
	}
	if r.isRestartDue(status.GetTerm()) {
		r.dropUncommittedTail()
	}
	r.ledTerm = status.GetTerm()
	for _, grant := range r.grants {
		_ = r.raft.Step(grant)
	}
}

// admitOutgoing reports whether a message that Raft addressed to a peer may be sent.
func (r *replica) admitOutgoing(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap:
		if r.needsClockTerm(message.GetTerm()) {
			return false
		}
	case raftpb.MsgPreVote:
		return r.canCampaign()
	case raftpb.MsgVote:
		if len(r.voteRequests) > 0 && r.voteRequests[0].GetTerm() != message.GetTerm() {
			r.voteRequests = nil
		}
		r.voteRequests = append(r.voteRequests, message)
	}
	return slices.Contains(r.peers, nodeID(message.GetTo()))
}
