// Package cli implements the commands of the cutover binary, one file each.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "cutover",
		Short:         "Move a live coordination cluster onto new machines without an outage",
		Example:       "  cutover demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newServeCommand())
	root.AddCommand(newKVCommand(), newCertsCommand(), newAuditCommand())
	root.AddCommand(newDevCommand(), newBenchCommand(), newDemoCommand(), newGeneratorCommand())
	root.AddCommand(newMatrixCommand(), newCheckCommand())
	root.AddCommand(newInitCommand(), newRunCommand(), newPreflightCommand(), newStatusCommand(), newSeedCommand(),
		newVerifyCommand(), newMoveCommand(), newPromoteCommand())
	root.AddCommand(newRollbackCommand(), newRetireCommand(), newRecoverCommand(), newCancelCommand(),
		newPauseCommand(), newResumeCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newImportCommand(), newSnapshotCommand())
	root.AddCommand(newMemberCommand(), newClientsCommand(), newVersionCommand())
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %s --help", err, command.CommandPath())
	})
	addUsageToArgumentErrors(root)
	return root
}

// addUsageToArgumentErrors replaces cobra's errors for the arguments of each command without subcommands.
// They show no usage, and call a surplus argument an unknown command.
func addUsageToArgumentErrors(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
	validate := command.Args
	if validate == nil || command.HasSubCommands() {
		return
	}
	command.Args = func(command *cobra.Command, arguments []string) error {
		if validate(command, arguments) != nil {
			return fmt.Errorf("got the arguments %q; usage: %s", arguments, command.UseLine())
		}
		return nil
	}
}

// Main runs the command line and returns the process's exit code.
func Main(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	output, isJSON, hasStarted := &trackedWriter{Writer: os.Stdout}, hasJSONFlag(arguments), false
	if isJSON {
		root.SetOut(output)
	}
	recordStart(root, &hasStarted)
	err := root.ExecuteContext(ctx)
	if !hasStarted {
		err = withExitCode(exitCodeMisuse, err)
	}
	isLogDrained := serverLog.waitUntilDrained(logFlushTimeout)
	if err == nil {
		return 0
	}
	// A failed server must exit even while standard error is blocked.
	if isLogDrained {
		printError(os.Stderr, err)
	}
	if isJSON && !output.hasOutput {
		// The exit code reports the failure anyway.
		_ = printIndentedJSON(output, failureReport{err.Error(), classifyFailure(err)})
	}
	return classifyFailure(err)
}
