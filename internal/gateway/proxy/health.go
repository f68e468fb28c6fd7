package proxy

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

const (
	// servingTimeout outlasts an election, and the interval of a node's probes.
	servingTimeout = 1500 * time.Millisecond
	// maxStartupWait bounds the wait for nodes that neither answer nor refuse.
	maxStartupWait = time.Second
	// startupPollInterval is the period in which Start looks at the nodes.
	startupPollInterval = 2 * time.Millisecond
)

// waitForFirstAttempts keeps the first clients from being refused by a gateway that has not dialed yet.
func (p *Proxy) waitForFirstAttempts() {
	for deadline := time.Now().Add(maxStartupWait); time.Now().Before(deadline); time.Sleep(startupPollInterval) {
		isPending := false
		for _, known := range *p.nodes.Load() {
			isPending = isPending || !known.wasTried.Load()
		}
		if !isPending {
			break
		}
	}
	p.updateState(admission.NodeLoad{})
}

func (p *Proxy) runChecks() {
	meter := admission.NewMeter()
	wakeup.RunEvery(p.ctx, admission.SweepInterval, func() {
		// The sample is as late as a heartbeat would be.
		passed := make(chan struct{})
		socket.Readers.StartTask(wakeup.TaskFunc(func() { close(passed) }))
		<-passed
		p.updateState(meter.RecordSample(admission.Sample{At: time.Now(), Interval: admission.SweepInterval}))
	})
}

// updateState also sweeps the backlog of each link.
func (p *Proxy) updateState(load admission.NodeLoad) {
	now, isCutOff := time.Now(), true
	readUntil := now.Add(-socket.GetInputLag())
	var backlog admission.GroupLoad
	for _, known := range *p.nodes.Load() {
		if connected, err := known.getLink(); err == nil {
			backlog.QueueDelay = max(backlog.QueueDelay, connected.sweepBacklog(now))
			isCutOff = isCutOff && readUntil.Sub(*connected.servedAt.Load()) > servingTimeout
		}
	}
	load.ActiveSessionCount = p.countClients()
	flow := admission.GetFlow(0, kv.Flow{}, admission.SessionLoad{}, backlog, load)

	p.mutex.Lock()
	previous := p.state.Load()
	state := *previous
	state.HeartbeatInterval, state.Delay, state.IsCutOff = flow.HeartbeatInterval, flow.Delay, isCutOff
	if state != *previous {
		p.state.Store(&state)
	}
	p.mutex.Unlock()
	if isCutOff != previous.IsCutOff {
		for _, connected := range p.listClients() {
			connected.scheduleFlush(false)
		}
	}
}
