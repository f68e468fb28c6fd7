package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/harness/history"
)

func newCheckCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a saved history against the promises and its scenario's limits",
		Long: "Check reads the whole history directory that a bench run saved, and prints the run's\n" +
			"figures, violations and verdict. It exits 0 only if the invariants and the limits hold.",
		Example: "  cutover check run/history\n  cutover check run/history --json | jq .violations",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := history.Check(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if asJSON {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetIndent("", "  ")
				err = encoder.Encode(result)
			} else {
				err = result.WriteText(command.OutOrStdout())
			}
			if err == nil && !result.HasPassed() {
				return fmt.Errorf("history %s did not pass", arguments[0])
			}
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return command
}
