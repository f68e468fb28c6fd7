package cli

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/zorvanne/cutover/internal/base/memory"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/store/compaction"
)

func addSpaceFlags(flags *pflag.FlagSet, space *store.Space) {
	flags.Int64Var(&space.MaxDatabaseBytes, "max-database-bytes", 0,
		"size of the keys and their history at which puts are refused; by default a quarter of the memory or the "+
			"disk of this node or of the other cluster's, whichever is least")
	flags.DurationVar(&space.MaxHistory, "max-history", compaction.DefaultMaxHistory,
		"age at which history is compacted; 0 compacts only a database that is nearly full")
	flags.DurationVar(&space.MinHistory, "min-history", compaction.DefaultMinHistory,
		"history that automatic compaction keeps even in a full database")
}

// completeSpace checks the flags of addSpaceFlags, and adds the memory of this process.
func completeSpace(space *store.Space) (err error) {
	switch {
	case space.MaxDatabaseBytes < 0:
		return fmt.Errorf("--max-database-bytes is %d; it must be positive, or 0 for the default",
			space.MaxDatabaseBytes)
	case space.MinHistory <= 0:
		return fmt.Errorf("--min-history is %v; it must be positive", space.MinHistory)
	case space.MaxHistory != 0 && space.MaxHistory < space.MinHistory:
		return fmt.Errorf("--max-history is %v; it must be 0, or at least --min-history %v", space.MaxHistory,
			space.MinHistory)
	}
	if space.MemoryBytes, err = memory.GetLimit(); err != nil && space.MaxDatabaseBytes == 0 {
		return fmt.Errorf("%w; set --max-database-bytes", err)
	}
	return nil
}
