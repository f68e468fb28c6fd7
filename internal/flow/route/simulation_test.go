package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/inputlag"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const nodeCount = 5

var clusterNames = [2]kv.ClusterName{"source", "target"}

type simulatedNode struct {
	dead, paused, notServing, unseeded bool
	// isReplaying has restarted, and does not know yet whether its cluster holds data.
	isReplaying bool
	// isStuck answers no request, but is otherwise normal.
	isStuck bool
	// isOneWay receives no request and no ping.
	isOneWay bool
	// epoch is kv.Notice.ClusterEpoch. A node that is unseeded and has one is being seeded.
	epoch uint64
	// defersNotices sends a changed Notice only in answer to a probe.
	defersNotices bool
	// flow is announced unless it is zero.
	flow kv.Flow
	// disconnected applies only with notServing.
	disconnected bool
	// maxDelay bounds the random extra delay of each message.
	maxDelay time.Duration
}

type simulatedSession struct {
	id                SessionID
	cluster, endpoint int
	notice            *kv.Notice
	report            kv.Report
	attached, probed  bool
	catchingUp        bool
	sentAt, arrivesAt time.Time
	requestCount      int
	// pongAt is when the answer to a ping arrives. isPinged is true until the node has sent it.
	pongAt   time.Time
	isPinged bool
	// checkAt is when the driver steps the router for the requests, or zero.
	checkAt time.Time
	// inFlight holds the updates on their way to the client, in order.
	inFlight []simulatedUpdate
}

type simulatedUpdate struct {
	arrivesAt time.Time
	notice    *kv.Notice
	caughtUp  bool
	flow      kv.Flow
}

// simulatedRequest follows the driver: it has one attempt at a time.
type simulatedRequest struct {
	startedAt, sentAt, replyAt time.Time
	// session is 0 between two attempts.
	session   SessionID
	isRenewal bool
}

// simulation runs one Router against two simulated clusters, in ticks of 10 ms.
// It steps the Router only when the driver would, and checks its invariants each time.
type simulation struct {
	t          *testing.T
	seed       uint64
	random     *rand.Rand
	router     *Router
	now        time.Time
	stepAt     time.Time
	isCheckDue bool
	nodes      [2][nodeCount]simulatedNode
	assignment kv.Assignment
	linked     bool
	// sessionCount is that of every node.
	sessionCount int64
	// stalled holds every request, as an election does.
	stalled  bool
	sessions []*simulatedSession
	requests []*simulatedRequest
	// getReplyTime, if set, replaces the node's delay for each copy of a request.
	getReplyTime func() time.Time
	// meter gets a marker at markerAt, after the messages of that tick. minInputLag stands for a long run queue.
	meter                 inputlag.Meter
	markerAt, minInputLag time.Duration

	stepCount                          int
	dialCount, attachCount, copyCount  int
	probeCount, pingCount, reportCount int
	maxLatency                         time.Duration
}

const tickInterval = 10 * time.Millisecond

func newSimulation(t *testing.T, seed uint64) *simulation {
	now := time.Unix(1000, 0)
	return &simulation{
		t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), router: New([]int{nodeCount, nodeCount}, seed),
		now: now, stepAt: now, assignment: kv.Assignment{Cluster: clusterNames[0], Epoch: 1},
	}
}

// startSimulation returns a settled client whose counters are zero.
func startSimulation(t *testing.T, seed uint64, linked bool) *simulation {
	s := newSimulation(t, seed)
	s.linked = linked
	s.runFor(idleDialJitter + 3*time.Second + time.Duration(s.random.IntN(50))*tickInterval)
	s.dialCount, s.attachCount, s.probeCount = 0, 0, 0
	return s
}

func (s *simulation) requireTrue(condition bool, format string, arguments ...any) {
	if !condition {
		s.t.Helper()
		s.t.Fatalf("seed %d: "+format, append([]any{s.seed}, arguments...)...)
	}
}

func (s *simulation) setCluster(cluster int, node simulatedNode) {
	for i := range s.nodes[cluster] {
		s.nodes[cluster][i] = node
	}
}

func (s *simulation) assignCluster(cluster int) {
	s.assignment = kv.Assignment{Cluster: clusterNames[cluster], Epoch: s.assignment.Epoch + 1}
}

func (s *simulation) getActiveNode() *simulatedNode {
	active := s.router.GetActive()
	return &s.nodes[active.Cluster][active.Endpoint]
}

func (s *simulation) isServedBy(cluster int) bool {
	active := s.router.GetActive()
	if active == nil || active.Cluster != cluster {
		return false
	}
	node := s.getActiveNode()
	return !node.dead && !node.paused && !node.notServing && !node.unseeded
}

