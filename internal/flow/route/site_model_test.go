package route

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	modelKeyspace kv.KeyspaceID = 7
	// nodeIdleTimeout and cutOffTimeout are those of a real gateway.
	nodeIdleTimeout = 400 * time.Millisecond
	cutOffTimeout   = 1500 * time.Millisecond
	// aliasPrefix makes another address of the same server.
	aliasPrefix = "alias-"
	// balancerAddress leads to the server that siteModel.selectBackend returns.
	balancerAddress = "balancer:0"
)

type modelCluster struct {
	name      kv.ClusterName
	protocol  string
	addresses []string
	// isDown refuses dials, and isLeaderless answers them as not Serving.
	isDown, isLeaderless bool
	// isolatedNode answers as not Serving.
	isolatedNode string
	// staleNotice and staleTopology, if set, replace the site's.
	staleNotice   *kv.Notice
	staleTopology *kv.Topology
}

// modelGateway holds the faults of one gateway.
type modelGateway struct {
	// isDead refuses dials, isPaused accepts them, and isUnreachable does neither.
	isDead, isPaused, isUnreachable bool
	// isOneWay sends heartbeats, but receives nothing.
	isOneWay, isDraining bool
	// isFull refuses a standby connection after its handshake.
	isFull bool
	// isSlow asks other clients to move, and shedsClient this one too.
	isSlow, shedsClient bool
	// isStalled answers pings, but exchanges nothing with the nodes.
	isStalled bool
	// From cutOffAt on, unless that is zero, it reaches no node but those of reachedCluster.
	cutOffAt       time.Time
	reachedCluster kv.ClusterName
	handshakeDelay time.Duration
}

func (g *modelGateway) canReceive() bool {
	return !g.isDead && !g.isPaused && !g.isUnreachable && !g.isOneWay
}

type modelConnection struct {
	id               GatewayID
	address          string
	dialedAt, sentAt time.Time
	state            GatewayState
	// isStandby is true until the first session. isStateRequested is true from an ActivateGateway until the answer.
	isStandby, isStateRequested bool
}

type modelSession struct {
	id                                        SessionID
	target                                    Target
	via                                       *modelConnection
	cursor                                    kv.TopologyCursor
	notice                                    *kv.Notice
	isAttached, isProbed, isPinged, isLagging bool
	sentAt                                    time.Time
}

// siteModel runs one Router against clusters and gateways that have addresses, in ticks of tickInterval.
// The client always has one request in progress, unless isIdle.
type siteModel struct {
	t           testing.TB
	seed        uint64
	router      *Router
	now, stepAt time.Time

	clusters []*modelCluster
	gateways map[string]*modelGateway
	// notice has the fields that all nodes share.
	notice   kv.Notice
	topology *kv.Topology
	deadNode string
	// isBehindNAT leaves every dial unanswered whose address is no alias.
	isBehindNAT, isIdle bool
	selectBackend       func() (address string)
	// servedAt is the last time at which any cluster had a leader.
	servedAt time.Time

	connections []*modelConnection
	sessions    []*modelSession
	// The request began at requestedAt, and its attempt on requestSession at sentAt.
	requestSession      SessionID
	requestedAt, sentAt time.Time

	modelCounts
}

type modelCounts struct {
	// cutOffDialCount counts the sessions dialed through a gateway that has said that it is cut off.
	cutOffDialCount int
	// directDials holds the address of each dial of a node.
	directDials []string
	// gatewayDialCount excludes standbyDialCount.
	gatewayDialCount, standbyDialCount, attachCount, reportCount int
	stepCount                                                    int
	maxLatency                                                   time.Duration
}

func newModelCluster(name kv.ClusterName, protocol string) *modelCluster {
	c := &modelCluster{name: name, protocol: protocol}
	for index := range nodeCount {
		c.addresses = append(c.addresses, fmt.Sprintf("%s:%d", name, index))
	}
	return c
}

func (c *modelCluster) describe(prefix string) kv.ClusterTopology {
	described := kv.ClusterTopology{Protocol: c.protocol}
	for _, address := range c.addresses {
		described.Nodes = append(described.Nodes, kv.Server{Address: prefix + address})
	}
	return described
}

func (c *modelCluster) isServing(s *modelSession) bool {
	return !c.isLeaderless && s.target.Address != c.isolatedNode
}

