package cli

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// A stopped `kv lock` cannot report that its lease has lapsed, so it sends each deadline to
// the supervisor in advance, through a pipe, as a reading of the system's monotonic clock.

const deadlinePollInterval = 50 * time.Millisecond

func readMonotonicClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an invalid clock or address.
	return time.Duration(now.Nano())
}

// sendDeadlines writes each new result of getDeadline to pipe, and closes that when ctx ends.
func sendDeadlines(ctx context.Context, pipe io.WriteCloser, getDeadline func() time.Time) {
	defer pipe.Close()
	var sent time.Time
	for {
		if deadline := getDeadline(); !deadline.Equal(sent) {
			if sent = deadline; binary.Write(pipe, binary.NativeEndian, readMonotonicClock()+time.Until(deadline)) != nil {
				return
			}
		}
		if !wakeup.Sleep(ctx, deadlinePollInterval) {
			return
		}
	}
}

// followDeadlines returns a context that ends with client.ErrLeaseLapsed at the latest deadline from the pipe with the given descriptor.
func followDeadlines(ctx context.Context, descriptorText string) (context.Context, error) {
	descriptor, err := strconv.Atoi(descriptorText)
	if err != nil {
		return nil, fmt.Errorf("parse the deadline descriptor: %w", err)
	}
	unix.CloseOnExec(descriptor)
	pipe := os.NewFile(uintptr(descriptor), "deadline pipe")
	var deadline time.Duration
	if err := binary.Read(pipe, binary.NativeEndian, &deadline); err != nil {
		return nil, fmt.Errorf("read the lease's deadline: %w", err)
	}
	if deadline <= readMonotonicClock() {
		return nil, client.ErrLeaseLapsed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(deadline-readMonotonicClock(), func() { cancel(client.ErrLeaseLapsed) })
	go func() {
		for binary.Read(pipe, binary.NativeEndian, &deadline) == nil {
			timer.Reset(deadline - readMonotonicClock())
		}
	}()
	return ctx, nil
}
