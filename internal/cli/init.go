package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const initPollInterval = 100 * time.Millisecond

type initOptions struct {
	planOptions
	endpoints   []string
	protocol    string
	assumeEmpty bool
	timeout     time.Duration
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the keyspace of a new site on its empty source",
		Long: `Create the keyspace of a new site on its empty source. A new cluster serves nothing until then.
Run it once, by hand: a script that ran it at each start would hide the loss of a cluster's disks.

With a plan it is refused while the plan pins a keyspace, the target holds one or the orchestrator knows one.
It then gives the plan to the orchestrator, which verifies each restart of the source until a cancel.
--endpoints is for a cluster that has no migration yet, and checks only that cluster.
On a cluster that already holds a keyspace it changes nothing.

On a source with version etcd it keeps the data, and adds one reserved key: the id of a new migration.
Copy that id into the plan before you start the gateways and bridges.`,
		Example: "  cutover init --plan plan.yaml\n  cutover init --endpoints 127.0.0.1:2379 --protocol v1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return options.runInit(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.path, "plan", defaultPlanPath, "plan `file`")
	flags.StringVar(&options.site, "site", "", "`name` of the site; required if the plan has several")
	flags.BoolVar(&options.assumeEmpty, "assume-empty", false,
		"proceed if the target or the orchestrator does not answer within --timeout; if either has the site's "+
			"keyspace, the site then has two")
	flags.StringSliceVar(&options.endpoints, "endpoints", nil,
		"comma-separated `addresses` of one cluster, instead of --plan")
	flags.StringVar(&options.protocol, "protocol", "", "protocol of --endpoints: v1 or v2")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second,
		"timeout for the answers, and again for the cluster's commit")
	addIdentityFlag(flags)
	for _, name := range []string{"plan", "site", "assume-empty"} {
		command.MarkFlagsMutuallyExclusive("endpoints", name)
	}
	command.MarkFlagsRequiredTogether("endpoints", "protocol")
	return command
}

func (o *initOptions) runInit(command *cobra.Command) error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %v; it must be positive", o.timeout)
	}
	if command.Flags().Changed("endpoints") {
		return o.initializeEndpoints(command)
	}
	migration, sites, err := o.loadSites(false)
	if err == nil && sites[0].IsEtcd() {
		return o.initializeEtcdSite(command, migration, sites[0])
	}
	if err == nil {
		err = requireSources(sites...)
	}
	if err != nil {
		return err
	}
	dial, err := newOperatorDialer(command, migration)
	if err != nil {
		return err
	}
	site := sites[0]
	switch err := o.waitForInitDecision(command.Context(), migration, site, dial); {
	case errors.Is(err, core.ErrInitialized):
		printLine(command.OutOrStdout(), "%s", err.Error())
		return nil
	case site.Keyspace != 0 && (err == nil || errors.Is(err, core.ErrEmptinessUnknown)):
		return fmt.Errorf("init of site %s refused: the plan pins keyspace %d, which the source has lost; "+
			"restore a backup, or remove the pin to start without that data", site.Name, site.Keyspace)
	case errors.Is(err, core.ErrEmptinessUnknown) && o.assumeEmpty:
		printLine(command.ErrOrStderr(), "proceeding because of --assume-empty, although %s", err.Error())
	case errors.Is(err, core.ErrEmptinessUnknown):
		return fmt.Errorf(
			"init of site %s refused: %w; start those processes, or pass --assume-empty if they have never held "+
				"this site's data", site.Name, err)
	case err != nil:
		return fmt.Errorf("init of site %s refused: %w", site.Name, err)
	}
	source := cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}
	if err := o.initializeCluster(command, source, dial); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	if err := registerSite(ctx, migration, site, dial); err != nil {
		printLine(command.ErrOrStderr(), "the orchestrator does not verify the restarts of cluster %s yet: %s; "+
			"next: cutover resume, once the orchestrator and the target run", site.Source.Name, err.Error())
	}
	return nil
}

// waitForInitDecision repeats core.CheckInit while an answer is missing, for at most o.timeout.
func (o *initOptions) waitForInitDecision(
	ctx context.Context, migration *plan.Plan, site plan.Site, dial network.DialFunc,
) error {
	deadline := time.Now().Add(o.timeout)
	observers, stop := startObservers(ctx, []plan.Site{site}, dial)
	defer stop()
	client := orchestrator.NewClient(migration, dial)
	defer client.Close()
	for {
		var view core.OrchestratorView
		if status, err := client.GetStatus(ctx); err == nil {
			view.HasLeader = true
			for _, known := range status.Sites {
				if known.Name == site.Name {
					view.Orchestration = known.Orchestration
				}
			}
		}
		err := core.CheckInit(site, observers[0].GetObservation(), view)
		if !errors.Is(err, core.ErrEmptinessUnknown) && !errors.Is(err, core.ErrSourceUnavailable) ||
			time.Now().After(deadline) {
			return err
		}
		if !wakeup.Sleep(ctx, initPollInterval) {
			return ctx.Err()
		}
	}
}

func (o *initOptions) initializeEndpoints(command *cobra.Command) error {
	format, err := codec.ParseFormat(o.protocol)
	if err != nil {
		return fmt.Errorf("--protocol: %w", err)
	}
	dial, err := newEndpointsDialer(command, o.endpoints)
	if err != nil {
		return err
	}
	return o.initializeCluster(command, cluster.Address{Format: format, Endpoints: o.endpoints}, dial)
}

func (o *initOptions) initializeCluster(command *cobra.Command, address cluster.Address, dial network.DialFunc) error {
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	status, err := cluster.Initialize(ctx, address, dial)
	switch {
	case errors.Is(err, kv.ErrRefused):
		printLine(command.OutOrStdout(), "%s; nothing changed", err.Error())
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf(
			"init was not confirmed within --timeout %v; check that every node of the cluster runs, and repeat it: %w",
			o.timeout, err)
	case err != nil:
		return fmt.Errorf("init failed: %w", err)
	default:
		printLine(command.OutOrStdout(), "created keyspace %d on cluster %s", status.Control.Link.Keyspace,
			status.Cluster)
		printLine(command.OutOrStdout(),
			"next: pin it, with \"keyspace: %d\" in the plan's site, and in each client's configuration",
			status.Control.Link.Keyspace)
	}
	return nil
}