func (s *simulation) findSession(id SessionID) *simulatedSession {
	if index := slices.IndexFunc(s.sessions, func(session *simulatedSession) bool {
		return session.id == id
	}); index >= 0 {
		return s.sessions[index]
	}
	return nil
}

func (s *simulation) removeSession(session *simulatedSession) {
	s.sessions = slices.DeleteFunc(s.sessions, func(other *simulatedSession) bool { return other == session })
}

func (s *simulation) runFor(duration time.Duration) {
	for range duration / tickInterval {
		s.advanceTick()
	}
}

// runUntil returns the time until condition holds, and fails after limit.
func (s *simulation) runUntil(limit time.Duration, description string, condition func() bool) time.Duration {
	s.t.Helper()
	startedAt := s.now
	for !condition() {
		s.requireTrue(s.now.Sub(startedAt) < limit, "after %v it is not true that %s", limit, description)
		s.advanceTick()
	}
	return s.now.Sub(startedAt)
}

func (s *simulation) advanceTick() {
	s.now = s.now.Add(tickInterval)
	for _, session := range slices.Clone(s.sessions) {
		if s.findSession(session.id) != nil {
			s.advanceSession(session)
		}
	}
	s.requests = slices.DeleteFunc(s.requests, s.advanceRequest)
	if now := time.Duration(s.now.UnixNano()); now >= s.markerAt {
		s.markerAt = s.meter.RecordMarker(now, now)
	}
	if !s.stepAt.IsZero() && !s.now.Before(s.stepAt) && !s.skipStep() {
		s.stepRouter()
	}
}

func (s *simulation) drawArrival(node *simulatedNode) time.Time {
	return s.now.Add(time.Duration(s.random.Int64N(int64(node.maxDelay) + 1)))
}

func (s *simulation) advanceSession(session *simulatedSession) {
	node := &s.nodes[session.cluster][session.endpoint]
	if node.dead {
		s.removeSession(session)
		s.router.HandleClose(s.now, session.id)
		s.stepRouter()
		return
	}
	if !session.checkAt.IsZero() && !s.now.Before(session.checkAt) {
		session.checkAt, s.stepAt, s.isCheckDue = time.Time{}, s.now, true
	}
	if node.paused {
		return
	}
	s.router.HandleConnect(s.now, session.id)
	if session.isPinged && !node.isOneWay {
		session.isPinged, session.pongAt = false, s.drawArrival(node)
	}
	if !session.pongAt.After(s.now) {
		s.router.HandlePong(session.id, session.pongAt)
	}
	notice := kv.Notice{Cluster: clusterNames[session.cluster], SessionCount: s.sessionCount, Empty: node.unseeded}
	if node.epoch != 0 {
		notice.Keyspace, notice.ClusterEpoch, notice.Empty = 1, node.epoch, false
	}
	if !node.unseeded && !node.isReplaying {
		notice.Assignment, notice.Serving, notice.Linked = s.assignment, !node.notServing, s.linked
		notice.Disconnected = node.disconnected
	}
	update := simulatedUpdate{caughtUp: session.catchingUp, flow: node.flow}
	if session.notice == nil || *session.notice != notice && (!node.defersNotices || session.probed) {
		session.notice, update.notice = &notice, &notice
	}
	interval := IdleInterval
	if session.report.Active {
		interval = max(node.flow.HeartbeatInterval, kv.ActiveHeartbeatInterval)
	}
	if update.notice != nil || update.caughtUp || session.probed || s.now.Sub(session.sentAt) >= interval {
		if arrival := s.drawArrival(node); arrival.After(session.arrivesAt) {
			session.arrivesAt = arrival
		}
		update.arrivesAt = session.arrivesAt
		session.inFlight = append(session.inFlight, update)
		session.sentAt, session.probed, session.catchingUp = s.now, false, false
	}
	for len(session.inFlight) > 0 && !session.inFlight[0].arrivesAt.After(s.now) {
		update, session.inFlight = session.inFlight[0], session.inFlight[1:]
		s.reportInputLag()
		s.router.HandleMessage(s.now, session.id)
		s.router.HandleFlow(session.id,
			cmp.Or(update.flow, kv.Flow{Credit: kv.MaxCredit, HeartbeatInterval: kv.ActiveHeartbeatInterval}))
		if update.notice != nil {
			s.router.HandleNotice(s.now, session.id, *update.notice)
		}
		if update.caughtUp {
			s.router.HandleCaughtUp(session.id, true)
		}
		if update.notice != nil || !s.skipStep() {
			s.stepRouter()
		}
	}
}

func (s *simulation) startRequest() {
	s.requests = append(s.requests, &simulatedRequest{startedAt: s.now})
}

