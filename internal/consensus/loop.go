package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/pacing"
)

const (
	// snapshotRetryTicks is the interval at which a leader repeats a snapshot offer.
	snapshotRetryTicks = 20
	// maxStepBytes of commands are proposed in one step.
	maxStepBytes = 4 << 20
	// maxInboxEvents bounds the inbox: past it, connections drop what they receive.
	maxInboxEvents = 65536
)

// event is one input to the loop. Exactly one of its groups of fields is set.
type event struct {
	from     nodeID
	envelope *envelope
	// isControl means that envelope came on the control link.
	isControl bool
	// responses are Raft's messages that waited for the appender or the applier.
	responses []*raftpb.Message
	// fetched is the result of a request on loop.fetchRequests.
	fetched *fetchResult
	// repoll is the result of a repeated poll.
	repoll *joinDecision
	// isVerified means that the node has passed its first read barrier.
	isVerified bool
	// successor is the argument of TransferLeadership, with 0 for any peer.
	successor *nodeID
	change    *changeMessage
}

// loop owns the Raft state.
type loop struct {
	node     *Node
	replica  *replica
	appender *appender
	applier  *applier

	leader nodeID
	term   uint64
	// hasKnownLeader is set once leader has been non-zero.
	hasKnownLeader bool
	// leaderlessTickCount counts the ticks since a leader was last known.
	leaderlessTickCount int
	// electionCount counts the changes of term since the commit index last advanced.
	electionCount int
	progress      progressTable
	tickCount     uint64
	readRounds    readRounds
	snapshots     snapshotReceiver
	retention     logRetention
	throttle      *catchUpThrottle
	// fetchRequests has capacity for the one request that may be outstanding.
	fetchRequests chan fetchRequest
	// lowerBoundReached is closed when the replica stops being behind.
	lowerBoundReached chan struct{}

	leaderRounds leaderRounds
	// roundTimer fires when leaderRounds admits the next round.
	roundTimer *time.Timer
	answer     followerAnswer
	slowSteps  *slowStage

	// failure ends the loop at its next step.
	failure error

	entryBuffer []byte
	// isRefusing is set from when Raft refuses a proposal until the next tick.
	isRefusing bool
	// isLeaderBusy is the leader's last envelope.IsBusy.
	isLeaderBusy  bool
	resignTime    time.Time
	heartbeatTime time.Time
	// sent is indexed by nodeID.
	sent []sentMessages
}

func newLoop(n *Node, decision joinDecision, appender *appender, applier *applier) (*loop, error) {
	own := peerHeader{Boot: n.reporter.boot, Generation: generateID()}
	replica, err := newReplica(n.members, n.storage, own, decision, n.getClockTerm, n.logger)
	if err != nil {
		return nil, err
	}
	l := &loop{
		node:         n,
		slowSteps:    newSlowStage(n.logger, "the Raft loop was late; the process was paused or is short of CPU"),
		replica:      replica,
		appender:     appender,
		applier:      applier,
		readRounds:   newReadRounds(),
		leaderRounds: leaderRounds{window: pacing.Window{Quantum: roundQuantum, MaxDelay: tickInterval}},
		progress:     progressTable{records: map[nodeID]*peerProgress{}},
		roundTimer:   time.NewTimer(0),
		retention: logRetention{
			tailBytes: n.tuning.tailBytes, maxBytes: n.retentionLimit,
			resumeIndexes: make([]uint64, n.getMembers().getTableSize()),
		},
		throttle:          newCatchUpThrottle(n.getMembers().getTableSize()),
		fetchRequests:     make(chan fetchRequest, 1),
		lowerBoundReached: make(chan struct{}),
		sent:              make([]sentMessages, n.getMembers().getTableSize()+1),
	}
	if !replica.isBehind {
		l.announceLowerBound()
	}
	n.commitIndex.Store(n.checkpoints.getID().Index)
	n.acceptedCommitIndex.Store(n.commitIndex.Load())
	return l, l.actOnOwnRole()
}

