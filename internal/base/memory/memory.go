// Package memory finds how much memory this process may use.
package memory

import (
	"errors"
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetLimit returns the machine's memory, or the limit of the process's cgroup if that is lower.
func GetLimit() (int64, error) { return getLowestLimit(memlimit.FromSystem, memlimit.FromCgroup) }

// getLowestLimit ignores a provider that fails, as the cgroup's does where there is no cgroup or no limit.
func getLowestLimit(providers ...memlimit.Provider) (int64, error) {
	lowest, failures := uint64(math.MaxInt64), []error{}
	for _, provider := range providers {
		if limit, err := provider(); err != nil {
			failures = append(failures, err)
		} else {
			lowest = min(lowest, limit)
		}
	}
	if len(failures) == len(providers) {
		return 0, fmt.Errorf("find the memory limit: %w", errors.Join(failures...))
	}
	return int64(lowest), nil
}
