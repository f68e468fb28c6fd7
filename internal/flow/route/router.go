// Package route decides which nodes a client connects to and which session
// carries its watches and requests. It does no I/O and reads no clock.
//
// The driver reports events with the Handle methods, then calls Step and
// executes the actions. It also calls Step at the time that Step returned.
package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	// IdleInterval is the kv.Hello.IdleInterval of every session.
	IdleInterval = 6 * kv.IdleHeartbeatInterval
	// MaxSessionsPerCluster bounds the sessions, open or being dialed, on one cluster.
	MaxSessionsPerCluster = 3

	// A node may be not Serving for minElectionTimeout, plus jitter, before clients leave it.
	minElectionTimeout    = 700 * time.Millisecond
	electionTimeoutJitter = 200 * time.Millisecond
	// maxElectionWait is how long a request waits on such a node, including the time before its Notice.
	maxElectionWait = time.Second
	// fallbackDelay is how long the assigned cluster has to provide a session before the other is used.
	fallbackDelay = 250 * time.Millisecond
	// A client that fell back returns when the assigned cluster has served for minReturnDelay, plus jitter.
	minReturnDelay    = 500 * time.Millisecond
	returnDelayJitter = 2500 * time.Millisecond
	// Missing idle sessions open within idleDialJitter of the start of a seed, and broken ones are replaced within
	// idleRedialJitter.
	idleDialJitter   = 16 * time.Second
	idleRedialJitter = 4 * time.Second
	// idleDialSpacing is the mean time between the dials of one node's clients, if that ends them sooner.
	// A small site's seed is short, and its clients must have their idle sessions by the end of it.
	idleDialSpacing = 2 * time.Millisecond
	// catchUpTimeout bounds the time for which two sessions carry the watches.
	catchUpTimeout = 10 * time.Second
	// reportInterval leaves a margin under the interval that nodes expect.
	reportInterval = kv.ReportInterval - time.Second

	anyCluster = -1
)

// ActionKind is what an Action does.
type ActionKind uint8

// The kinds of Action.
const (
	// Dial opens a session. The driver answers with HandleNotice or HandleClose.
	Dial ActionKind = iota
	// Close closes a session or cancels its dial.
	Close
	// Attach attaches every watch from its cursor. The driver answers with HandleCaughtUp.
	Attach
	// Detach cancels every watch.
	Detach
	// Report sends Action.Report.
	Report
	// Probe asks the node for an immediate Update.
	Probe
	// Reroute cancels the session's requests, which then call AcquireSession again.
	Reroute
	// Ping sends a ping. The driver answers with HandlePong.
	Ping
	// RerouteRenewals is Reroute for the session's renewals alone.
	RerouteRenewals
	// DialGateway connects to a gateway. The driver answers with HandleGatewayState or HandleGatewayClose.
	DialGateway
	// CloseGateway closes such a connection, which has no session, or cancels its dial.
	CloseGateway
	// ActivateGateway requests the state of a standby connection. The driver answers as for DialGateway.
	ActivateGateway
)

// Action is an instruction for the driver.
type Action struct {
	Kind    ActionKind
	Session SessionID
	// Cluster, Endpoint and Gateway are those of the Session. An action on a gateway has only Gateway.
	Cluster, Endpoint int
	Gateway           GatewayID
	// Target is set for Dial and DialGateway.
	Target Target
	// IsStandby marks a DialGateway whose connection carries no session before an ActivateGateway.
	IsStandby bool
	// HasOwnConnection marks a Dial that opens a second connection to the address of Gateway, and ends it at its Close.
	HasOwnConnection bool
	Report           kv.Report
}

