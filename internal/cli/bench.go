package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/plan"
)

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var reports reportPaths
	var scenarioPath, planPath, matchPath, clientKind string
	var coreCount uint16
	var gatewayCount int
	command := &cobra.Command{
		Use:   "bench --scenario FILE",
		Short: "Rehearse a migration under load and check every promise",
		Long: "Runs a scenario file on real processes, records what every client sent and received, and checks\n" +
			"that history. The exit code is 0 only if both the invariants and the limits hold.",
		Example: "  cutover bench --scenario scenarios/zorvanne-short.yaml --scale 0.05 --report run.json\n" +
			"  cutover bench --scenario scenarios/zorvanne-short.yaml --scale 0.05 --control --match-report run.json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			switch {
			case scenarioPath == "":
				return errors.New("--scenario is required")
			case matchPath != "" && !options.Control:
				return errors.New("--match-report needs --control")
			case options.RemoteGeneratorCount > 0 && !command.Flags().Changed("clock-error"):
				return errors.New("--generators needs --clock-error, the most that any two machines' clocks differ")
			}
			if options.Scenario, err = scenario.Load(scenarioPath); err != nil {
				return err
			}
			if clientKind != "" {
				if err := options.Scenario.SetClient(scenario.ClientKind(clientKind)); err != nil {
					return fmt.Errorf("--client: %w", err)
				}
			}
			if err := setGatewayCount(command, options.Scenario, gatewayCount); err != nil {
				return err
			}
			startsEtcd := options.Scenario.IsStockEtcd && planPath == ""
			if err := checkEtcdProgramFlags(command, startsEtcd,
				"a scenario with stock_etcd, and no --plan"); err != nil {
				return err
			}
			if planPath != "" {
				if options.Plan, err = plan.Load(planPath); err != nil {
					return err
				}
				if err := requireSources(options.Plan.Sites...); err != nil {
					return err
				}
			}
			if matchPath != "" {
				if options.ControlReport, err = bench.LoadReport(matchPath); err != nil {
					return err
				}
			}
			// The testbed and the generators size their threads from this.
			runtime.GOMAXPROCS(int(coreCount))
			return runScenario(command, options, reports)
		},
	}
	flags := command.Flags()
	flags.StringVar(&scenarioPath, "scenario", "", "scenario file")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the arrivals, keys and event times")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplier of the key, client, watch and lease counts and the rates")
	flags.StringVar(&clientKind, "client", "",
		"make every group use this client: library or etcd (default: as the scenario says)")
	flags.BoolVar(&options.Control, "control", false,
		"run the same load and events with a wait in place of each migration step")
	flags.StringVar(&matchPath, "match-report", "",
		"with --control, make each step as long as in this report (default: 5 s)")
	flags.Uint16Var(&coreCount, "cores", 0,
		"give the processes threads for this many cores, if other work shares the machine (default: all)")
	flags.IntVar(&gatewayCount, gatewaysFlag, 0,
		"start this many gateways at each site, and connect the clients only to them (default: as the scenario says)")
	flags.IntVar(&options.GeneratorCoreCount, "generator-cores", 0,
		"run the generators on the last this many cores, and the servers on the others (default: all share all cores)")
	addEtcdProgramFlags(command, &options.Etcd)
	reports.addFlags(command)
	flags.StringVar(&options.Directory, "dir", "",
		"keep the logs and the history in this empty directory (default: temporary, kept only on failure)")
	flags.StringVar(&planPath, "plan", "", "run against the existing topology of this plan file, and really migrate it")
	flags.BoolVar(&options.HasExternalFaults, "external-faults", false,
		"with --plan, accept revision bumps, because you inject faults yourself")
	flags.IntVar(&options.RemoteGeneratorCount, "generators", 0,
		"wait for this many 'cutover generator --connect' processes instead of starting local ones")
	flags.StringVar(&options.GeneratorAddress, "listen", "127.0.0.1:7400", "address at which --generators connect")
	flags.BoolVar(&options.TLS, "tls", false, "issue certificates and use mutual TLS on every connection")
	flags.BoolVar(&options.Insecure, insecureFlag, false, "allow --listen beyond loopback without TLS")
	flags.DurationVar(&options.ClockError, "clock-error", 0, "the most that the clocks of any two machines differ")
	command.MarkFlagsMutuallyExclusive("plan", gatewaysFlag)
	return command
}

const gatewaysFlag = "gateways"

// setGatewayCount overrides the scenario's gateway_count if command has gatewaysFlag.
func setGatewayCount(command *cobra.Command, load *scenario.Scenario, count int) error {
	if !command.Flags().Changed(gatewaysFlag) {
		return nil
	}
	if err := load.SetGatewayCount(count); err != nil {
		return fmt.Errorf("--%s %w", gatewaysFlag, err)
	}
	return nil
}

// reportPaths holds the files that a run writes, or "" for those that it does not.
type reportPaths struct{ json, html string }

func (p *reportPaths) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&p.json, "report", "", "write the JSON report to this file")
	command.Flags().StringVar(&p.html, "html", "",
		"write the verdict and the timeline to this file, as one self-contained page")
}

// runScenario runs a scenario with live progress, and returns an error unless it passes.
func runScenario(command *cobra.Command, options bench.Options, reports reportPaths) (err error) {
	if err := cmp.Or(checkReportPath("--report", reports.json, options.Directory),
		checkReportPath("--html", reports.html, options.Directory)); err != nil {
		return err
	}
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	options.Progress = command.ErrOrStderr()
	report, err := bench.Run(command.Context(), options)
	if report == nil {
		return err
	}
	if err == nil {
		err = report.WriteSummary(command.OutOrStdout())
	}
	if err == nil && !report.HasPassed() {
		err = errors.New("the run did not pass")
	}
	if reports.json != "" {
		err = errors.Join(err, report.Save(reports.json))
	}
	if reports.html != "" {
		err = errors.Join(err, report.SaveHTML(reports.html))
	}
	if report.Directory != "" {
		fmt.Fprintf(command.ErrOrStderr(), "logs and history are in %s\n", report.Directory)
	}
	return err
}

// checkReportPath finds a mistyped path before the run instead of after it. The run creates runDirectory.
func checkReportPath(flag, path, runDirectory string) error {
	if status, err := os.Stat(path); err == nil && status.IsDir() {
		return fmt.Errorf("%s %s is a directory", flag, path)
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil && filepath.Dir(path) != filepath.Clean(runDirectory) {
		return fmt.Errorf("%s: %w", flag, err)
	}
	return nil
}
