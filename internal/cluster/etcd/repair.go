package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// probeSpacing divides the distance from the head into the step between two reads of the history. So about 150 reads
// cover ten million revisions, and find keys that existed for an eighth of the time since their deletion.
const probeSpacing = 8

// errNoEarlierKeys means that a cluster's readable history does not show the migration's reserved keys.
var errNoEarlierKeys = errors.New("the history has no reserved keys of this migration")

// repairKeys restores the reserved keys of side, which lacks them at revision head. It is safe to repeat.
func (s Site) repairKeys(ctx context.Context, side protocol.Side, head int64) error {
	cluster := s.Clusters[side]
	deleted, err := s.findEarlierState(ctx, side, head)
	if err == nil {
		deleted, err = s.findDeletedState(ctx, deleted, head)
	}
	if err != nil {
		return err
	}
	response, err := cluster.Txn(ctx, protocol.NewRepairStartRequest())
	if err != nil || !response.Succeeded {
		return err
	}
	// Another repair and another delete may precede the repair key.
	start := protocol.ParseRepairStart(response)
	if deleted, err = s.findDeletedState(ctx, deleted, start); err != nil {
		return err
	}
	if response, err = cluster.Txn(ctx, protocol.NewDeletedKeysRequest(deleted)); err != nil {
		return err
	}
	repair := protocol.NewRepair(start, deleted, response)
	for request := repair.NewRequest(); request != nil; request = repair.NewRequest() {
		switch response, err := cluster.Txn(ctx, request); {
		case errors.Is(err, rpctypes.ErrGRPCLeaseNotFound):
			leaseIDs, err := cluster.ListLeaseIDs(ctx)
			if err != nil {
				return err
			}
			repair.KeepLeases(leaseIDs)
		case err != nil || !response.Succeeded:
			return err
		default:
			repair.Advance()
		}
	}
	return nil
}

// readPastState returns errNoEarlierKeys if revision has been compacted.
func (s Site) readPastState(ctx context.Context, side protocol.Side, revision int64) (protocol.State, error) {
	response, err := s.Clusters[side].Txn(ctx, protocol.AtRevision(protocol.NewStateRequest(0), revision))
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		err = errNoEarlierKeys
	}
	if err != nil {
		return protocol.State{}, err
	}
	state, err := protocol.ParseOwnState(side, s.Migration, response)
	state.Revision = revision
	return state, err
}

// findEarlierState returns a recent state of side that has reserved keys. It reads single keys, because a watch of a
// foreign cluster's whole history could stall that cluster.
func (s Site) findEarlierState(ctx context.Context, side protocol.Side, head int64) (protocol.State, error) {
	for distance := int64(1); head-distance > 1; distance += max(1, distance/probeSpacing) {
		state, err := s.readPastState(ctx, side, head-distance)
		if err == nil && !state.LacksKeys && state.CheckOwn() != nil {
			err = errNoEarlierKeys
		}
		if err != nil || !state.LacksKeys {
			return state, err
		}
	}
	return protocol.State{}, errNoEarlierKeys
}

// findDeletedState returns the last state that has reserved keys, from earlier through revision end. It reads every
// revision backwards, because a watch would carry each of the delete's events.
func (s Site) findDeletedState(ctx context.Context, earlier protocol.State, end int64) (protocol.State, error) {
	for last := end; last > earlier.Revision; last -= protocol.MaxAnchorCount {
		first := max(earlier.Revision, last-protocol.MaxAnchorCount) + 1
		response, err := s.Clusters[earlier.Side].Txn(ctx, protocol.NewKeyCountsRequest(first, last))
		if err != nil {
			return protocol.State{}, err
		}
		for index, result := range response.Responses {
			if result.GetResponseRange().Count == 0 {
				continue
			}
			state, err := s.readPastState(ctx, earlier.Side, last-int64(index))
			if err == nil && (state.LacksKeys || state.CheckOwn() != nil) {
				err = errNoEarlierKeys
			}
			return state, err
		}
	}
	return earlier, nil
}
