package plan_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const planWithGateways = `orchestrators: [10.0.0.1:7000]
sites:
  - name: east
    source: {name: old, version: v1, endpoints: [10.0.1.1:2379]}
    target: {name: new, version: v2, endpoints: [10.0.2.1:2379]}
    bridges:
      - {name: bridge-1, source_relay: 10.0.3.1:7100, target_relay: 10.0.3.1:7101, gateway: 10.0.3.1:2379}
    gateways:
      - {name: gateway-1, address: 10.0.4.1:2379}
    etcd_groups:
      - {group: batch, networks: [10.8.0.0/16]}
      - {group: kubernetes, identities: [apiserver], networks: [10.8.1.0/24, "fd00::/64"]}
    groups: [kubernetes, billing]
`

func parseGatewaySite(t *testing.T) plan.Site {
	parsed, err := plan.Parse([]byte(planWithGateways))
	testsupport.RequireNoError(t, err)
	return parsed.Sites[0]
}

func TestSiteListsGatewaysAndTheirGroups(t *testing.T) {
	site := parseGatewaySite(t)
	for _, lists := range [][2][]string{
		{site.ListGateways(), {"10.0.4.1:2379", "10.0.3.1:2379"}},
		{site.ListDedicatedGateways(), {"10.0.4.1:2379"}},
		{site.ListGroups(), {"kubernetes", "billing", "batch", kv.GatewayGroup}},
	} {
		if !slices.Equal(lists[0], lists[1]) {
			t.Errorf("got %q, expected %q", lists[0], lists[1])
		}
	}
}

func TestFindEtcdGroupPrefersIdentityAndThenLongestPrefix(t *testing.T) {
	site := parseGatewaySite(t)
	for _, test := range []struct{ identity, address, expected string }{
		{"apiserver", "10.8.2.1", "kubernetes"},
		{"other", "10.8.2.1", "batch"},
		{"", "10.8.1.1", "kubernetes"},
		{"", "::ffff:10.8.1.1", "kubernetes"},
		{"", "fd00::1%eth0", "kubernetes"},
		{"", "10.9.0.1", kv.GatewayGroup},
	} {
		if group := kv.FindEtcdGroup(site.EtcdGroups, test.identity,
			netip.MustParseAddr(test.address)); group != test.expected {
			t.Errorf("group of %q at %s = %q, expected %q", test.identity, test.address, group, test.expected)
		}
	}
}

func TestInvalidGatewayFieldsNameTheirLine(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"name: gateway-1", "name: bridge-1", `line 9: sites.0.gateways.0.name: the name "bridge-1" is used twice`},
		{"10.0.4.1:2379", "10.0.1.1:2379",
			"line 9: sites.0.gateways.0.address: the address 10.0.1.1:2379 is also used"},
		{"10.8.0.0/16", "10.8.0.1", "line 11: sites.0.etcd_groups.0.networks.0: expected a prefix"},
		{"10.8.0.0/16", "10.8.1.7/24",
			"line 12: sites.0.etcd_groups.1.networks.0: the network 10.8.1.0/24 is used twice"},
		{", networks: [10.8.0.0/16]", "", "line 11: sites.0.etcd_groups.0: expected identities, networks or both"},
		{"group: batch", "group: all", "line 11: sites.0.etcd_groups.0.group"},
		{"networks: [10.8.0.0/16]", "identities: [apiserver]", `identities.0: the name "apiserver" is used twice`},
	} {
		_, err := plan.Parse([]byte(strings.Replace(planWithGateways, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q the error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}
