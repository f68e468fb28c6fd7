package proxy

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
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
	p.updateState(admission.NodeLoad{}, false)
}

func (p *Proxy) runChecks() {
	meter := admission.NewMeter()
	var shedder admission.Shedder
	wakeup.RunEvery(p.ctx, admission.SweepInterval, func() {
		// The sample is as late as a heartbeat would be.
		passed := make(chan struct{})
		socket.Readers.StartTask(wakeup.TaskFunc(func() { close(passed) }))
		<-passed
		sample := admission.ReadSample(admission.SweepInterval)
		sample.ResponsiveSentCount, sample.ResponsiveRetransmittedCount = socket.GetResponsiveCounts()
		p.addLinks(&sample)
		load := meter.RecordSample(sample)
		p.slowness.Store(int64(load.Slowness))
		// A gateway does not decode requests, so it delays no read. Its clients wait longer only if most gateways are
		// late.
		load.ReadDelay, load.Delay = 0, load.SharedDelay
		isSlow, share := shedder.RecordLoad(load, sample.SharedSlowness, admission.SweepInterval)
		p.updateState(load, isSlow)
		p.askToMove(share)
	})
}

// addLinks adds what the probes show. Even the shortest round trip includes the queues of this machine's network.
// The highest median counts, since a node may have heard from few gateways.
func (p *Proxy) addLinks(sample *admission.Sample) {
	var roundTrips []time.Duration
	for _, known := range *p.nodes.Load() {
		if connected, err := known.getLink(); err == nil {
			sample.SharedSlowness = max(sample.SharedSlowness, time.Duration(connected.medianSlowness.Load()))
			if roundTrip := connected.getRoundTrip(); roundTrip > 0 {
				roundTrips = append(roundTrips, roundTrip)
			}
		}
	}
	if len(roundTrips) > 0 {
		sample.QueueDelay = slices.Min(roundTrips) / 2
	}
}

// isCutOff reports whether no link reaches a serving node. The links of a gateway that is cut off fail one after
// another, so just after a failure an idle link counts as failed too. The caller holds the mutex.
func (p *Proxy) isCutOff() bool {
	readUntil := time.Now().Add(-socket.GetInputLag())
	hasRecentFailure := time.Since(p.linkFailedAt) < p.config.IdleTimeout
	for _, known := range *p.nodes.Load() {
		connected, err := known.getLink()
		if err != nil || connected.connection.Err() != nil {
			continue
		}
		isIdle := hasRecentFailure && readUntil.Sub(connected.connection.GetLastArrival()) > p.config.IdleTimeout
		if !isIdle && readUntil.Sub(*connected.servedAt.Load()) <= servingTimeout {
			return false
		}
	}
	return true
}

// changeState calls change with the mutex held, and updates IsCutOff. It returns the previous state.
func (p *Proxy) changeState(change func(*mux.GatewayState)) *mux.GatewayState {
	p.mutex.Lock()
	previous := p.state.Load()
	state := *previous
	change(&state)
	state.IsCutOff = p.isCutOff()
	if state != *previous {
		p.state.Store(&state)
	}
	p.mutex.Unlock()
	if state.IsCutOff != previous.IsCutOff {
		for _, connected := range p.listClients() {
			connected.scheduleFlush(false)
		}
	}
	return previous
}

// recordLinkFailure precedes the ends of the link's sessions. If their clients learned only later that the gateway is
// cut off, each would first try its other nodes.
func (p *Proxy) recordLinkFailure() {
	p.changeState(func(*mux.GatewayState) { p.linkFailedAt = time.Now() })
}

// updateState also sweeps the backlog of each link.
func (p *Proxy) updateState(load admission.NodeLoad, isSlow bool) {
	now := time.Now()
	var backlog admission.GroupLoad
	for _, known := range *p.nodes.Load() {
		if connected, err := known.getLink(); err == nil {
			backlog.QueueDelay = max(backlog.QueueDelay, connected.sweepBacklog(now))
		}
	}
	load.ActiveSessionCount = p.countClients()
	flow := admission.GetFlow(0, kv.Flow{}, admission.SessionLoad{}, backlog, load)
	previous := p.changeState(func(state *mux.GatewayState) {
		state.HeartbeatInterval, state.Delay, state.IsSlow = flow.HeartbeatInterval, flow.Delay, isSlow
	})
	if previous.IsSlow && !isSlow {
		for _, connected := range p.listClients() {
			connected.shouldMove.Store(false)
		}
	}
}

// askToMove asks a random share of the clients to use another gateway.
func (p *Proxy) askToMove(share float64) {
	if share == 0 {
		return
	}
	for _, connected := range p.listClients() {
		if rand.Float64() < share && !connected.shouldMove.Swap(true) {
			p.counters.moveRequestCount.Add(1)
			connected.scheduleFlush(false)
		}
	}
}
