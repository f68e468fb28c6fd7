package cli

import (
	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/bench"
)

func newDemoCommand() *cobra.Command {
	options := bench.Options{Scale: 1, Seed: 1}
	var reports reportPaths
	var gatewayCount int
	var usesEtcd bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole migration on this machine, in about a minute",
		Long: "Starts 5 + 5 nodes, the bridges and the orchestrator, and puts four client groups under load.\n" +
			"It then seeds, moves the groups, promotes, rolls back, migrates again and retires the source,\n" +
			"and checks every promise against what the clients saw. It leaves nothing running.",
		Example: "  cutover demo\n  cutover demo --gateways 2 --tls\n" +
			"  cutover demo --etcd --source-etcd /opt/etcd-3.5/etcd",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := checkEtcdProgramFlags(command, usesEtcd, "--etcd"); err != nil {
				return err
			}
			loadDemo := bench.LoadDemo
			if usesEtcd {
				loadDemo = bench.LoadEtcdDemo
			}
			if options.Scenario, err = loadDemo(); err != nil {
				return err
			}
			if err := setGatewayCount(command, options.Scenario, gatewayCount); err != nil {
				return err
			}
			return runScenario(command, options, reports)
		},
	}
	reports.addFlags(command)
	command.Flags().StringVar(&options.Directory, "dir", "", "keep the logs and the history in this empty directory")
	command.Flags().IntVar(&gatewayCount, gatewaysFlag, 0,
		"start this many gateways, and connect the clients only to them")
	command.Flags().BoolVar(&options.TLS, "tls", false, "issue certificates and use mutual TLS on every connection")
	command.Flags().BoolVar(&usesEtcd, "etcd", false,
		"migrate from unmodified etcd to another etcd, or with --target-v2 to v2")
	addEtcdProgramFlags(command, &options.Etcd)
	return command
}
