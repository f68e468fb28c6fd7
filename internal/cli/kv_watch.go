package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

func newKVWatchCommand(flags *kvFlags) *cobra.Command {
	var isPrefix bool
	var startRevision, eventLimit int64
	command := &cobra.Command{
		Use:   "watch KEY",
		Short: "Print each change to a key or a prefix until interrupted",
		Example: "  cutover kv watch /services/ --prefix --plan plan.yaml\n" +
			"  cutover kv watch /config/color --revision 42 --count 1 --json --plan plan.yaml",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isPrefix, "prefix", false, "watch every key that starts with KEY")
	command.Flags().Int64Var(&startRevision, "revision", 0, "first revision to print (default: the next one)")
	command.Flags().Int64Var(&eventLimit, "count", 0, "exit after this many events (default: never)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if startRevision < 0 || eventLimit < 0 {
			return fmt.Errorf("--revision is %d and --count is %d; neither may be negative", startRevision, eventLimit)
		}
		return flags.runWithClient(command, func(requestCtx context.Context, store *client.Client) error {
			watch, err := store.Watch(requestCtx, selectKeys(arguments[0], isPrefix),
				client.WatchOptions{StartRevision: kv.Revision(startRevision)})
			if err != nil {
				return err
			}
			for eventCount := int64(0); ; {
				events, err := watch.Next(command.Context())
				if command.Context().Err() != nil {
					return nil
				} else if err != nil {
					return err
				}
				for i := range events {
					eventCount++
					if err := flags.printEvent(command.OutOrStdout(), &events[i]); err != nil ||
						eventCount == eventLimit {
						return err
					}
				}
			}
		})
	}
	return command
}

func (f *kvFlags) printEvent(output io.Writer, event *kv.Event) error {
	converted := convertKeyValue(&event.KV, event.Type == kv.EventPut)
	if event.Type == kv.EventDelete {
		converted.Type = "delete"
		return f.printResult(output, converted, "%d\tdelete\t%s", event.KV.ModRevision, event.KV.Key)
	}
	converted.Type = "put"
	return f.printResult(output, converted, "%d\tput\t%s\t%s", event.KV.ModRevision, event.KV.Key, event.KV.Value)
}
