package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetUptime reads CLOCK_BOOTTIME, which is the same in every process and which no step of the wall clock changes.
func GetUptime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

func getSuspendedTime() time.Duration { return GetUptime() - readClock(unix.CLOCK_MONOTONIC) }

func readClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // It fails only for an invalid clock or address.
	return time.Duration(now.Nano())
}
