package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// gatewayConnection is the I/O side of one of the router's connections to a gateway. It has no goroutine once open.
type gatewayConnection struct {
	id      route.GatewayID
	address string
	cancel  context.CancelFunc
	// opened and conn are nil until the dial has succeeded.
	opened  *wire.Gateway
	conn    net.Conn
	removed bool
}

// findGateway returns nil for id 0.
func (c *Client) findGateway(id route.GatewayID) *gatewayConnection {
	for _, g := range c.gateways {
		if g.id == id {
			return g
		}
	}
	return nil
}

func (c *Client) startGateway(action route.Action) {
	ctx, cancel := context.WithCancel(context.Background())
	g := &gatewayConnection{id: action.Gateway, address: action.Target.Address, cancel: cancel}
	c.gateways = append(c.gateways, g)
	c.goroutines.Go(func() { c.dialGateway(ctx, g, action.IsStandby) })
}

func (c *Client) dialGateway(ctx context.Context, g *gatewayConnection, isStandby bool) {
	var conn net.Conn
	dial := c.config.newGatewayDialer(func(accepted net.Conn) {
		conn = accepted
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.router.HandleGatewayConnect(g.id)
	})
	openGateway := wire.DialGateway
	if isStandby {
		openGateway = wire.DialStandbyGateway
	}
	opened, err := openGateway(ctx, g.address, dial, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reportGatewayState(g)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failGateway(g, err)
		return
	}
	c.goroutines.Add(1)
	context.AfterFunc(ctx, func() {
		defer c.goroutines.Done()
		opened.Close()
	})
	g.opened, g.conn = opened, conn
	c.reportGatewayState(g)
}

func (c *Client) reportGatewayState(g *gatewayConnection) {
	if g.removed || g.opened == nil {
		return
	}
	if err := g.opened.Err(); err != nil {
		c.failGateway(g, err)
		return
	}
	state, now := g.opened.GetState(), time.Now()
	if err := c.checkGateway(g, state.Topology); err != nil {
		c.failGateway(g, err)
		return
	}
	c.router.HandleGatewayState(now, g.id, route.GatewayState{
		Topology: state.Topology, HeartbeatInterval: state.HeartbeatInterval, Delay: state.Delay,
		IsCutOff: state.IsCutOff, ShouldLeave: state.ShouldLeave, IsSlow: state.IsSlow, ShouldMove: state.ShouldMove,
	})
	c.stepRouter(now)
}

// failGateway removes a connection that broke, with its sessions, and lets the router replace it.
func (c *Client) failGateway(g *gatewayConnection, err error) {
	if g.removed {
		return
	}
	c.gatewayErr = fmt.Errorf("gateway %s: %w", g.address, err)
	if errors.Is(err, kv.ErrIncompatible) && slices.Contains(c.config.Gateways, g.address) {
		c.recordIncompatible(g.address)
	}
	for _, s := range slices.Clone(c.sessions) {
		if s.gateway == g {
			c.removeSession(s)
		}
	}
	now := time.Now()
	c.removeGateway(g)
	c.router.HandleGatewayClose(now, g.id)
	c.changed.broadcast()
	c.stepRouter(now)
}

func (c *Client) removeGateway(g *gatewayConnection) {
	g.removed = true
	g.cancel()
	c.gateways = slices.DeleteFunc(c.gateways, func(other *gatewayConnection) bool { return other == g })
}

func (c *Client) reportGatewayArrivals(now time.Time) {
	for _, g := range c.gateways {
		if g.opened != nil {
			c.router.HandleGatewayArrival(g.id, g.opened.GetLastArrival())
		} else if credentials := c.config.Credentials; credentials != nil && credentials.loaded.HasDialBacklog() {
			c.router.HandleDialBacklog(now, g.id)
		}
	}
}

// openSession is an openFunc. It does not block.
func (g *gatewayConnection) openSession(
	_ context.Context, target route.Target, hello kv.Hello, onConnect func(),
) (connection, error) {
	opened, err := openGatewaySession(g.opened, target, hello)
	if err != nil {
		return nil, err
	}
	onConnect()
	return &socketConnection{Connection: *opened, conn: g.conn}, nil
}

func openGatewaySession(gateway *wire.Gateway, target route.Target, hello kv.Hello) (*wire.Connection, error) {
	format, err := codec.ParseFormat(target.Protocol)
	if err != nil {
		return nil, err
	}
	return gateway.OpenSession(format, target.Address, hello)
}

// exclusiveConnection is the only session of a connection to a gateway.
type exclusiveConnection struct {
	socketConnection
	gateway *wire.Gateway
}

func (c *exclusiveConnection) Close() {
	c.socketConnection.Close()
	c.gateway.Close()
}

// newExclusiveOpener returns the openFunc of route.Action.HasOwnConnection.
func (g *gatewayConnection) newExclusiveOpener(config *Config) openFunc {
	return func(ctx context.Context, target route.Target, hello kv.Hello, onConnect func()) (connection, error) {
		var conn net.Conn
		gateway, err := wire.DialGateway(ctx, g.address, config.newGatewayDialer(func(accepted net.Conn) {
			conn = accepted
			onConnect()
		}), func() {})
		if err != nil {
			return nil, err
		}
		opened, err := openGatewaySession(gateway, target, hello)
		if err != nil {
			gateway.Close()
			return nil, err
		}
		return &exclusiveConnection{socketConnection{Connection: *opened, conn: conn}, gateway}, nil
	}
}
