package wire

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// GatewayState is what a gateway tells a client about itself.
type GatewayState = mux.GatewayState

// Gateway is a client's connection to one gateway, and carries its sessions to any nodes. It is safe for concurrent
// use.
type Gateway struct{ connection *mux.Gateway }

// DialGateway connects to the gateway at address. ctx bounds only this call, and a nil dial means socket.DialTCP.
// onChange is called on a new goroutine after each later change of GetState, and after the connection's end.
// It may start before DialGateway returns.
func DialGateway(ctx context.Context, address string, dial socket.DialFunc, onChange func()) (*Gateway, error) {
	return dialGateway(ctx, address, dial, false, onChange)
}

// DialStandbyGateway is DialGateway for a connection that gets only rare heartbeats until its first session.
// A gateway that is short of connections refuses or closes it.
func DialStandbyGateway(ctx context.Context, address string, dial socket.DialFunc, onChange func()) (*Gateway, error) {
	return dialGateway(ctx, address, dial, true, onChange)
}

// RequestState makes the gateway send its state, which causes a call of onChange. It does not block.
func (g *Gateway) RequestState() { g.connection.RequestState() }

func dialGateway(
	ctx context.Context, address string, dial socket.DialFunc, isStandby bool, onChange func(),
) (*Gateway, error) {
	transport, err := dialTransport(ctx, mux.GatewayFormat, address, true, dial)
	if err != nil {
		return nil, err
	}
	opened, err := mux.OpenGateway(ctx, transport, address, isStandby, onChange)
	if err != nil {
		return nil, err
	}
	return &Gateway{opened}, nil
}

// OpenSession is DialSession for the node that has address in the gateway's topology. It does not block.
//
// The first Update has the node's Notice. If the gateway cannot carry the session, now or later, Receive returns the
// cause: kv.CodeIncompatible for a node that only a direct session can use, and otherwise usually kv.CodeUnavailable.
// The session gets no empty Updates: the gateway's heartbeats advance GetArrivals instead, whether or not it is
// active. Its kv.Flow has the gateway's HeartbeatInterval, and the larger Delay. The gateway answers SendPing.
func (g *Gateway) OpenSession(format codec.Format, address string, hello kv.Hello) (*Connection, error) {
	if err := checkFormat(format); err != nil {
		return nil, err
	}
	client, err := g.connection.OpenSession(mux.Target{Address: address, Format: format}, hello)
	if err != nil {
		return nil, err
	}
	return &Connection{client: client}, nil
}

// GetState returns the gateway's latest state. Its Topology is not nil.
func (g *Gateway) GetState() GatewayState { return g.connection.GetState() }

// GetLastArrival returns when the latest bytes arrived. A running gateway sends some within each HeartbeatInterval.
func (g *Gateway) GetLastArrival() time.Time { return g.connection.GetLastArrival() }

// Done returns a channel that is closed when the connection has ended, which precedes the end of its sessions.
func (g *Gateway) Done() <-chan struct{} { return g.connection.Done() }

// Err returns why the connection ended, or nil if it has not.
func (g *Gateway) Err() error { return g.connection.Err() }

// Close ends the connection and its sessions.
func (g *Gateway) Close() { g.connection.Close() }
