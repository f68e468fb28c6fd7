package cli

import (
	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func newPauseCommand() *cobra.Command {
	return newStepCommand(core.ActionPause, &cobra.Command{
		Use:   "pause",
		Short: "Hold moves, promote and retire where they are",
		Long: `Hold moves, promote and retire where they are, on every site unless --site is given.
Mirroring, seeding, rollback and automatic recovery continue.

The clusters store the pause too. If the primary has not done so within 0.4 s, the pause
succeeds with a warning, because an orchestrator on reverted disks would forget it.`,
		Example: "  cutover pause --plan plan.yaml",
	})
}
