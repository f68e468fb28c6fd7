package certs

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
)

// defaultName names the client, operator and monitor that every tree has.
const defaultName = "default"

// The identities that belong to no site.
var (
	Orchestrator    = security.Identity{Role: security.RoleOrchestrator}
	DefaultOperator = security.Identity{Role: security.RoleOperator, Name: defaultName}
	defaultMonitor  = security.Identity{Role: security.RoleMonitor, Name: defaultName}
	// AnyOperator and AnyMonitor are patterns.
	AnyOperator = security.Identity{Role: security.RoleOperator}
	AnyMonitor  = security.Identity{Role: security.RoleMonitor}
)

// GetDefaultClient returns the client identity that every site has.
func GetDefaultClient(site string) security.Identity {
	return security.Identity{Role: security.RoleClient, Site: site, Name: defaultName}
}

// GetNode returns the identity that the nodes of cluster share.
func GetNode(site string, cluster plan.Cluster) security.Identity {
	return security.Identity{Role: security.RoleNode, Site: site, Name: string(cluster.Name)}
}

// GetBridge returns the identity of a bridge.
func GetBridge(site, name string) security.Identity {
	return security.Identity{Role: security.RoleBridge, Site: site, Name: name}
}

// GetGateway returns the identity of a dedicated gateway.
func GetGateway(site, name string) security.Identity {
	return security.Identity{Role: security.RoleGateway, Site: site, Name: name}
}

// ListGatewayPatterns returns the patterns that match every gateway of site, dedicated or in a bridge.
func ListGatewayPatterns(site string) []security.Identity {
	return []security.Identity{GetGateway(site, ""), GetBridge(site, "")}
}

// ListRequests returns every certificate that migration needs.
func ListRequests(migration *plan.Plan) []Request {
	requests := []Request{
		{Identity: Orchestrator, Hosts: listHosts(migration.Orchestrators...)}, {Identity: DefaultOperator},
		{Identity: defaultMonitor},
	}
	for _, site := range migration.Sites {
		for _, cluster := range site.ListClusters() {
			requests = append(requests,
				Request{Identity: GetNode(site.Name, cluster), Hosts: listHosts(cluster.Endpoints...)})
		}
		for _, bridge := range site.Bridges {
			requests = append(requests, Request{
				Identity: GetBridge(site.Name, bridge.Name),
				Hosts:    listHosts(bridge.SourceRelay, bridge.TargetRelay, bridge.Gateway),
			})
		}
		for _, gateway := range site.Gateways {
			requests = append(requests,
				Request{Identity: GetGateway(site.Name, gateway.Name), Hosts: listHosts(gateway.Address)})
		}
		requests = append(requests, Request{Identity: GetDefaultClient(site.Name)})
	}
	return requests
}

func listHosts(addresses ...string) []string {
	var hosts []string
	for _, address := range addresses {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// IssuePlan issues every certificate that migration needs into the tree at root.
func IssuePlan(root string, migration *plan.Plan) error {
	authority, err := OpenAuthority(root)
	if err != nil {
		return err
	}
	for _, request := range ListRequests(migration) {
		if _, err := authority.Issue(request); err != nil {
			return err
		}
	}
	return nil
}

// Load returns the credentials of identity in the tree at root, or nil if root is "".
func Load(root string, identity security.Identity) (*security.Credentials, error) {
	return security.Load(GetDirectory(root, identity), identity)
}

// NewDialer returns a dialer of the orchestrators, nodes and gateways of migration. The server at
// each address must have the identity that the plan gives it.
func NewDialer(credentials *security.Credentials, dial network.DialFunc, migration *plan.Plan) network.DialFunc {
	if credentials == nil {
		return dial
	}
	dialers := map[string]network.DialFunc{}
	addServers := func(addresses []string, accepted ...security.Identity) {
		for _, address := range addresses {
			dialers[address] = credentials.WrapDialer(dial, accepted...)
		}
	}
	addServers(migration.Orchestrators, Orchestrator)
	for _, site := range migration.Sites {
		if site.IsEtcd() {
			// The caller adds the plan's tls.
			for _, address := range slices.Concat(site.Source.Endpoints, site.Source.Peers, site.Target.Endpoints,
				site.Target.Peers, site.ListGateways()) {
				dialers[address] = dial
			}
			if site.Target.Version == codec.V2 && site.Target.Identity == "" {
				addServers(site.Target.Endpoints, GetNode(site.Name, site.Target))
			}
			continue
		}
		addServers(site.Source.Endpoints, GetNode(site.Name, site.Source))
		addServers(site.Target.Endpoints, GetNode(site.Name, site.Target))
		addServers(site.ListGateways(), ListGatewayPatterns(site.Name)...)
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		if dialer := dialers[address]; dialer != nil {
			return dialer(ctx, address)
		}
		return nil, fmt.Errorf("%s is not a node, a gateway or an orchestrator of the plan", address)
	}
}

// NewSiteDialer is NewDialer for the nodes of one site.
func NewSiteDialer(credentials *security.Credentials, dial network.DialFunc, site plan.Site) network.DialFunc {
	return NewDialer(credentials, dial, &plan.Plan{Sites: []plan.Site{site}})
}

// NewDiscoveryDialer is NewSiteDialer for a gateway. At an address that the plan lacks, which a topology
// may have named, it accepts any node of the site.
func NewDiscoveryDialer(credentials *security.Credentials, dial network.DialFunc, site plan.Site) network.DialFunc {
	planned := slices.Concat(site.Source.Endpoints, site.Target.Endpoints, site.ListGateways())
	dialPlanned := NewSiteDialer(credentials, dial, site)
	dialDiscovered := credentials.WrapDialer(dial, security.Identity{Role: security.RoleNode, Site: site.Name})
	return func(ctx context.Context, address string) (net.Conn, error) {
		if slices.Contains(planned, address) {
			return dialPlanned(ctx, address)
		}
		return dialDiscovered(ctx, address)
	}
}
