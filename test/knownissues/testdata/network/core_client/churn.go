package main

import (
	"context"
	"fmt"
	"time"
)

func init() { cases["churn"] = runChurnCase }

// runChurnCase overwrites and compacts for that many seconds.
func runChurnCase(ctx context.Context, arguments []string) {
	store := openClient(ctx, "group_1")
	for index, start := 0, time.Now(); time.Since(start) < time.Duration(parseInteger(arguments[0]))*time.Second; index++ {
		revision := requireValue(store.Put(ctx, fmt.Sprint("k", index%50), make([]byte, 60<<10)))
		if time.Sleep(20 * time.Millisecond); index%100 == 0 {
			requireValue(0, store.Compact(ctx, revision))
		}
	}
}
