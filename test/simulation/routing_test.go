package simulation

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const routingInterval = 20 * time.Millisecond

// routing drives the library's router for one client, as package client does.
type routing struct {
	client      *client
	router      *route.Router
	stepAt      time.Time
	sessions    []*routedSession
	connections []*gatewayConnection
}

type routedSession struct {
	id   route.SessionID
	node *node
	// via is nil if the session is direct.
	via *gatewayConnection
	// incarnation is the node's at the dial.
	incarnation int
	hello       kv.Hello
	// notice is nil until the session is open.
	notice                                 *kv.Notice
	isActive, isProbed, isPinged, isClosed bool
	sentAt                                 time.Duration
}

type gatewayConnection struct {
	id          route.GatewayID
	gateway     *gateway
	incarnation int
	state       route.GatewayState
	sentAt      time.Time
}

// newRouting returns the routing of a client that lists only one gateway, or only the source, or else both clusters.
// Only a client that starts before any fault can rely on the source.
func newRouting(c *client, index int) *routing {
	var gateways []string
	clusters := c.plan.Sites[0].DescribeTopology().Clusters
	switch {
	case index == 0:
		gateways, clusters = []string{c.gateways[0].address}, nil
	case c.Now == 0:
		clusters = clusters[:1]
	}
	r := &routing{
		client: c, router: route.New(slices.Repeat([]int{nodeCount}, len(clusters)), uint64(c.id)), stepAt: c.GetTime(),
	}
	r.router.SetAddresses(clusters, gateways, index == 1)
	return r
}

// runRouting delivers the heartbeats and notices of the client at index.
func (s *site) runRouting(index int) {
	s.runEvery(routingInterval, func() {
		r := s.clients[index].routing
		for _, connection := range slices.Clone(r.connections) {
			r.pollGateway(connection)
		}
		for _, session := range slices.Clone(r.sessions) {
			r.pollSession(session)
		}
		if !r.stepAt.IsZero() && !s.GetTime().Before(r.stepAt) {
			r.stepRouter()
		}
	})
}

func (r *routing) pollGateway(connection *gatewayConnection) {
	g, now := connection.gateway, r.client.GetTime()
	switch state := g.getState(); {
	case !slices.Contains(r.connections, connection):
	case g.down || g.incarnation != connection.incarnation:
		for _, session := range slices.Clone(r.sessions) {
			if session.via == connection {
				r.removeSession(session)
			}
		}
		r.removeConnection(connection.id)
		r.router.HandleGatewayClose(now, connection.id)
		r.stepRouter()
	case g.isPaused:
		r.router.HandleGatewayConnect(connection.id)
	case state != connection.state:
		connection.state, connection.sentAt = state, now
		r.router.HandleGatewayState(now, connection.id, state)
		r.stepRouter()
	case now.Sub(connection.sentAt) >= state.HeartbeatInterval:
		connection.sentAt = now
	}
}

// isConnected reports whether messages pass between the client and the node.
func (s *routedSession) isConnected() bool {
	return !s.isClosed && !s.node.down && s.node.incarnation == s.incarnation &&
		(s.via == nil || s.via.gateway.canRelay())
}

func (r *routing) pollSession(s *routedSession) {
	n, now := s.node, r.client.GetTime()
	if s.isClosed || s.via != nil && (s.via.gateway.isPaused || s.via.gateway.down) {
		return
	}
	if n.down || n.incarnation != s.incarnation || s.via != nil && s.via.gateway.hasLostNodes() {
		r.failSession(s)
		return
	}
	if s.isPinged {
		s.isPinged = false
		r.router.HandlePong(s.id, now)
	}
	notice := serving.GetNoticeInputs(n.view, func() replication.InstanceID {
		return 0
	}, n.recovering, n.verdict).GetNotice(&s.hello)
	interval := route.IdleInterval
	if s.isActive {
		interval = kv.ActiveHeartbeatInterval
	}
	hasChanged := s.notice == nil || *s.notice != notice
	if !s.isConnected() || !hasChanged && !s.isProbed && n.Now-s.sentAt < interval {
		return
	}
	if r.router.IsForeign(notice) {
		r.failSession(s)
		return
	}
	s.isProbed, s.sentAt = false, n.Now
	r.router.HandleMessage(now, s.id)
	if hasChanged {
		s.notice = new(notice)
		r.router.HandleNotice(now, s.id, notice)
	}
	if topology := s.hello.Topology.Advance(&n.view.Control.Topology); topology != nil {
		r.client.coverage["topology"]++
		r.router.HandleTopology(now, topology)
	}
	r.router.HandleCaughtUp(s.id, true)
	r.stepRouter()
}

