package admission

import (
	"context"
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// SweepInterval is the period of Scheduler.Sweep.
	SweepInterval = 100 * time.Millisecond
	// RetryDelay is the kv.Error.RetryAfter of a shed request.
	RetryDelay = time.Second
)

// Queue makes requests wait for their token. Requests start only while Run is running.
type Queue struct {
	processorCount int
	// tokensNeeded wakes Run once half of the tokens are used.
	tokensNeeded chan struct{}
	// stopped is closed when Run has returned.
	stopped chan struct{}

	mutex     sync.Mutex
	scheduler Scheduler[chan bool]
	fairDelay time.Duration
	// tokenFactor is the result of GetTokenFactor.
	tokenFactor int
}

// Permit is the right of one request to run. Its Value tells a waiting request whether it was admitted.
type Permit = Ticket[chan bool]

// NewQueue returns an empty Queue.
func NewQueue() *Queue {
	q := &Queue{
		processorCount: runtime.GOMAXPROCS(0), tokenFactor: 1,
		tokensNeeded: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	q.scheduler.RefillTokens(q.processorCount)
	return q
}

// Acquire waits for the token of a request of size bytes. It returns ctx's error, or kv.CodeOverloaded
// if the request was shed, as it is if its deadline passes in the queue. Otherwise the caller must call Release.
func (q *Queue) Acquire(ctx context.Context, group string, class Class, size int) (*Permit, error) {
	return q.AcquireBatch(ctx, group, class, 1, size)
}

// AcquireBatch is Acquire for requestCount requests of size bytes in all, which start and end together.
func (q *Queue) AcquireBatch(ctx context.Context, group string, class Class, requestCount, size int) (*Permit, error) {
	return q.AcquireCost(ctx, group, class, requestCount, GetCost(size))
}

// AcquireCost is AcquireBatch for requests that cost extraCost more than as many small ones.
func (q *Queue) AcquireCost(
	ctx context.Context, group string, class Class, requestCount int, extraCost Cost,
) (*Permit, error) {
	permit := &Permit{ExtraCount: int64(requestCount - 1)}
	q.mutex.Lock()
	if q.scheduler.Add(permit, group, class, 1+extraCost, time.Now) {
		q.unlockAndStart()
		return permit, nil
	}
	permit.Value = make(chan bool, 1)
	q.mutex.Unlock()

	var isAdmitted, isExpired bool
	select {
	case isAdmitted = <-permit.Value:
	case <-ctx.Done():
		q.mutex.Lock()
		wasWaiting := permit.IsWaiting()
		isExpired = wasWaiting && class < ForwardedWrite && errors.Is(ctx.Err(), context.DeadlineExceeded)
		if isExpired {
			q.scheduler.Shed(permit)
		} else if wasWaiting {
			q.scheduler.Remove(permit)
		}
		q.mutex.Unlock()
		isAdmitted = !wasWaiting && <-permit.Value
	}
	switch err := ctx.Err(); {
	case err != nil && isAdmitted:
		q.Release(permit, 0)
		return nil, err
	case err != nil && !isExpired:
		return nil, err
	case !isAdmitted:
		shed := kv.NewError(kv.CodeOverloaded, "the node is overloaded: a request of group %q waited %v for admission",
			group, time.Since(permit.queuedAt).Round(time.Millisecond))
		shed.RetryAfter = RetryDelay
		return nil, shed
	}
	return permit, nil
}

// Release ends a request, and waits for the token of its reply of replySize bytes.
func (q *Queue) Release(permit *Permit, replySize int) {
	q.mutex.Lock()
	q.scheduler.Finish(permit, GetCost(replySize))
	if !q.scheduler.AddReply(permit, time.Now) {
		if permit.Value == nil {
			permit.Value = make(chan bool, 1)
		}
		q.unlockAndStart()
		select {
		case <-permit.Value:
		case <-q.stopped:
		}
		q.mutex.Lock()
	}
	if permit.IsWaiting() {
		q.scheduler.Remove(permit)
	} else {
		q.scheduler.Finish(permit, 0)
	}
	q.unlockAndStart()
}

// ReleaseUnanswered ends a request that has no reply. It does not wait.
func (q *Queue) ReleaseUnanswered(permit *Permit) {
	q.mutex.Lock()
	q.scheduler.Finish(permit, 0)
	q.unlockAndStart()
}

// unlockAndStart follows each use of the scheduler that may free or take a token or a slot.
// It releases q.mutex before it wakes the requests, because a wake can cost a system call.
func (q *Queue) unlockAndStart() {
	started := make([]chan bool, 0, 16)
	for next := q.scheduler.TakeNext(time.Now); next != nil; next = q.scheduler.TakeNext(time.Now) {
		started = append(started, next.Value)
	}
	needsTokens := q.scheduler.NeedsTokens(q.processorCount * q.tokenFactor)
	q.mutex.Unlock()
	for _, admitted := range started {
		admitted <- true
	}
	if needsTokens {
		wakeup.SendSignal(q.tokensNeeded)
	}
}

// Run hands out tokens and sheds requests until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	defer close(q.stopped)
	sweeps := time.NewTicker(SweepInterval)
	defer sweeps.Stop()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweeps.C:
			q.sweep()
		case <-q.tokensNeeded:
			startedAt := time.Now()
			for yieldCount := 0; ; yieldCount++ {
				metrics.Read(runnable)
				if !MustYield(q.processorCount, int(runnable[0].Value.Uint64()), yieldCount, time.Since(startedAt)) {
					break
				}
				runtime.Gosched()
			}
			q.mutex.Lock()
			q.tokenFactor = GetTokenFactor(q.tokenFactor, time.Since(startedAt), q.scheduler.HasBacklog())
			q.scheduler.RefillTokens(q.processorCount * q.tokenFactor)
			q.unlockAndStart()
		}
	}
}

func (q *Queue) sweep() {
	q.mutex.Lock()
	var shed []*Permit
	shed, q.fairDelay = q.scheduler.Sweep(time.Now())
	for _, permit := range shed {
		permit.Value <- false
	}
	// The process may be slower at its next backlog.
	q.tokenFactor = max(q.tokenFactor/2, 1)
	q.unlockAndStart()
}

// SetLinkRoundTrip is Scheduler.SetLinkRoundTrip. It takes full effect at the next sweep.
func (q *Queue) SetLinkRoundTrip(roundTrip time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scheduler.SetLinkRoundTrip(roundTrip)
}

// RecordSlowApply is Scheduler.RecordSlowApply.
func (q *Queue) RecordSlowApply(duration time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.scheduler.RecordSlowApply(duration)
}

// GetLoad returns the load of one group.
func (q *Queue) GetLoad(group string) GroupLoad {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.GetLoad(group)
}

// RecordSession is Scheduler.RecordSession.
func (q *Queue) RecordSession(group string, session SessionLoad) GroupLoad {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.RecordSession(group, session)
}

// GetLocalDelay is Scheduler.GetLocalDelay.
func (q *Queue) GetLocalDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.GetLocalDelay()
}

// ListLoads returns the load of each group, and the recent wait of a group that is within its share.
func (q *Queue) ListLoads() (loads map[string]GroupLoad, fairDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.scheduler.ListLoads(), q.fairDelay
}