// newSiteModel returns a standalone cluster "a" with gateways "g:0" and so on. The caller must call startClient.
func newSiteModel(t testing.TB, seed uint64, gatewayCount int) *siteModel {
	m := &siteModel{
		t: t, seed: seed, now: time.Unix(1000, 0), gateways: map[string]*modelGateway{}, topology: &kv.Topology{},
		clusters: []*modelCluster{newModelCluster("a", "v1")},
		notice:   kv.Notice{Assignment: kv.Assignment{Cluster: "a", Epoch: 1}, ClusterEpoch: 1, SessionCount: 100},
	}
	var addresses []string
	for index := range gatewayCount {
		addresses = append(addresses, fmt.Sprint("g:", index))
	}
	m.publishClusters(m.clusters...)
	m.publishGateways(addresses...)
	return m
}

func (m *siteModel) startClient(gateways []string, clusters ...kv.ClusterTopology) {
	var counts []int
	for _, configured := range clusters {
		counts = append(counts, len(configured.Nodes))
	}
	m.router, m.stepAt = New(counts, m.seed), m.now
	m.router.SetAddresses(clusters, gateways, false)
}

// settle runs until any rebalance has ended, and resets the counts.
func (m *siteModel) settle() {
	wasIdle := m.isIdle
	m.isIdle = true
	m.runFor(minRebalanceDelay + rebalanceDelayJitter + 2*secondaryRetention)
	m.modelCounts, m.isIdle = modelCounts{}, wasIdle
}

func (m *siteModel) publishClusters(clusters ...*modelCluster) {
	m.topology = &kv.Topology{Version: m.topology.Version + 1, Keyspace: modelKeyspace, Gateways: m.topology.Gateways}
	for _, c := range clusters {
		described := c.describe("")
		described.Name = c.name
		m.topology.Clusters = append(m.topology.Clusters, described)
	}
}

// publishGateways also lists a bridge's gateway, at whose address the model has no server.
func (m *siteModel) publishGateways(addresses ...string) {
	m.topology = &kv.Topology{Version: m.topology.Version + 1, Keyspace: modelKeyspace, Clusters: m.topology.Clusters}
	m.topology.Gateways = []kv.Server{{Address: "bridge:0"}}
	for _, address := range addresses {
		m.gateways[address] = cmp.Or(m.gateways[address], &modelGateway{})
		m.topology.Gateways = append(m.topology.Gateways, kv.Server{Address: address, IsDedicated: true})
	}
}

func (m *siteModel) beginMigration(source, target *modelCluster) {
	if !slices.Contains(m.clusters, target) {
		m.clusters = append(m.clusters, target)
	}
	m.notice.Linked = true
	m.notice.ClusterEpoch++
	m.publishClusters(source, target)
}

func (m *siteModel) assignCluster(c *modelCluster) {
	m.notice.Assignment = kv.Assignment{Cluster: c.name, Epoch: m.notice.Assignment.Epoch + 1}
}

func (m *siteModel) retireCluster(source, target *modelCluster) {
	m.notice.Linked, source.isDown = false, true
	m.notice.ClusterEpoch++
	m.publishClusters(target)
}

func (m *siteModel) requireTrue(condition bool, format string, arguments ...any) {
	if !condition {
		m.t.Helper()
		m.t.Fatalf("seed %d: "+format, append([]any{m.seed}, arguments...)...)
	}
}

// findCluster returns the running cluster that answers at address, or nil.
func (m *siteModel) findCluster(address string) *modelCluster {
	address = strings.TrimPrefix(address, aliasPrefix)
	for _, c := range m.clusters {
		if !c.isDown && address != m.deadNode && slices.Contains(c.addresses, address) {
			return c
		}
	}
	return nil
}

func (m *siteModel) getGateway(address string) *modelGateway {
	g := m.gateways[strings.TrimPrefix(address, aliasPrefix)]
	m.requireTrue(g != nil, "the client dialed %q, which is no dedicated gateway", address)
	return g
}

func (m *siteModel) findSession(id SessionID) *modelSession {
	if index := slices.IndexFunc(m.sessions, func(s *modelSession) bool { return s.id == id }); index >= 0 {
		return m.sessions[index]
	}
	return nil
}