func (r *routing) failSession(s *routedSession) {
	r.removeSession(s)
	r.router.HandleClose(r.client.GetTime(), s.id)
	r.stepRouter()
}

func (r *routing) removeSession(s *routedSession) {
	s.isClosed = true
	r.sessions = slices.DeleteFunc(r.sessions, func(other *routedSession) bool { return other == s })
}

func (r *routing) removeConnection(id route.GatewayID) {
	r.connections = slices.DeleteFunc(r.connections, func(c *gatewayConnection) bool { return c.id == id })
}

func (r *routing) findSession(id route.SessionID) *routedSession {
	if index := slices.IndexFunc(r.sessions, func(s *routedSession) bool { return s.id == id }); index >= 0 {
		return r.sessions[index]
	}
	return nil
}

// getActive returns the active session, or nil.
func (r *routing) getActive() *routedSession {
	if active := r.router.GetActive(); active != nil {
		return r.findSession(active.ID)
	}
	return nil
}

func (r *routing) stepRouter() {
	c := r.client
	for _, connection := range r.connections {
		r.router.HandleGatewayArrival(connection.id, connection.sentAt)
	}
	for _, s := range r.sessions {
		if s.via != nil {
			r.router.HandleArrivals(s.id, s.via.sentAt, time.Time{}, 0)
		}
	}
	actions, stepAt := r.router.Step(c.GetTime())
	for _, action := range actions {
		r.executeAction(action)
	}
	r.stepAt, c.assignment, c.session = stepAt, r.router.GetAssignment(), nil
	if active := r.getActive(); active != nil {
		c.session = active.node
	}
}

func (r *routing) executeAction(action route.Action) {
	c := r.client
	switch s := r.findSession(action.Session); action.Kind {
	case route.Dial:
		s = &routedSession{
			id: action.Session, hello: kv.Hello{Client: c.id, Group: c.group, Topology: r.router.GetTopologyCursor()},
		}
		for _, n := range slices.Concat(c.source.nodes, c.target.nodes) {
			if n.address == action.Target.Address {
				s.node, s.incarnation = n, n.incarnation
			}
		}
		for _, connection := range r.connections {
			if connection.id == action.Gateway {
				s.via = connection
			}
		}
		r.sessions = append(r.sessions, s)
	case route.DialGateway:
		g := c.gateways[slices.IndexFunc(c.gateways, func(g *gateway) bool {
			return g.address == action.Target.Address
		})]
		r.connections = append(r.connections,
			&gatewayConnection{id: action.Gateway, gateway: g, incarnation: g.incarnation})
	case route.ActivateGateway:
		// pollGateway delivers a state that differs.
		index := slices.IndexFunc(r.connections, func(connection *gatewayConnection) bool {
			return connection.id == action.Gateway
		})
		r.connections[index].state = route.GatewayState{}
	case route.CloseGateway:
		r.removeConnection(action.Gateway)
	case route.Close:
		r.removeSession(s)
	case route.Attach, route.Probe:
		s.isProbed = true
	case route.Report:
		s.isActive = action.Report.Active
	case route.Ping:
		s.isPinged = true
	}
}

// sendRequest sends one attempt on the session that the router chooses. The client repeats it.
func (r *routing) sendRequest(request *kv.Request, handle func(*kv.Response, *kv.Error)) {
	c, sentAt, isPending := r.client, r.client.GetTime(), true
	s := r.findSession(r.router.AcquireSession(sentAt, 0))
	if s == nil {
		return
	}
	endAttempt := func() {
		if isPending {
			isPending = false
			r.router.ReleaseSession(c.GetTime(), s.id, sentAt)
		}
	}
	c.Schedule(r.router.GetCheckDelay(s.id), r.stepRouter)
	c.Schedule(callTimeout, endAttempt)
	if !s.isConnected() {
		return
	}
	c.callNode(s.node, request, func(response *kv.Response, err *kv.Error) {
		if !s.isConnected() {
			return
		}
		endAttempt()
		if err == nil {
			r.router.HandleReply(c.GetTime(), s.id, sentAt)
		} else if err.Code == kv.CodeFenced {
			r.router.HandleAssignment(err.Assignment)
			r.stepRouter()
		}
		if s.via != nil {
			c.coverage["reply through a gateway"]++
		}
		handle(response, err)
	})
}
