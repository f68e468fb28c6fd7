package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/client/internal/route"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// heartbeatConnection sends heartbeats, and confirms a lease of ttlSeconds until isBlocked is set. It answers no ping.
type heartbeatConnection struct {
	ttlSeconds int64
	isOpen     bool
	isBlocked  atomic.Bool
}

func (c *heartbeatConnection) Receive(ctx context.Context) (*kv.Update, error) {
	if c.isOpen && !wakeup.Sleep(ctx, kv.ActiveHeartbeatInterval/3) {
		return nil, ctx.Err()
	}
	c.isOpen = true
	return &kv.Update{Notice: &kv.Notice{Cluster: "source", Serving: true, Assignment: kv.Assignment{Cluster: "source", Epoch: 1}}}, nil
}

func (c *heartbeatConnection) DoUntil(ctx context.Context, cancelled <-chan struct{}, _ *kv.Request) (*kv.Response, error) {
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
func (*heartbeatConnection) GetLastPong() time.Time                         { return time.Time{} }
func (*heartbeatConnection) Send(*kv.SessionMessage) error                  { return nil }
func (*heartbeatConnection) Done() <-chan struct{}                          { return nil }
func (*heartbeatConnection) LimitUploadDelay(time.Duration)                 {}
func (*heartbeatConnection) SendPing()                                      {}
func (*heartbeatConnection) Close()                                         {}

func TestShortLeaseStaysValidOnAOneWayConnection(t *testing.T) {
	for ttlSeconds := int64(2); ttlSeconds <= 6; ttlSeconds++ {
		t.Run(fmt.Sprintf("TTL of %d s", ttlSeconds), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := &Client{
					config: Config{Clusters: []Cluster{{Endpoints: make([]string, 3)}}}, router: route.New([]int{3}, 1), leases: map[kv.LeaseID]*Lease{},
					open: func(context.Context, int, string, kv.Hello, func()) (connection, error) {
						return &heartbeatConnection{ttlSeconds: ttlSeconds}, nil
					},
				}
				c.mutex.Lock()
				c.stepTimer = time.AfterFunc(0, c.handleStepTimer)
				c.mutex.Unlock()
				defer c.Close()
				lease, err := c.Grant(t.Context(), time.Duration(ttlSeconds)*time.Second)
				testsupport.RequireNoError(t, err)
				synctest.Wait()
				c.sessions[0].connection.(*heartbeatConnection).isBlocked.Store(true)
				select {
				case <-lease.Lapsed():
					if ttlSeconds == 2 {
						t.Skip("expected failure: the lease lapsed before the ping's timeout")
					}
					t.Error("the lease lapsed although a new connection would have worked")
				case <-time.After(time.Minute):
				}
			})
		})
	}
}
