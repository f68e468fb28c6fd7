package testbed

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
)

// initializeSources creates the keyspace of each site of a new topology, unless an interrupted start has created it.
func initializeSources(ctx context.Context, migration *plan.Plan) error {
	credentials, err := certs.Load(migration.Certs, certs.DefaultOperator)
	if err != nil {
		return err
	}
	dial := certs.NewDialer(credentials, network.DialTCP, migration)
	attemptCtx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for _, site := range migration.Sites {
		if site.IsEtcd() {
			err = InitializeEtcdSource(attemptCtx, site)
		} else {
			_, err = cluster.Initialize(attemptCtx,
				cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}, dial)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil && !errors.Is(err, kv.ErrRefused) {
			return fmt.Errorf("initialize the source of %s: %w", site.Name, err)
		}
	}
	return nil
}

// InitializeEtcdSource does what "cutover init" does, with the migration id that site already has.
func InitializeEtcdSource(ctx context.Context, site plan.Site) error {
	connections, err := etcd.OpenSite(site, network.DialTCP)
	if err != nil {
		return err
	}
	defer connections.Close()
	return WaitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		state, err := connections.ReadState(ctx, protocol.Source, 0)
		if err == nil && state.IsForeign {
			err = connections.CreateIdentity(ctx, connections.Migration)
		}
		return err
	})
}
