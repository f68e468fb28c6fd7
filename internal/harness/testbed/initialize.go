package testbed

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/internal/cluster"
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
			continue
		}
		_, err := cluster.Initialize(attemptCtx,
			cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}, dial)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil && !errors.Is(err, kv.ErrRefused) {
			return fmt.Errorf("initialize the source of %s: %w", site.Name, err)
		}
	}
	return nil
}
