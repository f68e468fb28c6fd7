package gcpace

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// wakeInterval is how long a timer can be overdue because every processor is marking.
const wakeInterval = 500 * time.Microsecond

// collect runs one collection, during which timers stay on time. A processor with nothing else to do
// marks until a goroutine is runnable or a descriptor is ready, or for 10 to 20 ms. It ignores timers,
// which drive the Raft loops and the socket poller. A periodic descriptor sends it back to the scheduler.
func collect() {
	ticker, err := newTickerFile(wakeInterval)
	if err != nil {
		// The process is out of descriptors, and must still free memory.
		runtime.GC()
		return
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		var expirationCount [8]byte
		for {
			if _, err := ticker.Read(expirationCount[:]); err != nil {
				return
			}
		}
	})
	runtime.GC()
	_ = ticker.Close()
	reader.Wait()
}

// newTickerFile returns a file that the runtime polls, and that becomes readable each interval.
func newTickerFile(interval time.Duration) (*os.File, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	period := unix.NsecToTimespec(int64(interval))
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), "timerfd"), nil
}
