package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func newKVGetCommand(flags *kvFlags) *cobra.Command {
	var isPrefix, keysOnly, monotonic bool
	var revision, limit int64
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value, or the keys under a prefix",
		Long: "Print a key's value, and fail if the key does not exist. With --prefix, print each key and value, " +
			"read at one revision.",
		Example: "  cutover kv get /config/color --plan plan.yaml\n" +
			"  cutover kv get /services/ --prefix --json --plan plan.yaml",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isPrefix, "prefix", false, "read every key that starts with KEY")
	command.Flags().BoolVar(&keysOnly, "keys-only", false, "print no values")
	command.Flags().BoolVar(&monotonic, "monotonic", false,
		"read from one node without a quorum; the result may be stale")
	command.Flags().Int64Var(&revision, "revision", 0, "read at this revision (default: the current one)")
	command.Flags().Int64Var(&limit, "limit", 0, "read at most this many keys (default: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if revision < 0 || limit < 0 {
			return fmt.Errorf("--revision is %d and --limit is %d; neither may be negative", revision, limit)
		}
		options := []client.ReadOption{client.AtRevision(kv.Revision(revision)), client.WithLimit(limit)}
		if keysOnly {
			options = append(options, client.KeysOnly())
		}
		if monotonic {
			options = append(options, client.Monotonic())
		}
		found := false
		printPage := func(page []kv.KeyValue) error {
			found = true
			for i := range page {
				format := "%[2]s"
				if keysOnly {
					format = "%[1]s"
				} else if isPrefix {
					format = "%[1]s\t%[2]s"
				}
				if err := flags.printResult(command.OutOrStdout(), convertKeyValue(&page[i], !keysOnly), format,
					page[i].Key, page[i].Value); err != nil {
					return err
				}
			}
			return nil
		}
		return flags.runWithClient(command, func(_ context.Context, store *client.Client) error {
			readRevision, err := flags.readPages(command.Context(), store, selectKeys(arguments[0], isPrefix),
				printPage, options)
			if err == nil && !found && !isPrefix {
				return fmt.Errorf("key %q does not exist at revision %d", arguments[0], readRevision)
			}
			return err
		})
	}
	return command
}

// readPages is RangePages with the timeout for each page, which excludes the time in visit.
func (f *kvFlags) readPages(
	ctx context.Context, store *client.Client, keys kv.KeyRange, visit func([]kv.KeyValue) error,
	options []client.ReadOption,
) (kv.Revision, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(f.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	revision, err := store.RangePages(ctx, keys, func(page []kv.KeyValue) error {
		timer.Stop()
		defer timer.Reset(f.timeout)
		return visit(page)
	}, options...)
	if cause := context.Cause(ctx); errors.Is(err, context.Canceled) && errors.Is(cause, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: %w", cause, err)
	}
	return revision, err
}

func newKVPutCommand(flags *kvFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a key; without VALUE, read it from standard input",
		Example: "  cutover kv put /config/color blue --plan plan.yaml\n" +
			"  cutover kv put /config/routes --plan plan.yaml < routes.json",
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			value, err := readValue(command.Context(), command.InOrStdin(), arguments[1:])
			if err != nil {
				return err
			}
			return flags.runWithClient(command, func(ctx context.Context, store *client.Client) error {
				revision, err := store.Put(ctx, arguments[0], value)
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(), map[string]any{"revision": revision},
					"written at revision %d", revision)
			})
		},
	}
}

func readValue(ctx context.Context, input io.Reader, arguments []string) ([]byte, error) {
	if len(arguments) > 0 {
		return []byte(arguments[0]), nil
	}
	value, err := readInput(ctx, func() ([]byte, error) {
		return io.ReadAll(io.LimitReader(input, kv.MaxRequestBytes+1))
	})
	if err == nil && len(value) > kv.MaxRequestBytes {
		err = fmt.Errorf("standard input exceeds the request limit of %d bytes", kv.MaxRequestBytes)
	}
	return value, err
}

func newKVDeleteCommand(flags *kvFlags) *cobra.Command {
	var isPrefix bool
	command := &cobra.Command{
		Use:   "del KEY",
		Short: "Delete a key, or the keys under a prefix",
		Example: "  cutover kv del /config/color --plan plan.yaml\n" +
			"  cutover kv del /scratch/ --prefix --plan plan.yaml",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if arguments[0] == "" {
				return errors.New("KEY is empty; del does not delete the whole keyspace")
			}
			return flags.runWithClient(command, func(ctx context.Context, store *client.Client) error {
				deletedCount, revision, err := store.Delete(ctx, selectKeys(arguments[0], isPrefix))
				if err != nil {
					return err
				}
				return flags.printResult(command.OutOrStdout(),
					map[string]any{"deleted_count": deletedCount, "revision": revision},
					"%d deleted at revision %d", deletedCount, revision)
			})
		},
	}
	command.Flags().BoolVar(&isPrefix, "prefix", false, "delete every key that starts with KEY")
	return command
}
