package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/kv"
)

const (
	// clientSetupConcurrency is how many leases or watches one client establishes at a time.
	clientSetupConcurrency = 16
	// faultExclusion is how long after an event its clients are left out of the progress figures.
	faultExclusion = 5 * time.Second
)

// faultState is the part of a client's faults that its requests read.
type faultState struct {
	gate fault.Gate
	// resumed is nil unless the client is paused, and is closed when it resumes.
	resumed atomic.Pointer[chan struct{}]
	// excusedUntil is in Unix nanoseconds.
	excusedUntil atomic.Int64
}

func (f *faultState) getResumeSignal() <-chan struct{} {
	if signal := f.resumed.Load(); signal != nil {
		return *signal
	}
	return nil
}

func (f *faultState) isExcused(at time.Time) bool { return at.UnixNano() < f.excusedUntil.Load() }

// slot is one of a group's clients with its static configuration. A new actor
// fills it after each crash.
type slot struct {
	group *group
	// index is the client's number in its group, over all shards.
	index   int
	watches []watchSpec
	leases  []leaseSpec
	faults  faultState
	// current is nil while the client is killed.
	current atomic.Pointer[actor]

	// The shard's mutex guards the rest.
	random *rand.Rand
	events []*GroupEvent
}

// establishLeases connects a and grants the slot's leases.
func (s *slot) establishLeases(a *actor, seed uint64) error {
	connect := a.connect
	if s.group.isEtcd {
		connect = a.connectEtcd
	}
	if err := connect(a.ctx, s.group.name); err != nil {
		return err
	}
	var tasks errgroup.Group
	tasks.SetLimit(clientSetupConcurrency)
	for i, spec := range s.leases {
		tasks.Go(func() error { return a.establishLease(spec, newRandom(seed+uint64(i))) })
	}
	return tasks.Wait()
}

// establishWatches opens the slot's watches and waits until they have caught up.
func (s *slot) establishWatches(a *actor) error {
	var tasks errgroup.Group
	tasks.SetLimit(clientSetupConcurrency)
	var mutex sync.Mutex
	var waits []func(context.Context) error
	for _, spec := range s.watches {
		w := a.addWatch(spec, a.readScope)
		tasks.Go(func() error {
			handle, err := w.open()
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				waits = append(waits, handle.WaitCaughtUp)
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	for _, waitCaughtUp := range waits {
		if err := waitCaughtUp(a.ctx); err != nil && !errors.Is(err, kv.ErrCompacted) {
			return err
		}
	}
	return nil
}

// crash ends the current actor without any cleanup.
func (s *slot) crash() {
	if a := s.current.Swap(nil); a != nil {
		a.crash()
	}
}

// startActor fills the slot with an actor that has yet to connect, and that inherits the slot's faults.
func (s *slot) startActor(ctx context.Context, recorder *siteRecorder) *actor {
	a := recorder.newActor(ctx, s.group.name, &s.faults)
	a.requestTimeout = recorder.load.Groups[s.group.name].RequestTimeout.Duration()
	for _, event := range s.events {
		if kind, isFault := clientFaults[event.Action]; isFault {
			a.writer.BeginFault(a.id, kind)
		}
	}
	s.current.Store(a)
	return a
}

func (s *slot) countFaults(kind history.ClientFault) int {
	count := 0
	for _, event := range s.events {
		if clientFaults[event.Action] == kind {
			count++
		}
	}
	return count
}

// isRunning reports whether the client can issue requests.
func (s *slot) isRunning() bool {
	return s.countFaults(history.FaultKill)+s.countFaults(history.FaultPause) == 0
}
