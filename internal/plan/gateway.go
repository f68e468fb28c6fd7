package plan

import (
	"net/netip"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// Gateway is a server for clients in front of both clusters.
type Gateway struct {
	Name string `yaml:"name" json:"name"`
	// Address is the host:port that clients dial.
	Address string `yaml:"address" json:"address"`
}

// EtcdGroup assigns stock etcd clients to a group.
type EtcdGroup = kv.EtcdGroup

// ListAllGateways returns the dedicated gateways, and then those that run in bridges.
func (s Site) ListAllGateways() []Gateway {
	gateways := slices.Clone(s.Gateways)
	for _, bridge := range s.Bridges {
		if bridge.Gateway != "" {
			gateways = append(gateways, Gateway{Name: bridge.Name, Address: bridge.Gateway})
		}
	}
	return gateways
}

// ListGateways returns the addresses of ListAllGateways.
func (s Site) ListGateways() []string { return listAddresses(s.ListAllGateways()) }

// ListDedicatedGateways returns the addresses of Gateways, which also carry library sessions.
func (s Site) ListDedicatedGateways() []string { return listAddresses(s.Gateways) }

func listAddresses(gateways []Gateway) []string {
	addresses := make([]string, len(gateways))
	for index, gateway := range gateways {
		addresses[index] = gateway.Address
	}
	return addresses
}

// checkGateways adds to names, which has those of the bridges, because etcd's member list shows both kinds.
func (v *validator) checkGateways(path fieldPath, gateways []Gateway, names map[string]bool) {
	for index, gateway := range gateways {
		v.checkName(path.appendIndex(index).appendKey("name"), gateway.Name, names)
		v.checkAddress(path.appendIndex(index).appendKey("address"), gateway.Address)
	}
}

func (v *validator) checkEtcdGroups(path fieldPath, site Site) {
	v.require(len(site.EtcdGroups) == 0 || len(site.ListGateways()) > 0, path,
		"only gateways assign groups, and the site has none")
	groups, identities, networks := map[string]bool{}, map[string]bool{}, map[netip.Prefix]bool{}
	for index, rule := range site.EtcdGroups {
		rulePath := path.appendIndex(index)
		v.checkGroupName(rulePath.appendKey("group"), rule.Group, groups)
		v.require(len(rule.Identities)+len(rule.Networks) > 0, rulePath, "expected identities, networks or both")
		for index, identity := range rule.Identities {
			v.checkName(rulePath.appendKey("identities").appendIndex(index), identity, identities)
		}
		for index, network := range rule.Networks {
			networkPath := rulePath.appendKey("networks").appendIndex(index)
			prefix, err := netip.ParsePrefix(network)
			v.require(err == nil && !prefix.Addr().Is4In6(), networkPath,
				"expected a prefix such as 10.1.0.0/16, got %q", network)
			v.require(!networks[prefix.Masked()], networkPath, "the network %s is used twice", prefix.Masked())
			networks[prefix.Masked()] = true
		}
	}
}
