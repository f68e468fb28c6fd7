package overload

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

// The costs are in the proportions of a profile of a real node, on a core that is three times slower.
const (
	receiveCost = 45 * time.Microsecond
	wakeCost    = 5 * time.Microsecond
	executeCost = 85 * time.Microsecond
	sendCost    = 45 * time.Microsecond
	// applyCost is what a write costs every node.
	applyCost    = 15 * time.Microsecond
	raftStepCost = 100 * time.Microsecond
	// dialCost includes a TLS handshake, and attachCost the catch-up of a client's watches.
	dialCost   = 2 * time.Millisecond
	attachCost = time.Millisecond
	packetCost = 30 * time.Microsecond

	// nodeWriteRate is the number of writes a second that saturates a node's core.
	nodeWriteRate = float64(time.Second) / float64(receiveCost+executeCost+wakeCost+sendCost+nodeCount*applyCost)

	messageBytes = 200
	// minEntryInterval stands for a log write.
	minEntryInterval      = 3 * time.Millisecond
	raftHeartbeatInterval = 45 * time.Millisecond
	loadInterval          = 100 * time.Millisecond
)

// node has one core, and commits its own clients' writes with one of its peers.
type node struct {
	copyRamp headroom.Ramp
	*site
	cpu      *resource
	link     *link
	peers    []*peer
	sessions []*session

	scheduler   admission.Scheduler[*attempt]
	isRefilling bool
	load        admission.NodeLoad

	// proposals wait for the entry in flight, which was sent at entrySentAt.
	proposals       []*attempt
	isEntryInFlight bool
	entrySentAt     time.Duration

	writeSample headroom.Sample
	status      replication.Status
}

type peer struct {
	node     *node
	to, from pipe
}

// attempt is one copy of a request.
type attempt struct {
	request *request
	session *session
	ticket  admission.Ticket[*attempt]
	// sentAt is by the client's clock.
	sentAt     time.Time
	startedAt  time.Duration
	isExecuted bool
}

func newNode(s *site) *node {
	n := &node{site: s, cpu: newResource(s.world), link: &link{resource: newResource(s.world)}}
	n.scheduler.RefillTokens(1)
	n.runPeriodically(admission.SweepInterval, func() {
		var shed []*admission.Ticket[*attempt]
		shed, n.status.QueueDelay = n.scheduler.Sweep(n.GetTime())
		for _, ticket := range shed {
			n.refuseAttempt(ticket.Value)
		}
	})
	loadMeter := admission.NewMeter()
	n.runPeriodically(loadInterval, func() {
		n.load = loadMeter.RecordSample(admission.Sample{
			At: n.GetTime(), Interval: loadInterval, SentCount: n.link.sentCount,
			RetransmittedCount:           n.link.retransmittedCount,
			ResponsiveSentCount:          n.link.deliveredSentCount,
			ResponsiveRetransmittedCount: n.link.deliveredRetransmittedCount,
			QueueDelay:                   n.scheduler.GetLocalDelay(), SharedSlowness: n.getSharedSlowness(),
		})
		n.sessions = slices.DeleteFunc(n.sessions, func(s *session) bool { return s.isClosedOnNode })
		for _, s := range n.sessions {
			if s.isActive {
				n.load.ActiveSessionCount++
			}
		}
	})
	n.runPeriodically(20*time.Millisecond, n.sendHeartbeats)
	var headroomMeter headroom.Meter
	n.runPeriodically(headroom.SampleInterval, func() {
		var oldestWait time.Duration
		if n.isEntryInFlight {
			oldestWait = n.Now - n.entrySentAt
		}
		n.status.Headroom, n.writeSample = headroomMeter.RecordSample(n.writeSample, oldestWait), headroom.Sample{}
	})
	n.Repeat(0, virtual.Resolution, n.sendEntryIfDue)
	return n
}

// runPeriodically is a goroutine with a ticker, which waits in the run queue like any other.
func (n *node) runPeriodically(interval time.Duration, task func()) {
	isRunnable := false
	n.Repeat(n.drawDuration(interval), interval, func() {
		if !isRunnable {
			isRunnable = true
			n.cpu.addJob(0, func() {
				isRunnable = false
				task()
			})
		}
	})
}

