package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A peer is suspected after silenceFactor times its longest recent silence, but within these bounds.
	minTimeoutTicks = electionTicks
	maxTimeoutTicks = int32(time.Second / tickInterval)
	silenceFactor   = 4
	// A silence is forgotten at one tick in every silenceDecayTicks: one that causes the longest timeout lasts 10 s or more.
	silenceDecayTicks = 60
)

// failureDetector tells a dead peer from a slow one. It counts the loop's ticks, not time, so a pause of this process is no silence.
type failureDetector struct {
	// silentTicks have passed since the peer's last message or keepalive, and loopSilentTicks since its last message.
	silentTicks, loopSilentTicks int32
	// longestSilence is the longest recent loopSilentTicks that the peer outlived, in units of 1/silenceDecayTicks of a tick.
	longestSilence int32
}

func (d *failureDetector) recordMessage() {
	d.recordKeepalive()
	d.loopSilentTicks = 0
}

func (d *failureDetector) recordKeepalive() {
	d.longestSilence = max(d.longestSilence, d.loopSilentTicks*silenceDecayTicks)
	d.silentTicks = 0
}

func (d *failureDetector) tick() {
	d.silentTicks = min(d.silentTicks+1, maxTimeoutTicks+1)
	d.loopSilentTicks = min(d.loopSilentTicks+1, maxTimeoutTicks/2)
	d.longestSilence = max(d.longestSilence-1, 0)
}

func (d *failureDetector) getTimeoutTicks() int32 {
	return min(max(silenceFactor*d.longestSilence/silenceDecayTicks, minTimeoutTicks), maxTimeoutTicks)
}

func (d *failureDetector) isSuspected() bool { return d.silentTicks > d.getTimeoutTicks() }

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
	inherited := failureDetector{longestSilence: v.detectors[v.leader].longestSilence}
	for id := range v.detectors {
		v.detectors[id] = inherited
	}
	v.leader, v.term = leader, term
}

// recordMessage counts only what a leader and its followers send each other, so a leader that has stepped down falls silent.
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
