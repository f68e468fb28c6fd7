package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// addRolloutFlags returns a function that gives the parsed rollout, or nil if the command line has none of its flags.
func addRolloutFlags(flags *pflag.FlagSet) (getRollout func() (*core.Rollout, error)) {
	var rollout core.Rollout
	flags.IntSliceVar(&rollout.WaveSizes, "waves", []int{1},
		"`sizes` of the leading waves; the first is the canary, and the other sites form the last wave")
	flags.IntVar(&rollout.Concurrency, "concurrency", 1, "`number` of sites of a wave that run at once")
	flags.BoolVar(&rollout.SkipsUnreachable, "skip-unreachable", false,
		"continue past a site of which no node answers, unless it is a canary")
	return func() (*core.Rollout, error) {
		if !flags.Changed("waves") && !flags.Changed("concurrency") && !flags.Changed("skip-unreachable") {
			return nil, nil
		}
		return &rollout, withExitCode(exitCodeMisuse, rollout.Validate())
	}
}

// describeRollout returns nil if every site is done. Otherwise the error has the first failure, if any, and names the
// other sites.
func describeRollout(results []core.Progress) error {
	var failures []error
	var skipped, halted []string
	for _, progress := range results {
		switch {
		case progress.Outcome == core.OutcomeDone:
		case progress.Cause == core.CauseUnreachable:
			skipped = append(skipped, progress.Site)
		case progress.Cause == core.CauseHalted && len(failures) > 0:
			halted = append(halted, progress.Site)
		default:
			failures = append(failures, &orchestrator.StepError{Progress: progress})
		}
	}
	doneCount := len(results) - len(failures) - len(skipped) - len(halted)
	if doneCount == len(results) {
		return nil
	}
	summary := fmt.Sprintf("%d of %d sites are done", doneCount, len(results))
	if len(skipped) > 0 {
		summary += "\nsites skipped as unreachable: " + strings.Join(skipped, ", ")
	}
	if len(halted) > 0 {
		summary += "\nsites not started: " + strings.Join(halted, ", ")
	}
	if len(failures) == 0 {
		return withExitCode(exitCodeSkipped, errors.New(summary))
	}
	return errors.Join(append(failures, errors.New(summary))...)
}