func (n *node) admitAttempt(a *attempt) {
	a.session.meter.BeginRequest(admission.WriteKind, n.GetTime())
	a.ticket.Value = a
	if n.scheduler.Add(&a.ticket, a.session.client.group.name, admission.Write, 1, n.GetTime) {
		n.takeToken(a)
	} else if deadline := a.request.deadline; !deadline.IsZero() {
		// The node counts the remaining time from its receipt of the request.
		n.Schedule(deadline.Sub(a.sentAt), func() {
			if a.ticket.IsWaiting() && !a.isExecuted {
				n.scheduler.Shed(&a.ticket)
				n.refuseAttempt(a)
			}
		})
	}
	n.startWaiting()
}

func (n *node) cancelAttempt(a *attempt) {
	if a.ticket.IsWaiting() && !a.isExecuted {
		n.scheduler.Remove(&a.ticket)
		a.session.meter.EndRequest(admission.WriteKind)
	}
}

func (n *node) refuseAttempt(a *attempt) {
	n.cpu.addJob(sendCost, func() { a.session.sendReply(a, true) })
}

func (n *node) startWaiting() {
	for next := n.scheduler.TakeNext(n.GetTime); next != nil; next = n.scheduler.TakeNext(n.GetTime) {
		n.takeToken(next.Value)
	}
	if n.scheduler.NeedsTokens(1) && !n.isRefilling {
		n.isRefilling = true
		n.refillTokens(0, n.GetTime())
	}
}

func (n *node) refillTokens(yieldCount int, startedAt time.Time) {
	n.cpu.addJob(0, func() {
		if admission.MustYield(1, len(n.cpu.jobs), yieldCount, n.GetTime().Sub(startedAt)) {
			n.refillTokens(yieldCount+1, startedAt)
			return
		}
		n.isRefilling = false
		n.scheduler.RefillTokens(1)
		n.startWaiting()
	})
}

// takeToken executes a, or sends its reply.
func (n *node) takeToken(a *attempt) {
	if a.isExecuted {
		n.scheduler.Finish(&a.ticket, 0)
		n.cpu.addJob(sendCost, func() { a.session.sendReply(a, false) })
		return
	}
	n.cpu.addJob(executeCost, func() { a.startedAt, n.proposals = n.Now, append(n.proposals, a) })
}

// sendEntryIfDue replicates the proposals. An empty entry is Raft's heartbeat.
func (n *node) sendEntryIfDue() {
	elapsed := n.Now - n.entrySentAt
	if n.isEntryInFlight {
		n.current.longestCommit = max(n.current.longestCommit, elapsed)
	}
	if n.isEntryInFlight || elapsed < minEntryInterval || len(n.proposals) == 0 && elapsed < raftHeartbeatInterval {
		return
	}
	n.isEntryInFlight, n.entrySentAt = true, n.Now
	n.cpu.addJob(raftStepCost, func() {
		attempts, isCommitted := n.proposals, false
		n.proposals = nil
		entryCost := raftStepCost + time.Duration(len(attempts))*applyCost
		acknowledge := func() {
			if !isCommitted {
				isCommitted = true
				n.cpu.addJob(entryCost, func() { n.applyEntry(attempts) })
			}
		}
		for _, p := range n.peers {
			p.to.send(len(attempts)*messageBytes, func() {
				p.node.cpu.addJob(entryCost, func() { p.from.send(0, acknowledge) })
			})
		}
	})
}

func (n *node) applyEntry(attempts []*attempt) {
	n.isEntryInFlight = false
	for _, a := range attempts {
		n.cpu.addJob(wakeCost, func() {
			n.writeSample = headroom.Sample{
				Total: n.writeSample.Total + n.Now - a.startedAt, Count: n.writeSample.Count + 1,
			}
			n.scheduler.Finish(&a.ticket, 0)
			a.isExecuted = true
			if n.scheduler.AddReply(&a.ticket, n.GetTime) {
				n.takeToken(a)
			}
			n.startWaiting()
		})
	}
}

func (n *node) sendHeartbeats() {
	for _, s := range n.sessions {
		if s.isActive && !s.isClosedOnNode && n.Now-s.sentAt >= s.flow.HeartbeatInterval-20*time.Millisecond {
			s.sendUpdate(kv.Update{})
		}
	}
}
