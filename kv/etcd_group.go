package kv

import (
	"net/netip"
	"slices"
)

// EtcdGroup assigns stock etcd clients to a group.
type EtcdGroup struct {
	Group string `field:"1" yaml:"group" json:"group"`
	// Identities holds the names of client certificates.
	Identities []string `field:"2" yaml:"identities,flow,omitempty" json:"identities,omitempty"`
	// Networks holds CIDR prefixes of client addresses.
	Networks []string `field:"3" yaml:"networks,flow,omitempty" json:"networks,omitempty"`
}

// FindEtcdGroup returns the group of a stock client: the one that lists identity, the name in its certificate,
// or else the one with the longest prefix that contains address, or else GatewayGroup.
func FindEtcdGroup(rules []EtcdGroup, identity string, address netip.Addr) string {
	group, longestBits := GatewayGroup, -1
	address = address.Unmap().WithZone("")
	for _, rule := range rules {
		if slices.Contains(rule.Identities, identity) {
			return rule.Group
		}
		for _, network := range rule.Networks {
			prefix, _ := netip.ParsePrefix(network) // An invalid prefix contains no address.
			if prefix.Contains(address) && prefix.Bits() > longestBits {
				group, longestBits = rule.Group, prefix.Bits()
			}
		}
	}
	return group
}

// HasEtcdGroup reports whether one of rules names group.
func HasEtcdGroup(rules []EtcdGroup, group string) bool {
	return slices.ContainsFunc(rules, func(rule EtcdGroup) bool { return rule.Group == group })
}

// AreEtcdGroupsEqual reports whether a and b hold the same rules.
func AreEtcdGroupsEqual(a, b []EtcdGroup) bool {
	return slices.EqualFunc(a, b, func(a, b EtcdGroup) bool {
		return a.Group == b.Group && slices.Equal(a.Identities, b.Identities) && slices.Equal(a.Networks, b.Networks)
	})
}
