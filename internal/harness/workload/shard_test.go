package workload

import (
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/scenario"
)

const testShardCount = 3

// createShards returns the shards of one site, without any client connected.
func createShards(t *testing.T) []*Shard {
	t.Helper()
	load, err := scenario.Parse([]byte(`
keyspaces: {state: {key_count: 100}}
groups:
  web:
    client_count: 100
    operations:
      - {type: put, keyspace: state, rate_per_s: 1000}
      - {type: lock, keyspace: state, rate_per_s: 50}
    watches:
      - {keyspace: state, scope: key, watch_count: 150}
      - {keyspace: state, scope: prefix, watch_count: 60}
    leases:
      - {keyspace: state, lease_count: 30, ttl_s: 10}
      - {keyspace: state, lease_count: 10, ttl_s: 30}
steps: [{action: wait, duration_s: 1}]`))
	if err != nil {
		t.Fatal(err)
	}
	var shards []*Shard
	for index, share := range DivideShares(load, testShardCount) {
		shard, err := newShard(t.Context(),
			ShardConfig{Scenario: load, Index: index, Count: testShardCount, Share: share}, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = shard.close() })
		shards = append(shards, shard)
	}
	return shards
}

func TestWatchesAndLeasesAreAssignedRoundRobin(t *testing.T) {
	seen := map[int]bool{}
	for _, shard := range createShards(t) {
		for _, slot := range shard.slots {
			seen[slot.index] = true
			expectedWatchCount, expectedTTL := 2, time.Duration(0)
			if slot.index < 10 {
				expectedWatchCount = 3
			}
			if slot.index < 30 {
				expectedTTL = 10 * time.Second
			} else if slot.index < 40 {
				expectedTTL = 30 * time.Second
			}
			var totalTTL time.Duration
			for _, lease := range slot.leases {
				totalTTL += lease.ttl
			}
			if len(slot.watches) != expectedWatchCount || totalTTL != expectedTTL {
				t.Errorf("client %d has %d watches and TTL %v, expected %d and %v", slot.index, len(slot.watches),
					totalTTL, expectedWatchCount, expectedTTL)
			}
		}
	}
	if len(seen) != 100 {
		t.Errorf("the shards have %d distinct clients, expected 100", len(seen))
	}
}

func TestEventsChangeRatesAndRunningClients(t *testing.T) {
	shards := createShards(t)
	expectState := func(expectedRate float64, expectedPausedCount int) {
		t.Helper()
		rate, pausedCount := 0.0, 0
		for _, shard := range shards {
			rate += shard.schedule.Load().totalRate
			for _, slot := range shard.slots {
				if slot.faults.getResumeSignal() != nil {
					pausedCount++
				}
			}
		}
		if math.Abs(rate-expectedRate) > 1e-6 || pausedCount != expectedPausedCount {
			t.Errorf("rate = %v with %d paused clients, expected %v with %d", rate, pausedCount, expectedRate,
				expectedPausedCount)
		}
	}
	apply := func(method func(*Shard, *GroupEvent), event *GroupEvent) {
		for _, shard := range shards {
			method(shard, event)
		}
	}
	burst := &GroupEvent{ID: 1, Action: scenario.EventBurst, Group: "web", Fraction: 1, RateMultiplier: 3}
	pauseSome := &GroupEvent{ID: 2, Action: scenario.EventPause, Group: "web", Fraction: 0.07}
	pauseAll := &GroupEvent{ID: 3, Action: scenario.EventPause, Group: "web", Fraction: 1}
	expectState(1050, 0)
	apply((*Shard).startEvent, burst)
	expectState(3150, 0)
	apply((*Shard).startEvent, pauseSome)
	expectState(3150, 7)
	apply((*Shard).startEvent, pauseAll)
	expectState(0, 100)
	apply((*Shard).endEvent, pauseAll)
	apply((*Shard).endEvent, burst)
	expectState(1050, 7)
	apply((*Shard).endEvent, pauseSome)
	expectState(1050, 0)
}

func TestServeRefusesACommandBeforeConfigure(t *testing.T) {
	commands, commandWriter := io.Pipe()
	replies, replyWriter := io.Pipe()
	served := make(chan error)
	go func() { served <- Serve(t.Context(), commands, replyWriter, t.TempDir(), nil) }()
	err := Controllers{NewController("generator-1", commandWriter, replies)}.StartLoad(t.Context())
	if err == nil || !strings.Contains(err.Error(), "must be the first command") {
		t.Errorf("StartLoad returned %v", err)
	}
	commandWriter.Close()
	if err := <-served; err != nil {
		t.Errorf("Serve returned %v at the end of its input", err)
	}
}
