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
	meter := admission.NewMeter()
	wakeup.RunEvery(ctx, loadInterval, func() {
		sample := admission.Sample{At: time.Now(), Interval: loadInterval, MedianDelay: n.raft.GetState().MedianDelay}
		sample.SentCount, sample.RetransmittedCount = hoststat.CountSentSegments()
		_, sample.QueueDelay = n.admission.ListLoads()
		load := meter.RecordSample(sample)
		load.ActiveSessionCount = n.sessions.countActive()
		n.load.Store(&load)
		n.raft.SetDelay(load.Delay, load.MachineDelay)
	})
}

// GetFlow implements mux.FlowSource.
func (s *session) GetFlow(previous kv.Flow, requestCount int64) kv.Flow {
	return admission.GetFlow(s.hello.Client, previous, requestCount, s.node.admission.GetLoad(s.hello.Group), *s.node.load.Load())
}