func (s *simulation) advanceRequest(request *simulatedRequest) (done bool) {
	session := s.findSession(request.session)
	if session == nil {
		if request.isRenewal {
			request.session = s.router.AcquireRenewalSession(s.now, 0)
		} else {
			request.session = s.router.AcquireSession(s.now, 0)
		}
		session = s.findSession(request.session)
		if session == nil {
			return false
		}
		s.copyCount++
		request.sentAt, request.replyAt = s.now, s.drawArrival(&s.nodes[session.cluster][session.endpoint])
		if s.getReplyTime != nil {
			request.replyAt = s.getReplyTime()
		}
		session.requestCount++
		if session.requestCount == 1 {
			session.checkAt = s.now.Add(s.router.GetCheckDelay(session.id))
		}
	}
	node := s.nodes[session.cluster][session.endpoint]
	if s.stalled || s.now.Before(request.replyAt) || node.paused || node.dead || node.notServing || node.unseeded ||
		node.isStuck || node.isOneWay {
		return false
	}
	s.endAttempt(session, request)
	s.reportInputLag()
	s.router.HandleReply(s.now, session.id, request.sentAt)
	s.skipStep()
	s.maxLatency = max(s.maxLatency, s.now.Sub(request.startedAt))
	return true
}

func (s *simulation) endAttempt(session *simulatedSession, request *simulatedRequest) {
	s.router.ReleaseSession(s.now, session.id, request.sentAt)
	request.session = 0
	session.requestCount--
	if session.requestCount == 0 {
		session.checkAt = time.Time{}
	}
}

func (s *simulation) reportInputLag() {
	s.router.HandleInputLag(max(s.meter.GetLag(time.Duration(s.now.UnixNano())), s.minInputLag))
}

// skipStep calls SkipStep, and compares the result with a Step of a copy of the router.
func (s *simulation) skipStep() bool {
	if s.isCheckDue {
		return false
	}
	s.reportInputLag()
	stepAt, isSkipped := s.router.SkipStep(s.now)
	if !isSkipped {
		return false
	}
	actions, expectedAt := cloneRouter(s.router).Step(s.now)
	s.requireTrue(len(actions) == 0, "SkipStep at %v has skipped the actions %+v", s.now, actions)
	s.stepAt = stepAt
	for _, session := range s.sessions {
		if !session.checkAt.IsZero() && session.checkAt.Before(stepAt) {
			stepAt = session.checkAt
		}
	}
	// While the process is behind its input, the time of the next look depends on that of the previous one.
	s.requireTrue(stepAt.After(s.now) && (!stepAt.After(expectedAt) || s.router.inputLag > 0),
		"SkipStep at %v scheduled the next Step at %v, expected %v", s.now, stepAt, expectedAt)
	return true
}

// cloneRouter copies a router without gateways.
func cloneRouter(original *Router) *Router {
	r := new(*original)
	r.random, r.clusters, r.sessions, r.actions = rand.New(rand.NewPCG(1, 1)), slices.Clone(r.clusters), nil, nil
	for _, session := range original.sessions {
		clone := new(*session)
		r.sessions = append(r.sessions, clone)
		if session == original.active {
			r.active = clone
		}
	}
	return r
}

func (s *simulation) stepRouter() {
	epoch := s.router.GetAssignment().Epoch
	s.reportInputLag()
	s.isCheckDue = false
	s.stepCount++
	actions, stepAt := s.router.Step(s.now)
	s.requireTrue(stepAt.IsZero() || stepAt.After(s.now), "Step at %v scheduled the next at %v", s.now, stepAt)
	s.stepAt = stepAt
	for _, action := range actions {
		if action.Kind == Dial {
			s.dialCount++
			s.sessions = append(s.sessions,
				&simulatedSession{id: action.Session, cluster: action.Cluster, endpoint: action.Endpoint})
			continue
		}
		session := s.findSession(action.Session)
		s.requireTrue(session != nil, "action %+v names a closed session", action)
		s.requireTrue(action.Kind == Close || session.notice != nil, "action %+v names a session that is not open",
			action)
		switch action.Kind {
		case Close:
			s.requireTrue(!session.attached, "session %d was closed while it carried watches", session.id)
			s.removeSession(session)
		case Attach:
			s.requireTrue(!session.attached, "session %d was attached twice", session.id)
			session.attached, session.catchingUp = true, true
			s.attachCount++
		case Detach:
			s.requireTrue(session.attached, "session %d was detached twice", session.id)
			session.attached = false
		case Report:
			session.report = action.Report
			s.reportCount++
		case Probe:
			session.probed = true
			s.probeCount++
		case Ping:
			session.isPinged = true
			s.pingCount++
		case Reroute, RerouteRenewals:
			for _, request := range s.requests {
				if request.session == session.id && (action.Kind == Reroute || request.isRenewal) {
					s.endAttempt(session, request)
				}
			}
		}
	}
	var sessionCounts [2]int
	attachedCount := 0
	for _, session := range s.sessions {
		sessionCounts[session.cluster]++
		s.requireTrue(session.report.Active == session.attached, "session %d has attached %t and report %+v",
			session.id, session.attached, session.report)
		if session.attached {
			attachedCount++
			s.requireTrue(session.report.Epoch == epoch, "session %d reported epoch %d, expected %d", session.id,
				session.report.Epoch, epoch)
		}
	}
	s.requireTrue(max(sessionCounts[0], sessionCounts[1]) <= MaxSessionsPerCluster, "session counts are %v",
		sessionCounts)
	s.requireTrue(attachedCount <= 2, "%d sessions carry watches", attachedCount)
	if active := s.router.GetActive(); active != nil {
		s.requireTrue(s.findSession(active.ID).attached, "active session %d carries no watches", active.ID)
	}
}

