package socket

import "github.com/zorvanne/cutover/internal/base/wakeup"

// Readers resumes the process's parked readers. Without the poller, its workers end once no reader is ready.
var Readers wakeup.Pool

// Parker is a connection whose reader can wait for input without a goroutine.
type Parker interface {
	// ParkRead returns true if no input is left, and will then call resume on a worker of Readers once Read may have
	// a result. If it returns false, the caller goes on to Read. It must not run concurrently with Read.
	ParkRead(resume func()) bool
}

// NewParker returns the Parker of conn. If conn has none, ParkRead always returns false.
func NewParker(conn any) Parker {
	if parker, ok := conn.(Parker); ok {
		return parker
	}
	return refusingParker{}
}

type refusingParker struct{}

func (refusingParker) ParkRead(func()) bool { return false }

// ParkRead implements Parker. Only a socket of the poller parks.
func (c *rawConnection) ParkRead(resume func()) bool {
	c.reader.mutex.Lock()
	s := c.polled
	mayPark := s != nil && c.isDrained && !s.hasHungUp.Load() && s.reads.deadline.Load() == nil
	if mayPark {
		// Park consumes the wake, so the next Read must not wait for one.
		c.isDrained = false
	}
	c.reader.mutex.Unlock()
	return mayPark && s.reads.ready.Park(resume)
}