// getActive returns the active session's node and gateway. Each may be empty.
func (m *siteModel) getActive() (node, gateway string) {
	if m.router.GetActive() == nil {
		return "", ""
	}
	s := m.findSession(m.router.GetActive().ID)
	if s.via != nil {
		gateway = s.via.address
	}
	return s.target.Address, gateway
}

func (m *siteModel) getActiveGateway() string {
	_, gateway := m.getActive()
	return gateway
}

func (m *siteModel) isServedBy(c *modelCluster) bool {
	node, _ := m.getActive()
	return m.findCluster(node) == c && m.router.GetActive().IsServing()
}

func (m *siteModel) runFor(duration time.Duration) {
	for range duration / tickInterval {
		m.advanceTick()
	}
}

func (m *siteModel) runUntil(limit time.Duration, description string, condition func() bool) time.Duration {
	m.t.Helper()
	startedAt := m.now
	for !condition() {
		m.requireTrue(m.now.Sub(startedAt) < limit, "after %v it is not true that %s", limit, description)
		m.advanceTick()
	}
	return m.now.Sub(startedAt)
}

func (m *siteModel) advanceTick() {
	m.now = m.now.Add(tickInterval)
	if slices.ContainsFunc(m.clusters, func(c *modelCluster) bool { return !c.isDown && !c.isLeaderless }) {
		m.servedAt = m.now
	}
	for _, c := range slices.Clone(m.connections) {
		if slices.Contains(m.connections, c) && m.now.After(c.dialedAt) {
			m.advanceConnection(c)
		}
	}
	for _, s := range slices.Clone(m.sessions) {
		if slices.Contains(m.sessions, s) {
			m.advanceSession(s)
		}
	}
	m.advanceRequest()
	if !m.stepAt.IsZero() && !m.now.Before(m.stepAt) && !m.skipStep() {
		m.stepRouter()
	}
}

func (m *siteModel) isHidden(address string) bool {
	return m.isBehindNAT && !strings.HasPrefix(address, aliasPrefix)
}

func (m *siteModel) advanceConnection(c *modelConnection) {
	g, isOpen := m.getGateway(c.address), c.state.Topology != nil
	switch {
	case g.isUnreachable || m.isHidden(c.address) || g.isOneWay && (!isOpen || c.isStateRequested):
		return
	case g.isFull && c.isStandby:
		m.router.HandleGatewayConnect(c.id)
		fallthrough
	case g.isDead || g.isDraining && (!isOpen || c.isStandby):
		m.connections = slices.DeleteFunc(m.connections, func(other *modelConnection) bool { return other == c })
		m.sessions = slices.DeleteFunc(m.sessions, func(s *modelSession) bool { return s.via == c })
		m.router.HandleGatewayClose(m.now, c.id)
		m.stepRouter()
		return
	}
	m.router.HandleGatewayConnect(c.id)
	if g.isPaused || isOpen && c.isStandby && !c.isStateRequested ||
		!isOpen && m.now.Sub(c.dialedAt) < g.handshakeDelay {
		return
	}
	state := GatewayState{
		Topology: m.topology, HeartbeatInterval: kv.ActiveHeartbeatInterval, ShouldLeave: g.isDraining,
		IsSlow: g.isSlow, ShouldMove: g.shedsClient && !c.isStandby,
		IsCutOff: m.now.Sub(m.servedAt) > cutOffTimeout || g.reachedCluster == "" && m.hasNoticedCutOff(g) ||
			!slices.ContainsFunc(m.clusters, func(c *modelCluster) bool { return !c.isDown }),
	}
	if state != c.state || c.isStateRequested {
		c.state, c.sentAt, c.isStateRequested = state, m.now, false
		m.router.HandleGatewayState(m.now, c.id, state)
		m.stepRouter()
	} else if m.now.Sub(c.sentAt) >= state.HeartbeatInterval {
		c.sentAt = m.now
	}
}

func (m *siteModel) hasNoticedCutOff(g *modelGateway) bool {
	return !g.cutOffAt.IsZero() && m.now.Sub(g.cutOffAt) >= nodeIdleTimeout
}

