package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/membership"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	defaultMemberTimeout = 30 * time.Minute
	newMemberHelp        = `First add the client address of each new node to the cluster's endpoints in the plan, and
start it with a new name, an empty data directory, and --peers that list the present members and itself.
It catches up as a learner, and only then votes.`
	repeatHelp = "The cluster must not be in a migration. Repeat an interrupted command to finish it."
)

func newMemberListCommand() *cobra.Command {
	return newMemberChangeCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the nodes of a cluster",
		Example: "  cutover member list --cluster old",
		Args:    cobra.NoArgs,
	}, nil)
}

func newMemberAddCommand() *cobra.Command {
	return newMemberChangeCommand(&cobra.Command{
		Use:     "add NEW...",
		Short:   "Add nodes to a running cluster",
		Long:    "Add nodes to a running cluster, one at a time.\n\n" + newMemberHelp + "\n\n" + repeatHelp,
		Example: "  cutover member add n4 n5 --cluster old",
		Args:    cobra.MinimumNArgs(1),
	}, func(names []string) membership.Request { return membership.Request{Added: names} })
}

func newMemberRemoveCommand() *cobra.Command {
	return newMemberChangeCommand(&cobra.Command{
		Use:   "remove MEMBER...",
		Short: "Remove nodes from a running cluster",
		Long: "Remove nodes, running or not, one at a time. Three voters must remain. A running node finishes its\n" +
			"clients' requests and exits with status 78. Its name cannot be used again.\n\n" + repeatHelp,
		Example: "  cutover member remove n4 n5 --cluster old",
		Args:    cobra.MinimumNArgs(1),
	}, func(names []string) membership.Request { return membership.Request{Removed: names} })
}

func newMemberReplaceCommand() *cobra.Command {
	return newMemberChangeCommand(&cobra.Command{
		Use:     "replace MEMBER NEW",
		Short:   "Replace a node, running or not, by one at a new address",
		Long:    "Add the node NEW, and then remove MEMBER.\n\n" + newMemberHelp + "\n\n" + repeatHelp,
		Example: "  cutover member replace n3 n4 --cluster old",
		Args:    cobra.ExactArgs(2),
	}, func(names []string) membership.Request {
		return membership.Request{Removed: names[:1], Added: names[1:]}
	})
}

// memberReport is the output of a member command.
type memberReport struct {
	membership.Result
	IsDryRun bool `json:"is_dry_run,omitempty"`
	// Next lists what the operator must still do.
	Next []string `json:"next,omitempty"`
}

// newMemberChangeCommand completes command. Without newRequest it only lists the members.
func newMemberChangeCommand(command *cobra.Command, newRequest func(names []string) membership.Request) *cobra.Command {
	options, timeout := addMemberGroupFlags(command, false), defaultMemberTimeout
	command.Flags().BoolVar(&options.asJSON, "json", false, "print the result as JSON")
	if newRequest != nil {
		command.Flags().BoolVar(&options.isDryRun, "dry-run", false,
			"run the checks and list the steps, and change nothing")
		command.Flags().DurationVar(&timeout, "timeout", timeout, "stop waiting after this `duration`")
	}
	command.RunE = func(command *cobra.Command, names []string) error {
		if len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names) {
			return withExitCode(exitCodeMisuse,
				fmt.Errorf("the names %q are not distinct; a new node needs a new name", names))
		}
		if timeout <= 0 {
			return withExitCode(exitCodeMisuse, fmt.Errorf("--timeout is %v, expected a positive duration", timeout))
		}
		group, err := options.selectGroup(command)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		changer := membership.Connect(group.cluster, group.dial)
		defer changer.Close()
		report := memberReport{IsDryRun: options.isDryRun}
		switch {
		case newRequest == nil:
			report.Result, err = changer.ListMembers(ctx)
		case options.isDryRun:
			report.Result, err = changer.PreviewChange(ctx, newRequest(names))
		default:
			changer.OnProgress = newMemberProgressPrinter(command.ErrOrStderr())
			if report.Result, err = changer.RunChange(ctx, newRequest(names)); err == nil {
				report.Next = listFollowUps(ctx, group, report.Result)
			}
		}
		switch {
		case errors.Is(err, membership.ErrNoQuorum):
			return withExitCode(exitCodeOutage, err)
		case errors.Is(err, membership.ErrInterrupted):
			return withExitCode(exitCodeInterrupted, err)
		case err != nil:
			return err
		case options.asJSON:
			return printIndentedJSON(command.OutOrStdout(), report)
		}
		return report.print(command.OutOrStdout(), newRequest != nil)
	}
	return command
}

