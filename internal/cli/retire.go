package cli

import (
	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func newRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Drop the source for good, which ends the option to roll back",
		Long: `Drop the source for good, so that its nodes can be stopped. This is the only
irreversible step. It is refused while responsive clients remain on the source.`,
		Example: "  cutover retire --plan plan.yaml --yes",
		Args:    cobra.NoArgs,
	}
	options := addStepFlags(command)
	confirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(false)
		if err == nil && !*confirmed {
			err = confirmRetire(command, sites)
		}
		if err != nil {
			return err
		}
		return options.submitStep(command, migration, sites, core.Step{Action: core.ActionRetire})
	}
	return command
}
