package cli

import (
	"errors"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// The exit codes of a failed command. docs/migrate.md lists them.
const (
	exitCodeFailed      = 1
	exitCodeMisuse      = 2
	exitCodeOutage      = 3
	exitCodeInterrupted = 4
	exitCodeSkipped     = 5
	// exitCodeNeedsOperator is EX_CONFIG of sysexits.h. The systemd units restart no server after it.
	exitCodeNeedsOperator = 78
)

// codedError sets the exit code of the error that it wraps.
type codedError struct {
	error
	exitCode int
}

func (e codedError) Unwrap() error { return e.error }

// withExitCode returns nil if err is nil.
func withExitCode(exitCode int, err error) error {
	if err == nil {
		return nil
	}
	return codedError{err, exitCode}
}

func classifyFailure(err error) int {
	coded, isCoded := errors.AsType[codedError](err)
	step, isStep := errors.AsType[*orchestrator.StepError](err)
	switch {
	case isCoded:
		return coded.exitCode
	case consensus.NeedsOperator(err):
		return exitCodeNeedsOperator
	case isStep && step.Progress.Outcome == core.OutcomeInterrupted:
		return exitCodeInterrupted
	case errors.Is(err, orchestrator.ErrNoAnswer):
		return exitCodeOutage
	}
	return exitCodeFailed
}

// recordStart makes command and its subcommands set hasStarted once cobra has accepted the command line.
func recordStart(command *cobra.Command, hasStarted *bool) {
	for _, subcommand := range command.Commands() {
		recordStart(subcommand, hasStarted)
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	}
}

// failureReport is the output of a command with --json that fails before it has a result.
type failureReport struct {
	Error    string `json:"error"`
	ExitCode int    `json:"exit_code"`
}

// hasJSONFlag does not ask cobra, which stops at the first invalid flag.
func hasJSONFlag(arguments []string) bool {
	if end := slices.Index(arguments, "--"); end >= 0 {
		arguments = arguments[:end]
	}
	return slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")
}

// trackedWriter notes whether anything was written.
type trackedWriter struct {
	io.Writer
	hasOutput bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasOutput = true
	return w.Writer.Write(data)
}
