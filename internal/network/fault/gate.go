package fault

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// DialFunc connects to a host:port address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// Gate partitions or delays the connections that it wraps. The zero value has no
// fault. A Gate is safe for concurrent use and must not be copied.
type Gate struct {
	mutex sync.Mutex
	// state is nil while no fault is active.
	state atomic.Pointer[gateState]
}

// gateState is an immutable description of the active faults.
type gateState struct {
	blocked bool
	delay   time.Duration
	// replaced is closed when the gate takes another state.
	replaced chan struct{}
}

// SetBlocked starts or heals a partition. During one, nothing is delivered in either
// direction, not even a close: reads, writes, accepts and dials hang. Deadlines,
// contexts and a local Close still end them.
func (g *Gate) SetBlocked(blocked bool) {
	g.updateState(func(state *gateState) { state.blocked = blocked })
}

// SetDelay adds delay to each direction, so a round trip grows by twice as much.
// Data that is already delayed keeps its delivery time.
func (g *Gate) SetDelay(delay time.Duration) {
	g.updateState(func(state *gateState) { state.delay = delay })
}

func (g *Gate) updateState(update func(*gateState)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	next := &gateState{replaced: make(chan struct{})}
	if previous := g.state.Load(); previous != nil {
		next.blocked, next.delay = previous.blocked, previous.delay
		defer close(previous.replaced)
	}
	update(next)
	if !next.blocked && next.delay <= 0 {
		next = nil
	}
	g.state.Store(next)
}

func (g *Gate) getDelay() time.Duration {
	if state := g.state.Load(); state != nil {
		return state.delay
	}
	return 0
}

// getBlockedSignal returns nil outside a partition, and otherwise a channel that is closed when the state changes.
func (g *Gate) getBlockedSignal() <-chan struct{} {
	if state := g.state.Load(); state != nil && state.blocked {
		return state.replaced
	}
	return nil
}

// waitUntilHealed returns true once there is no partition, or false if cancel is closed first.
func (g *Gate) waitUntilHealed(cancel <-chan struct{}) bool {
	for signal := g.getBlockedSignal(); signal != nil; signal = g.getBlockedSignal() {
		select {
		case <-signal:
		case <-cancel:
			return false
		}
	}
	return true
}

// WrapDialer returns a dialer whose connections, and their handshakes, pass through g.
func (g *Gate) WrapDialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if delay := g.getDelay(); delay > 0 {
			select {
			case <-time.After(2 * delay):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if !g.waitUntilHealed(ctx.Done()) {
			return nil, ctx.Err()
		}
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return g.Wrap(conn), nil
	}
}

// WrapListener returns a listener whose connections pass through g. During a
// partition the kernel still completes handshakes, but Accept does not return.
func (g *Gate) WrapListener(listener net.Listener) net.Listener {
	return &gatedListener{Listener: listener, gate: g, closed: make(chan struct{})}
}

type gatedListener struct {
	net.Listener
	gate      *Gate
	closeOnce sync.Once
	closed    chan struct{}
}

func (l *gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn = l.gate.Wrap(conn)
	if !l.gate.waitUntilHealed(l.closed) {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *gatedListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
