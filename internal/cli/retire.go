package cli

import (
	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func newRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Drop the source for good, which ends the option to roll back",
		Long: `Drop the source for good. This is the only irreversible step. The nodes of a v1 source
then forward their clients to the gateways, until you stop them. It is refused while
responsive library clients remain on the source, or one of its nodes reaches no gateway.`,
		Example: "  cutover retire --plan plan.yaml --yes",
		Args:    cobra.NoArgs,
	}
	options := addStepFlags(command)
	confirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	abandonsSource := command.Flags().Bool("abandon-source", false,
		"retire although the source does not answer or cannot forward; clients of its addresses may fail")
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(false)
		if err == nil && !*confirmed && !options.isDryRun {
			err = confirmRetire(command, sites)
		}
		if err != nil {
			return err
		}
		step := core.Step{Action: core.ActionRetire, AbandonsSource: *abandonsSource}
		return options.submitStep(command, migration, sites, step)
	}
	return command
}
