package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "dev",
		Short:   "Start or stop a local topology in the background",
		Example: "  cutover dev up --dir /var/tmp/site\n  cutover dev down --dir /var/tmp/site",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newDevUpCommand(), newDevDownCommand(), newDevOperateCommand())
	return command
}

const defaultEtcdGatewayCount = 2

var errDirectoryRequired = errors.New("--dir is required")

func newDevUpCommand() *cobra.Command {
	var config testbed.Config
	var programs testbed.EtcdPrograms
	var usesEtcd bool
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start 5 + 5 nodes, 2 bridges and 3 orchestrators on loopback",
		Long: "Starts a topology in the background and writes DIR/plan.yaml and DIR/endpoints.json.\n" +
			"If DIR already holds one, starts those of its processes that are not running, with their data.\n" +
			"With --etcd the clusters are 3 + 3 members of unmodified etcd, and a background process\n" +
			"restores and starts the target when a seed asks for it.",
		Example: "  cutover dev up --dir /var/tmp/site\n  cutover run --plan /var/tmp/site/plan.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Directory == "" {
				return errDirectoryRequired
			}
			if config.SiteCount < 1 {
				return fmt.Errorf("--sites must be at least 1, got %d", config.SiteCount)
			}
			if err := checkEtcdProgramFlags(command, usesEtcd, "--etcd"); err != nil {
				return err
			}
			minGatewayCount := 0
			if usesEtcd {
				config.Etcd, minGatewayCount = &programs, 1
			}
			if usesEtcd && !command.Flags().Changed(gatewaysFlag) {
				config.GatewayCount = defaultEtcdGatewayCount
			}
			if config.GatewayCount < minGatewayCount || config.GatewayCount > scenario.MaxGatewayCount {
				return fmt.Errorf("--gateways must be from %d to %d, got %d", minGatewayCount, scenario.MaxGatewayCount,
					config.GatewayCount)
			}
			if err := checkExistingPlan(command, config); err != nil {
				return err
			}
			if config.Binary, err = os.Executable(); err != nil {
				return err
			}
			migration, startedCount, err := testbed.StartInBackground(command.Context(), config)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "started %d processes\n", startedCount)
			for _, site := range migration.Sites {
				writeSiteAddresses(output, site, len(migration.Sites) > 1)
			}
			fmt.Fprintf(output, "plan    %s\nlogs    %s\n",
				filepath.Join(config.Directory, testbed.PlanFile),
				filepath.Join(config.Directory, testbed.LogDirectory))
			scheme := "http"
			if migration.Certs != "" {
				scheme = "https"
			}
			fmt.Fprintf(command.OutOrStdout(), "\nThe dashboard is at %s://%s/\n", scheme, migration.Orchestrators[0])
			return nil
		},
	}
	command.Flags().StringVar(&config.Directory, "dir", "", "directory for the plan, logs and data")
	command.Flags().BoolVar(&config.TLS, "tls", false,
		"use mutual TLS in a new topology, with certificates in DIR/certs")
	command.Flags().IntVar(&config.SiteCount, "sites", 1, "number of sites in a new topology")
	command.Flags().IntVar(&config.GatewayCount, gatewaysFlag, 0,
		"number of gateways at each site of a new topology (with --etcd, default 2)")
	command.Flags().StringSliceVar(&config.Groups, "groups", []string{"group_1", "group_2", "group_3", "group_4"},
		"client groups of a new topology")
	command.Flags().BoolVar(&usesEtcd, "etcd", false, "use two unmodified etcd clusters in a new topology")
	addEtcdProgramFlags(command, &programs)
	command.Flags().BoolVar(&config.IsMinimal, "minimal", false,
		"start 1 + 1 nodes and 1 bridge at each site of a new topology")
	command.MarkFlagsMutuallyExclusive("etcd", "groups")
	command.MarkFlagsMutuallyExclusive("etcd", "minimal")
	return command
}

func writeSiteAddresses(output io.Writer, site plan.Site, includesName bool) {
	writeList := func(label string, values ...string) {
		if len(values) > 0 {
			fmt.Fprintf(output, "%-7s %s\n", label, strings.Join(values, ","))
		}
	}
	if includesName {
		writeList("site", site.Name)
	}
	writeList("source", site.Source.Endpoints...)
	writeList("target", site.Target.Endpoints...)
	writeList("gateway", site.ListDedicatedGateways()...)
	writeList("groups", site.Groups...)
}

// checkExistingPlan refuses to overwrite a plan that dev up did not write, and flags that its topology contradicts.
func checkExistingPlan(command *cobra.Command, config testbed.Config) error {
	path := filepath.Join(config.Directory, testbed.PlanFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(filepath.Join(config.Directory, testbed.ProcessesFile)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s exists and belongs to no local topology; use another --dir", path)
	}
	existing, err := plan.Load(path)
	if err != nil {
		return err
	}
	if config.Etcd != nil && !existing.Sites[0].IsEtcd() {
		return fmt.Errorf("%s holds a topology without --etcd; use another --dir for one with it", config.Directory)
	}
	if config.IsMinimal && len(existing.Sites[0].Target.Endpoints) > 1 {
		return fmt.Errorf("%s holds a topology without --minimal; use another --dir for one with it", config.Directory)
	}
	if target := existing.Sites[0].Target; config.Etcd != nil && config.Etcd.IsTargetV2 && target.Version != codec.V2 {
		return fmt.Errorf("%s holds a topology without --%s; use another --dir for one with it", config.Directory,
			targetV2Flag)
	}
	flags, groups := command.Flags(), existing.Sites[0].Groups
	if flags.Changed("sites") && config.SiteCount != len(existing.Sites) || flags.Changed("groups") &&
		!slices.Equal(config.Groups, groups) ||
		flags.Changed(gatewaysFlag) && config.GatewayCount != len(existing.Sites[0].Gateways) {
		return fmt.Errorf(
			"%s holds a topology with --sites %d --groups %s --gateways %d; use another --dir for a different one",
			config.Directory, len(existing.Sites), strings.Join(groups, ","), len(existing.Sites[0].Gateways))
	}
	return nil
}

func newDevDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop the processes that dev up started, and keep their data",
		Example: "  cutover dev down --dir /var/tmp/site",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return errDirectoryRequired
			}
			stoppedCount, err := testbed.StopBackground(directory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "stopped %d processes\n", stoppedCount)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory that was given to dev up")
	return command
}

func newDevOperateCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "operate --dir DIR",
		Short:   "Restore and start the etcd clusters of dev up whenever a seed asks for it",
		Example: "  cutover dev operate --dir /var/tmp/site",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if directory == "" {
				return errDirectoryRequired
			}
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			return testbed.OperateBackground(command.Context(), binary, directory, log.Printf)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory that was given to dev up")
	return command
}
