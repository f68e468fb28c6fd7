package cli

import (
	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the whole plan, site by site",
		Long: `Run preflight, seed, every move and promote on each site in order, and halt at the
first site that fails. With promote_first in the plan, the promote precedes the moves.
With --concurrency, the sites of a wave run side by side, and a wave starts when the one
before it has finished. The exit code is 5 if --skip-unreachable has skipped a site.
The orchestrator stores the run and continues it if this command exits; repeat the
command to follow it again, or stop it with pause or rollback.

--skip-unreachable skips a site of which no node answers within 2 s of its preflight, but
none that answers in part or is lost later. With a fleet flag, --json gives each site's
"wave", and the "cause" of a refusal can be "unreachable" or "halted". Queued sites keep
their flags, so a command with others is refused until they have ended. Repeating the
command meanwhile also retries the skipped sites, beyond --concurrency.`,
		Example: "  cutover run --plan plan.yaml --dry-run\n  cutover run --plan plan.yaml --retire\n" +
			"  cutover run --waves 1,9 --concurrency 10 --skip-unreachable",
		Args: cobra.NoArgs,
	}
	options := addStepFlags(command)
	retire := command.Flags().Bool("retire", false, "retire each site's source after its promote")
	confirmed := command.Flags().Bool("yes", false, "do not ask for confirmation of --retire")
	getRollout := addRolloutFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.rollout, err = getRollout(); err != nil {
			return err
		}
		step := core.Step{Action: core.ActionRun, Retire: *retire}
		if options.isDryRun {
			return options.reportPreflight(command, step)
		}
		migration, sites, err := options.loadSites(true)
		if err == nil && *retire && !*confirmed {
			err = confirmRetire(command, sites)
		}
		if err != nil {
			return err
		}
		return options.submitStep(command, migration, sites, step)
	}
	return command
}
