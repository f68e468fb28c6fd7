package etcd

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
)

// Connections is one process's access to the two real clusters of a plan's site.
type Connections struct {
	Site
	// Clients is indexed by protocol.Side, as are the other arrays.
	Clients     [2]*Client
	siteName    string
	planned     [2]plan.Cluster
	httpClients [2]httpClient
	dial        network.DialFunc
}

// OpenSite does not connect yet. dial must add no TLS, because the plan's tls is added here.
func OpenSite(site plan.Site, dial network.DialFunc) (*Connections, error) {
	c := &Connections{Site: Site{Clock: SystemClock{}, Migration: protocol.MigrationID(site.Migration)},
		siteName: site.Name, planned: [2]plan.Cluster{site.Source, site.Target}, dial: dial}
	for side, planned := range c.planned {
		credentials, err := newCredentials(planned.TLS)
		if planned.Version == codec.V2 {
			c.Clients[side], err = newV2Client(site.Name, planned, dial)
		} else if err == nil {
			c.Clients[side], err = NewClient(planned.Endpoints, credentials, withMemberDialer(dial))
		}
		if err != nil {
			c.Close()
			return nil, fmt.Errorf("cluster %s: %w", planned.Name, err)
		}
		c.Clusters[side], c.httpClients[side] = c.Clients[side], newHTTPClient(planned.TLS, dial)
		c.Clients[side].peers, c.Clients[side].httpClient = planned.Peers, c.httpClients[side]
		c.Clients[side].peerClient = newHTTPClient(planned.PeerTLS, dial)
	}
	return c, nil
}

// Close ends all connections.
func (c *Connections) Close() {
	for side, client := range c.Clients {
		if client != nil {
			c.httpClients[side].CloseIdleConnections()
			client.peerClient.CloseIdleConnections()
			client.Close()
		}
	}
}
