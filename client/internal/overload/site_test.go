package overload

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/simulation/virtual"
)

const (
	nodeCount = 3
	// clusterWriteRate is the number of writes a second that saturates the cluster's CPU.
	clusterWriteRate = nodeCount * nodeWriteRate
	// A page of a copy takes pageCost on the node that serves it, and a node with headroom serves at least a fifth of
	// one in pageInterval.
	pageCost     = 6 * time.Millisecond
	pageInterval = 10 * time.Millisecond
	dataBytes    = 1 << 30
)

// site is one cluster and its clients.
type site struct {
	*world
	nodes  []*node
	groups []*group
	// current describes the second that is running.
	current period
	// trace is nil unless a single seed is replayed.
	trace io.Writer
}

// group is the clients of one application. Its arrivals do not wait for replies.
type group struct {
	name    string
	clients []*client
	// load is the rate of arrivals, as a share of clusterWriteRate.
	load float64
	// timeout is 0 for requests without a deadline.
	timeout time.Duration
	// pending starts with the oldest request in progress.
	pending []*request
}

// period describes some seconds.
type period struct {
	secondCount                                                      int
	completedCount, expiredCount, attemptCount, shedCount, dialCount int
	pageCount                                                        int
	// longestWaits holds each group's longest wait of a request, finished or not.
	longestWaits  map[string]time.Duration
	longestCommit time.Duration
}

// getThroughput returns the rate of completed requests as a share of clusterWriteRate.
func (p *period) getThroughput() float64 {
	return float64(p.completedCount) / float64(p.secondCount) / clusterWriteRate
}

func (p *period) add(other period) {
	p.secondCount, p.completedCount, p.expiredCount = p.secondCount+other.secondCount,
		p.completedCount+other.completedCount, p.expiredCount+other.expiredCount
	p.attemptCount, p.shedCount, p.dialCount = p.attemptCount+other.attemptCount, p.shedCount+other.shedCount,
		p.dialCount+other.dialCount
	p.pageCount, p.longestCommit = p.pageCount+other.pageCount, max(p.longestCommit, other.longestCommit)
	for name, wait := range other.longestWaits {
		p.longestWaits[name] = max(p.longestWaits[name], wait)
	}
}

func (p period) String() string {
	return fmt.Sprintf(
		"throughput %3.0f%%, %d attempts, %d shed, %d expired, %d dials, %d pages, longest commit %v, longest waits %v",
		100*p.getThroughput(), p.attemptCount, p.shedCount, p.expiredCount, p.dialCount, p.pageCount, p.longestCommit,
		p.longestWaits)
}

func newPeriod(secondCount int) period {
	return period{secondCount: secondCount, longestWaits: map[string]time.Duration{}}
}

func newSite(seed uint64, trace io.Writer) *site {
	s := &site{world: &world{random: rand.New(rand.NewPCG(seed, 0))}, current: newPeriod(1), trace: trace}
	for range nodeCount {
		s.nodes = append(s.nodes, newNode(s))
	}
	for _, n := range s.nodes {
		for _, other := range s.nodes {
			if other != n {
				n.peers = append(n.peers, &peer{
					other, pipe{world: s.world, link: n.link, isFromNode: true},
					pipe{world: s.world, link: other.link, isFromNode: true},
				})
			}
		}
	}
	return s
}

// addGroup starts clientCount clients within 2 s. They send nothing until the group has a load.
func (s *site) addGroup(name string, clientCount int) *group {
	g := &group{name: name}
	s.groups = append(s.groups, g)
	for range clientCount {
		c := &client{
			site: s, id: kv.ClientID(s.random.Uint64()), group: g,
			router: route.New([]int{nodeCount}, s.random.Uint64()),
		}
		g.clients = append(g.clients, c)
		s.Schedule(s.drawDuration(2*time.Second), c.stepRouter)
	}
	s.Repeat(0, virtual.Resolution, func() {
		for count := g.load*clusterWriteRate*virtual.Resolution.Seconds() - s.random.Float64(); count > 0; count-- {
			// The first tenth of the clients sends a third of the requests.
			share := s.random.Float64()
			g.clients[int(share*share*float64(len(g.clients)))].startRequest()
		}
	})
	return g
}

func (s *site) getSharedSlowness() time.Duration {
	var delays []time.Duration
	for _, n := range s.nodes {
		delays = append(delays, n.load.Delay)
	}
	slices.Sort(delays)
	return delays[nodeCount/2]
}

func (s *site) recordOutcome(r *request, isCompleted bool) {
	if isCompleted {
		s.current.completedCount++
	} else {
		s.current.expiredCount++
	}
	s.recordWait(r)
}

func (s *site) recordWait(r *request) {
	s.current.longestWaits[r.group.name] = max(s.current.longestWaits[r.group.name], s.Now-r.arrivedAt)
}

// runSeconds returns what happens in the next count seconds.
func (s *site) runSeconds(count int) period {
	total := newPeriod(0)
	for range count {
		s.RunFor(time.Second)
		for _, g := range s.groups {
			for len(g.pending) > 0 && g.pending[0].isDone {
				g.pending = g.pending[1:]
			}
			if len(g.pending) > 0 {
				s.recordWait(g.pending[0])
			}
		}
		if s.trace != nil {
			n := s.nodes[0]
			fmt.Fprintf(s.trace, "%3.0f s: %v; node 0 has a run queue of %v and a delay of %v\n",
				s.Now.Seconds(), s.current, n.cpu.backlog.Round(time.Millisecond), n.load.Delay.Round(time.Millisecond))
		}
		total.add(s.current)
		s.current = newPeriod(1)
	}
	return total
}

// copyPages reads pages from n for ever, at the pace that a bridge gives a seed.
func (s *site) copyPages(n *node) {
	var statuses []*replication.Status
	for _, member := range s.nodes {
		statuses = append(statuses, &member.status)
	}
	seed := headroom.Seed{DataBytes: dataBytes}
	interval := max(replication.GetHeadroom(statuses).GetSeedInterval(seed),
		replication.GetHeadroom([]*replication.Status{&n.status}).GetSeedInterval(seed))
	nextAt := s.Now + n.copyRamp.LimitInterval(interval, 1)
	n.cpu.addJob(pageCost, func() {
		s.current.pageCount++
		s.Schedule(max(nextAt-s.Now, 2*linkLatency), func() { s.copyPages(n) })
	})
}
