// Package plan reads, validates and writes the plan file, which describes the
// sites of a migration and the limits that it runs under.
package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
)

// FormatVersion is the version of the plan file format.
const FormatVersion = 1

// AllGroups names every group in a command.
const AllGroups = kv.AllGroups

// Plan is a plan file.
type Plan struct {
	// Format is FormatVersion, or 0 if the file does not state it.
	Format int `yaml:"format,omitempty" json:"format,omitempty"`
	// Orchestrators holds the API address of each orchestrator replica.
	Orchestrators []string `yaml:"orchestrators,flow" json:"orchestrators"`
	// Certs is the certificate tree on this machine, or "" for plaintext. In a file it is relative to that file.
	Certs string `yaml:"certs,omitempty" json:"-"`
	// Sites is in migration order.
	Sites    []Site `yaml:"sites" json:"sites"`
	Settings `yaml:",inline" json:"settings"`
}

// Site is one keyspace and the two clusters that it moves between.
type Site struct {
	Name string `yaml:"name" json:"name"`
	// Keyspace, unless 0, is the only one that gateways and the kv commands use. It is no part of the running plan.
	Keyspace kv.KeyspaceID `yaml:"keyspace,omitempty" json:"-"`
	// Migration is the id that init has given to a migration from etcd. It is 0 for one that v0.3.0 has begun.
	Migration uint64 `yaml:"migration,omitempty" json:"migration,omitempty,string"`
	// Source, and Bridges with it, may be omitted after a retire.
	Source  Cluster  `yaml:"source,omitempty" json:"source,omitzero"`
	Target  Cluster  `yaml:"target" json:"target"`
	Bridges []Bridge `yaml:"bridges,omitempty" json:"bridges"`
	// Gateways lists the dedicated gateways.
	Gateways []Gateway `yaml:"gateways,omitempty" json:"gateways,omitempty"`
	// GatewayTLS is for the gateways' listeners in front of etcd clusters. With a CA they require client certificates.
	GatewayTLS TLSFiles `yaml:"gateway_tls,omitempty" json:"gateway_tls,omitzero"`
	// EtcdGroups assigns stock clients to groups. The others are in kv.GatewayGroup.
	EtcdGroups []EtcdGroup `yaml:"etcd_groups,omitempty" json:"etcd_groups,omitempty"`
	// Groups is in move order.
	Groups []string `yaml:"groups,flow" json:"groups"`
}

// Cluster is one cluster of a site. Endpoints lists every node.
type Cluster struct {
	Name      kv.ClusterName `yaml:"name" json:"name"`
	Version   codec.Format   `yaml:"version" json:"version"`
	Endpoints []string       `yaml:"endpoints,flow" json:"endpoints"`
	// Peers holds the peer address of each etcd member, in the order of Endpoints.
	Peers []string `yaml:"peers,flow,omitempty" json:"peers,omitempty"`
	// TLS and PeerTLS are for dialing the Endpoints and the Peers of an etcd cluster.
	TLS     TLSFiles `yaml:"tls,omitempty" json:"tls,omitzero"`
	PeerTLS TLSFiles `yaml:"peer_tls,omitempty" json:"peer_tls,omitzero"`
	// Identity is a directory with which a migration from etcd dials its v2 target. A plan of v0.3.0 names a gateway's
	// for all processes. Without it, each uses its own.
	Identity string `yaml:"identity,omitempty" json:"identity,omitempty"`
}

// Bridge holds the listen addresses of one bridge.
type Bridge struct {
	Name string `yaml:"name" json:"name"`
	// SourceRelay is dialed by source nodes, and TargetRelay by target nodes.
	SourceRelay string `yaml:"source_relay,omitempty" json:"source_relay"`
	TargetRelay string `yaml:"target_relay,omitempty" json:"target_relay"`
	Gateway     string `yaml:"gateway,omitempty" json:"gateway,omitempty"`
}

// GetSite returns the site named name. An empty name selects the only site.
func (p *Plan) GetSite(name string) (Site, error) {
	if name == "" && len(p.Sites) == 1 {
		return p.Sites[0], nil
	}
	names := make([]string, len(p.Sites))
	for index, site := range p.Sites {
		if site.Name == name {
			return site, nil
		}
		names[index] = site.Name
	}
	if name == "" {
		return Site{},
			fmt.Errorf("the plan has %d sites; select one with --site: %s", len(names), strings.Join(names, ", "))
	}
	return Site{}, fmt.Errorf("the plan has no site %q; its sites are: %s", name, strings.Join(names, ", "))
}

// HasSameClusters reports whether the processes of s and of other would accept the same clusters.
func (s Site) HasSameClusters(other Site) bool {
	return s.Source.Equal(other.Source) && s.Target.Equal(other.Target) && s.Migration == other.Migration
}

// HasSource is false if the plan has dropped the site's retired source.
func (s Site) HasSource() bool { return !s.Source.Equal(Cluster{}) }

// ListClusters returns the source, if any, and the target.
func (s Site) ListClusters() []Cluster {
	if !s.HasSource() {
		return []Cluster{s.Target}
	}
	return []Cluster{s.Source, s.Target}
}

// GetBridge returns the bridge named name.
func (s Site) GetBridge(name string) (Bridge, error) {
	index := slices.IndexFunc(s.Bridges, func(bridge Bridge) bool { return bridge.Name == name })
	if index < 0 {
		return Bridge{}, fmt.Errorf("site %s has no bridge %q", s.Name, name)
	}
	return s.Bridges[index], nil
}

// ListGroups returns the groups in move order: Groups, then the others of EtcdGroups, and then,
// if the site has a gateway and Groups does not list it, kv.GatewayGroup.
func (s Site) ListGroups() []string {
	if !s.GetCapabilities().ServesClients {
		return nil
	}
	groups := slices.Clip(s.Groups)
	for _, rule := range s.EtcdGroups {
		if !slices.Contains(groups, rule.Group) && rule.Group != kv.GatewayGroup {
			groups = append(groups, rule.Group)
		}
	}
	if len(s.ListGateways()) == 0 || slices.Contains(groups, kv.GatewayGroup) {
		return groups
	}
	return append(groups, kv.GatewayGroup)
}

// Equal reports whether c and other have the same name, version, addresses and TLS files.
func (c Cluster) Equal(other Cluster) bool {
	return c.Name == other.Name && c.Version == other.Version && slices.Equal(c.Endpoints, other.Endpoints) &&
		slices.Equal(c.Peers, other.Peers) && c.TLS == other.TLS && c.PeerTLS == other.PeerTLS &&
		c.Identity == other.Identity
}
