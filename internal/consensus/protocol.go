package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// purpose is what a peer connection is for.
type purpose uint8

const (
	// purposeControl carries elections and the heartbeats that prevent them.
	purposeControl purpose = iota
	// purposeData carries entries, acknowledgements, forwarded commands and reads.
	purposeData
	// purposePoll ends with the handshake response.
	purposePoll
	// purposeCheckpoint continues with transferFrames from the acceptor.
	purposeCheckpoint
)

// hello is the dialer's first frame.
type hello struct {
	Cluster  string     `field:"1"`
	Members  []string   `field:"2"`
	From     nodeID     `field:"3"`
	To       nodeID     `field:"4"`
	Purpose  purpose    `field:"5"`
	Boot     bootID     `field:"6"`
	Instance instanceID `field:"7"`
	// MinimumIndex is the oldest checkpoint that purposeCheckpoint accepts.
	MinimumIndex uint64 `field:"8"`
	// Version is that of the dialer's build.
	Version version.Number `field:"9"`
	// Incarnations is the sender's incarnationTable.
	Incarnations []incarnation `field:"10"`
	// NeedsBarrier makes the acceptor of purposeCheckpoint pass a read barrier first.
	NeedsBarrier bool `field:"11"`
	// IsProbe asks the acceptor of purposePoll for its report without any effect.
	IsProbe bool `field:"12"`
	// Clock is the sender's wall clock, in Unix microseconds.
	Clock int64 `field:"13"`
	// ReusesChunks asks the acceptor of purposeCheckpoint for transferHeader.ChunkIDs.
	ReusesChunks bool `field:"14"`
	// Record is the sender's membership, if that has changed. From and To then refer to it, and not to Members.
	Record *memberRecord `field:"44"`
	// Address is the dialer's own.
	Address string `field:"52"`
}

// handshakeResponse is the acceptor's first frame.
type handshakeResponse struct {
	// Refusal names a mismatch that needs an operator.
	Refusal string `field:"1"`
	// IsJoining means that the acceptor answers only polls so far.
	IsJoining bool   `field:"2"`
	Report    report `field:"3"`
	// Version is that of the acceptor's build.
	Version version.Number `field:"4"`
	// Incarnations is the sender's incarnationTable.
	Incarnations []incarnation `field:"5"`
	// Instance is the acceptor's, or 0 if it has none.
	Instance instanceID `field:"6"`
	// IsProbe means that the acceptor has honoured hello.IsProbe.
	IsProbe bool `field:"7"`
	// Clock is as in hello.
	Clock int64 `field:"8"`
	// Record is as in hello, in a Refusal.
	Record *memberRecord `field:"44"`
	// ExpectedAddress is where the acceptor dials the dialer, if that differs from hello.Address and they have no link.
	ExpectedAddress string `field:"52"`
}

// envelope is a frame of a control or data connection.
type envelope struct {
	PeerHeader peerHeader   `field:"1"`
	Message    *peerMessage `field:"2"`
	// Commands are proposals for the leader.
	Commands [][]byte `field:"3"`
	// ReadRequest asks the leader for a read index; ReadReply and ReadIndex answer.
	ReadRequest readID `field:"4"`
	ReadReply   readID `field:"5"`
	ReadIndex   uint64 `field:"6"`
	// IsBusy asks the receiver to hold its commands, because the sender's queue is full.
	IsBusy bool `field:"7"`
	// ReadTerm is the term of the entry at ReadIndex.
	ReadTerm uint64 `field:"8"`
	// Incarnations is the sender's incarnationTable.
	Incarnations []incarnation `field:"9"`
	// ResumeIndexes is the leader's logRetention.resumeIndexes, in the heartbeats of the control connection.
	ResumeIndexes []uint64 `field:"10"`
	// LagIndex is the leader's commit index of lagTicks ago, in its heartbeats and appends.
	LagIndex uint64 `field:"11"`
	// Delay is the leader's State.SharedSlowness or a follower's own delay, in every heartbeat and its response.
	Delay time.Duration `field:"12"`
	// Keepalive excludes all other fields.
	Keepalive *keepalive `field:"13"`
	// FinalCommit, in the messages of an election, is the last entry that the sender committed in a term that it has
	// stopped leading.
	FinalCommit *entryID `field:"14"`
	// CanLead, in a heartbeat's response, is progressReport.CanLead, which release v0.2.0 sends and reads only here.
	CanLead      bool             `field:"15"`
	Declarations declarationTable `field:"16"`
	// Members is the membership that PeerHeader names, unless the receiver is known to have it.
	Members *memberRecord  `field:"44"`
	Change  *changeMessage `field:"45"`
}

