// Package proxy carries the sessions of library clients to the nodes, over one multiplexed connection to each.
// It relays their messages undecoded, so request ids, cursors, credits and fences stay between client and node.
// journal/gateway-relay.md has the alternatives.
//
// The locks are taken in this order: Proxy, client, link, a mux.Outbox, the memory budget.
package proxy

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/mux/muxserver"
	"github.com/zorvanne/cutover/kv"
)

var errShuttingDown = kv.NewError(kv.CodeUnavailable, "the gateway is shutting down")

// Config describes a Proxy.
type Config struct {
	// Topology applies until SetTopology.
	Topology kv.Topology
	// Dial connects to the nodes. It is network.DialTCP if nil.
	Dial network.DialFunc
	// IdleTimeout is how long a node that announces no delay may send nothing after a ping. 0 means 350 ms.
	IdleTimeout time.Duration
	// Logger, which may be nil, gets each loss of a node.
	Logger *slog.Logger
}

// Proxy implements muxserver.Proxy. It is safe for concurrent use.
type Proxy struct {
	config Config
	// ctx ends with Close. tasks has the goroutines that end then.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	heartbeats muxserver.Heartbeats
	counters   counters
	// slowness is the latest admission.NodeLoad.Slowness.
	slowness atomic.Int64
	// state and nodes are replaced with the mutex held, and never modified.
	state atomic.Pointer[mux.GatewayState]
	nodes atomic.Pointer[map[mux.Target]*node]

	mutex sync.Mutex
	// A connection is in clients, or else in standbys until it is activated or evicted.
	clients, standbys map[*client]struct{}
	isDraining        bool
	linkFailedAt      time.Time
}

// Start returns a Proxy once it has tried each node, or after 1 s. The caller must call Close.
func Start(config Config) *Proxy {
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	p := &Proxy{config: config, clients: map[*client]struct{}{}, standbys: map[*client]struct{}{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.state.Store(&mux.GatewayState{HeartbeatInterval: kv.ActiveHeartbeatInterval})
	p.nodes.Store(&map[mux.Target]*node{})
	p.SetTopology(config.Topology)
	p.waitForFirstAttempts()
	p.tasks.Go(p.runChecks)
	return p
}

// Close ends the connections to the nodes. The server of the clients' connections must have returned.
func (p *Proxy) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.tasks.Wait()
	p.heartbeats.Close()
}

// SetTopology replaces the nodes to which sessions may go, and ends those on any other. The clients
// get topology with their next message. It must not be modified afterwards.
func (p *Proxy) SetTopology(topology kv.Topology) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := *p.state.Load()
	isUnchanged := state.Topology != nil && state.Topology.Version == topology.Version &&
		state.Topology.HasSameServers(&topology)
	if isUnchanged || p.ctx.Err() != nil {
		return
	}
	previous, next := *p.nodes.Load(), map[mux.Target]*node{}
	for _, cluster := range topology.Clusters {
		format, err := codec.ParseFormat(cluster.Protocol)
		if err != nil {
			p.config.Logger.Warn("cannot carry sessions to a cluster", "cluster", cluster.Name, "error", err)
			continue
		}
		for _, server := range cluster.Nodes {
			target := mux.Target{Address: server.Address, Format: format}
			next[target] = cmp.Or(next[target], previous[target])
			if next[target] == nil {
				next[target] = startNode(p, cluster.Name, target)
			}
		}
	}
	state.Topology = &topology
	p.nodes.Store(&next)
	p.state.Store(&state)
	for target, dropped := range previous {
		if next[target] == nil {
			dropped.cancel()
		}
	}
}

// findLink returns the connection to target, or the cause for which there is none.
func (p *Proxy) findLink(target mux.Target) (*link, error) {
	nodes := *p.nodes.Load()
	if found := nodes[target]; found != nil {
		return found.getLink()
	}
	for known := range nodes {
		if known.Address == target.Address {
			return nil, kv.NewError(kv.CodeIncompatible, "the node at %s speaks protocol %s; the session asks for %s",
				known.Address, known.Format, target.Format)
		}
	}
	return nil, kv.NewError(kv.CodeUnavailable, "the gateway's topology has no node at %.256q", target.Address)
}

// OpenClient implements muxserver.Proxy.
func (p *Proxy) OpenClient(connection muxserver.ProxyConnection) (muxserver.ProxyClient, *mux.GatewayState, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDraining {
		return nil, nil, errShuttingDown
	}
	opened := newClient(p, connection)
	if connection.IsStandby {
		p.standbys[opened] = struct{}{}
	} else {
		p.clients[opened] = struct{}{}
	}
	return opened, opened.sentState.Load(), nil
}

func (p *Proxy) removeClient(closed *client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.clients, closed)
	delete(p.standbys, closed)
}

func (p *Proxy) listClients() []*client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.AppendSeq(make([]*client, 0, len(p.clients)), maps.Keys(p.clients))
}

func (p *Proxy) countClients() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int64(len(p.clients))
}
