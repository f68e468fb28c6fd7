package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
)

// lockTerminationDelay separates SIGTERM from SIGKILL for a command whose lock is lost.
const lockTerminationDelay = 2 * time.Second

func newKVLockCommand(flags *kvFlags) *cobra.Command {
	var ttl time.Duration
	var noWait bool
	command := &cobra.Command{
		Use:   "lock NAME [-- COMMAND [ARGUMENT...]]",
		Short: "Hold a lock until interrupted, or while a command runs",
		Long: "Acquire a lock, print its fencing token, and hold it until interrupted.\n\n" +
			"With COMMAND, hold the lock while it runs, with the token in $CUTOVER_FENCING_TOKEN.\n" +
			"If the lock is lost, COMMAND and its descendants get SIGTERM, then SIGKILL, and this command fails.\n" +
			"If the lease is not renewed, both signals precede its expiry: SIGKILL comes when it lapses, and\n" +
			"SIGTERM 2 s or a fifth of the TTL earlier, whichever is less. If this command is interrupted or\n" +
			"killed, or its key is deleted, SIGTERM comes at once and SIGKILL within 2 s.\n\n" +
			"If COMMAND fails, its descendants get SIGTERM 2 s later. The lock is released once they have ended,\n" +
			"or after 12 s. They keep running if COMMAND succeeds. If both this command and its \"kv supervise\"\n" +
			"process get SIGKILL, so does its process group, provided that it leads one: in a script, use setsid.",
		Example: "  cutover kv lock /locks/backup --plan plan.yaml\n" +
			"  cutover kv lock /locks/backup --no-wait --plan plan.yaml -- ./backup.sh",
		Args: cobra.MinimumNArgs(1),
	}
	command.Flags().DurationVar(&ttl, "ttl", 10*time.Second,
		"time after which the lock of a crashed holder is released")
	command.Flags().BoolVar(&noWait, "no-wait", false, "fail if the lock is held")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, stop := notifyOfTerminalSignals(command.Context())
		defer stop()
		command.SetContext(ctx)
		return flags.runWithClient(command, func(requestCtx context.Context, store *client.Client) (err error) {
			lease, err := store.Grant(requestCtx, ttl)
			if err != nil {
				return err
			}
			defer func() {
				// Revoking the lease releases the lock, also after an interrupt.
				ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), flags.timeout)
				defer cancel()
				if _, revokeErr := lease.Revoke(ctx); err == nil && revokeErr != nil {
					err = fmt.Errorf("release lock %s: %w", arguments[0], revokeErr)
				}
			}()
			lock := concurrency.NewLock(lease, arguments[0])
			if noWait {
				_, err = lock.TryLock(requestCtx)
			} else {
				_, err = lock.Lock(command.Context())
			}
			if err == nil {
				err = flags.holdLock(command, lease, lock, arguments[1:])
			}
			if err != nil {
				return fmt.Errorf("lock %s: %w", arguments[0], err)
			}
			return nil
		})
	}
	return command
}

// holdLock runs childArguments, or waits for an interrupt if it is empty. It fails if the lock is lost meanwhile.
func (f *kvFlags) holdLock(
	command *cobra.Command, lease *client.Lease, lock *concurrency.Lock, childArguments []string,
) error {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	go func() {
		select {
		case <-lock.Lost():
			cancel()
		case <-ctx.Done():
		}
	}()
	token := lock.FencingToken()
	var err error
	switch {
	case lock.Err() != nil:
	case len(childArguments) == 0:
		err = f.printResult(command.OutOrStdout(), map[string]any{"key": lock.GetKey(), "fencing_token": token},
			"holding %s with fencing token %d", lock.GetKey(), token)
		if err == nil {
			<-ctx.Done()
		}
	default:
		environment := append(os.Environ(), fmt.Sprintf("CUTOVER_FENCING_TOKEN=%d", token))
		if err = runSupervised(ctx, command, childArguments, environment, lease); err != nil {
			err = fmt.Errorf("command %s: %w", childArguments[0], err)
		}
	}
	if lostErr := lock.Err(); lostErr != nil {
		return errors.Join(fmt.Errorf("lost: %w", lostErr), err)
	}
	return err
}
