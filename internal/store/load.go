package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

const loadInterval = 100 * time.Millisecond

// runLoadMeasurements keeps n.load current.
func (n *Node) runLoadMeasurements(ctx context.Context) {
	meter := admission.NewMeter()
	wakeup.RunEvery(ctx, loadInterval, func() {
		sample := admission.ReadSample(loadInterval)
		sample.SharedSlowness = n.raft.GetState().SharedSlowness
		sample.ResponsiveSentCount, sample.ResponsiveRetransmittedCount = socket.GetResponsiveCounts()
		sample.QueueDelay = n.admission.GetLocalDelay()
		load := meter.RecordSample(sample)
		load.ActiveSessionCount, load.SessionCount = n.sessions.countActive(), n.sessions.count.Load()
		n.load.Store(&load)
		n.raft.SetDelay(load.Slowness, load.MachineSlowness)
	})
}

// GetFlow implements muxserver.FlowSource.
func (s *session) GetFlow(previous kv.Flow, demand admission.SessionLoad) kv.Flow {
	load := s.node.load.Load()
	if s.isMonitor() {
		return kv.Flow{Delay: load.GetLinkDelay(), GatewaySlowness: s.node.gateways.getMedian()}
	}
	flow := admission.GetFlow(s.hello.Client, previous, demand, s.node.admission.RecordSession(s.hello.Group, demand),
		*load)
	flow.ShouldLeave = flow.ShouldLeave || s.node.IsDegraded()
	if s.hello.IsMultiplexed {
		// The gateway has its own, and a change would cost an update in each session.
		flow.HeartbeatInterval = previous.HeartbeatInterval
	}
	return s.flowHold.HoldFlow(time.Now(), previous, flow)
}