func TestRandomFaultsKeepInvariantsAndConverge(t *testing.T) {
	for _, notServing := range []simulatedNode{{notServing: true}, {notServing: true, disconnected: true}} {
		faults := []simulatedNode{
			{}, {}, {dead: true}, {paused: true}, notServing, {unseeded: true}, {maxDelay: 2 * time.Second},
			{isStuck: true}, {flow: leavingFlow},
		}
		// A longer list changes the schedule of every seed, so both lists run.
		runRandomFaults(t, faults)
		runRandomFaults(t, slices.Insert(faults, len(faults)-1, simulatedNode{isOneWay: true}))
	}
}

func runRandomFaults(t *testing.T, faults []simulatedNode) {
	for seed := range testsupport.GetSeedCount(300) {
		s := newSimulation(t, seed)
		for range 25 {
			fault := faults[s.random.IntN(len(faults))]
			switch s.random.IntN(6) {
			case 0:
				s.setCluster(s.random.IntN(2), fault)
			case 1:
				s.nodes[s.random.IntN(2)][s.random.IntN(nodeCount)] = fault
			case 2:
				if s.router.GetActive() != nil {
					*s.getActiveNode() = fault
				}
			case 3:
				s.assignCluster(s.random.IntN(2))
			case 4:
				s.linked = !s.linked
			case 5:
				s.startRequest()
			}
			s.runFor(time.Duration(s.random.IntN(200)) * tickInterval)
		}
		s.setCluster(0, simulatedNode{})
		s.setCluster(1, simulatedNode{})
		assigned := slices.Index(clusterNames[:], s.assignment.Cluster)
		s.runUntil(2*time.Second+maxUrgentBackoff, "every request is answered", func() bool {
			return len(s.requests) == 0
		})
		s.runFor(2*maxBackgroundBackoff + secondaryRetention)
		s.requireTrue(s.isServedBy(assigned), "client is on %+v, expected cluster %d", s.router.GetActive(), assigned)
		s.runFor(30*time.Second + minRebalanceDelay + rebalanceDelayJitter + secondaryRetention)
		for _, session := range s.sessions {
			s.requireTrue(session.endpoint == s.router.clusters[session.cluster].order[0],
				"session %+v is not on the preferred node: %+v", session, s.router.findSession(session.id))
		}
		expectedCount := 1
		if s.linked {
			expectedCount = 2
		}
		s.requireTrue(len(s.sessions) == expectedCount, "client has %d sessions with linked %t", len(s.sessions),
			s.linked)
		s.requireTrue(!s.linked || s.sessions[0].cluster != s.sessions[1].cluster, "both sessions are on one cluster")
		dialCount := s.dialCount
		s.runFor(15 * time.Second)
		s.requireTrue(s.dialCount == dialCount, "a settled client dialed %d times", s.dialCount-dialCount)
	}
}

// fleet sums the results of the clients of one scenario.
type fleet struct {
	clientCount, dialCount, attachCount, copyCount int
	maxLatency, maxDuration                        time.Duration
}

// runFleet runs scenario on many settled clients. scenario returns a duration of its choice.
func runFleet(t *testing.T, linked bool, scenario func(*simulation) time.Duration) fleet {
	result := fleet{clientCount: 200}
	for seed := range uint64(result.clientCount) {
		s := startSimulation(t, seed, linked)
		result.maxDuration = max(result.maxDuration, scenario(s))
		result.dialCount += s.dialCount
		result.attachCount += s.attachCount
		result.copyCount += s.copyCount
		result.maxLatency = max(result.maxLatency, s.maxLatency)
	}
	t.Logf("linked %t: %d clients, %d dials, %d attaches, %d request copies, longest request %v, longest recovery %v",
		linked, result.clientCount, result.dialCount, result.attachCount, result.copyCount, result.maxLatency,
		result.maxDuration)
	return result
}
