//go:build faults

package matrix_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

// etcdLoad takes the TTL of its leases.
const etcdLoad = `
stock_etcd: true
gateway_count: 2
compaction_interval_s: 5
keyspaces:
  state: {key_count: 500, prefix_count: 10, zipf_exponent: 0.9}
  services: {key_count: 0, prefix_count: 4}
  locks: {key_count: 3}
groups:
  stable: &group
    client_count: 5
    operations:
      - {type: get, keyspace: state, rate_per_s: 20}
      - {type: put, keyspace: state, rate_per_s: 20}
      - {type: cas, keyspace: state, rate_per_s: 5}
      - {type: delete, keyspace: state, rate_per_s: 2}
      - {type: lock, keyspace: locks, rate_per_s: 3, duration_s: 0.1}
    watches: [{keyspace: state, scope: prefix, watch_count: 5}, {keyspace: services, scope: prefix, watch_count: 5}]
    leases: [{keyspace: services, lease_count: 5, ttl_s: %d}]
  crashing: {<<: *group, client_lifetime_s: 5}
`

const etcdSteps = `
steps:
  - action: wait
    duration_s: 1
    events: [{action: kill, target: crashing, duration_s: 0.5}]
  - {action: seed, timeout_s: 60}
  # The killed clients' leases expire here, because each handover and election restarts every TTL.
  - {action: wait, duration_s: 13}
  - action: promote
    timeout_s: 60
    events: [{action: kill, target: mirror, duration_s: 1}]
  - action: wait
    duration_s: 4
    events: [{action: partition, target: new_leader, offset_s: 0.5, duration_s: 3}]
  - action: rollback
    target: all
    timeout_s: 60
    events: [{action: kill, target: one_gateway, duration_s: 1}]
  - {action: seed, timeout_s: 60}
  - {action: promote, timeout_s: 60}
  - {action: retire, timeout_s: 90}
  - {action: wait, duration_s: 1}
limits: {max_write_latency_ms: 60000, max_compacted_watch_count: 0}
`

// v2Steps has its faults last: a slow machine may answer one with a forced rollback, after which a seed needs a
// discard.
const v2Steps = `
steps:
  - action: seed
    timeout_s: 60
    events: [{action: kill, target: crashing, duration_s: 0.5}]
  - {action: promote, timeout_s: 60}
  - {action: rollback, target: all, timeout_s: 60}
  - {action: promote, timeout_s: 60}
  # The killed clients' leases expire here, after the import's grace of 6 s.
  - action: wait
    duration_s: 16
    events:
      - {action: kill, target: new_leader, offset_s: 0.5, duration_s: 1}
      - {action: kill, target: mirror, offset_s: 3, duration_s: 1}
      - {action: kill, target: one_gateway, offset_s: 5, duration_s: 1}
  - action: wait
    duration_s: 2
    events: [{action: destroy, target: new_cluster}]
limits: {max_write_latency_ms: 60000, max_compacted_watch_count: 0}
`

func TestStockEtcdMigratesUnderFaults(t *testing.T) {
	runEtcdScenario(t, fmt.Sprintf(etcdLoad, 12)+etcdSteps, false)
}

func TestStockEtcdMigratesToV2UnderFaults(t *testing.T) {
	runEtcdScenario(t, fmt.Sprintf(etcdLoad, 8)+v2Steps, true)
}

func runEtcdScenario(t *testing.T, text string, isTargetV2 bool) {
	load, err := scenario.Parse([]byte(text))
	testsupport.RequireNoError(t, err)
	// .ci/install-tools builds these.
	programs := testbed.EtcdPrograms{Source: "../../../bin/etcd", Target: "../../../bin/etcd",
		Etcdutl: "../../../bin/etcdutl", IsTargetV2: isTargetV2}
	report, err := bench.Run(t.Context(), bench.Options{
		Scenario: load, Scale: 1, Seed: 1, TLS: true, Binary: os.Args[0], Etcd: programs, Progress: t.Output(),
	})
	testsupport.RequireNoError(t, err)
	for _, violation := range report.Violations {
		if !slices.Contains(speedRules, violation.Rule) {
			t.Errorf("%s: %s; see %s", violation.Rule, violation.Message, report.Directory)
		}
	}
	// The election shows that the fault of the target's leader took effect.
	if report.ComparedRevisionCount == 0 || report.ExpiredLeaseCount == 0 || report.LeaderChangeCount == 0 {
		t.Errorf("got %d compared revisions, %d expired leases and %d leader changes, expected some of each",
			report.ComparedRevisionCount, report.ExpiredLeaseCount, report.LeaderChangeCount)
	}
}
