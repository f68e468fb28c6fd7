package store

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
)

// A thread of a pass works for about passSliceDuration between two pauses.
const passSliceDuration = 2 * time.Millisecond

// pacedPass runs work on all of a node's keys at the rate that headroom.Pass allows.
type pacedPass struct {
	headroom.Pass
	reading *atomic.Pointer[headroom.Reading]
}

func (n *Node) newPass(dataBytes int64) pacedPass {
	return pacedPass{headroom.Pass{DataBytes: dataBytes, ProcessorCount: runtime.GOMAXPROCS(0)}, &n.headroom}
}

// runTasks calls runTask for each index below taskCount, and returns the first error.
// A task calls pause after each short step, which returns an error once the pass has ended.
func (p pacedPass) runTasks(
	ctx context.Context, taskCount int, runTask func(index int, pause func() error) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range p.GetThreadCount() {
		group.Go(func() error {
			sliceStart, lateness := time.Now(), time.Duration(0)
			pause := func() error {
				if time.Since(sliceStart) >= passSliceDuration {
					share, pausedAt := p.GetShare(*p.reading.Load(), lateness), time.Now()
					pauseDuration := share.StretchInterval(passSliceDuration) - passSliceDuration
					runtime.Gosched()
					wakeup.Sleep(ctx, pauseDuration)
					sliceStart, lateness = time.Now(), time.Since(pausedAt)-pauseDuration
				}
				return ctx.Err()
			}
			for index := int(startedCount.Add(1) - 1); index < taskCount; index = int(startedCount.Add(1) - 1) {
				if err := runTask(index, pause); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// runSteps is runTasks for tasks that are short, and that all must run.
func (p pacedPass) runSteps(stepCount int, runStep func(index int)) {
	// Nothing fails, because the context does not end.
	_ = p.runTasks(context.Background(), stepCount, func(index int, pause func() error) error {
		runStep(index)
		return pause()
	})
}
