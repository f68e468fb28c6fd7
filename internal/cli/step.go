package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const (
	// progressInterval is the least time between two progress lines.
	progressInterval = time.Second
	defaultPlanPath  = "plan.yaml"
)

// planOptions holds the flags of every command that acts on a plan.
type planOptions struct {
	path, site string
	asJSON     bool
	// replacePlan and isDryRun are flags of the commands that submit a step.
	replacePlan, isDryRun bool
	// rollout is nil unless run has one of its flags.
	rollout *core.Rollout
}

func addPlanFlags(command *cobra.Command) *planOptions {
	options := &planOptions{}
	command.Flags().StringVar(&options.path, "plan", defaultPlanPath, "plan `file`")
	command.Flags().StringVar(&options.site, "site", "", "act on the site with this `name` only")
	command.Flags().BoolVar(&options.asJSON, "json", false, "print the result as JSON")
	addIdentityFlag(command.Flags())
	return options
}

// addStepFlags adds the flags of a command that calls submitStep.
func addStepFlags(command *cobra.Command) *planOptions {
	options := addPlanFlags(command)
	command.Flags().BoolVar(&options.replacePlan, "replace-plan", false,
		"replace the site's running plan if this one differs from it")
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false,
		"run the checks and list the tasks, and change nothing")
	return options
}

// loadSites returns the plan and the sites that --site selects. Without that flag
// it selects every site if allByDefault is true, and otherwise the only site.
func (o *planOptions) loadSites(allByDefault bool) (*plan.Plan, []plan.Site, error) {
	migration, err := plan.Load(o.path)
	if err != nil {
		return nil, nil, withExitCode(exitCodeMisuse, err)
	}
	if o.site == "" && allByDefault {
		return migration, migration.Sites, nil
	}
	site, err := migration.GetSite(o.site)
	return migration, []plan.Site{site}, withExitCode(exitCodeMisuse, err)
}

func listSiteNames(sites []plan.Site) []string {
	names := make([]string, len(sites))
	for index, site := range sites {
		names[index] = site.Name
	}
	return names
}

// newStepCommand completes command, whose argument is a group if it takes one.
func newStepCommand(action core.Action, command *cobra.Command) *cobra.Command {
	options := addStepFlags(command)
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		migration, sites, err := options.loadSites(action == core.ActionPause || action == core.ActionResume)
		if err != nil {
			return err
		}
		step := core.Step{Action: action}
		if len(arguments) > 0 {
			step.Group = arguments[0]
		}
		// JSON would replace bytes that are not UTF-8, and so name another group.
		if err := kv.ValidateGroupName(step.Group); err != nil && step.Group != plan.AllGroups {
			return withExitCode(exitCodeMisuse, err)
		}
		return options.submitStep(command, migration, sites, step)
	}
	return command
}

// submitStep runs step on the sites in order. Progress goes to standard error and results to standard output.
func (o *planOptions) submitStep(
	command *cobra.Command, migration *plan.Plan, sites []plan.Site, step core.Step,
) error {
	dial, err := newOperatorDialer(command, migration)
	if err != nil {
		return err
	}
	client := orchestrator.NewClient(migration, dial)
	defer client.Close()
	client.ReplacePlan, client.Rollout = o.replacePlan, o.rollout
	if o.isDryRun {
		reports, err := client.PreviewSequence(command.Context(), listSiteNames(sites), step)
		if err != nil {
			return err
		}
		return o.printReports(command, reports, step.String()+" would be refused; nothing changed")
	}
	started := time.Now()
	printed := started
	results, err := client.RunSequence(command.Context(), listSiteNames(sites), step, func(progress core.Progress) {
		if progress.Outcome != core.OutcomeRunning {
			if !o.asJSON {
				printResult(command.OutOrStdout(), progress)
			}
		} else if progress.Message != "" && time.Since(printed) >= progressInterval {
			printed = time.Now()
			printLine(command.ErrOrStderr(), "%s: [%s] %s", progress.Site, time.Since(started).Round(time.Second),
				formatProgress(progress))
		}
	})
	if failure, hasHalted := errors.AsType[*orchestrator.StepError](err); hasHalted && len(results) < len(sites) {
		status, _ := client.GetStatus(command.Context()) // An error leaves the later sites unknown.
		err = fmt.Errorf("%w%s", err, describeLaterSites(sites[len(results):], failure.Progress.ID, status))
	}
	if o.rollout != nil && err == nil {
		err = describeRollout(results)
	}
	if step.Action == core.ActionCancel && err == nil {
		err = checkRegistrationsEnded(command.Context(), sites, dial)
	}
	if o.asJSON && len(results) > 0 {
		return errors.Join(err, printIndentedJSON(command.OutOrStdout(), results))
	}
	return err
}