// newMemberProgressPrinter prints each new step at once, and what it waits for at most once in progressInterval.
func newMemberProgressPrinter(writer io.Writer) func(step, wait string) {
	started := time.Now()
	printed := started
	return func(step, wait string) {
		if wait != "" {
			step += ": " + wait
			if time.Since(printed) < progressInterval {
				return
			}
		}
		printed = time.Now()
		printLine(writer, "[%s] %s", time.Since(started).Round(time.Second), step)
	}
}

// listFollowUps gives the orchestrator the plan if that lists the new voters, and returns what remains to be done.
func listFollowUps(ctx context.Context, group selectedGroup, result membership.Result) (next []string) {
	var peers, endpoints []string
	isPlanCurrent := len(result.Members) == len(group.cluster.Endpoints)
	for _, member := range result.Members {
		peers = append(peers, member.Name+"="+member.PeerAddress)
		endpoints = append(endpoints, cmp.Or(member.Address, "the address of "+member.Name))
		isPlanCurrent = isPlanCurrent &&
			(member.Address == "" || slices.Contains(group.cluster.Endpoints, member.Address))
	}
	next = append(next,
		"set --peers "+strings.Join(peers, ",")+" for the next start of every node; none needs a restart now")
	if group.migration == nil {
		return next
	}
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	client := orchestrator.NewClient(group.migration, group.dial)
	defer client.Close()
	status, err := client.GetStatus(ctx)
	running := core.FindOrchestration(status.Sites, group.site)
	resume := formatResumeCommand(running, err == nil, endpoints)
	if !isPlanCurrent {
		return append(next, fmt.Sprintf("set the endpoints of cluster %s in the plan to [%s], and run %s",
			result.Cluster, strings.Join(endpoints, ", "), resume))
	}
	if running != nil && !running.Site.Source.Equal(group.cluster) && !running.Site.Target.Equal(group.cluster) {
		_, err = client.RunStep(ctx, group.site.Name, core.Step{Action: getIdempotentAction(running)}, nil)
	}
	if err != nil {
		next = append(next,
			fmt.Sprintf("run %s when the orchestrator is used again; it has not taken the plan: %v", resume, err))
	}
	return next
}

// formatResumeCommand returns the command that gives the orchestrator a plan with endpoints. It takes a plan that has
// none of its own addresses for that of another site. running is nil if it lacks the site, or has not answered.
func formatResumeCommand(running *core.Orchestration, hasAnswered bool, endpoints []string) string {
	switch {
	case !hasAnswered:
		return "cutover resume (with --replace-plan if no earlier address remains)"
	case running != nil && !slices.ContainsFunc(endpoints, func(address string) bool {
		return slices.Contains(slices.Concat(running.Site.Source.Endpoints, running.Site.Target.Endpoints), address)
	}):
		return "cutover resume --replace-plan"
	}
	return "cutover resume"
}

// getIdempotentAction returns an action that changes only the plan. After a cancel, any other one would register the
// source again.
func getIdempotentAction(running *core.Orchestration) core.Action {
	switch last := running.GetLastEffectiveStep(); {
	case running.Running == nil && last != nil && last.Step.Action == core.ActionCancel &&
		last.Outcome == core.OutcomeDone && running.Transition.To.Mode == replication.ModeStandalone:
		return core.ActionCancel
	case running.Paused:
		return core.ActionPause
	}
	return core.ActionResume
}

func (r memberReport) print(writer io.Writer, isChange bool) error {
	switch {
	case isChange && len(r.Steps) == 0:
		printLine(writer, "already done; cluster %s has these members:", r.Cluster)
	case r.IsDryRun:
		printLine(writer, "would %s; nothing changed; cluster %s would have these members:",
			strings.Join(r.Steps, ", "), r.Cluster)
	case isChange:
		printLine(writer, "done; cluster %s has these members:", r.Cluster)
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tSTATE\tADDRESS\tPEER ADDRESS")
	for _, member := range r.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", member.Name, member.Role, member.State,
			cmp.Or(member.Address, "unknown"), member.PeerAddress)
	}
	err := table.Flush()
	for _, next := range r.Next {
		printLine(writer, "next: %s", next)
	}
	return err
}