// findNode returns the cluster that s exchanges messages with, or nil. isRefused means that s ends.
func (m *siteModel) findNode(s *modelSession) (c *modelCluster, isRefused bool) {
	c = m.findCluster(s.target.Address)
	if c != nil && c.protocol != s.target.Protocol {
		c = nil
	}
	if s.via == nil {
		if m.isHidden(s.target.Address) {
			return nil, false
		}
		return c, c == nil
	}
	m.requireTrue(!strings.HasPrefix(s.target.Address, aliasPrefix), "a gateway was asked for %s", s.target.Address)
	switch g := m.getGateway(s.via.address); {
	case !g.canReceive() || g.isStalled:
		return nil, false
	case c != nil && !g.cutOffAt.IsZero() && c.name != g.reachedCluster:
		return nil, m.hasNoticedCutOff(g)
	}
	return c, c == nil
}

func (m *siteModel) failSession(s *modelSession) {
	m.sessions = slices.DeleteFunc(m.sessions, func(other *modelSession) bool { return other == s })
	m.router.HandleClose(m.now, s.id)
	m.stepRouter()
}

func (m *siteModel) advanceSession(s *modelSession) {
	c, isRefused := m.findNode(s)
	if s.isPinged && (c != nil || s.via != nil && m.getGateway(s.via.address).canReceive()) {
		s.isPinged = false
		m.router.HandlePong(s.id, m.now)
		if s.via != nil {
			s.via.sentAt = m.now
		}
	}
	if isRefused {
		m.failSession(s)
	}
	if c == nil {
		return
	}
	m.router.HandleConnect(m.now, s.id)
	notice := *cmp.Or(c.staleNotice, &m.notice)
	notice.Cluster, notice.Serving, notice.Keyspace = c.name, c.isServing(s), cmp.Or(notice.Keyspace, modelKeyspace)
	if m.router.IsForeign(notice) {
		m.failSession(s)
		return
	}
	interval := IdleInterval
	switch {
	case s.isAttached && s.via == nil:
		interval = kv.ActiveHeartbeatInterval
	case s.isAttached:
		interval = kv.ProgressInterval
	case s.via != nil:
		interval = time.Hour
	}
	hasChanged := s.notice == nil || *s.notice != notice
	if !hasChanged && !s.isProbed && !s.isLagging && m.now.Sub(s.sentAt) < interval {
		return
	}
	m.router.HandleMessage(m.now, s.id)
	if hasChanged {
		s.notice = new(notice)
		m.router.HandleNotice(m.now, s.id, notice)
	}
	if topology := s.cursor.Advance(cmp.Or(c.staleTopology, m.topology)); topology != nil {
		m.router.HandleTopology(m.now, topology)
		hasChanged = true
	}
	m.router.HandleCaughtUp(s.id, true)
	s.sentAt, s.isProbed, s.isLagging = m.now, false, false
	if hasChanged || !m.skipStep() {
		m.stepRouter()
	}
}

func (m *siteModel) advanceRequest() {
	if m.requestedAt.IsZero() {
		if m.isIdle {
			return
		}
		m.requestedAt = m.now
	}
	m.maxLatency = max(m.maxLatency, m.now.Sub(m.requestedAt))
	s := m.findSession(m.requestSession)
	if s == nil {
		m.requestSession, m.sentAt = m.router.AcquireSession(m.now, 0), m.now
		return
	}
	if c, _ := m.findNode(s); c == nil || !c.isServing(s) {
		if excess := m.now.Sub(m.sentAt) - m.router.GetCheckDelay(s.id); excess >= 0 && excess < tickInterval {
			m.stepRouter()
		}
		return
	}
	m.requireTrue(m.findCluster(s.target.Address).staleNotice == nil, "a stale cluster answered at %s",
		s.target.Address)
	m.router.ReleaseSession(m.now, s.id, m.sentAt)
	m.router.HandleReply(m.now, s.id, m.sentAt)
	m.requestSession, m.requestedAt = 0, time.Time{}
	if s.via != nil {
		s.via.sentAt = m.now
	}
	m.skipStep()
}

