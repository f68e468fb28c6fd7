package etcdgateway

import (
	"container/list"
	"context"
	"math"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// etcd has one queue for everything, so a backlog there also delays renewals, watches and the mirror. A gateway keeps
// the backlog itself: it has only as many writes in progress as etcd answers in targetDelay and two round trips, plus
// minSlotCount, and likewise reads. See journal/etcd-gateway-overload.md.
const (
	minSlotCount = 16
	maxSlotCount = 256
	targetDelay  = 100 * time.Millisecond
	// sharedReadSlotCount is fixed, because keyReader bounds what those reads cost etcd.
	sharedReadSlotCount = 1024
	// maxSlotWait outlasts a handover, during which no slot is freed.
	maxSlotWait = 2 * time.Second
)

// slots bounds the requests in progress.
type slots struct {
	minCount, maxCount int

	mutex     sync.Mutex
	usedCount int
	// answerCount counts the releases until updateTime, each decayed with that period as its time constant.
	answerCount float64
	updateTime  time.Time
	// roundTrip is the shortest duration of a successful request in epochNumber. A handover or sync mode changes it.
	roundTrip   time.Duration
	epochNumber uint64
	// waiters holds a chan struct{} for each waiting request, oldest first. Invariant: it is empty if usedCount is 0.
	waiters list.List
}

func newAdaptiveSlots() *slots { return &slots{minCount: minSlotCount, maxCount: maxSlotCount} }

// updateLimit returns the number of slots at now. It needs s.mutex.
func (s *slots) updateLimit(now time.Time) int {
	s.answerCount *= math.Exp(-float64(now.Sub(s.updateTime)) / float64(targetDelay+2*s.roundTrip))
	s.updateTime = now
	return min(s.minCount+int(s.answerCount), s.maxCount)
}

// acquire fails only for a request that must not be sent. Waiting requests get their slots in order.
func (s *slots) acquire(ctx context.Context) error {
	s.mutex.Lock()
	if s.waiters.Len() == 0 && s.usedCount < s.updateLimit(time.Now()) {
		s.usedCount++
		s.mutex.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	element := s.waiters.PushBack(admitted)
	s.mutex.Unlock()
	_ = wakeup.WaitForSignal(ctx, admitted, maxSlotWait) // Only the check under the mutex is final.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		s.waiters.Remove(element)
		return kv.NewError(kv.CodeOverloaded, "etcd has not answered %d earlier requests", s.usedCount)
	}
}

// recordRoundTrip takes the duration of a request that has succeeded in the given epoch.
func (s *slots) recordRoundTrip(epochNumber uint64, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epochNumber > s.epochNumber || epochNumber == s.epochNumber && (s.roundTrip == 0 || duration < s.roundTrip) {
		s.epochNumber, s.roundTrip = epochNumber, duration
	}
}

func (s *slots) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := s.updateLimit(time.Now())
	s.usedCount--
	s.answerCount++
	for ; s.usedCount < limit && s.waiters.Len() > 0; s.usedCount++ {
		close(s.waiters.Remove(s.waiters.Front()).(chan struct{}))
	}
}
