package protocol

import (
	"errors"
	"fmt"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// An etcd cluster has no identity that its data carries and its loss ends. So "cutover init" puts a key on the source
// whose name has a random id, the operator copies that id into the plan, and the seed copies the key to the standby.
// A process ignores the reserved keys of a cluster without its plan's key. See journal/etcd-migration-identity.md.
const (
	identityPrefix = ReservedStart + "identity/"
	// identityEnd also ends the range that starts at epochKey, and holds only that key and the identities.
	identityEnd = ReservedStart + "identity0"
	// maxIdentityCount bounds that range, which every read through a gateway includes.
	maxIdentityCount = 32
)

// MigrationID names one migration. It is 0 in the plan of a migration that v0.3.0 has begun.
type MigrationID uint64

// Identity is the value of a migration's identity key.
type Identity struct {
	// ClusterID is that of the cluster on which the key was created.
	ClusterID uint64
	// IsClaimed is true from the first seed on. That step deletes the keys of all other migrations.
	IsClaimed bool
}

// ErrForeign means that a cluster does not belong to the plan's migration.
var ErrForeign = errors.New("the cluster does not belong to the plan's migration, or the plan swaps the clusters")

func getIdentityKey(id MigrationID) string { return fmt.Sprintf("%s%016x", identityPrefix, uint64(id)) }

func isIdentity(key []byte) bool { return string(key) >= identityPrefix && string(key) < identityEnd }

func parseIdentity(pair *mvccpb.KeyValue) (MigrationID, Identity, error) {
	var identity Identity
	id, err := strconv.ParseUint(string(pair.Key[len(identityPrefix):]), 16, 64)
	if err != nil {
		return 0, identity, fmt.Errorf("reserved key %q names no migration: %w", pair.Key, err)
	}
	return MigrationID(id), identity, decodeValue(pair.Key, pair.Value, &identity)
}

// compareIdentity passes on a cluster that has the key of id.
func compareIdentity(id MigrationID) *pb.Compare {
	compare := compareModRevision(getIdentityKey(id), 0)
	compare.Result = pb.Compare_GREATER
	return compare
}

// ParseOwnState is ParseState for a process of migration id. Another cluster's state has only the response's header.
func ParseOwnState(side Side, id MigrationID, response *pb.TxnResponse) (State, error) {
	state, err := ParseState(side, response)
	if err != nil {
		return State{}, err
	}
	state.IsForeign, state.LacksKeys = id != 0, state.Epoch.Number == 0 && !state.IsReverted
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		if !isIdentity(pair.Key) {
			continue
		}
		heldID, identity, err := parseIdentity(pair)
		switch state.LacksKeys = false; {
		case err != nil:
			return State{}, err
		case heldID == id:
			state.Migration, state.Identity, state.IsForeign = id, identity, false
		case id == 0 && identity.IsClaimed:
			state.IsForeign = true
		}
	}
	if state.IsForeign || state.isSwapped() {
		return State{Side: side, ClusterID: state.ClusterID, Revision: state.Revision, Term: state.Term,
			IsForeign: true, LacksKeys: state.LacksKeys}, nil
	}
	return state, nil
}

// isSwapped reports whether s is of a standby, although its epoch names s.Side as the primary. The reader's plan then
// has each cluster on the other side. A primary has a cursor in its own link only until the snapshot is published.
func (s State) isSwapped() bool {
	return s.Epoch.Primary == s.Side && s.Epoch.HasLink() && s.Cursor.Link != 0 && s.Cursor.Link == s.Epoch.Link &&
		!s.Epoch.IsAwaitingSnapshot()
}

// CheckOwn returns nil unless the cluster is foreign or reverted.
func (s State) CheckOwn() error {
	switch {
	case s.IsForeign:
		return ErrForeign
	case s.IsReverted:
		return ErrReverted
	}
	return nil
}

// CanServe reports whether gateways may serve clients from the cluster: it is the primary, or an identified source
// before its first seed.
func (s State) CanServe() bool {
	isIdentified := s.Migration != 0 && !s.Identity.IsClaimed
	return s.IsPrimary() || s.IsUnclaimedSource() && (s.Epoch.Number != 0 || isIdentified)
}

// HasUsableIdentity reports whether a migration may begin on the source s. The id must have been made on this cluster,
// and be new or that of a cancelled migration. Processes with any other id may still run, and would take
// the wrong side.
func (s State) HasUsableIdentity() bool {
	return s.Migration != 0 && s.Identity.ClusterID == s.ClusterID && !s.IsReverted &&
		(!s.Identity.IsClaimed || s.IsPrimary())
}

// claimIdentity makes the cluster foreign to the processes of every other migration.
func (s *Step) claimIdentity() {
	if state := s.Previous; state.Migration != 0 {
		key := getIdentityKey(state.Migration)
		claimed := Identity{ClusterID: state.Identity.ClusterID, IsClaimed: true}
		s.identityOperations = []*pb.RequestOp{newDelete(identityPrefix, key), newDelete(key+"\x00", identityEnd),
			newPut(key, encodeValue(claimed), 0)}
	}
}

// PlanIdentity takes the source's response to NewStateRequest, and returns the transaction that stores id. It never
// reuses an id that the cluster has, because a copy of the cluster has that too. Earlier ids stay valid until the seed.
func PlanIdentity(response *pb.TxnResponse, id MigrationID) (*pb.TxnRequest, error) {
	state, err := ParseState(Source, response)
	switch {
	case err != nil:
		return nil, err
	case state.IsReverted:
		return nil, ErrReverted
	case state.Epoch.Mode != ModeTransparent || state.Epoch.MayHaveAnchors:
		return nil, fmt.Errorf("%w: the cluster is in an unfinished migration, at epoch %d", ErrRefused,
			state.Epoch.GetDecidedEpoch())
	case len(response.Responses[0].GetResponseRange().Kvs) >= maxIdentityCount:
		return nil, fmt.Errorf("%w: the cluster has %d ids or more; use one that init has printed, or delete the "+
			"unused keys with the prefix %q", ErrRefused, maxIdentityCount-1, identityPrefix)
	}
	put := newPut(getIdentityKey(id), encodeValue(Identity{ClusterID: state.ClusterID}), 0)
	return &pb.TxnRequest{Compare: state.listGuards(), Success: []*pb.RequestOp{put, newDelete(repairKey, "")}}, nil
}
