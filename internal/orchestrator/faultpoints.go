package orchestrator

import "github.com/zorvanne/cutover/internal/orchestrator/core"

const (
	// decidedPointPrefix is followed by a core.DecisionKind. The leader reaches the
	// point after the decision is committed and before any cluster hears of it.
	decidedPointPrefix = "orchestrator.decided."
	// sentPointPrefix is followed by a command's name. The leader reaches the point
	// after a cluster has executed the command.
	sentPointPrefix = "orchestrator.sent."

	// PointMidMove is reached after half or more of a group has been admitted.
	PointMidMove = "orchestrator.mid_move"
	// PointBeforeFence is reached before a fence is sent.
	PointBeforeFence = "orchestrator.before_fence"

	commandOpenLink = "open_link"
	commandAdmit    = "admit"
	commandFence    = "fence"
	commandPrepare  = "prepare"
	commandScan     = "scan"
	// commandReconcile names the commands that follow a restart: a probe, Resume, Fence and Discard.
	commandReconcile = "reconcile"
)

func getCommandName(command core.Command) string {
	switch execute := command.Execute; {
	case execute == nil:
		return commandScan
	case execute.Transition != nil:
		return core.GetTransitionName(execute.Transition.Kind)
	case execute.OpenLink != nil:
		return commandOpenLink
	case execute.Prepare != nil:
		return commandPrepare
	case execute.Route == nil:
		return commandReconcile
	case execute.Route.Fence:
		return commandFence
	}
	return commandAdmit
}
