package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
)

const maxClusterCount = 2

// Cluster lists the nodes of one cluster.
type Cluster struct {
	// Protocol is "v1" or "v2".
	Protocol string
	// Endpoints are the nodes' client addresses, as host:port.
	Endpoints []string
	// Name is optional. With Credentials, the nodes' certificates must then name this cluster.
	Name kv.ClusterName
}

// Config says how a client first reaches its site. It learns of later gateways and clusters from the site's servers.
type Config struct {
	// Gateways lists any of the site's dedicated gateways, as host:port.
	Gateways []string
	// Clusters lists one cluster, or the source and the target of a migration, in any order.
	// With Gateways it is optional, and lets the client start while none of those answers.
	Clusters []Cluster
	// Direct makes the client connect only to nodes, even if the site has gateways. It excludes Gateways.
	Direct bool
	// DisableDiscovery makes the client dial no addresses but those of Clusters. It excludes Gateways.
	DisableDiscovery bool
	// Keyspace is the id that "cutover init" and "cutover status" print. The client uses no cluster that holds another.
	// With 0 it adopts the first that it sees, which may be that of a cluster that was erased and initialized again.
	Keyspace kv.KeyspaceID
	// Group names the client group, which is the unit that a migration moves. It is UTF-8 text of
	// at most kv.MaxGroupNameBytes, other than kv.AllGroups. Empty means kv.DefaultGroup.
	Group string
	// Credentials turns on mutual TLS; see LoadCredentials. Nil means plaintext.
	Credentials *Credentials
	// Dial opens a connection, under any TLS. The default dials TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TraceRenewal, if set, is called before each renewal of each lease is sent. The function
	// that it returns, unless nil, is called once with the result. Both may run
	// concurrently with other calls, and must not block.
	TraceRenewal func(lease kv.LeaseID) func(Renewal)
	// Logger gets an error when the client refuses a cluster that holds another keyspace. The default is
	// slog.Default().
	Logger *slog.Logger
	// IsForwarder is set only by a node that forwards its clients to the gateways.
	IsForwarder bool
	// IsPool is set only by a gateway or a node, for a client that carries its stock etcd clients.
	IsPool bool
	// GetTopology is set only by a gateway, which may know of clusters that no session of its pool has named.
	// It returns nil if there is no topology, and must not block.
	GetTopology func() *kv.Topology
}

func (c *Config) validate() error {
	if len(c.Clusters)+len(c.Gateways) == 0 || len(c.Clusters) > maxClusterCount {
		return fmt.Errorf("client configuration has %d clusters; 1 or 2 are required, or none with Gateways",
			len(c.Clusters))
	}
	if (c.Direct || c.DisableDiscovery) && len(c.Gateways) > 0 {
		return errors.New("client configuration has Gateways, which Direct and DisableDiscovery exclude")
	}
	if err := validateAddresses("gateway", c.Gateways); err != nil {
		return err
	}
	for i, cluster := range c.Clusters {
		if len(cluster.Endpoints) == 0 {
			return fmt.Errorf("cluster %d of the client configuration has no endpoints", i)
		}
		if _, err := codec.ParseFormat(cluster.Protocol); err != nil {
			return fmt.Errorf("protocol of cluster %d: %w", i, err)
		}
		if err := validateAddresses("endpoint", cluster.Endpoints); err != nil {
			return err
		}
	}
	return kv.ValidateGroupName(c.Group)
}

func validateAddresses(role string, addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("%s %q is not host:port: %w", role, address, err)
		}
	}
	return nil
}

func (c *Config) followsTopology() bool { return !c.DisableDiscovery && !c.IsForwarder }

func (c *Config) newRouter() *route.Router {
	clusters, endpointCounts := make([]kv.ClusterTopology, len(c.Clusters)), make([]int, len(c.Clusters))
	for i, cluster := range c.Clusters {
		clusters[i], endpointCounts[i] = kv.ClusterTopology{Name: cluster.Name, Protocol: cluster.Protocol},
			len(cluster.Endpoints)
		for _, address := range cluster.Endpoints {
			clusters[i].Nodes = append(clusters[i].Nodes, kv.Server{Address: address})
		}
	}
	router := route.New(endpointCounts, rand.Uint64())
	router.SetAddresses(clusters, c.Gateways, c.Direct)
	router.PinKeyspace(c.Keyspace)
	return router
}

// countEndpoints counts the addresses of Gateways and Clusters.
func (c *Config) countEndpoints() int {
	endpointCount := len(c.Gateways)
	for _, cluster := range c.Clusters {
		endpointCount += len(cluster.Endpoints)
	}
	return endpointCount
}
