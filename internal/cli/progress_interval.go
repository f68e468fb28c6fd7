package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// minProgressInterval is etcd's.
const minProgressInterval = 100 * time.Millisecond

// addProgressIntervalFlag leaves interval at 0, which etcdapi.Member takes for its default, unless the flag is given.
func addProgressIntervalFlag(command *cobra.Command, interval *time.Duration) {
	const usage = "`duration` between the progress responses of an idle etcd watch with progress_notify (default 10m)"
	command.Flags().Func("etcd-progress-interval", usage, func(text string) (err error) {
		*interval, err = time.ParseDuration(text)
		if err == nil && *interval < minProgressInterval {
			return fmt.Errorf("expected at least %s", minProgressInterval)
		}
		return err
	})
}
