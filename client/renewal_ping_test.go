package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// heartbeatConnection sends heartbeats, and confirms a lease of ttlSeconds until isBlocked is set. It answers no ping.
type heartbeatConnection struct {
	ttlSeconds     int64
	isOpen         bool
	isBlocked      atomic.Bool
	maxUploadDelay time.Duration
}

func (c *heartbeatConnection) Receive(ctx context.Context) (*kv.Update, error) {
	if c.isOpen && !wakeup.Sleep(ctx, kv.ActiveHeartbeatInterval/3) {
		return nil, ctx.Err()
	}
	c.isOpen = true
	return &kv.Update{
		Notice: &kv.Notice{Cluster: "source", Serving: true, Assignment: kv.Assignment{Cluster: "source", Epoch: 1}},
	}, nil
}

func (c *heartbeatConnection) DoUntil(
	ctx context.Context, cancelled <-chan struct{}, _ *kv.Request,
) (*kv.Response, error) {
	if !c.isBlocked.Load() {
		return &kv.Response{Leases: []kv.Lease{{ID: 1, TTLSeconds: c.ttlSeconds}}}, nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-cancelled:
		return nil, context.Canceled
	}
}

func (*heartbeatConnection) GetArrivals() (_, _ time.Time, _ time.Duration) { return }
func (*heartbeatConnection) CountCancelledCalls(func()) int                 { return 0 }
func (*heartbeatConnection) HasUnreadData() bool                            { return false }
func (*heartbeatConnection) GetLastPong() time.Time                         { return time.Time{} }
func (*heartbeatConnection) Send(*kv.SessionMessage) error                  { return nil }
func (*heartbeatConnection) Done() <-chan struct{}                          { return nil }
func (c *heartbeatConnection) LimitUploadDelay(maxDelay time.Duration)      { c.maxUploadDelay = maxDelay }
func (*heartbeatConnection) SendPing()                                      {}
func (*heartbeatConnection) Close()                                         {}

// startHeartbeatClient must run in a synctest bubble.
func startHeartbeatClient(t *testing.T, ttlSeconds int64) *Client {
	c := &Client{
		config: Config{Clusters: []Cluster{{Endpoints: make([]string, 3)}}}, router: route.New([]int{3}, 1),
		leases:  map[kv.LeaseID]*Lease{},
		watches: map[*Watch]struct{}{}, releaseMonitor: func() {},
		open: func(context.Context, route.Target, kv.Hello, func()) (connection, error) {
			return &heartbeatConnection{ttlSeconds: ttlSeconds}, nil
		},
	}
	c.mutex.Lock()
	c.stepTimer = time.AfterFunc(0, c.handleStepTimer)
	c.mutex.Unlock()
	t.Cleanup(c.Close)
	synctest.Wait()
	return c
}

func TestShortLeaseStaysValidOnAOneWayConnection(t *testing.T) {
	for ttlSeconds := int64(2); ttlSeconds <= 6; ttlSeconds++ {
		t.Run(fmt.Sprintf("TTL of %d s", ttlSeconds), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startHeartbeatClient(t, ttlSeconds)
				lease, err := c.Grant(t.Context(), time.Duration(ttlSeconds)*time.Second)
				testsupport.RequireNoError(t, err)
				synctest.Wait()
				c.sessions[0].connection.(*heartbeatConnection).isBlocked.Store(true)
				hasLapsed := false
				select {
				case <-lease.Lapsed():
					hasLapsed = true
				case <-time.After(time.Minute):
				}
				if ttlSeconds == 2 {
					testsupport.ExpectFailure(t, "bug-one-way-connection-stalls-requests", hasLapsed,
						"the lease lapses before the ping's timeout")
				}
				if hasLapsed {
					t.Error("the lease lapsed although a new connection would have worked")
				}
			})
		})
	}
}

func TestClientLeavesAOneWayConnectionWithoutALongRequest(t *testing.T) {
	for name, useClient := range map[string]func(context.Context, *Client){
		"short timeouts": func(ctx context.Context, c *Client) { _, _ = c.GetRevision(ctx) },
		"new watches": func(ctx context.Context, c *Client) {
			_, _ = c.Watch(ctx, kv.SingleKey("key"), WatchOptions{StartRevision: 2})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startHeartbeatClient(t, 0)
			blocked := c.sessions[0]
			blocked.connection.(*heartbeatConnection).isBlocked.Store(true)
			for seconds := 1; seconds <= 2; seconds++ {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				useClient(ctx, c)
				<-ctx.Done()
				cancel()
				c.mutex.Lock()
				if hasLeft := c.router.GetActive().ID != blocked.id; hasLeft != (seconds == 2) {
					t.Errorf("%s: after %d s the client has left the session: %t", name, seconds, hasLeft)
				}
				c.mutex.Unlock()
			}
		})
	}
}

func TestEveryLeaseLimitsUploads(t *testing.T) {
	for ttlSeconds, expectedDelay := range map[int64]time.Duration{
		3: 375 * time.Millisecond, 9: 1125 * time.Millisecond, 10: 1250 * time.Millisecond, 60: 7500 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startHeartbeatClient(t, ttlSeconds)
			_, err := c.Grant(t.Context(), time.Duration(ttlSeconds)*time.Second)
			testsupport.RequireNoError(t, err)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if delay := c.sessions[0].connection.(*heartbeatConnection).maxUploadDelay; delay != expectedDelay {
				t.Errorf("maxUploadDelay is %v with a TTL of %d s, expected %v", delay, ttlSeconds, expectedDelay)
			}
		})
	}
}
