package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/bootclock"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// A stopped `kv lock` cannot report that its lease is about to lapse, so it sends
// the times of the signals to the supervisor in advance, through a pipe.

const (
	// deadlinePollInterval is below the 100 ms or more by which a lease's deadline precedes its expiry.
	// The times are polled because Go's timers do not count a suspend.
	deadlinePollInterval = 20 * time.Millisecond
	// SIGTERM precedes the deadline by at most this fraction of the TTL. With a TTL of 5 s, a renewal may then take 2
	// s.
	terminationDelayDivisor = 5
)

var errLeaseEnding = errors.New("no renewal of the lock's lease was confirmed in time, so the command was terminated")

// signalSchedule holds the readings of bootclock.GetUptime at which a command is signalled, unless its lease is
// renewed.
type signalSchedule struct{ TerminateAt, KillAt time.Duration }

// newSignalSchedule leaves SIGKILL at the lease's deadline, before which no other holder can begin.
func newSignalSchedule(lease *client.Lease) signalSchedule {
	killAt := bootclock.GetUptime() + time.Until(lease.GetDeadline())
	return signalSchedule{
		TerminateAt: killAt - min(lockTerminationDelay, lease.GetTTL()/terminationDelayDivisor), KillAt: killAt,
	}
}

// sendSchedules writes the schedule to pipe after each renewal of lease, and closes that when ctx ends.
func sendSchedules(ctx context.Context, pipe io.WriteCloser, lease *client.Lease) {
	defer pipe.Close()
	var sent time.Time
	for {
		if deadline := lease.GetDeadline(); !deadline.Equal(sent) {
			sent = deadline
			if binary.Write(pipe, binary.NativeEndian, newSignalSchedule(lease)) != nil {
				return
			}
		}
		if !wakeup.Sleep(ctx, deadlinePollInterval) {
			return
		}
	}
}

// followSchedules reads the pipe with the given descriptor. It returns a context that ends
// with errLeaseEnding at the latest TerminateAt, and a function that reports whether KillAt has passed.
func followSchedules(ctx context.Context, descriptorText string) (_ context.Context, isKillDue func() bool, _ error) {
	descriptor, err := strconv.Atoi(descriptorText)
	if err != nil {
		return nil, nil, fmt.Errorf("parse the deadline descriptor: %w", err)
	}
	unix.CloseOnExec(descriptor)
	pipe := os.NewFile(uintptr(descriptor), "deadline pipe")
	var latest atomic.Pointer[signalSchedule]
	readSchedule := func() error {
		schedule := new(signalSchedule)
		err := binary.Read(pipe, binary.NativeEndian, schedule)
		if err == nil {
			latest.Store(schedule)
		}
		return err
	}
	if err := readSchedule(); err != nil {
		return nil, nil, fmt.Errorf("read the lease's deadline: %w", err)
	}
	isTerminationDue := func() bool { return bootclock.GetUptime() >= latest.Load().TerminateAt }
	if isTerminationDue() {
		return nil, nil, client.ErrLeaseLapsed
	}
	go func() {
		for err := error(nil); err == nil; {
			err = readSchedule()
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for wakeup.Sleep(ctx, deadlinePollInterval) {
			if isTerminationDue() {
				cancel(errLeaseEnding)
			}
		}
	}()
	return ctx, func() bool { return bootclock.GetUptime() >= latest.Load().KillAt }, nil
}
