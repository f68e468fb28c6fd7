package store

import (
	"context"
	"runtime"

	"github.com/zorvanne/cutover/internal/state/mvcc"
)

// reportsPerSlice is the progress of a read before it needs a slot, and then for each time that it gets one.
const reportsPerSlice = 65_536 / mvcc.StepsPerProgress

// longReadSlots leaves half of the process's processors to Raft, renewals and short requests.
var longReadSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// longRead makes one read stop with its context, and take turns with the others that examine many keys.
type longRead struct {
	ctx         context.Context
	slots       chan struct{}
	reportCount int
	holdsSlot   bool
}

func (r *longRead) recordProgress() error {
	r.reportCount++
	if r.reportCount%reportsPerSlice == 0 {
		r.releaseSlot()
		select {
		case r.slots <- struct{}{}:
			r.holdsSlot = true
		case <-r.ctx.Done():
		}
	}
	return r.ctx.Err()
}

func (r *longRead) releaseSlot() {
	if r.holdsSlot {
		<-r.slots
		r.holdsSlot = false
	}
}
