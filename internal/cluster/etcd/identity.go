package etcd

import (
	"context"
	"fmt"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// CreateIdentity returns the id with which the next migration from the source can begin. That is newID, unless the
// source has an unused one. It is safe to repeat.
func (s Site) CreateIdentity(ctx context.Context, newID protocol.MigrationID) (protocol.MigrationID, error) {
	source := s.Clusters[protocol.Source]
	response, err := source.Txn(ctx, protocol.NewStateRequest(0))
	if err != nil {
		return 0, err
	}
	id, request, err := protocol.PlanIdentity(response, newID)
	if request == nil {
		return id, err
	}
	if response, err = source.Txn(ctx, request); err == nil && !response.Succeeded {
		err = fmt.Errorf("%w: the epoch of the source has changed meanwhile", protocol.ErrRefused)
	}
	return id, err
}

// WaitForSource returns the source's state once that cluster answers, or else the last error when ctx ends.
func (s Site) WaitForSource(ctx context.Context) (protocol.State, error) {
	for {
		state, err := s.ReadState(ctx, protocol.Source, 0)
		if err == nil || s.Clock.Sleep(ctx, idleInterval) != nil {
			return state, err
		}
	}
}

// CheckTargetIsNoPrimary fails if the target answers, and names itself the primary of any migration. The source may
// then have lost the site's data.
func (s Site) CheckTargetIsNoPrimary(ctx context.Context) error {
	response, err := s.Clusters[protocol.Target].Txn(ctx, protocol.NewStateRequest(0))
	if err != nil {
		return nil //nolint:nilerr // The target does not run before the seed.
	}
	state, err := protocol.ParseState(protocol.Target, response)
	if err == nil && state.IsPrimary() {
		err = fmt.Errorf("%w: the target is the primary of epoch %d of a migration; check that the plan names the "+
			"right clusters, and stop the target only if its data is disposable", protocol.ErrRefused,
			state.Epoch.GetDecidedEpoch())
	}
	return err
}
