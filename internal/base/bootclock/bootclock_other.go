//go:build !linux

package bootclock

import "time"

var origin = time.Now()

// getSuspendedTime has only the wall clock here, so a forward step of that counts as a suspend.
func getSuspendedTime() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(origin) - now.Sub(origin)
}
