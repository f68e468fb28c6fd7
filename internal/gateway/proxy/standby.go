package proxy

import (
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/network"
)

// activate precedes the first session of a standby connection.
func (c *client) activate() {
	network.SetReplaceable(c.connection.Peer.Conn, false)
	p := c.proxy
	p.mutex.Lock()
	if _, isStandby := p.standbys[c]; isStandby {
		delete(p.standbys, c)
		p.clients[c] = struct{}{}
	}
	p.mutex.Unlock()
	c.isStandby.Store(false)
}

// EvictStandby implements muxserver.Proxy.
func (p *Proxy) EvictStandby() {
	var evicted *client
	p.mutex.Lock()
	for evicted = range p.standbys {
		delete(p.standbys, evicted)
		break
	}
	p.mutex.Unlock()
	if evicted != nil {
		evicted.connection.Close()
	}
}

// evictStandbys closes all standby connections.
func (p *Proxy) evictStandbys() {
	p.mutex.Lock()
	evicted := slices.Collect(maps.Keys(p.standbys))
	clear(p.standbys)
	p.mutex.Unlock()
	for _, c := range evicted {
		c.connection.Close()
	}
}

// CountStandbys implements muxserver.Proxy.
func (p *Proxy) CountStandbys() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int64(len(p.standbys))
}
