package testbed

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of the times in /proc/PID/stat.
const clockTick = 10 * time.Millisecond

// Usage is the resource consumption of a process.
type Usage struct {
	CPUTime time.Duration
	// PeakMemoryBytes is the peak resident set size.
	PeakMemoryBytes int64
	// ResidentBytes is the current resident set size, or 0 if the process is down.
	ResidentBytes int64
}

// GetUsage returns what the child has consumed so far.
func (c *Child) GetUsage() Usage {
	select {
	case <-c.exited:
		state := c.command.ProcessState
		return Usage{CPUTime: state.UserTime() + state.SystemTime(), PeakMemoryBytes: c.peakMemoryBytes.Load()}
	default:
		return ReadUsage(c.command.Process.Pid)
	}
}

// ReadUsage returns what a running process has consumed so far, or zero if it has ended.
func ReadUsage(pid int) Usage {
	status, _ := readProcessStatus(pid)
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	parseBytes := func(label string) int64 {
		_, field, _ := strings.Cut(string(data), label)
		var sizeKiB int64
		_, _ = fmt.Sscan(field, &sizeKiB)
		return sizeKiB << 10
	}
	return Usage{CPUTime: status.cpuTime, PeakMemoryBytes: parseBytes("VmHWM:"), ResidentBytes: parseBytes("VmRSS:")}
}

// processStatus holds fields of /proc/PID/stat.
type processStatus struct {
	state       string
	cpuTime     time.Duration
	threadCount int64
	startTicks  int64
}

// readProcessStatus returns false if the process does not exist.
func readProcessStatus(pid int) (processStatus, bool) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStatus{}, false
	}
	// The command name is field 2 and may contain spaces, so fields are counted from its end.
	fields := strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))
	parseField := func(number int) int64 {
		value, _ := strconv.ParseInt(fields[number-3], 10, 64)
		return value
	}
	return processStatus{
		state: fields[0], cpuTime: time.Duration(parseField(14)+parseField(15)) * clockTick,
		threadCount: parseField(20), startTicks: parseField(22),
	}, true
}
