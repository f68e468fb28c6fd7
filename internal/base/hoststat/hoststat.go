// Package hoststat reads the Linux kernel's counters of CPU time and TCP segments.
package hoststat

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Counters are a host's totals since it booted.
type Counters struct {
	Hostname string
	// CPUSeconds is the time of all cores, idle and stolen time included.
	CPUSeconds, StolenSeconds float64
	// BusySeconds leaves those two out, and the waits for I/O.
	BusySeconds float64
	// SentCount and RetransmittedCount are parts of SegmentCount.
	SentCount, RetransmittedCount uint64
	// SegmentCount counts the TCP segments received, sent and retransmitted in this network namespace.
	SegmentCount float64
}

// ReadCounters returns the counters of this host.
func ReadCounters() (Counters, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return Counters{}, err
	}
	self, err := filesystem.Self()
	if err != nil {
		return Counters{}, err
	}
	hostname, hostnameErr := os.Hostname()
	cpu, cpuErr := readCPUTotal()
	snmp, snmpErr := self.Snmp()
	// User and Nice already include the guest times.
	counters := Counters{
		Hostname: hostname, StolenSeconds: cpu.Steal,
		BusySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ,
	}
	counters.CPUSeconds = counters.BusySeconds + cpu.Idle + cpu.Iowait + cpu.Steal
	if snmp.OutSegs != nil && snmp.RetransSegs != nil {
		counters.SentCount, counters.RetransmittedCount = uint64(*snmp.OutSegs), uint64(*snmp.RetransSegs)
	}
	for _, count := range []*float64{snmp.InSegs, snmp.OutSegs, snmp.RetransSegs} {
		if count != nil {
			counters.SegmentCount += *count
		}
	}
	return counters, errors.Join(hostnameErr, cpuErr, snmpErr)
}

// readCPUTotal parses only the first line of /proc/stat, because a node calls it ten times a second. procfs parses one
// for each core.
func readCPUTotal() (cpu procfs.CPUStat, _ error) {
	const ticksPerSecond = 100 // USER_HZ
	text, err := os.ReadFile("/proc/stat")
	if err != nil {
		return cpu, err
	}
	fields := []any{&cpu.User, &cpu.Nice, &cpu.System, &cpu.Idle, &cpu.Iowait, &cpu.IRQ, &cpu.SoftIRQ, &cpu.Steal}
	if _, err := fmt.Sscanf(string(text), "cpu %f %f %f %f %f %f %f %f", fields...); err != nil {
		return procfs.CPUStat{}, fmt.Errorf("parse /proc/stat: %w", err)
	}
	for _, field := range fields {
		*field.(*float64) /= ticksPerSecond
	}
	return cpu, nil
}

// GetThreadCPUTime returns the CPU time of the calling thread, to which the caller must be locked.
func GetThreadCPUTime() time.Duration { return readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func readCPUClock(clockID int32) time.Duration {
	var elapsed unix.Timespec
	// The call fails only for an unknown clock or an invalid address.
	_ = unix.ClockGettime(clockID, &elapsed)
	return time.Duration(elapsed.Nano())
}
