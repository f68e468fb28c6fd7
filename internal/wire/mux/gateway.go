package mux

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// GatewayFormat is that of a client's connection to a gateway, and of every FrameOpen and FrameClose on it.
	// The other payloads of a session have the format of its node.
	GatewayFormat = codec.V1
	// MaxGatewaySessionCount replaces MaxSessionCount on such a connection.
	MaxGatewaySessionCount = 64
	// maxStateBytes limits a GatewayState.
	maxStateBytes = 1 << 20
	// StandbyHeartbeatInterval replaces GatewayState.HeartbeatInterval on a standby connection.
	StandbyHeartbeatInterval = 30 * time.Second
)

// gatewayHello gives a connection to a gateway the liveness policy of the library's direct sessions.
var gatewayHello = kv.Hello{IdleInterval: StandbyHeartbeatInterval}

// GatewayState is what a gateway tells a client about itself.
type GatewayState struct {
	// Topology lists the nodes to which the gateway carries sessions. It must not be modified.
	// A FrameState omits it if it is unchanged.
	Topology *replication.Topology `field:"1"`
	// HeartbeatInterval is the longest idle time of the connection. Delay is how late the gateway's frames may be.
	HeartbeatInterval time.Duration `field:"2"`
	Delay             time.Duration `field:"3"`
	// IsCutOff is true if the gateway reaches no node, or no serving one for longer than an election takes.
	IsCutOff bool `field:"4"`
	// ShouldLeave is true if the gateway is shutting down. It still carries sessions meanwhile.
	ShouldLeave bool `field:"5"`
	// IsSlow is true while the gateway asks some clients to use another, for lack of CPU or through packet loss.
	// ShouldMove is true if this client is one of them.
	IsSlow     bool `field:"6"`
	ShouldMove bool `field:"7"`
}

// Target names the node of a session that a gateway carries.
type Target struct {
	// Address is that of the node in the gateway's topology.
	Address string       `field:"1"`
	Format  codec.Format `field:"2"`
}

// Gateway is a client's connection to a gateway. It is safe for concurrent use.
type Gateway struct {
	Multiplexer
	state    atomic.Pointer[GatewayState]
	onChange func()
	// isStandby is Opening.IsStandby.
	isStandby bool
}

// OpenGateway is Open for a connection to a gateway. Any other server gives an error.
// onChange is called on a new goroutine after each later change of the state, and after the connection's end.
func OpenGateway(
	ctx context.Context, transport Transport, address string, isStandby bool, onChange func(),
) (*Gateway, error) {
	g := &Gateway{onChange: onChange, isStandby: isStandby}
	g.connection.gateway = g
	if err := g.open(ctx, GatewayFormat, transport, address, MaxGatewaySessionCount); err != nil {
		return nil, err
	}
	if isStandby {
		// Each end's reader holds a goroutine until the first message after the handshake, when it can park.
		g.connection.SendPing()
	}
	return g, nil
}

// RequestState makes the gateway send its state, even if that is unchanged.
func (g *Gateway) RequestState() {
	g.connection.outbox.SendMessage(Message{Header: Header{Type: FrameState}, Priority: true})
}

// GetState returns the latest state. Its Topology is not nil.
func (g *Gateway) GetState() GatewayState { return *g.state.Load() }

// GetLastArrival returns when the latest part of a frame of any type arrived.
func (g *Gateway) GetLastArrival() time.Time { return g.connection.root.GetLastArrival() }

// OpenSession starts a session on target, as Multiplexer.OpenSession does.
func (g *Gateway) OpenSession(target Target, hello kv.Hello) (*Client, error) {
	return g.openClient(target.Format, &Opening{Hello: &hello, Version: version.Current, Target: &target})
}

func (g *Gateway) acceptState(state *GatewayState) error {
	if state == nil || state.Topology == nil {
		return kv.NewError(kv.CodeIncompatible, "the server at %s is no gateway for library sessions",
			g.connection.address)
	}
	g.state.Store(state)
	return nil
}

// handleState takes a FrameState, which is a heartbeat if it is empty.
func (g *Gateway) handleState(body Payload) error {
	c := &g.connection
	if body.GetSize() == 0 {
		return nil
	}
	state, previous := new(GatewayState), g.state.Load()
	if err := c.root.decodePayload(body, state); err != nil {
		return err
	}
	if state.Topology == nil {
		state.Topology = previous.Topology
	}
	g.state.Store(state)
	if state.HeartbeatInterval != previous.HeartbeatInterval || state.Delay != previous.Delay {
		for _, session := range g.listSessions() {
			session.(*Client).updateArrived.Send()
		}
	}
	g.reportChange()
	return nil
}

func (g *Gateway) reportChange() {
	if g.state.Load() != nil {
		go g.onChange()
	}
}

// carriedState is the part of a Client that only a session of a Gateway uses.
type carriedState struct {
	// nodeFlow is the node's latest kv.Flow, and flow the latest that Receive has returned. Both belong to the
	// receiver.
	nodeFlow, flow kv.Flow
}

// mergeFlow gives update, which may be nil, the timing of the gateway. It returns a new Update if only that has
// changed.
func (s *carriedState) mergeFlow(update *kv.Update, state *GatewayState) *kv.Update {
	if update != nil && update.Flow != nil {
		s.nodeFlow, update.Flow = *update.Flow, nil
	} else if s.nodeFlow == (kv.Flow{}) {
		if update == nil {
			// The first Update must be the node's.
			return nil
		}
		s.nodeFlow.Credit = kv.MaxCredit
	}
	flow := s.nodeFlow
	flow.HeartbeatInterval, flow.Delay = state.HeartbeatInterval, max(flow.Delay, state.Delay)
	if flow == s.flow {
		return update
	}
	if update == nil {
		update = new(kv.Update)
	}
	s.flow, update.Flow = flow, new(flow)
	return update
}