// Router is the routing state of one client. It is not safe for concurrent use.
type Router struct {
	random   *rand.Rand
	clusters []cluster
	sessions []*Session
	// active carries the watches. candidate carries them too, and replaces active when it has caught up.
	active, candidate *Session
	lastID            SessionID
	assignment        kv.Assignment
	linked            bool
	keyspace          kv.KeyspaceID
	// announced is the highest assignment in any Notice. assignment may come from a fenced write.
	announced  kv.Assignment
	hasStarted bool
	// fellBack is true if a failure, not an assignment, is why active is not on the assigned cluster.
	fellBack bool
	// topology is the newest seen, and appliedTopology the one that clusters follows. Each may be nil.
	topology, appliedTopology *kv.Topology
	gateways                  gatewayRoute
	// sessionCount is the latest kv.Notice.SessionCount of the active session.
	sessionCount int64

	electionTimeout, returnDelay, stallTimeout time.Duration
	stallDoublings                             int
	inputLag                                   time.Duration
	renewalRoute                               renewalRoute
	idleDialAt                                 time.Time
	// activeServedAt is the last time at which the active session was seen fit for requests.
	activeServedAt time.Time
	// degradedAt is when requests began to avoid the active session, and failedAt
	// is when watches had to leave it. Each is zero while that is not so.
	degradedAt, failedAt time.Time

	now time.Time
	// deadline is the earliest future time that the current Step has compared with now.
	deadline time.Time
	steady   steadyState
	actions  []Action
}

// New returns a Router for up to two clusters with the given numbers of endpoints.
func New(endpointCounts []int, seed uint64) *Router {
	r := &Router{random: rand.New(rand.NewPCG(seed, seed))}
	for _, count := range endpointCounts {
		r.clusters = append(r.clusters, cluster{listing: listing{isConfigured: true}, order: r.random.Perm(count)})
	}
	r.electionTimeout = minElectionTimeout + r.drawJitter(electionTimeoutJitter)
	r.returnDelay = minReturnDelay + r.drawJitter(returnDelayJitter)
	r.stallTimeout = minStallTimeout + r.drawJitter(minStallTimeout)
	return r
}

// GetActive returns the active session, or nil.
func (r *Router) GetActive() *Session { return r.active }

// GetAssignment returns the assignment with the highest epoch seen.
func (r *Router) GetAssignment() kv.Assignment { return r.assignment }

// HandleNotice records a session's Notice. The first one opens the session.
func (r *Router) HandleNotice(now time.Time, id SessionID, notice kv.Notice) {
	s := r.findSession(id)
	if s == nil {
		return
	}
	r.HandleMessage(now, id)
	// A node that was never seen Serving gets no time for an election, since that state may be of any age.
	if s.Notice.Serving != notice.Serving {
		s.servingChangedAt = now
	}
	if !s.open {
		s.openedAt = now
	}
	if s == r.active || r.active == nil && notice.Serving {
		r.sessionCount = notice.SessionCount
	}
	r.keyspace = cmp.Or(r.keyspace, notice.Keyspace)
	s.recordDisconnection(now, notice.Disconnected)
	s.open, s.Notice, s.noticePending, s.refreshedAt = true, notice, true, time.Time{}
	c := &r.clusters[s.Cluster]
	c.name, c.isCompared = notice.Cluster, c.isCompared || notice.Empty || hasData(notice)
	r.recordClusterEpoch(s)
	if r.isBehindOtherCluster(s) {
		return
	}
	if notice.Assignment.Epoch > r.announced.Epoch {
		r.announced = notice.Assignment
	}
	r.HandleAssignment(notice.Assignment)
}

// HandleAssignment adopts assignment if its epoch is the highest seen.
func (r *Router) HandleAssignment(assignment kv.Assignment) {
	if assignment.Epoch <= r.assignment.Epoch {
		return
	}
	if r.assignment.Epoch != 0 && assignment.Cluster != r.assignment.Cluster {
		r.fellBack = false
		for i := range r.clusters {
			r.clusters[i].resetBackoff()
		}
	}
	r.assignment = assignment
}

// HandleCaughtUp records whether every watch has caught up on a session.
func (r *Router) HandleCaughtUp(id SessionID, caughtUp bool) (changed bool) {
	s := r.findSession(id)
	if s == nil || s.caughtUp == caughtUp {
		return false
	}
	s.caughtUp = caughtUp
	return s == r.candidate
}

// HandleClose records that a dial failed or a session broke.
func (r *Router) HandleClose(now time.Time, id SessionID) {
	if s := r.findSession(id); s != nil {
		r.now = now
		r.recordFailure(s.Cluster)
		if !r.isAssigned(s.Cluster) {
			// Thousands of clients lose their idle sessions at once, and no redial is urgent.
			r.idleDialAt = now.Add(r.drawJitter(idleRedialJitter))
		}
		r.removeSession(s)
	}
}

