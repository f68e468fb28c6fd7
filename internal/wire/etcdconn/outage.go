package etcdconn

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// A node or a gateway has an outage while it is not serving and completes no request. One that is not
// serving may still forward requests, or be in an overload that no other endpoint would spare its clients.
const (
	checkInterval = 50 * time.Millisecond
	// A server that is not serving reads the revision each probeInterval, so that an outage does not depend on calls.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 3 * time.Second
	// OutageTimeout is the outage from which a server sends new calls elsewhere.
	OutageTimeout = time.Second
	// maxHandshakeDelay is how long a server that cannot serve keeps clientv3 from using a new connection. The
	// connection is not refused, because gRPC would back off for up to 2 minutes, a client with no other endpoint must
	// learn the reason within etcdctl's dial timeout of 2 s, and `cutover init` may come through a gRPC proxy.
	maxHandshakeDelay = 1500 * time.Millisecond
)

// Health tells a Table whether its server can serve. Its functions must not block.
type Health struct {
	// Service gets the server's own reads.
	Service   kv.Service
	IsServing func() bool
	// GetUnusableReason, if set, returns why the server is certain to serve no call, or "".
	GetUnusableReason func() string
	// IsDegraded, if set, reports whether the server's own network is at fault while a quorum of its cluster works.
	IsDegraded func() bool
	// GetRules, if set, returns the groups of the clients.
	GetRules func() *Rules
}

// Run follows health until ctx ends.
func (t *Table) Run(ctx context.Context, health Health) {
	var prober sync.WaitGroup
	defer prober.Wait()
	prober.Go(func() { wakeup.RunEvery(ctx, probeInterval, func() { t.probeService(ctx, health.Service) }) })
	t.readHealth(health)
	wakeup.RunEvery(ctx, checkInterval, func() {
		t.readHealth(health)
		if health.IsServing() {
			t.endOutage()
		} else {
			t.outageCheckCount.Add(1)
			t.checkWaitingCalls()
		}
	})
}

type outageAction struct {
	timeout time.Duration
	cancel  context.CancelFunc
}

// CancelInOutage calls cancel if an outage reaches timeout, which is at least OutageTimeout, before stop is called.
// It also does just before a server that stops closes the connection.
// It takes no goroutine or timer, because an overloaded server has thousands of waiting calls.
func (c *Call) CancelInOutage(timeout time.Duration, cancel context.CancelFunc) (stop func()) {
	c.table.waitingCalls.Store(c, outageAction{timeout, cancel})
	return func() { c.table.waitingCalls.Delete(c) }
}

func (t *Table) checkWaitingCalls() {
	if t.GetOutage() < OutageTimeout {
		return
	}
	for call, value := range t.waitingCalls.Range {
		if action := value.(outageAction); call.(*Call).CheckOutage() >= action.timeout {
			action.cancel()
		}
	}
}

func (t *Table) readHealth(health Health) {
	if health.GetRules != nil {
		t.rules.Store(health.GetRules())
	}
	if health.IsDegraded != nil {
		t.setDegraded(health.IsDegraded())
	}
	var reason string
	if t.isDegraded.Load() {
		reason = degradedReason
	} else if health.GetUnusableReason != nil {
		reason = health.GetUnusableReason()
	}
	if reason != "" {
		t.unusableReason.Store(&reason)
	} else {
		t.unusableReason.Store(nil)
	}
}

func (t *Table) probeService(ctx context.Context, service kv.Service) {
	if t.GetOutage() == 0 || t.isUnusable() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := service.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}}); err == nil {
		t.endOutage()
	}
}

func (t *Table) endOutage() {
	if t.outageCheckCount.Load() != 0 && !t.isDegraded.Load() {
		t.outageCheckCount.Store(0)
	}
}

// GetOutage returns the duration of the server's outage, or 0.
// It counts checks, which excludes a pause of this process.
func (t *Table) GetOutage() time.Duration {
	return time.Duration(t.outageCheckCount.Load()) * checkInterval
}

func (t *Table) isUnusable() bool { return t.unusableReason.Load() != nil }

// delayHandshake returns once the server can serve, or after maxHandshakeDelay.
func (t *Table) delayHandshake(ctx context.Context) {
	deadline := time.Now().Add(maxHandshakeDelay)
	for (t.isUnusable() || t.GetOutage() >= OutageTimeout) && time.Now().Before(deadline) && ctx.Err() == nil {
		wakeup.Sleep(ctx, checkInterval)
	}
}
