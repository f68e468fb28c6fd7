package client

import (
	"context"
	"fmt"
	"log/slog"
	"net"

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

// Config is a client's static configuration. It stays valid through a whole migration.
type Config struct {
	// Clusters lists one cluster, or the source and the target of a migration, in any order.
	Clusters []Cluster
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
	// Logger gets an error when the client refuses a cluster that holds another keyspace. The default is slog.Default().
	Logger *slog.Logger
	// IsForwarder is set only by a node that forwards its clients to the gateways.
	IsForwarder bool
}

func (c *Config) validate() error {
	if len(c.Clusters) < 1 || len(c.Clusters) > maxClusterCount {
		return fmt.Errorf("client configuration has %d clusters; 1 or 2 are required", len(c.Clusters))
	}
	for i, cluster := range c.Clusters {
		if len(cluster.Endpoints) == 0 {
			return fmt.Errorf("cluster %d of the client configuration has no endpoints", i)
		}
		for _, endpoint := range cluster.Endpoints {
			if _, _, err := net.SplitHostPort(endpoint); err != nil {
				return fmt.Errorf("endpoint %q is not host:port: %w", endpoint, err)
			}
		}
	}
	return kv.ValidateGroupName(c.Group)
}
