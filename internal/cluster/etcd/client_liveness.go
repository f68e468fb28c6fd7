package etcd

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// livenessContactAge is the contact age from which the members get health checks. A cluster that works gets none,
	// and one that stops at once has answered none.
	livenessContactAge = 2 * idleInterval
	// livenessTimeout is that of one health check.
	livenessTimeout = time.Second
)

// Liveness tells an etcd cluster that elects a leader or applies a large write from one that is lost. Neither answers a
// linearizable read, but gRPC's health check needs no leader, disk or lock of the store. The zero value is ready to
// use.
type Liveness struct {
	// hasQuorum is true while most members have answered their last health check.
	hasQuorum atomic.Bool
}

// IsQuorumRunning reports whether the cluster answers no read, although most of its members answer.
func (l *Liveness) IsQuorumRunning() bool { return l.hasQuorum.Load() }

// Run checks the members of client until ctx ends. v2 gets no check, because its nodes report their own progress.
func (l *Liveness) Run(ctx context.Context, client *Client) {
	if client.v2Nodes != nil {
		return
	}
	var mutex sync.Mutex
	answering := map[*member]bool{}
	var group sync.WaitGroup
	defer group.Wait()
	for _, checked := range client.members {
		group.Go(func() {
			wakeup.RunEvery(ctx, idleInterval, func() {
				isAnswering := client.GetContactAge() >= livenessContactAge && checked.checkHealth(ctx) == nil
				mutex.Lock()
				defer mutex.Unlock()
				if delete(answering, checked); isAnswering {
					answering[checked] = true
				}
				l.hasQuorum.Store(len(answering) > len(client.members)/2)
			})
		})
	}
}

// checkHealth accepts any serving status, because etcd may report NOT_SERVING during a defragmentation.
func (m *member) checkHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	_, err := healthpb.NewHealthClient(m).Check(ctx, &healthpb.HealthCheckRequest{})
	return err
}