// Step returns what to do now, and when to call Step again if nothing happens;
// a zero time means never. The actions are valid until the next call on r.
func (r *Router) Step(now time.Time) (actions []Action, stepAt time.Time) {
	r.now, r.deadline, r.steady = now, time.Time{}, steadyState{}
	r.detectFailures()
	r.maintainPath()
	r.followTopology()
	r.refreshNotices()
	r.detectFallback()
	r.trackDegradation()
	r.chooseCandidate()
	r.switchToCandidate()
	r.trackDegradation()
	r.rerouteRequests()
	r.rerouteRenewals()
	r.trackLink()
	r.postponeIdleDial()
	for index := range r.clusters {
		r.maintainCluster(index)
		r.rebalanceCluster(index)
	}
	r.sendReports()
	r.recordSteadyState()
	actions, r.actions = r.actions, r.actions[:0]
	return actions, r.deadline
}

// getAssignedCluster returns the index of the cluster that the client should use, or anyCluster.
func (r *Router) getAssignedCluster() int {
	if r.assignment.Epoch != 0 {
		if index := r.findClusterByName(r.assignment.Cluster); index != anyCluster {
			return index
		}
	}
	if r.active != nil {
		return r.active.Cluster
	}
	return anyCluster
}

func (r *Router) isAssigned(cluster int) bool {
	assigned := r.getAssignedCluster()
	return assigned == anyCluster || assigned == cluster
}

func (r *Router) trackDegradation() {
	if r.getHealth(r.active) >= healthElecting {
		r.degradedAt = time.Time{}
	} else if r.degradedAt.IsZero() {
		r.degradedAt = r.now
	}
	if !r.hasFailed(r.active) {
		r.failedAt = time.Time{}
	} else if r.failedAt.IsZero() {
		r.failedAt = r.now
	}
}

func (r *Router) trackLink() {
	if r.active == nil || r.active.Notice.Linked == r.linked {
		return
	}
	r.sessionCount = r.active.Notice.SessionCount
	r.linked, r.idleDialAt = r.active.Notice.Linked,
		r.now.Add(r.drawJitter(r.getSpread(idleDialSpacing, idleDialJitter)))
}

// postponeIdleDial keeps the dial of a missing idle session from adding to an overload.
func (r *Router) postponeIdleDial() {
	if r.linked && len(r.sessions) == 1 && r.sessions[0].flow.Delay > 0 && r.hasPassed(r.idleDialAt) {
		r.idleDialAt = r.now.Add(r.drawJitter(idleDialJitter))
	}
}

// needsIdleSession reports whether a cluster that is not assigned is the other one of a migration.
func (r *Router) needsIdleSession(index int) bool { return r.linked && !r.clusters[index].isDormant }

func (r *Router) sendReports() {
	for _, s := range r.sessions {
		report := kv.Report{Active: r.isAttached(s), Epoch: r.assignment.Epoch}
		if report.Active == s.report.Active &&
			(!report.Active || !s.needsReport(report) && !r.hasElapsed(s.reportedAt.Add(reportInterval))) {
			continue
		}
		s.report, s.reportedAt, s.noticePending = report, r.now, false
		r.actions = append(r.actions, Action{Kind: Report, Session: s.ID, Report: report})
	}
}

// needsReport reports whether the node of an attached session awaits report, or would learn something from it.
// Most notices go to every client of the site within seconds. See journal/notices-behind-gateways.md.
func (s *Session) needsReport(report kv.Report) bool {
	return (report != s.report || s.noticePending) &&
		(s.Gateway == 0 || s.Notice.AssignsOtherCluster() || report.Epoch > s.Notice.Assignment.Epoch)
}

func (r *Router) removeSession(s *Session) {
	r.sessions = slices.DeleteFunc(r.sessions, func(other *Session) bool { return other == s })
	switch s {
	case r.active:
		r.active = nil
	case r.candidate:
		r.candidate = nil
	}
}

func (r *Router) emitAction(kind ActionKind, s *Session) {
	r.actions = append(r.actions, Action{
		Kind: kind, Session: s.ID, Cluster: s.Cluster, Endpoint: s.Endpoint, Gateway: s.Gateway,
	})
}

func (r *Router) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}
