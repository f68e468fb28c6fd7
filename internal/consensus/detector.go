package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A peer is suspected after idleTimeFactor times its longest recent idle time, but within these bounds.
	minTimeoutTicks = electionTicks
	maxTimeoutTicks = int32(time.Second / tickInterval)
	idleTimeFactor  = 4
	// An idle time is forgotten at one tick in every idleTimeDecayTicks: one that causes the longest timeout lasts 10 s
	// or more.
	idleTimeDecayTicks = 60
)

// failureDetector tells a dead peer from a slow one. It counts the loop's ticks, not time, so a pause of this process
// is not idle time.
type failureDetector struct {
	// idleTicks have passed since the peer's last message or keepalive, and loopIdleTicks since its last message.
	idleTicks, loopIdleTicks int32
	// longestIdleTime is the longest recent loopIdleTicks that the peer outlived, in units of 1/idleTimeDecayTicks of a
	// tick.
	longestIdleTime int32
}

func (d *failureDetector) recordMessage() {
	d.recordKeepalive()
	d.loopIdleTicks = 0
}

func (d *failureDetector) recordKeepalive() {
	d.longestIdleTime = max(d.longestIdleTime, d.loopIdleTicks*idleTimeDecayTicks)
	d.idleTicks = 0
}

func (d *failureDetector) tick() {
	d.idleTicks = min(d.idleTicks+1, maxTimeoutTicks+1)
	d.loopIdleTicks = min(d.loopIdleTicks+1, maxTimeoutTicks/2)
	d.longestIdleTime = max(d.longestIdleTime-1, 0)
}

func (d *failureDetector) getTimeoutTicks() int32 {
	return min(max(idleTimeFactor*d.longestIdleTime/idleTimeDecayTicks, minTimeoutTicks), maxTimeoutTicks)
}

func (d *failureDetector) isSuspected() bool { return d.idleTicks > d.getTimeoutTicks() }

// liveness holds the detectors that replace Raft's fixed timeouts while there is a leader.
type liveness struct {
	// leader and term are what the detectors observe. leader stays while it is suspected, in case it was only slow.
	leader nodeID
	term   uint64
	// detectors is indexed by nodeID. A follower uses that of its leader, and a leader all the others.
	detectors []failureDetector
}

// observe follows a leader in term. The conditions that delayed its predecessor probably delay it too.
func (v *liveness) observe(leader nodeID, term uint64) {
	if leader == 0 || leader == v.leader && term == v.term {
		return
	}
	inherited := failureDetector{longestIdleTime: v.detectors[v.leader].longestIdleTime}
	for id := range v.detectors {
		v.detectors[id] = inherited
	}
	v.leader, v.term = leader, term
}

// recordMessage counts only what a leader and its followers send each other, so a leader that has stepped down becomes
// unresponsive.
func (v *liveness) recordMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if message.GetTerm() == v.term {
			v.detectors[message.GetFrom()].recordMessage()
		}
	}
}

func (v *liveness) recordKeepalive(peer nodeID, term uint64) {
	if term != 0 && term == v.term {
		v.detectors[peer].recordKeepalive()
	}
}

// tick advances the detectors and acts on them. Raft's own clock runs only in an election or a transfer of leadership.
func (r *replica) tick(isElectionTick bool) {
	status := r.raft.BasicStatus()
	r.liveness.observe(nodeID(status.Lead), status.GetTerm())
	trustedCount := 1
	for id := range r.liveness.detectors {
		r.liveness.detectors[id].tick()
	}
	for _, peer := range r.others {
		if !r.liveness.detectors[peer].isSuspected() {
			trustedCount++
		}
	}
	switch {
	case status.Lead == raft.None && isElectionTick || status.LeadTransferee != raft.None:
		r.raft.Tick()
	case status.RaftState == raft.StateLeader && trustedCount < getQuorumSize(len(r.others)+1):
		r.stepDown()
	case status.RaftState == raft.StateFollower && r.liveness.detectors[status.Lead].isSuspected():
		r.startFailover()
	}
	r.tickFailover()
}

// stepDown makes a leader with peers a follower.
func (r *replica) stepDown() {
	// The first check forgets which followers have answered, and the second steps down.
	r.stepLocal(raftpb.MsgCheckQuorum)
	r.stepLocal(raftpb.MsgCheckQuorum)
}

// stepLocal delivers one of the messages that Raft's clock would. RawNode accepts them from its storage threads only.
func (r *replica) stepLocal(kind raftpb.MessageType) {
	_ = r.raft.Step(&raftpb.Message{Type: kind.Enum(), From: new(raft.LocalAppendThread)}) // fails only for proposals
}