func (l *loop) run(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	var events []event
	for isTick, previous := true, time.Now(); ; {
		now := time.Now()
		l.slowSteps.recordDuration(now.Sub(previous) - tickInterval)
		if l.isLeader() {
			l.progress.recordStep(now.Sub(previous), time.Duration(l.node.machineDelay.Load()))
		}
		previous = now
		// Messages come before the tick, so that a delayed loop does not take a
		// live leader or quorum for dead.
		events = l.node.inbox.take(events)
		for _, event := range events {
			if err := l.updateMembers(event.envelope); err != nil {
				return err
			}
			if event.envelope != nil && !l.replica.admitsSender(event.from, event.envelope.PeerHeader) {
				continue
			}
			if err := l.checkDeclarations(event.envelope); err != nil {
				return err
			}
			if err := l.checkHistory(event); err != nil {
				return err
			}
			l.handleEvent(event)
		}
		if err := cmp.Or(l.failure, l.updateMembers(nil)); err != nil {
			return err
		}
		if isTick {
			l.tick(now)
		}
		l.flush()
		if l.leader != 0 && !l.isLeader() && l.node.transport.isGone(l.leader) {
			l.node.logger.Info("the leader has closed its connections and refuses new ones", "leader",
				l.node.getMembers().getPeer(l.leader).Name)
			l.replica.startFailover()
			l.flush()
		}
		var held *link
		if l.isLeader() {
			l.advanceLeader(now)
		} else if l.leader != 0 {
			held = l.advanceFollower(now, isTick)
		}
		for _, link := range l.node.transport.getLinks() {
			if link != held {
				link.flush()
			}
		}

		isTick = false
		select {
		case <-l.node.inbox.wake:
		case <-l.roundTimer.C:
		case <-ticker.C:
			isTick = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (l *loop) isLeader() bool { return l.leader == l.replica.self }

func (l *loop) handleEvent(event event) {
	if pollCount := l.node.reporter.pollCount.Load(); pollCount != l.replica.own.PollCount {
		l.flush()
		l.replica.own.PollCount = pollCount
		l.startGeneration()
	}
	switch {
	case event.envelope != nil:
		if message := event.envelope.Message; event.isControl && message != nil && message.Type == raftpb.MsgHeartbeat {
			l.sent[event.from].isControlDue = true
		}
		l.handleEnvelope(event.from, event.envelope)
	case event.fetched != nil:
		l.handleFetchResult(event.fetched)
	case event.repoll != nil:
		l.flush()
		if l.replica.replaceLowerBound(*event.repoll) {
			l.startGeneration()
			l.expectRestartCommand()
		}
	case event.isVerified:
		l.replica.recordBarrier()
	case event.successor != nil:
		l.transferLeadership(*event.successor)
	case event.change != nil:
		l.handleChange(l.replica.self, event.change)
	}
	for _, response := range event.responses {
		if nodeID(response.GetTo()) == l.replica.self {
			l.replica.step(response)
		} else {
			l.sendMessage(response)
		}
	}
	if l.replica.isBehind {
		_, last := l.node.storage.getPosition()
		l.replica.checkLowerBound(last)
		if !l.replica.isBehind {
			l.announceLowerBound()
		}
	}
}

// announceLowerBound follows the end of replica.isBehind.
func (l *loop) announceLowerBound() {
	if !l.replica.own.IsUnverified {
		l.node.reporter.canVerify.Store(true)
	}
	close(l.lowerBoundReached)
}

// expectRestartCommand makes the node Recovering, because the next entries that it applies may be ones that a restart
// command will call uncertain.
func (l *loop) expectRestartCommand() {
	l.replica.recordVerifiedCommit(l.term, l.node.commitIndex.Load(), l.node.recovery.isActive())
	l.node.recovery.beginRestart()
}

// checkTermStep precedes any commit in term, which has replaced l.term. A node that missed the clock-derived election
// itself sees the step when it returns.
func (l *loop) checkTermStep(term uint64) {
	commitTerm, _ := l.node.storage.Term(l.node.commitIndex.Load()) // 0 after an error, which is the safe value
	if l.node.newRestartCommand != nil && isClockStep(commitTerm, term) {
		l.expectRestartCommand()
	}
}

func (l *loop) handleEnvelope(from nodeID, received *envelope) {
	if received.Keepalive != nil {
		l.replica.liveness.recordKeepalive(from, received.Keepalive.Term)
		if report := received.Keepalive.Report; report != nil {
			record := l.progress.getRecord(from)
			record.report, record.announcedBytes = *report, received.Keepalive.DataBytes
		}
		return
	}
	if !l.node.incarnations.admit(from, received.Incarnations) {
		return
	}
	if l.replica.showsRestart(from, received.PeerHeader) {
		l.flush()
		l.replica.recordPeerHeader(from, received.PeerHeader)
		l.startGeneration()
	} else {
		l.replica.recordPeerHeader(from, received.PeerHeader)
	}
	if l.node.newRestartCommand != nil && l.replica.recordUnverifiedPeerHeader(received.PeerHeader) {
		// The rounds in flight have a read index from before the restart command.
		l.readRounds.restart()
		l.expectRestartCommand()
	}
	if from == l.leader {
		l.isLeaderBusy = received.IsBusy
		l.answer.recordMessage(received.Message)
		copy(l.retention.resumeIndexes, received.ResumeIndexes)
	}
	if received.Change != nil {
		l.handleChange(from, received.Change)
	}
	if received.ReadRequest != 0 {
		l.readRounds.waiting[from] = received.ReadRequest
	}
	if received.ReadReply != 0 {
		l.acceptReadIndex(received.ReadReply, received.ReadIndex)
	}
	// The backlog of a late leader would end the failover.
	if received.Message == nil || received.Message.isFromLeader() && from == l.progress.rejectedLeader {
		return
	}
	l.recordLagIndex(received)
	l.replica.recordFinalCommit(received.FinalCommit)
	if received.Message.Type == raftpb.MsgHeartbeatResp {
		record := l.progress.getRecord(from)
		record.delay, record.report.CanLead = received.Delay, received.CanLead
	} else if received.Message.Type == raftpb.MsgHeartbeat && from == l.leader {
		l.node.sharedSlowness.Store(int64(received.Delay))
	}
	message := received.Message.convertToRaft(from, l.replica.self)
	switch {
	case message.GetType() == raftpb.MsgSnap:
		l.handleSnapshotOffer(message)
	case message.GetType() != raftpb.MsgApp || !l.appender.isBacklogFull() && !l.progress.mustDropEntries():
		if answer := l.replica.answerRepeatedProbe(message, l.node.commitIndex.Load()); answer != nil {
			l.sendMessage(answer)
		}
		l.replica.stepPeer(message, received.PeerHeader.AcknowledgedGeneration)
	}
}

func (l *loop) startGeneration() {
	clear(l.sent)
	l.throttle.dropAll()
	for _, request := range l.replica.startGeneration() {
		l.send(nodeID(request.GetTo()), purposeControl, envelope{Message: convertFromRaft(request)})
	}
}

func (l *loop) tick(now time.Time) {
	lastIndex, _ := l.node.storage.LastIndex() // MemoryStorage never fails here
	l.node.lateCheckCount.Store(0)
	l.throttle.tick(lastIndex, l.node.commitIndex.Load())
	l.appender.tick(l.node.getHighestCommitIndex())
	l.isRefusing = false
	for peer := range l.sent {
		l.sent[peer].acknowledgement = acknowledgementPosition{}
	}
	l.tickProgress()
	l.replica.tick(l.tickCount%getTickDivisor(l.electionCount) == 0)
	if l.leader == 0 {
		l.leaderlessTickCount++
	}
	status := l.replica.raft.BasicStatus()
	isNew := l.tickCount < electionTicks && l.replica.self == l.replica.members.voters[0] && !l.hasKnownLeader
	if isNew && status.Lead == raft.None && status.RaftState != raft.StateCandidate {
		// A pre-vote disturbs no leader, and saves a new cluster the election timeout.
		_ = l.replica.raft.Campaign() // fails only for proposals
	}
	if status.RaftState == raft.StateLeader {
		// Time decides, because a late loop misses ticks.
		if now.Sub(l.heartbeatTime) > (heartbeatTicks-1)*tickInterval+tickInterval/2 {
			l.heartbeatTime = now
			for peer := range l.sent {
				l.sent[peer] = sentMessages{isControlDue: true}
			}
			l.replica.stepLocal(raftpb.MsgBeat)
		}
		l.node.sharedSlowness.Store(int64(l.progress.sharedDelay))
		l.node.lagIndex.Store(0)
		for _, peer := range l.replica.peers {
			l.sendAppends(peer)
		}
		l.retention.recordProgress(l.replica.raft, status.GetCommit())
		if l.tickCount%snapshotRetryTicks == 0 {
			// Followers fetch checkpoints themselves, so an offer is repeated until it is acknowledged.
			for _, peer := range l.replica.peers {
				l.replica.raft.ReportSnapshot(uint64(peer), raft.SnapshotFailure)
			}
		}
		l.resignIfUnfit(now)
	}
	if count := l.node.proposals.dropExpired(now); count > 0 {
		l.node.logger.Warn("dropped proposals that no leader accepted", "count", count, "timeout", proposalTimeout)
	}
	l.releaseObsoleteSnapshot(status.GetCommit())
	if l.tickCount%l.node.tuning.compactionTicks == 0 {
		// Raft may hold a snapshot offer from this step, whose index enters resumeIndexes only when it is sent.
		l.flush()
		l.retention.trim(l.node.storage, l.replica.members.listIDs(), status.Applied, l.node.checkpoints.current.Load(),
			l.node.transport.isConnected)
	}
	l.tickCount++
}

// advanceProposals appends the queued commands, or forwards them to the leader. It reports whether there were any.
func (l *loop) advanceProposals(now time.Time) bool {
	for byteCount := 0; byteCount < maxStepBytes; {
		batch := l.node.proposals.peekBatch()
		if len(batch) == 0 || !l.proposeBatch(batch) {
			return byteCount > 0
		}
		byteCount += sumLengths(batch) + len(batch)
		l.node.proposals.remove(len(batch), now)
	}
	wakeup.SendSignal(l.node.inbox.wake)
	return true
}

// proposeDueRestart appends a restart command if one is due. It reports whether other commands may follow.
func (l *loop) proposeDueRestart() bool {
	if !l.replica.isRestartDue(l.term) {
		return true
	}
	if !l.replica.isTermClockDerived(l.term) {
		l.replica.campaignInClockTerm()
		l.flush()
		return false
	}
	// The state machine needs to know what the entries after verifiedIndex did. A tick tries again.
	verifiedIndex := l.replica.getVerifiedIndex()
	lastIndex, _ := l.node.storage.LastIndex() // MemoryStorage never fails here
	if l.isRefusing || l.node.reads.appliedIndex.Load() < lastIndex && !l.applier.isFetching.Load() {
		return false
	}
	pollers := l.node.reporter.listPollers()
	command := l.node.newRestartCommand(Restart{
		VerifiedIndex: verifiedIndex, IsFromCopies: l.replica.isRestartFromCopies(), Time: l.node.GetMedianTime(),
	})
	entry := l.node.format.Marshal(&commandBatch{Commands: [][]byte{command}})
	l.isRefusing = l.replica.proposeRestart(entry, pollers) != nil
	if l.isRefusing {
		return false
	}
	l.flush()
	l.node.logger.Warn("recording a restart that no running members can verify", "term", l.term, "index",
		l.replica.restart.index, "proven_index", verifiedIndex)
	return true
}

// proposeBatch reports whether batch was taken. If not, a later tick tries again.
func (l *loop) proposeBatch(batch [][]byte) bool {
	if !l.isLeader() {
		if l.isLeaderBusy || !l.node.transport.canForward(l.leader) {
			return false
		}
		l.send(l.leader, purposeData, envelope{Commands: slices.Clone(batch)})
		return true
	}
	if l.appender.isBacklogFull() {
		return false
	}
	if !l.isRefusing {
		// Raft copies the entry, so the buffer is reused.
		l.entryBuffer = l.node.format.Append(l.entryBuffer[:0], &commandBatch{Commands: batch})
		l.isRefusing = l.replica.raft.Propose(l.entryBuffer) != nil
		l.entryBuffer = releaseLargeBuffer(l.entryBuffer)
	}
	return !l.isRefusing
}

// flush hands all of Raft's pending output to the other goroutines.
func (l *loop) flush() {
	for l.replica.raft.HasReady() {
		ready := l.replica.takeReady()
		if ready.HardState != nil && l.term != 0 && ready.GetTerm() != l.term {
			l.checkTermStep(ready.GetTerm())
		}
		hasCommitted := ready.HardState != nil && l.node.commitIndex.Swap(ready.GetCommit()) < ready.GetCommit()
		l.publishLeadership(ready)
		if hasCommitted {
			l.electionCount = 0
		}
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				l.throttle.addCredit(sumEntrySizes(message))
				l.replica.acceptWrite(message)
				l.node.acceptedCommitIndex.Store(l.node.commitIndex.Load())
				l.appender.enqueue(appendTask{message: message, snapshot: l.takeAcceptedSnapshot(message)})
			case raft.LocalApplyThread:
				l.failure = cmp.Or(l.failure, l.node.members.recordCommitted(message.GetEntries()))
				l.applier.queue.push(applyTask{message: message})
			default:
				l.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			l.finishReadRound(state)
		}
	}
}

func (l *loop) publishLeadership(ready raft.Ready) {
	leader, term := l.leader, l.term
	if ready.SoftState != nil {
		leader = nodeID(ready.Lead)
	}
	if ready.HardState != nil {
		term = ready.GetTerm()
	} else if term == 0 {
		term = l.replica.raft.BasicStatus().GetTerm()
	}
	if leader == l.leader && term == l.term {
		return
	}
	if term != l.term && l.term != 0 {
		l.electionCount++
	}
	l.leader, l.term, l.isLeaderBusy = leader, term, false
	l.readRounds.restart()
	l.leaderRounds.inFlight, l.answer, l.progress.outlierTime = nil, followerAnswer{}, 0
	l.throttle.dropAll()
	l.assumeLagAfterAbsence()
	close(l.node.leadership.Swap(&leadership{leader: leader, term: term, changed: make(chan struct{})}).changed)
	if leader != 0 {
		l.hasKnownLeader = true
		l.node.logger.Info("leader elected", "leader", l.node.getMembers().getPeer(leader).Name, "term", term)
	}
}
