package etcd

import (
	"context"
	"errors"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

// RaiseTerm has nothing to do: v2 executes a grant at most once, and a revocation names its grant.
func (t *v2Transport) RaiseTerm(context.Context, uint64) error { return nil }

// Revoke ends those of leaseIDs that have a tombstone.
func (t *v2Transport) Revoke(ctx context.Context, _ uint64, leaseIDs []int64) error {
	return callForEach(ctx, len(leaseIDs), func(ctx context.Context, index int) error {
		err := t.nodes.callMember(ctx, func(ctx context.Context, selected *member) error {
			return t.revokeGrant(ctx, t.nodes.v2Nodes[selected.address].service, leaseIDs[index])
		})
		if errors.Is(err, kv.ErrLeaseNotFound) {
			return nil
		}
		return err
	})
}

// revokeGrant reads the tombstone after the grant, which therefore is not that of a later lease with the same id.
func (t *v2Transport) revokeGrant(ctx context.Context, node kv.Service, leaseID int64) error {
	inspected, err := node.Do(ctx, &kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: kv.LeaseID(leaseID)}})
	if err != nil || inspected.Leases[0].TTLSeconds == 0 {
		return err
	}
	response, err := t.nodes.Txn(ctx, protocol.NewStateRequest(leaseID))
	if err != nil {
		return err
	}
	if state, err := protocol.ParseState(protocol.Target, response); err != nil || !state.HasTombstone {
		return err
	}
	revocation := &kv.RevokeRequest{ID: kv.LeaseID(leaseID), ChecksGrant: true, GrantID: inspected.Leases[0].GrantID}
	_, err = node.Do(ctx, &kv.Request{Revoke: revocation})
	return err
}
