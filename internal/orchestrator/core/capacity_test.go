package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// newCapacityState returns a site with three servers of each role, each with that role's capacity.
func newCapacityState(capacities [3]replication.Capacity) *observedSite {
	site := plan.Site{Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}
	site.Source.Version, site.Target.Version = codec.V1, codec.V1
	var observation Observation
	for index := range 3 {
		name := fmt.Sprint("gateway-", index)
		site.Gateways = append(site.Gateways, plan.Gateway{Name: name, Address: name})
		for role, cluster := range []plan.Cluster{site.Source, site.Target, {}} {
			observation[role] = append(observation[role], NodeView{Address: name, Status: &replication.Status{
				Cluster: cluster.Name, Version: "v1", Node: name, Serving: true, Capacity: capacities[role],
			}})
		}
	}
	return newObservedSite(site, plan.Settings{}.ApplyDefaults(), Record{}, observation)
}

func TestCapacityMustSurviveOneFailure(t *testing.T) {
	newCapacity := func(connectionCount, millicores int64) replication.Capacity {
		return replication.Capacity{
			ConnectionCount: connectionCount, MaxConnectionCount: 900, Millicores: millicores, MaxMillicores: 4000,
		}
	}
	idle, full := newCapacity(0, 0), newCapacity(600, 1600)
	small := replication.Capacity{MaxConnectionCount: 500, MaxMillicores: 4000}
	for _, test := range []struct {
		capacities [3]replication.Capacity
		expected   string
	}{
		{[3]replication.Capacity{full, idle, full}, ""},
		{[3]replication.Capacity{{}, idle, idle}, ""},
		{[3]replication.Capacity{full, small, idle},
			"cluster new, with one server down, can hold 1000 of the 1800 client"},
		{[3]replication.Capacity{idle, idle, newCapacity(601, 0)},
			"the gateways, with one server down, can hold 1800 of the 1803"},
		{[3]replication.Capacity{idle, idle, newCapacity(0, 1700)},
			"the gateways, with one server down, would use 5.1 of 8.0 cores"},
	} {
		shortages := newCapacityState(test.capacities).listCapacityShortages()
		if test.expected == "" && len(shortages) > 0 ||
			test.expected != "" && (len(shortages) != 1 || !strings.HasPrefix(shortages[0], test.expected)) {
			t.Errorf("shortages = %q, expected %q", shortages, test.expected)
		}
	}
}

func TestGatewayOfAnotherKeyspaceIsNamed(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	observed := newObservedSite(s.Site, plan.Settings{}.ApplyDefaults(), Record{}, s.views)
	keyspace := observed.getKeyspace()
	for index, servedKeyspace := range []kv.KeyspaceID{keyspace, keyspace + 1} {
		name := fmt.Sprint("gateway-", index)
		observed.site.Gateways = append(observed.site.Gateways, plan.Gateway{Name: name, Address: name})
		observed.gateways = append(observed.gateways, NodeView{Address: name, Status: &replication.Status{
			Node: name, Serving: true, Site: &replication.Control{Link: replication.Link{Keyspace: servedKeyspace}},
		}})
	}
	expected := fmt.Sprintf("1 of 2 gateways serve no client: gateway-1 serves keyspace %d, not %d", keyspace+1,
		keyspace)
	if failed := observed.checkGateways(); failed == nil || failed.reason != expected {
		t.Errorf("refusal = %v, expected %q", failed, expected)
	}
}

func TestGatewaysThatServeNoClientAreNamed(t *testing.T) {
	observed := newCapacityState([3]replication.Capacity{})
	if failed := observed.checkGateways(); failed != nil {
		t.Fatalf("healthy gateways are reported: %s", failed)
	}
	observed.gateways[0].Age, observed.gateways[1].Status.Serving = time.Second, false
	const expected = "2 of 3 gateways serve no client: gateway-0 does not answer, gateway-1 reaches no serving node"
	if failed := observed.checkGateways(); failed == nil || failed.reason != expected {
		t.Errorf("refusal = %v, expected %q", failed, expected)
	}
	observed.gateways[1].Age = time.Second
	if shortages := fmt.Sprint(observed.listCapacityShortages()); !strings.Contains(shortages,
		"only one gateway answers") {
		t.Errorf("shortages = %s, expected the single gateway", shortages)
	}
}
