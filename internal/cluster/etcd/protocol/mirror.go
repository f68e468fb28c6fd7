package protocol

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

const (
	// MaxReplayBytes bounds one transaction. Some releases of etcd 3.4 and 3.5 cannot read a log entry of 10 MiB back.
	MaxReplayBytes = 8 << 20
	// WindowBytes bounds what is sent and not applied, give or take one replay. Proposals bypass etcd's own limit.
	WindowBytes = 1 << 20
	// ResendTimeout is how long the cursor may stand still before the window is sent again.
	ResendTimeout = 300 * time.Millisecond
)

// ErrReplayTooLarge means that a revision cannot be mirrored, so the standby needs a new seed.
var ErrReplayTooLarge = errors.New("the revision is too large to replay")

// ErrRevisionBump means that a v2 primary has restarted. etcd cannot skip revisions, so it needs a new seed.
var ErrRevisionBump = errors.New("the primary's revision has been bumped")

// Mirror is one bridge's window on one link. Any number can run at once, because the standby checks each replay.
type Mirror struct {
	epoch   Epoch
	standby Side
	// position is the last revision that the standby is known to hold. Invariant: window holds the replays after it,
	// without a gap.
	position int64
	window   []Replay
	// lastRevision is the last one added, and lastCursor is the cursor after it.
	lastRevision int64
	lastCursor   Cursor
	windowBytes  int
	sentCount    int
	isOvertaken  bool
	// appliedGrants are those of the replays that the last Observe has confirmed.
	appliedGrants []Lease
	// term is 0, or one that the standby had reached while it still followed the link. lastTerm is that of the last
	// state, which only the next one can confirm.
	term, lastTerm uint64
	// progressTime is the time of the last advance of position, or of the last send of the window's first replay.
	progressTime time.Duration
}

// NewMirror returns the mirror from the cluster of state from to that of state to, or ErrNoLink or ErrDiverged.
func NewMirror(from, to State) (*Mirror, error) {
	epoch := from.Epoch
	isSealed := epoch.Primary == to.Side && epoch.Number > to.Epoch.Number
	if isSealed {
		epoch = to.Epoch // The handover is still to be replayed, on the link that it ends.
	} else if !from.IsPrimary() {
		return nil, ErrNoLink
	}
	position, err := to.CheckStandby(epoch)
	if err != nil {
		return nil, err
	}
	return &Mirror{epoch: epoch, standby: to.Side, position: position, lastRevision: position,
		lastCursor: to.Cursor, lastTerm: to.Term}, nil
}

// GetPosition returns the last revision that the standby is known to hold.
func (m *Mirror) GetPosition() int64 { return m.position }

// GetTerm returns the standby's Raft term in which a batch may take effect, or 0 before the first Observe.
func (m *Mirror) GetTerm() uint64 { return m.term }

// IsIdle reports whether the standby holds every added revision.
func (m *Mirror) IsIdle() bool { return len(m.window) == 0 }

// IsOvertaken reports whether another bridge has replayed a revision before this one had read it.
func (m *Mirror) IsOvertaken() bool { return m.isOvertaken }

// GetAppliedGrants returns the leases of the replays that the last Observe has confirmed.
func (m *Mirror) GetAppliedGrants() []Lease { return m.appliedGrants }

// HasRoom reports whether Add may be called. A mirror that has reached a handover takes nothing more.
func (m *Mirror) HasRoom() bool { return m.windowBytes < WindowBytes && !m.lastCursor.IsClosed }

// Add appends the primary's next revision, unless the standby already holds it.
func (m *Mirror) Add(revision Revision, countKeys KeyCounter) error {
	if revision.Number <= m.lastRevision {
		return nil
	}
	if revision.Number != m.lastRevision+1 {
		return fmt.Errorf("%w from %d to %d", ErrRevisionBump, m.lastRevision, revision.Number)
	}
	replay, err := newReplay(m.standby, m.lastCursor, revision, countKeys)
	if err != nil {
		return err
	}
	size := proto.Size(replay.Transaction)
	if size > MaxReplayBytes {
		return fmt.Errorf("%w: revision %d takes %d bytes, over %d", ErrReplayTooLarge, revision.Number, size,
			MaxReplayBytes)
	}
	m.window, m.windowBytes = append(m.window, replay), m.windowBytes+size
	m.lastRevision, m.lastCursor = revision.Number, replay.Cursor
	return nil
}

// TakeBatch returns the replays to send at now, in order.
func (m *Mirror) TakeBatch(now time.Duration) []Replay {
	if m.sentCount == 0 || now-m.progressTime >= ResendTimeout {
		m.sentCount, m.progressTime = 0, now
	}
	batch := m.window[m.sentCount:]
	m.sentCount = len(m.window)
	return batch
}

// NewStopRequest returns the write that shows every process that standby will not follow again, or nil unless it still
// follows the mirror's link in sync mode. The standby keeps every visible revision, so it can still take over.
func (m *Mirror) NewStopRequest(standby State) *pb.TxnRequest {
	if _, err := standby.CheckStandby(m.epoch); err != nil || !standby.Epoch.IsSync() {
		return nil
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{compareModRevision(cursorKey, standby.CursorModRevision)},
		Success: []*pb.RequestOp{standby.newCursorStop()}}
}

// Observe takes a state of the standby whose read began after the previous one had ended. An error ends the mirror.
func (m *Mirror) Observe(standby State, now time.Duration) error {
	position, err := standby.CheckStandby(m.epoch)
	if err != nil {
		return err
	}
	if m.term != m.lastTerm {
		m.sentCount = 0 // The standby drops the proposals of an earlier term.
	}
	m.term, m.lastTerm, m.appliedGrants = m.lastTerm, standby.Term, nil
	if position <= m.position {
		return nil
	}
	appliedCount := min(int(position-m.position), len(m.window))
	for _, replay := range m.window[:appliedCount] {
		m.windowBytes -= proto.Size(replay.Transaction)
		m.appliedGrants = append(m.appliedGrants, replay.Grants...)
	}
	m.window, m.sentCount = m.window[appliedCount:], max(m.sentCount-appliedCount, 0)
	m.position, m.progressTime = position, now
	if position > m.lastRevision {
		m.lastRevision, m.lastCursor, m.isOvertaken = position, standby.Cursor, true
	}
	return nil
}
