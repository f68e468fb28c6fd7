package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/admission"
	"github.com/zorvanne/cutover/internal/hoststat"
	"github.com/zorvanne/cutover/internal/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const loadInterval = 100 * time.Millisecond

// runLoadMeasurements keeps n.load current.
func (n *Node) runLoadMeasurements(ctx context.Context) {
	meter := admission.NewDelayMeter()
	wakeup.RunEvery(ctx, loadInterval, func() {
		sentCount, retransmittedCount := hoststat.CountSentSegments()
		delay := meter.RecordSample(time.Now(), loadInterval, sentCount, retransmittedCount)
		n.load.Store(&admission.NodeLoad{ActiveSessionCount: n.sessions.countActive(), Delay: delay})
	})
}

// GetFlow implements mux.FlowSource.
func (s *session) GetFlow(previous kv.Flow, requestCount int64) kv.Flow {
	return admission.GetFlow(previous, requestCount, s.node.admission.GetLoad(s.hello.Group), *s.node.load.Load())
}
