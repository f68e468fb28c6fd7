package workload

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/test/testsupport"
)

func parseOverloadScenario(t *testing.T, isOverload bool) *scenario.Scenario {
	t.Helper()
	load, err := scenario.Parse(fmt.Appendf(nil, `
keyspaces: {state: {key_count: 100}}
groups:
  web: &group {client_count: 5000, operations: [{type: put, keyspace: state, rate_per_s: 1000}]}
  greedy: {<<: *group, client_count: 100}
  batch: *group
steps:
  - action: wait
    duration_s: 1
    events: [{action: burst, target: greedy, rate_multiplier: 100, overload: %v, duration_s: 1}]`, isOverload))
	testsupport.RequireNoError(t, err)
	return load
}

func TestAGroupWithAnOverloadSharesNoGenerator(t *testing.T) {
	plain, overloaded := parseOverloadScenario(t, false), parseOverloadScenario(t, true)
	for name, test := range map[string]struct {
		shares         []Share
		expectedCounts map[string]int
	}{
		"local without overload":  {PlanShares(plain, 32), map[string]int{"web greedy batch": 8}},
		"remote without overload": {DivideShares(plain, 2), map[string]int{"web greedy batch": 2}},
		"local on 2 cores":        {PlanShares(overloaded, 2), map[string]int{"web batch": 3, "greedy": 1}},
		"local on 32 cores":       {PlanShares(overloaded, 32), map[string]int{"web batch": 4, "greedy": 4}},
		"fewest remote": {
			DivideShares(overloaded, GetMinShardCount(overloaded)), map[string]int{"web batch": 1, "greedy": 1},
		},
		"enough remote": {DivideShares(overloaded, 4), map[string]int{"web batch": 3, "greedy": 1}},
		"spare remote":  {DivideShares(overloaded, 9), map[string]int{"web batch": 3, "greedy": 6}},
	} {
		counts, clients, slotCount := map[string]int{}, map[string]bool{}, 0
		for index, share := range test.shares {
			counts[strings.Join(share.Groups, " ")]++
			shard, err := newShard(t.Context(),
				ShardConfig{Scenario: overloaded, Index: index, Count: len(test.shares), Share: share}, t.TempDir())
			testsupport.RequireNoError(t, err)
			for _, slot := range shard.slots {
				clients[fmt.Sprint(slot.group.name, slot.index)] = true
				if !strings.Contains(strings.Join(share.Groups, " "), slot.group.name) {
					t.Fatalf("%s: the shard of %v runs a client of %s", name, share.Groups, slot.group.name)
				}
			}
			slotCount += len(shard.slots)
			testsupport.RequireNoError(t, shard.close())
		}
		if !maps.Equal(counts, test.expectedCounts) || len(clients) != 10_100 || slotCount != 10_100 {
			t.Errorf("%s: shards %v run %d clients in %d slots, expected %v and 10100 of each", name, counts,
				len(clients), slotCount, test.expectedCounts)
		}
	}
}

func TestGeneratorCountsOfTheLargeLoads(t *testing.T) {
	for _, test := range []struct {
		name          string
		scale         float64
		expectedCount int
	}{{"zorvanne-short", 1, 10}, {"wide", 1, 25}, {"heavy", 5, 12}} {
		load, err := scenario.Load("../../../scenarios/" + test.name + ".yaml")
		testsupport.RequireNoError(t, err)
		load, err = load.Scale(test.scale)
		testsupport.RequireNoError(t, err)
		if count := len(PlanShares(load, 32)); count != test.expectedCount {
			t.Errorf("%s at scale %v gets %d generators, expected %d", test.name, test.scale, count, test.expectedCount)
		}
	}
}
