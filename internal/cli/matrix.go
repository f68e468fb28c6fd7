package cli

import (
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/matrix"
	"github.com/zorvanne/cutover/internal/harness/testbed"
)

func newMatrixCommand() *cobra.Command {
	var options matrix.Options
	var scenarioDirectory, pattern, clientKind string
	var seed uint64
	var shard, shardCount int
	var listOnly, usesEtcd bool
	var programs testbed.EtcdPrograms
	command := &cobra.Command{
		Use:   "matrix",
		Short: "Run every fault scenario, and each fault on each role in each phase",
		Long: "Runs the fault scenarios and the generated fault matrix, each case as one 'cutover bench'.\n" +
			"The exit code is 0 only if every case passes.",
		Example: "  cutover matrix --scale 0.02 --parallel 8\n  cutover matrix --shard 3 --shard-count 30\n" +
			"  cutover matrix --run 'herd|matrix-017' --list",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Parallelism < 1 {
				return fmt.Errorf("--parallel must be at least 1, got %d", options.Parallelism)
			}
			if err := checkEtcdProgramFlags(command, usesEtcd, "--etcd"); err != nil {
				return err
			}
			listCases := matrix.ListCases
			if usesEtcd {
				options.BenchArguments = listEtcdProgramArguments(programs)
				listCases = func(directory string, scale float64, seed uint64) ([]matrix.Case, error) {
					return matrix.ListEtcdCases(directory, scale, seed, programs.IsTargetV2)
				}
			}
			if clientKind != "" {
				options.BenchArguments = append(options.BenchArguments, "--client", clientKind)
			}
			cases, err := listCases(scenarioDirectory, options.Scale, seed)
			if err != nil {
				return err
			}
			if cases, err = selectCases(cases, pattern, shard, shardCount); err != nil {
				return err
			}
			if listOnly {
				for _, c := range cases {
					command.Println(c.Name)
					for _, fault := range c.Faults {
						command.Println("  " + fault.String())
					}
				}
				return nil
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			if options.Directory, err = bench.CreateDirectory(options.Directory); err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			fmt.Fprintf(options.Progress, "running %d cases in %s\n", len(cases), options.Directory)
			results, err := matrix.Run(command.Context(), cases, options)
			if err != nil {
				return err
			}
			return matrix.WriteSummary(command.OutOrStdout(), results)
		},
	}
	command.SetOut(os.Stdout)
	flags := command.Flags()
	flags.StringVar(&scenarioDirectory, "scenarios", "scenarios", "directory of the scenario files")
	flags.Float64Var(&options.Scale, "scale", 0.25, "multiplier of the load")
	flags.Uint64Var(&seed, "seed", 1, "seed of the load, the fault times and the combination of faults into runs")
	flags.StringVar(&pattern, "run", "", "run only the cases whose name matches this regular expression")
	flags.StringVar(&clientKind, "client", "",
		"make every group use this client: library or etcd (default: as the scenario says)")
	flags.IntVar(&shard, "shard", 0, "run only the cases whose index modulo --shard-count is this number")
	flags.IntVar(&shardCount, "shard-count", 1, "number of shards")
	flags.IntVar(&options.Parallelism, "parallel", 1, "number of concurrent cases")
	flags.StringVar(&options.Directory, "dir", "",
		"keep each case's scenario, report and logs in this empty directory (default: a new temporary one)")
	flags.BoolVar(&listOnly, "list", false, "list the cases and their faults instead of running them")
	flags.BoolVar(&usesEtcd, "etcd", false, "run the cases of a migration from unmodified etcd instead")
	addEtcdProgramFlags(command, &programs)
	return command
}

func selectCases(cases []matrix.Case, pattern string, shard, shardCount int) ([]matrix.Case, error) {
	if shard < 0 || shard >= shardCount {
		return nil, fmt.Errorf("--shard must be at least 0 and below --shard-count %d, got %d", shardCount, shard)
	}
	expression, err := regexp.Compile(pattern)
	if err != nil {
		return nil, fmt.Errorf("--run: %w", err)
	}
	var selected []matrix.Case
	for index, c := range slices.DeleteFunc(cases, func(c matrix.Case) bool {
		return !expression.MatchString(c.Name)
	}) {
		if index%shardCount == shard {
			selected = append(selected, c)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no case matches --run %q in shard %d of %d", pattern, shard, shardCount)
	}
	return selected, nil
}
