package proxy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// costFactor gives one gateway half of the slots that a node has. What exceeds them waits in the gateway.
	costFactor = 2
	// unlimitedProcessorCount gives a backlog more turns than it can use between two sweeps. Only slots limit it.
	unlimitedProcessorCount = 1 << 24
)

// link is one multiplexed connection to a node.
type link struct {
	proxy      *Proxy
	connection wire.Multiplexer
	outbox     *mux.Outbox
	format     codec.Format
	// servedAt is when the node last said that it is serving. It is not nil.
	servedAt         atomic.Pointer[time.Time]
	isFlushScheduled atomic.Bool
	pacer            mux.WritePacer
	directWrites     writeBudget
	sessionCount     atomic.Int64
	// medianSlowness is the node's latest kv.Flow.GatewaySlowness.
	medianSlowness atomic.Int64
	// probedAt is when the unanswered probe was sent, or nil. roundTrip is that of the latest answered one.
	probedAt  atomic.Pointer[time.Time]
	roundTrip atomic.Int64
	// ctx ends when the topology drops the node.
	ctx context.Context
	// failureOnce guards Proxy.recordLinkFailure.
	failureOnce sync.Once

	// mutex also guards the link's sessions and their calls.
	mutex sync.Mutex
	// backlog decides when a call goes to the node. No renewal is in it; also see maxTicketCount.
	backlog      admission.Scheduler[*call]
	waitingCount int64
	queueDelay   time.Duration
}

func newLink(ctx context.Context, p *Proxy, connection wire.Multiplexer, format codec.Format) *link {
	l := &link{ctx: ctx, proxy: p, connection: connection, outbox: connection.GetOutbox(), format: format}
	l.pacer.Outbox = l.outbox
	l.servedAt.Store(new(time.Time))
	l.backlog.RefillTokens(unlimitedProcessorCount)
	return l
}

// getRoundTrip counts an unanswered probe as if its answer arrived now.
func (l *link) getRoundTrip() time.Duration {
	roundTrip := time.Duration(l.roundTrip.Load())
	if probedAt := l.probedAt.Load(); probedAt != nil {
		return max(roundTrip, time.Since(*probedAt))
	}
	return roundTrip
}

// scheduleFlush writes the queued messages after the readers that are ready have run, so that theirs share the write.
func (l *link) scheduleFlush() {
	if !l.isFlushScheduled.Load() &&
		l.pacer.TakeToken(int(l.sessionCount.Load()), len(l.proxy.state.Load().Topology.Gateways)) &&
		!l.isFlushScheduled.Swap(true) {
		socket.Readers.StartTask(l)
	}
}

// RunTask implements wakeup.Task.
func (l *link) RunTask() {
	l.isFlushScheduled.Store(false)
	l.outbox.Flush()
}

// startWaitingCalls follows each release of slots. The caller holds the mutex.
func (l *link) startWaitingCalls() {
	for l.waitingCount > 0 {
		next := l.backlog.TakeNext(time.Now)
		if next == nil {
			return
		}
		l.waitingCount--
		next.Value.sendRequest()
	}
}

// sweepBacklog sheds the calls that have waited too long, and returns the longest recent wait.
func (l *link) sweepBacklog(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shed, _ := l.backlog.Sweep(now)
	for _, ticket := range shed {
		l.waitingCount--
		l.proxy.counters.shedCount.Add(1)
		refusal := kv.NewError(kv.CodeOverloaded,
			"the node is overloaded: a request waited %v in the gateway", admission.MaxQueueDelay)
		refusal.RetryAfter = admission.RetryDelay
		ticket.Value.refuse(refusal)
	}
	l.backlog.RefillTokens(unlimitedProcessorCount)
	l.startWaitingCalls()
	l.queueDelay = 0
	for _, load := range l.backlog.ListLoads() {
		l.queueDelay = max(l.queueDelay, load.QueueDelay)
	}
	return l.queueDelay
}

func (l *link) fillStatus(status *NodeStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status.SessionCount, status.WaitingCount, status.QueueDelay = l.sessionCount.Load(), l.waitingCount, l.queueDelay
}
