package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	dialInterval = 100 * time.Millisecond
	// The timeout of a dial doubles each time that it passes, so that a link with a long round trip still connects.
	minDialTimeout, maxDialTimeout = time.Second, 4 * time.Second
	// Twice the delay that a node announces adds to Config.IdleTimeout, up to maxIdleTimeMargin.
	defaultIdleTimeout, maxIdleTimeMargin = 350 * time.Millisecond, 1600 * time.Millisecond
	// probeInterval separates a node's answer from the next question whether it is serving.
	probeInterval = 250 * time.Millisecond
)

// node keeps a link to one node of the topology.
type node struct {
	proxy   *Proxy
	cluster kv.ClusterName
	target  mux.Target
	cancel  context.CancelFunc
	current atomic.Pointer[dialResult]
	// wasTried is true from the first failure, or the node's first Notice.
	wasTried atomic.Bool
}

// dialResult has either a link or an error.
type dialResult struct {
	link *link
	err  *kv.Error
}

func startNode(p *Proxy, cluster kv.ClusterName, target mux.Target) *node {
	ctx, cancel := context.WithCancel(p.ctx)
	n := &node{proxy: p, cluster: cluster, target: target, cancel: cancel}
	n.current.Store(&dialResult{
		err: kv.NewError(kv.CodeUnavailable, "the gateway has not yet reached %s", target.Address),
	})
	p.tasks.Go(func() { n.maintainLink(ctx) })
	return n
}

func (n *node) getLink() (*link, error) {
	current := n.current.Load()
	if current.err != nil {
		return nil, current.err
	}
	return current.link, nil
}

func (n *node) maintainLink(ctx context.Context) {
	for dialTimeout := minDialTimeout; ctx.Err() == nil; wakeup.Sleep(ctx, dialInterval) {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		connection, err := wire.DialMultiplexer(dialContext, n.target.Format, n.target.Address, n.proxy.config.Dial)
		if dialContext.Err() != nil {
			dialTimeout = min(2*dialTimeout, maxDialTimeout)
		}
		cancel()
		if err == nil {
			dialTimeout = minDialTimeout
			err = n.serveLink(ctx, connection)
		}
		cause := kv.ConvertError(err)
		refusal := kv.NewError(cause.Code, "the gateway carries no sessions to %s: %v", n.target.Address, cause)
		n.current.Store(&dialResult{err: refusal})
		n.wasTried.Store(true)
	}
}

// serveLink returns why connection has ended.
func (n *node) serveLink(ctx context.Context, connection wire.Multiplexer) error {
	defer context.AfterFunc(ctx, connection.Close)()
	connection.SetIdleTimeout(n.proxy.config.IdleTimeout)
	connected := newLink(ctx, n.proxy, connection, n.target.Format)
	n.current.Store(&dialResult{link: connected})
	for {
		// A retired node ends the session, and keeps the connection.
		n.probeNode(ctx, connected)
		n.wasTried.Store(true)
		if wakeup.WaitForSignal(ctx, connection.Done(), probeInterval) != nil {
			connection.Close()
			return connection.Err()
		}
		if err := connection.Err(); err != nil {
			n.proxy.counters.lostNodeCount.Add(1)
			n.proxy.config.Logger.Warn("lost a node, and ended its sessions", "address", n.target.Address, "error", err)
			return err
		}
	}
}

// probeNode keeps the times in connected current, until its own session has ended.
func (n *node) probeNode(ctx context.Context, connected *link) {
	session, err := connected.connection.OpenSession(kv.Hello{IsMonitor: true}, version.Current)
	if err != nil {
		return
	}
	defer session.Close()
	// The first update answers the opening. A store that hangs before it is probed too.
	connected.probedAt.Store(new(time.Now()))
	timer := time.AfterFunc(probeInterval, func() {
		connected.probedAt.Store(new(time.Now()))
		// An error also ends Receive.
		_ = session.Send(&kv.SessionMessage{RequestProgress: true, Slowness: time.Duration(n.proxy.slowness.Load())})
	})
	defer timer.Stop()
	for isServing := false; ; {
		update, err := session.Receive(ctx)
		if err != nil {
			connected.probedAt.Store(nil)
			connected.roundTrip.Store(0)
			return
		}
		if probedAt := connected.probedAt.Swap(nil); probedAt != nil {
			connected.roundTrip.Store(int64(time.Since(*probedAt)))
			timer.Reset(probeInterval)
		}
		if update.Notice != nil {
			isServing = update.Notice.Serving
		}
		if isServing {
			connected.servedAt.Store(new(time.Now()))
		}
		if update.Flow != nil {
			connected.medianSlowness.Store(int64(update.Flow.GatewaySlowness))
			connected.connection.SetIdleTimeout(n.proxy.config.IdleTimeout + min(2*update.Flow.Delay,
				maxIdleTimeMargin))
		}
		n.wasTried.Store(true)
	}
}