// keepalive shows that the sender's process runs.
type keepalive struct {
	// Term is one in which the sender leads or follows the receiver, or 0.
	Term uint64 `field:"1"`
	// Clock is as in hello, or 0.
	Clock int64 `field:"2"`
	// Report is nil on a data connection, and from release v0.2.0.
	Report *progressReport `field:"3"`
	// Padding fills a packet between the leader and a follower, so that a wrong MTU shows under any load.
	Padding []byte `field:"4"`
	// DataBytes is, on a control connection, what the sender has written to its data connection.
	DataBytes uint64 `field:"5"`
}

// peerMessage is the part of raftpb.Message that crosses the network.
type peerMessage struct {
	Type raftpb.MessageType `field:"1"`
	Term uint64             `field:"2"`
	// LogTerm and Index are the checkpoint's in a MsgSnap.
	LogTerm uint64 `field:"3"`
	Index   uint64 `field:"4"`
	Commit  uint64 `field:"5"`
	// Entries follow Index.
	Entries    []peerEntry `field:"6"`
	Reject     bool        `field:"7"`
	RejectHint uint64      `field:"8"`
	Context    []byte      `field:"9"`
}

type peerEntry struct {
	Term uint64 `field:"1"`
	Data []byte `field:"2"`
}

// transferFrame is a frame of a checkpoint connection: any number of empty ones
// while the source prepares, one with Header, and then one for each chunk.
// If the header has ChunkIDs, the receiver answers it with HeldPositions, and the source omits those chunks.
type transferFrame struct {
	Header *transferHeader `field:"1"`
	Chunk  []byte          `field:"2"`
	// HeldPositions is in ascending order.
	HeldPositions []uint64 `field:"3"`
}

type transferHeader struct {
	ID entryID `field:"1"`
	// SourceTerm is at least the term in which ID was committed.
	SourceTerm uint64 `field:"2"`
	Data       []byte `field:"3"`
	ChunkCount uint64 `field:"4"`
	// ClockTermStarts is checkpoint.clockTermStarts.
	ClockTermStarts []entryID `field:"5"`
	// Members is at least as new as any membership up to ID.
	Members *memberRecord `field:"6"`
	// ChunkIDs is empty, or identifies each chunk for as long as the process SourceBoot runs.
	ChunkIDs   []disk.ChunkID `field:"7"`
	SourceBoot bootID         `field:"8"`
}

// getSize estimates the memory that a queued envelope holds.
func (e *envelope) getSize() int {
	size := 256 + sumLengths(e.Commands)
	if e.Message != nil {
		for _, entry := range e.Message.Entries {
			size += len(entry.Data)
		}
	}
	return size
}

func (m *peerMessage) isFromLeader() bool {
	return m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat
}

// validate refuses messages that Raft assumes never to arrive from a peer.
func (m *peerMessage) validate() error {
	if m.Term == 0 {
		return fmt.Errorf("%v has no term", m.Type)
	}
	switch m.Type {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if len(m.Context) != 0 && len(m.Context) != 8 {
			return fmt.Errorf("%v has a context of %d bytes, expected 0 or 8", m.Type, len(m.Context))
		}
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
	default:
		return fmt.Errorf("message type %v is not part of the peer protocol", m.Type)
	}
	return nil
}

func convertFromRaft(message *raftpb.Message) *peerMessage {
	converted := &peerMessage{
		Type:       message.GetType(),
		Term:       message.GetTerm(),
		LogTerm:    message.GetLogTerm(),
		Index:      message.GetIndex(),
		Commit:     message.GetCommit(),
		Reject:     message.GetReject(),
		RejectHint: message.GetRejectHint(),
		Context:    message.GetContext(),
	}
	if converted.Type == raftpb.MsgSnap {
		id := getSnapshotID(message.GetSnapshot())
		converted.LogTerm, converted.Index = id.Term, id.Index
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		converted.Entries = make([]peerEntry, len(entries))
		for position, entry := range entries {
			converted.Entries[position] = peerEntry{Term: entry.GetTerm(), Data: entry.GetData()}
		}
	}
	return converted
}

// convertToRaft returns a message that points into m. A MsgSnap has no ConfState yet.
func (m *peerMessage) convertToRaft(from, to nodeID) *raftpb.Message {
	message := &raftpb.Message{
		Type:       &m.Type,
		From:       new(uint64(from)),
		To:         new(uint64(to)),
		Term:       &m.Term,
		LogTerm:    &m.LogTerm,
		Index:      &m.Index,
		Commit:     &m.Commit,
		Reject:     &m.Reject,
		RejectHint: &m.RejectHint,
		Context:    m.Context,
	}
	if m.Type == raftpb.MsgSnap {
		message.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &m.LogTerm, Index: &m.Index}}
	}
	if len(m.Entries) > 0 {
		message.Entries = make([]*raftpb.Entry, len(m.Entries))
		for position, entry := range m.Entries {
			message.Entries[position] = &raftpb.Entry{
				Term: new(entry.Term), Index: new(m.Index + 1 + uint64(position)), Data: entry.Data,
			}
		}
	}
	return message
}
