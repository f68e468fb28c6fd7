package bench

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

// launchTarget starts the processes of a start_target step, or asks the operator of an existing topology to.
func (r *run) launchTarget() {
	if r.testbed == nil {
		r.progress.printLine("start the target, the bridges and the orchestrators now")
		return
	}
	r.testbed.StartDeferred()
	r.progress.printLine("started the target, the bridges and the orchestrators")
}

// waitForTarget waits until the processes of a start_target step answer, except those that an event has hit.
func (r *run) waitForTarget(ctx context.Context, timeout time.Duration) error {
	isExpected := testbed.ExpectAll
	if r.testbed != nil {
		isExpected = func(siteIndex int, role testbed.Role, index int) bool {
			return r.testbed.Select(siteIndex, role)[index].IsHealthy()
		}
	}
	return testbed.WaitUntil(ctx, timeout, func(ctx context.Context) error {
		err := r.monitor.CheckTargets(ctx, isExpected)
		if err != nil {
			r.progress.setDetail(err.Error())
		}
		return err
	})
}