// skipStep calls SkipStep, and compares the result with a Step of a copy of the router.
func (m *siteModel) skipStep() bool {
	stepAt, isSkipped := m.router.SkipStep(m.now)
	if !isSkipped {
		return false
	}
	clone := cloneRouter(m.router)
	if g := &clone.gateways; g.current != nil {
		g.current = new(*g.current)
		g.connections = []*gatewayConnection{g.current}
	}
	m.reportArrivals(clone)
	actions, expectedAt := clone.Step(m.now)
	m.stepAt = stepAt
	if s := m.findSession(m.requestSession); s != nil {
		if checkAt := m.sentAt.Add(m.router.GetCheckDelay(s.id)); checkAt.After(m.now) && checkAt.Before(stepAt) {
			stepAt = checkAt
		}
	}
	m.requireTrue(len(actions) == 0 && stepAt.After(m.now) && !stepAt.After(expectedAt),
		"SkipStep at %v has skipped the actions %+v, and scheduled the next Step at %v; expected none and %v", m.now,
		actions, stepAt, expectedAt)
	return true
}

func (m *siteModel) reportArrivals(r *Router) {
	for _, c := range m.connections {
		r.HandleGatewayArrival(c.id, c.sentAt)
	}
	for _, s := range m.sessions {
		if s.via != nil && s.notice != nil {
			r.HandleArrivals(s.id, s.via.sentAt, time.Time{}, 0)
		}
	}
}

func (m *siteModel) stepRouter() {
	m.reportArrivals(m.router)
	m.stepCount++
	actions, stepAt := m.router.Step(m.now)
	m.requireTrue(stepAt.IsZero() || stepAt.After(m.now), "Step at %v scheduled the next at %v", m.now, stepAt)
	m.stepAt = stepAt
	for _, action := range actions {
		m.executeAction(action)
	}
	m.requireTrue(len(m.connections) <= 2*maxPendingGateways, "the client has %d connections to gateways",
		len(m.connections))
	m.requireTrue(len(m.router.clusters) <= MaxClusterCount, "the client knows %d clusters", len(m.router.clusters))
}

func (m *siteModel) executeAction(action Action) {
	s := m.findSession(action.Session)
	index := slices.IndexFunc(m.connections, func(c *modelConnection) bool { return c.id == action.Gateway })
	m.requireTrue(s != nil || action.Session == 0 || action.Kind == Dial, "action %+v names a closed session", action)
	m.requireTrue(index >= 0 || action.Gateway == 0 || action.Kind == DialGateway, "action %+v names a closed gateway",
		action)
	if action.Target.Address == balancerAddress {
		action.Target.Address = aliasPrefix + m.selectBackend()
	}
	switch action.Kind {
	case DialGateway:
		if action.IsStandby {
			m.standbyDialCount++
		} else {
			m.gatewayDialCount++
		}
		m.connections = append(m.connections,
			&modelConnection{
				id: action.Gateway, address: action.Target.Address, dialedAt: m.now, isStandby: action.IsStandby,
			})
	case ActivateGateway:
		c := m.connections[index]
		m.requireTrue(c.isStandby && c.state.Topology != nil, "action %+v names no open standby connection", action)
		c.isStateRequested = true
	case CloseGateway:
		m.requireTrue(!slices.ContainsFunc(m.sessions, func(s *modelSession) bool {
			return s.via == m.connections[index]
		}),
			"action %+v closes a gateway that has a session", action)
		m.connections = slices.Delete(m.connections, index, index+1)
	case Dial:
		s = &modelSession{id: action.Session, target: action.Target, cursor: m.router.GetTopologyCursor()}
		if index >= 0 {
			s.via, s.cursor = m.connections[index], kv.TopologyCursor{}
			s.via.isStandby = false
			if s.via.state.IsCutOff {
				m.cutOffDialCount++
			}
			m.requireTrue(s.via.state.Topology != nil, "action %+v names a gateway that is not open", action)
		} else {
			m.directDials = append(m.directDials, s.target.Address)
		}
		m.sessions = append(m.sessions, s)
	case Close:
		m.requireTrue(!s.isAttached, "session %d was closed while it carried watches", s.id)
		m.sessions = slices.DeleteFunc(m.sessions, func(other *modelSession) bool { return other == s })
	case Attach:
		m.requireTrue(!s.isAttached, "session %d was attached twice", s.id)
		s.isAttached, s.isLagging = true, true
		m.attachCount++
	case Detach:
		s.isAttached = false
	case Report:
		m.reportCount++
	case Probe:
		s.isProbed = true
	case Ping:
		s.isPinged = true
	case Reroute:
		if m.requestSession == s.id {
			m.router.ReleaseSession(m.now, s.id, m.sentAt)
			m.requestSession = 0
		}
	}
}
