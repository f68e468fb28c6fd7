package cli

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/plan"
)

// initializeEtcdSite gives the next migration from the source of site its id.
func (o *initOptions) initializeEtcdSite(command *cobra.Command, migration *plan.Plan, site plan.Site) error {
	connections, err := openEtcdSite(command, migration, site)
	if err != nil {
		return err
	}
	defer connections.Close()
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	source, err := connections.WaitForSource(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("cannot read cluster %s (--timeout is %v): %w", site.Source.Name, o.timeout, err)
	case site.Migration != 0 && source.IsForeign:
		return fmt.Errorf("init of site %s refused: cluster %s does not hold the plan's migration %d, so it has lost "+
			"its data or is another cluster; check its endpoints; only for a new migration, remove that id from the "+
			"plan and repeat init", site.Name, site.Source.Name, site.Migration)
	case site.Migration != 0 && source.Epoch.MayHaveAnchors:
		printLine(command.OutOrStdout(), "cluster %s is already in migration %d; nothing changed", site.Source.Name,
			site.Migration)
		return nil
	}
	ctx, cancel = context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	// The id has 53 bits, so that tools which read YAML or JSON numbers as floats keep it.
	id := protocol.MigrationID(1 + rand.Uint64N(1<<53-1))
	if err = connections.CheckTargetIsNoPrimary(ctx); err == nil {
		err = connections.CreateIdentity(ctx, id)
	}
	if err != nil {
		return fmt.Errorf("init of site %s on cluster %s failed: %w", site.Name, site.Source.Name, err)
	}
	printLine(command.OutOrStdout(), "cluster %s holds the id of a new migration", site.Source.Name)
	printLine(command.OutOrStdout(),
		"next: set \"migration: %d\" in site %s of the plan, and start the gateways and bridges with it", id, site.Name)
	return nil
}
