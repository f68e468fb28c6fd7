// Package protocol holds the decisions of a migration between two unmodified etcd clusters. It does no I/O and reads
// no clock. journal/etcd-mirror-protocol.md explains why it is safe.
package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// ReservedStart is the first reserved key. Every later key is reserved too, so a clipped range is still one range.
const ReservedStart = replication.EtcdReservedStart

const (
	epochKey  = replication.EtcdEpochKey
	cursorKey = ReservedStart + "cursor"
)

// IsReserved reports whether key belongs to the migration.
func IsReserved(key []byte) bool { return string(key) >= ReservedStart }

// Side names one of the two clusters.
type Side uint8

// The sides.
const (
	Source Side = iota
	Target
)

// GetOther returns the opposite side.
func (s Side) GetOther() Side { return 1 - s }

func (s Side) String() string { return [...]string{"source", "target"}[s] }

// Mode says how a primary depends on its standby.
type Mode uint8

// The modes.
const (
	// ModeTransparent uses no anchor, so clients may bypass the gateways. A source without an epoch key is in it.
	ModeTransparent Mode = iota
	// ModeReconciling anchors new leases, and still serves those without an anchor.
	ModeReconciling
	// ModeStandalone has no standby. In it and in the following modes, every lease has an anchor.
	ModeStandalone
	// ModeSeeding waits for a snapshot to be taken and restored.
	ModeSeeding
	ModeAsync
	// ModeSync exposes only what the standby holds, and renews leases on both clusters.
	ModeSync
	// ModeDraining is ModeSync in which gateways hold revocations, which cannot be fenced.
	ModeDraining
)

// Epoch is the value of the epoch key. The mirror copies it like any other key.
type Epoch struct {
	// Number is the first field, so that encoded epochs compare by it.
	Number  uint64
	Primary Side
	Mode    Mode
	// Tenure is the Number with which Primary became the primary.
	Tenure uint64
	// Link is the Number of the latest seed, handover or takeover. It identifies one mirror in one direction.
	Link uint64
	// Base is the revision of Link's snapshot, or 0 if Link has none.
	Base int64
	// DecidedMode is the mode in the orchestrator's log. Mode departs from it while a handover is prepared.
	DecidedMode replication.Mode
	// Generation is the highest of the commands that have written the key.
	Generation replication.Generation
	// IsStandbyReady means that both clusters hold every visible revision, and every lease until its acknowledged
	// deadline. It stays true until the primary leaves sync mode, without any timer.
	IsStandbyReady bool
	// MayHaveAnchors is true from a reconciliation until a retire has deleted the anchors.
	MayHaveAnchors bool
	// MayHaveEndedLeases is true from a change of the primary until a retire has removed the leases that ended while it
	// was the standby, and has fenced the proposals that could bring one back.
	MayHaveEndedLeases bool
	// FencedTerm is 0 except in that cleanup. No bridge proposes in a later Raft term of the primary.
	FencedTerm uint64
	// IsRevoking lets the bridges revoke the leases with a tombstone, in FencedTerm.
	IsRevoking bool
	// LastBase is the latest Base of this migration that was not 0. The other cluster may have started from it.
	LastBase int64
	// Keyspace and Seed are those of the latest seed. A handover keeps them.
	Keyspace kv.KeyspaceID
	Seed     replication.SeedID
	Fork     Fork
}

// IsSync reports whether results wait for the standby.
func (e Epoch) IsSync() bool { return e.Mode >= ModeSync }

// RequiresAnchors reports whether a lease without an anchor has ended.
func (e Epoch) RequiresAnchors() bool { return e.Mode >= ModeStandalone }

// HasLink reports whether a standby follows the primary, or is being seeded.
func (e Epoch) HasLink() bool { return e.Mode >= ModeSeeding }

// Cursor is the value of the cursor key, which the mirror does not copy.
type Cursor struct {
	Link uint64
	// Revision is the last one replayed, or 0 before the first.
	Revision int64
	// IsClosed means that Revision is a handover, after which Link replays nothing.
	IsClosed bool
}

