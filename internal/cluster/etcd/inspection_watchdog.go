package etcd

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// A hash takes minutes on a large database, during which its member answers no linearizable read. So only health
// checks tell it from a paused member, whose kernel keeps the connection open.
const (
	watchdogInterval = time.Second
	watchdogTimeout  = 30 * time.Second
)

// runWithWatchdog returns the result of call, or an error once m has answered no health check for watchdogTimeout.
func (m *member) runWithWatchdog(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for answerTime := time.Now(); wakeup.Sleep(ctx, watchdogInterval); {
			if m.checkHealth(ctx) == nil {
				answerTime = time.Now()
			} else if time.Since(answerTime) >= watchdogTimeout {
				cancel(fmt.Errorf("%s has answered no health check for %v", m.address, watchdogTimeout))
			}
		}
	}()
	err := call(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
