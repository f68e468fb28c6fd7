package etcd

import (
	"cmp"
	"context"
	"fmt"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// CreateIdentity stores id on the source, so that a migration from it can begin with that id.
func (s Site) CreateIdentity(ctx context.Context, id protocol.MigrationID) error {
	source := s.Clusters[protocol.Source]
	response, err := source.Txn(ctx, protocol.NewStateRequest(0))
	if err != nil {
		return err
	}
	request, err := protocol.PlanIdentity(response, id)
	if err != nil {
		return err
	}
	if response, err = source.Txn(ctx, request); err == nil && !response.Succeeded {
		err = fmt.Errorf("%w: the epoch of the source has changed meanwhile", protocol.ErrRefused)
	}
	return err
}

// WaitForSource returns the source's state once that cluster answers. It fails with the members' errors when ctx ends,
// or at once if their release is too old.
func (c *Connections) WaitForSource(ctx context.Context) (protocol.State, error) {
	for client := c.Clients[protocol.Source]; ; {
		state, err := c.ReadState(ctx, protocol.Source, 0)
		if err == nil {
			return state, nil
		}
		if client.HasOnlyOldReleases() || c.Clock.Sleep(ctx, idleInterval) != nil {
			return state, cmp.Or(client.GetProbeErrors(), err)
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
		err = fmt.Errorf("%w: the target is the primary of epoch %d of a migration, which needs no init to continue; "+
			"for a new one, check that the plan names the right clusters", protocol.ErrRefused,
			state.Epoch.GetDecidedEpoch())
	}
	return err
}
