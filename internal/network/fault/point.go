package fault

import (
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
)

// Action is what a process does to itself at an armed point.
type Action string

// The actions.
const (
	// ActionKill sends SIGKILL.
	ActionKill Action = "kill"
	// ActionPause sends SIGSTOP. Reach returns after SIGCONT.
	ActionPause Action = "pause"
	// ActionPartition blocks the Class of the Command that armed the point.
	ActionPartition Action = "partition"
	// ActionDisarm cancels an earlier Command for the point.
	ActionDisarm Action = "disarm"
)

var (
	anyArmed    atomic.Bool
	pointsMutex sync.Mutex
	armedPoints = map[string]func(){}
)

// Reach marks a named fault point. It costs one atomic load unless a point is armed.
func Reach(point string) {
	if anyArmed.Load() {
		if fire := swapPoint(point, nil); fire != nil {
			fire()
		}
	}
}

// swapPoint arms point with fire, or disarms it if fire is nil, and returns its previous function.
func swapPoint(point string, fire func()) func() {
	pointsMutex.Lock()
	defer pointsMutex.Unlock()
	previous := armedPoints[point]
	delete(armedPoints, point)
	if fire != nil {
		armedPoints[point] = fire
	}
	anyArmed.Store(len(armedPoints) > 0)
	return previous
}

// signalSelf sends stop to this process and returns after SIGCONT. Another thread may
// handle stop, so without the wait the caller could run past its fault point.
func signalSelf(stop syscall.Signal) {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	defer signal.Stop(continued)
	_ = syscall.Kill(os.Getpid(), stop)
	<-continued
}