// printResult omits a site that an earlier one has halted.
func printResult(output io.Writer, result core.Progress) {
	switch {
	case result.Outcome == core.OutcomeDone:
		printLine(output, "%s: %s: %s", result.Site, result.Step, result.Message)
	case result.Cause != core.CauseHalted:
		printLine(output, "%s: %s %s: %s", result.Site, result.Step, result.DescribeOutcome(), result.Message)
	}
}

// describeLaterSites returns lines on the sites after the one where the operation id has failed. That failure halts no
// step of another command. status may be nil.
func describeLaterSites(sites []plan.Site, id core.OperationID, status *orchestrator.Status) (lines string) {
	var halted, others []string
	for _, site := range sites {
		// At feature version 2, a queued site waits only for the one before it.
		if status != nil && len(others) == 0 && isSiteHalted(core.FindOrchestration(status.Sites, site), id) {
			halted = append(halted, site.Name)
		} else {
			others = append(others, site.Name)
		}
	}
	if len(halted) > 0 {
		lines += "\nsites not started: " + strings.Join(halted, ", ")
	}
	if len(others) > 0 {
		lines += "\nsites where a step may have run or may continue: " + strings.Join(others, ", ") +
			"; next: cutover status"
	}
	return lines
}

// isSiteHalted reports whether the site has taken no step, has refused the operation id, or has only queued it.
func isSiteHalted(orchestration *core.Orchestration, id core.OperationID) bool {
	if orchestration == nil {
		return true
	}
	latest := cmp.Or(orchestration.Running, orchestration.Finished)
	return latest != nil && latest.ID == id &&
		(latest.Outcome == core.OutcomeRunning || latest.Outcome == core.OutcomeRefused)
}

func formatProgress(progress core.Progress) string {
	text := cmp.Or(progress.Message, "starting")
	if progress.TaskCount > 1 {
		text = fmt.Sprintf("task %d/%d: %s", progress.TaskNumber, progress.TaskCount, text)
	}
	if progress.Wave > 0 {
		text = fmt.Sprintf("wave %d, %s", progress.Wave, text)
	}
	switch {
	case progress.Total == 0:
	case progress.Unit == core.UnitBytes:
		text += fmt.Sprintf(", %s/%s", core.FormatBytes(progress.Done), core.FormatBytes(progress.Total))
	default:
		text += fmt.Sprintf(", %d/%d %s", progress.Done, progress.Total, progress.Unit)
	}
	if remaining := progress.Remaining.Round(time.Second); remaining > 0 {
		text += fmt.Sprintf(", about %s left", remaining)
	}
	return text
}

func printIndentedJSON(writer io.Writer, value any) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// confirmRetire returns nil if the operator types "yes".
func confirmRetire(command *cobra.Command, sites []plan.Site) error {
	fmt.Fprintf(command.ErrOrStderr(),
		"Retiring the source of %s is irreversible: rollback ends. Type yes to continue: ",
		quote.EscapeUnprintable(strings.Join(listSiteNames(sites), ", ")))
	answer, _ := readInput(command.Context(), func() ([]byte, error) {
		return bufio.NewReader(command.InOrStdin()).ReadBytes('\n')
	})
	if strings.TrimSpace(string(answer)) == "yes" {
		return nil
	}
	fmt.Fprintln(command.ErrOrStderr())
	return withExitCode(exitCodeMisuse, errors.New("retire was not confirmed; nothing changed; scripts pass --yes"))
}
