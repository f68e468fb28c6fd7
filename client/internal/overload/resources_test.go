package overload

import (
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/test/simulation/virtual"
)

const (
	// A link queues at most maxLinkDelay of packets, and drops the rest.
	maxLinkDelay = 20 * time.Millisecond
	linkLatency  = time.Millisecond
	packetBytes  = 1400
	// minRetransmissionTimeout is Linux's.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 32 * minRetransmissionTimeout
)

// world is the virtual clock and the only source of randomness.
type world struct {
	virtual.Clock
	random *rand.Rand
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

type job struct {
	cost   time.Duration
	finish func()
}

// resource serves jobs in arrival order, without priorities, as Go's scheduler and a network interface do.
type resource struct {
	jobs []job
	// backlog is the total cost of jobs, and budget the time that is left in this step.
	backlog, budget time.Duration
	// speed is the work that it does in a unit of time.
	speed float64
}

func newResource(w *world) *resource {
	r := &resource{speed: 1}
	w.Repeat(0, virtual.Resolution, func() {
		// A neighbour steals up to a tenth.
		r.budget = min(r.budget, 0) +
			time.Duration(r.speed*float64(virtual.Resolution-w.drawDuration(virtual.Resolution/10)))
		for r.budget > 0 && len(r.jobs) > 0 {
			next := r.jobs[0]
			r.jobs, r.backlog, r.budget = r.jobs[1:], r.backlog-next.cost, r.budget-next.cost
			next.finish()
		}
	})
	return r
}

func (r *resource) addJob(cost time.Duration, finish func()) {
	r.jobs, r.backlog = append(r.jobs, job{cost, finish}), r.backlog+cost
}

// link is a node's network interface. Both directions share it.
type link struct {
	*resource
	// sentCount and retransmittedCount are the node's TCP counters.
	sentCount, retransmittedCount uint64
	// These count a segment's transmissions only once it has arrived.
	deliveredSentCount, deliveredRetransmittedCount uint64
}

// pipe is one direction of a TCP connection. It has one segment in flight, and merges what is sent meanwhile into the
// next.
type pipe struct {
	*world
	link       *link
	isFromNode bool
	isBusy     bool
	messages   []func()
	byteCount  int
	// lostCount counts the dropped packets of the segment in flight.
	lostCount uint64
}

func (p *pipe) send(byteCount int, deliver func()) {
	p.messages, p.byteCount = append(p.messages, deliver), p.byteCount+byteCount
	if !p.isBusy {
		p.sendSegment()
	}
}

func (p *pipe) sendSegment() {
	messages, packetCount := p.messages, 1+p.byteCount/packetBytes
	p.messages, p.byteCount, p.isBusy = nil, 0, true
	p.transmitSegment(messages, packetCount, minRetransmissionTimeout)
}

func (p *pipe) transmitSegment(messages []func(), packetCount int, timeout time.Duration) {
	if p.isFromNode {
		p.link.sentCount += uint64(packetCount)
	}
	// Arrivals within a step have no order, so the limit is fuzzy.
	if delay := time.Duration(float64(p.link.backlog) / p.link.speed); delay > maxLinkDelay/2 &&
		delay > maxLinkDelay/2+p.drawDuration(maxLinkDelay/2) {
		if p.isFromNode {
			p.link.retransmittedCount += uint64(packetCount)
			p.lostCount += uint64(packetCount)
		}
		p.Schedule(timeout, func() {
			p.transmitSegment(messages, packetCount, min(2*timeout, maxRetransmissionTimeout))
		})
		return
	}
	p.link.addJob(time.Duration(packetCount)*packetCost, func() {
		p.Schedule(linkLatency, func() {
			if p.isFromNode {
				p.link.deliveredSentCount += uint64(packetCount) + p.lostCount
				p.link.deliveredRetransmittedCount += p.lostCount
				p.lostCount = 0
			}
			for _, deliver := range messages {
				deliver()
			}
			p.isBusy = false
			if len(p.messages) > 0 {
				p.sendSegment()
			}
		})
	})
}
