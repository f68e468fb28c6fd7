package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Override a wait or a quarantine, which may lose writes",
		Long: `Override a wait or a quarantine. Run it only when "cutover status" names it,
which also says what would be lost.

--primary makes a cluster the sole primary, with whatever it holds. Stop the other
cluster first if the orchestrator cannot reach it. --discard erases a quarantined
standby, and must name exactly the revisions that only it holds.`,
		Example: "  cutover recover --primary old\n  cutover recover --discard 1201-1530",
		Args:    cobra.NoArgs,
	}
	options := addStepFlags(command)
	primary := command.Flags().String("primary", "", "make the cluster with this `name` the sole primary")
	discard := command.Flags().String("discard", "", "erase the quarantined standby, which alone holds the revisions `FIRST-LAST`")
	command.MarkFlagsOneRequired("primary", "discard")
	command.MarkFlagsMutuallyExclusive("primary", "discard")
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(false)
		step := core.Step{Action: core.ActionRecover, Primary: kv.ClusterName(*primary)}
		if err == nil && *primary == "" {
			step.Discard, err = parseRevisionRange(*discard)
		}
		if err != nil {
			return err
		}
		return options.submitStep(command, migration, sites, step)
	}
	return command
}

func parseRevisionRange(text string) (core.RevisionRange, error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	if errors.Join(firstErr, lastErr) != nil || first < 1 || last < first {
		return core.RevisionRange{}, fmt.Errorf("--discard is %q; expected FIRST-LAST, as cutover status prints them", text)
	}
	return core.RevisionRange{First: kv.Revision(first), Last: kv.Revision(last)}, nil
}