// State is the result of one linearizable read of a cluster's reserved keys.
type State struct {
	Side      Side
	ClusterID uint64
	Revision  int64
	// Term is the cluster's Raft term when the member answered, which may be later than the read itself.
	Term uint64
	// Migration is the reader's id if the cluster has that key, and Identity is its value.
	Migration MigrationID
	Identity  Identity
	// IsForeign means that the cluster does not belong to the reader's migration. LacksKeys means that it has no epoch
	// and no identity of any migration.
	IsForeign, LacksKeys bool
	// IsReverted means that a Witness has proven the loss of revisions. The cluster is no primary, whatever Epoch says.
	IsReverted bool
	// Epoch and Cursor are zero if their keys are absent.
	Epoch             Epoch
	Cursor            Cursor
	CursorModRevision int64
	// AnchorTTL is the TTL of the lease that NewStateRequest named, or 0 if that lease has no anchor.
	AnchorTTL int64
	// HasTombstone is true if that lease has a tombstone instead.
	HasTombstone bool
	// RecordedTTL is that of its record, or 0 if it has none.
	RecordedTTL int64
}

// isCursorMisplaced reports whether a stray revision made the last replayed transaction take another revision.
func (s State) isCursorMisplaced() bool {
	return s.Cursor.Revision != 0 && s.Cursor.Revision != s.CursorModRevision
}

// IsPrimary reports whether the cluster may assign revisions in s.Epoch.
func (s State) IsPrimary() bool {
	return s.Epoch.Number != 0 && s.Epoch.Primary == s.Side && !s.isCursorMisplaced() && !s.IsReverted
}

// GetPosition returns the revision through which the cluster holds the history of the primary of epoch.Link.
func (s State) GetPosition(epoch Epoch) (position int64, found bool) {
	switch {
	case s.Cursor.Link != epoch.Link || s.isCursorMisplaced():
		return 0, false
	case s.Cursor.Revision == 0:
		return max(epoch.Base, s.CursorModRevision), epoch.Mode != ModeSeeding
	}
	return s.Cursor.Revision, true
}

// ErrDiverged means that the standby has a revision that the primary did not assign, and needs a new seed.
var ErrDiverged = errors.New("the standby has a stray revision")

// ErrNoLink means that the standby does not follow the link in question, or has reached its end.
var ErrNoLink = errors.New("the standby does not follow this link")

// CheckStandby returns the cluster's position if it can replay the next revision of epoch.Link.
func (s State) CheckStandby(epoch Epoch) (int64, error) {
	if s.Cursor.Link != epoch.Link || epoch.Mode == ModeSeeding || s.IsPrimary() {
		return 0, ErrNoLink
	}
	position, found := s.GetPosition(epoch)
	if !found || s.Revision != position {
		return 0, fmt.Errorf("%w: the %s is at revision %d, and its cursor at %d", ErrDiverged, s.Side, s.Revision,
			max(position, s.Cursor.Revision))
	}
	return position, nil
}

// NewStateRequest returns the read that ParseState decodes. Unless leaseID is 0, it includes that lease's keys.
// The transaction is flat and read-only, so it is linearizable without a log entry.
func NewStateRequest(leaseID int64) *pb.TxnRequest {
	if leaseID == 0 {
		return stateRequest
	}
	return &pb.TxnRequest{Success: append(slices.Clip(stateRequest.Success), newRange(getAnchorKey(leaseID), ""),
		newRange(getRecordKey(leaseID), ""))}
}

// stateRequest is shared, and never modified.
var stateRequest = &pb.TxnRequest{Success: []*pb.RequestOp{newRange(epochKey, identityEnd), newRange(cursorKey, "")}}

// ParseState decodes side's response to NewStateRequest, whichever migration the cluster belongs to.
func ParseState(side Side, response *pb.TxnResponse) (State, error) {
	header := response.Header
	state := State{Side: side, ClusterID: header.ClusterId, Revision: header.Revision, Term: header.RaftTerm}
	values := []any{&state.Epoch, &state.Cursor, &state.AnchorTTL, &state.RecordedTTL}
	for index, value := range values[:len(response.Responses)] {
		for _, pair := range response.Responses[index].GetResponseRange().Kvs {
			data := pair.Value
			if index == 0 {
				if string(pair.Key) != epochKey {
					continue
				}
				data, state.IsReverted = cutRevertedPrefix(data)
			}
			if err := decodeValue(pair.Key, data, value); err != nil {
				return State{}, err
			}
			if string(pair.Key) == cursorKey {
				state.CursorModRevision = pair.ModRevision
			}
			if isAnchor(pair.Key) {
				state.HasTombstone = state.AnchorTTL == 0
			}
		}
	}
	return state, nil
}

func encodeValue(value any) []byte {
	data, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(err) // Every reserved value has a fixed size.
	}
	return data
}

func decodeValue(key, data []byte, value any) error {
	size, err := binary.Decode(data, binary.BigEndian, value)
	if err != nil || size != len(data) {
		return fmt.Errorf("reserved key %q has a value of %d bytes, expected %d", key, len(data), binary.Size(value))
	}
	return nil
}
