package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const validText = `keyspaces:
  state: {key_count: 100}
  locks: {key_count: 3}
groups:
  zebra: &group
    client_count: 10
    operations:
      - {type: put, keyspace: state, rate_per_s: 50}
      - {type: lock, keyspace: locks, rate_per_s: 1, duration_s: 0.1}
    watches:
      - {keyspace: state, scope: key, watch_count: 15}
    leases:
      - {keyspace: state, lease_count: 10, ttl_s: 5}
  apple: {<<: *group, client_count: 100}
steps:
  - action: seed
    timeout_s: 10
    events:
      - {action: kill, target: old_leader, offset_s: [0, 0.1], duration_s: 1}
      - {action: pause, target: mirror, at_point: bridge.point, duration_s: 1}
limits:
  max_compacted_watch_count: 0
plan:
  pace: {unpaced: true}
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestParseFillsDefaultsAndKeepsFileOrder(t *testing.T) {
	parsed := parseText(t, validText)
	if expected := []string{"zebra", "apple"}; !slices.Equal(parsed.GroupNames, expected) {
		t.Errorf("GroupNames = %v, expected %v", parsed.GroupNames, expected)
	}
	expectedKeyspaces := map[string]*Keyspace{
		"state": {KeyCount: 100, PrefixCount: 1, ValueBytes: map[Count]float64{16: 1}},
		"locks": {KeyCount: 3, PrefixCount: 1, ValueBytes: map[Count]float64{16: 1}, HoldsLocks: true},
	}
	if difference := cmp.Diff(expectedKeyspaces, parsed.Keyspaces); difference != "" {
		t.Error(difference)
	}
	expectedEvents := []Event{
		{Action: EventKill, Target: TargetOldLeader, Offset: Offset{0, 0.1}, Duration: 1, Fraction: 1},
		{Action: EventPause, Target: TargetMirror, AtPoint: "bridge.point", AtPointTarget: TargetMirror, Duration: 1,
			Fraction: 1},
	}
	if difference := cmp.Diff(expectedEvents, parsed.Steps[0].Events); difference != "" {
		t.Error(difference)
	}
	if merged := parsed.Groups["apple"]; merged.ClientCount != 100 || merged.Operations[0].BatchSize != 1 {
		t.Errorf("merged group = %+v, expected 100 clients and the default batch size", merged)
	}
	if parsed.SiteCount != 1 || !parsed.Plan.Pace.Unpaced || *parsed.Limits.MaxCompactedWatchCount != 0 ||
		parsed.Limits.MaxStalenessMS != nil {
		t.Errorf("site_count, plan or limits are wrong in %+v", parsed)
	}
}

func TestParseAcceptsCRLFAndByteOrderMark(t *testing.T) {
	windowsText := "\ufeff" + strings.ReplaceAll(validText, "\n", "\r\n")
	if difference := cmp.Diff(parseText(t, validText), parseText(t, windowsText)); difference != "" {
		t.Error(difference)
	}
}

func TestParseNamesTheLineOfAnError(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"key_count: 100", "key_cont: 100", `line 2: unknown field "key_cont"`},
		{"key_count: 100", "key_count: 1.5", "line 2: expected a whole number"},
		{"key_count: 100", "key_count: -1", "line 2: expected a whole number"},
		{"key_count: 100", "key_count: 0",
			"line 8: groups.zebra.operations[0].keyspace names \"state\", whose key_count is 0"},
		{"key_count: 100", "key_count: 1, prefix_count: 0", "line 2: keyspaces.state.prefix_count must be at least 1"},
		{"key_count: 100", "key_count: 1, value_bytes: {2000000: 1}",
			"line 2: keyspaces.state.value_bytes has size 2000000"},
		{"key_count: 100", "key_count: 1, value_bytes: {8: 0}", "line 2: keyspaces.state.value_bytes must have a size"},
		{"locks: {key_count: 3}", "locks:", "line 3: keyspaces.locks has no fields"},
		{"locks: {key_count: 3}", "state: {key_count: 3}", "line 3: mapping key \"state\" already defined"},
		{"limits:", "gateway_count: 65\nlimits:", "line 21: gateway_count must be from 0 to 64"},
		{"target: old_leader", "target: one_gateway", "gateway_count must be at least 1, because an event targets"},
		{"limits:", "stock_etcd: true\nlimits:", "gateway_count must be at least 1 with stock_etcd"},
		{"limits:", "restore_delay_s: 5\nlimits:", "line 21: restore_delay_s does not apply to a scenario without"},
		{"limits:", "restore_delay_s: -1\nlimits:", "line 21: restore_delay_s must"},
		{"steps:", "stock_etcd: true\nsteps:\n  - {action: cutover, target: all, timeout_s: 1}",
			"line 17: steps[0] is cutover"},
		{"client_count: 100", "client_count: 1, request_timeout_s: 0",
			"groups.apple.request_timeout_s must be above 0"},
		{"zebra:", "mirror:", "line 5: groups.mirror has a name that is reserved"},
		{"type: put", "type: post", "line 8: groups.zebra.operations[0].type must be one of"},
		{"rate_per_s: 50", "rate_per_s: .nan", "line 8: groups.zebra.operations[0].rate_per_s must be from 0"},
		{"rate_per_s: 50", "rate_per_s: 5, duration_s: 1",
			"line 8: groups.zebra.operations[0].duration_s does not apply to put"},
		{"lease_count: 10", "lease_count: 0", "line 9: groups.zebra.operations[1] is a lock, which needs a lease"},
		{"      - {keyspace: state, scope", "      -\n      - {keyspace: state, scope",
			"line 11: groups.zebra.watches[0] is required"},
		{"client_count: 100", "client_count: 0", "line 14: groups.apple.client_count must be above 0"},
		{"    timeout_s: 10\n", "", "line 16: steps[0].timeout_s is required"},
		{"action: seed", "action: cutover", "line 16: steps[0].target is required"},
		{"target: old_leader", "target: cluster_link", "line 19: steps[0].events[0].target must be one of"},
		{"[0, 0.1]", "[2, 1]", "line 19: steps[0].events[0].offset_s must satisfy"},
		{"[0, 0.1]", "[1, 2, 3]", "line 19: offset_s must be a number or [min, max]"},
		{"action: kill", "action: kill, overload: true", "line 19: steps[0].events[0].overload does not apply to kill"},
		{"action: kill", "action: limit_network", "line 19: steps[0].events[0].mbit_per_s is required"},
		{"action: kill", "action: limit_cpu, core_count: 0", "line 19: steps[0].events[0].core_count must be above 0"},
		{"action: kill", "action: kill, core_count: 1",
			"line 19: steps[0].events[0].core_count does not apply to kill"},
		{"action: kill", "action: delay", "line 19: steps[0].events[0].delay_ms is required"},
		{"action: kill, target: old_leader", "action: backup, target: old_leader",
			"line 19: steps[0].events[0].target must be one of"},
		{"action: kill, target: old_leader", "action: restore_backup, target: old_cluster",
			"line 19: steps[0].events[0] restores old_cluster, but no earlier step"},
		{"action: seed", "action: recover\n    target: zebra", "steps[0].target"},
		{"action: seed", "action: restore", "steps[0] is a restore, which revokes every lease"},
		{"action: seed", "action: backup\n    expect_refusal: true", "expect_refusal does not apply to backup"},
		{"action: seed", "action: seed\n    keep_processes: true",
			"line 17: steps[0].keep_processes does not apply to seed"},
		{"target: mirror", "target: apple", "line 20: steps[0].events[1].at_point_target is required"},
		{"watch_count: 0", "watch_count: 0.5", "line 22: limits.max_compacted_watch_count must be a whole number"},
		{"watch_count: 0", "watch_count:", "line 22: limits.max_compacted_watch_count has no value"},
		{"max_compacted_watch_count: 0", "max_write_latency_ms: ~",
			"line 22: limits.max_write_latency_ms has no value"},
		{"unpaced: true", "fast: true", `line 24: unknown field "fast"`},
		{"plan:", "plan:\n  retention_bytes: 1.5", "line 24: plan.retention_bytes: expected a whole number"},
		{"unpaced: true", "clients_per_second: 0100",
			"line 24: plan.pace.clients_per_second: expected a whole number without a leading 0"},
		{"plan:", "plan:\n  bake_time: 1h", "line 24: plan.bake_time does not apply to a scenario"},
		{"plan:", "plan:\n  promote_first: true", "line 24: plan.promote_first does not apply to a scenario"},
		{"plan:", "---\nplan:", "line 23: expected one YAML document"},
		{validText, "", "the file is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(validText, test.old, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q: error is %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func TestStartTargetRefusesWhatNeedsItsProcessesEarlier(t *testing.T) {
	const start = "{action: start_target, timeout_s: 5}"
	waitWith := func(event string) string {
		return "{action: wait, duration_s: 2, events: [" + event + "]}, {action: wait, duration_s: 1}, " + start
	}
	const earlyKill = "line 2: steps[0].events[0] needs new_leader, " +
		"which does not run until steps[2] (start_target), 3 s after"
	killAtPoint := waitWith(
		"{action: kill, target: old_leader, at_point: a.b, at_point_target: orchestrator, duration_s: 1}")
	for steps, expected := range map[string]string{
		waitWith("{action: kill, target: old_leader, duration_s: 9}, {action: compact}"):                "",
		waitWith("{action: pause, target: all_processes, duration_s: 1}"):                               "",
		waitWith("{action: kill, target: new_leader, offset_s: 3.5, duration_s: 1}"):                    "",
		"{action: start_target, timeout_s: 5, events: [{action: kill, target: mirror, duration_s: 1}]}": "",

		waitWith("{action: kill, target: new_leader, offset_s: [3, 9], duration_s: 1}"): earlyKill,
		waitWith("{action: delay, target: cluster_link, delay_ms: 1, duration_s: 9}"):   "needs cluster_link",

		killAtPoint:                              "needs orchestrator",
		"{action: seed, timeout_s: 5}, " + start: "steps[0] is seed, which needs the orchestrators",
		start + ", " + start:                     "steps[1] repeats start_target",
		"{action: start_target}":                 "timeout_s is required",

		"{action: start_target, timeout_s: 5, expect_refusal: true}": "expect_refusal does not apply to start_target",
	} {
		parsed, err := Parse([]byte("groups: {web: {client_count: 1}}\nsteps: [" + steps + "]"))
		if expected == "" && (err != nil || !parsed.DefersTarget()) ||
			expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("with steps %s: error is %v, expected %q", steps, err, expected)
		}
	}
}

func TestScaleRoundsCountsUpAndKeepsTheOriginal(t *testing.T) {
	original := parseText(t, validText)
	scaled, err := original.Scale(0.07)
	if err != nil {
		t.Fatal(err)
	}
	group := scaled.Groups["zebra"]
	actual := []Count{
		scaled.Keyspaces["state"].KeyCount, group.ClientCount, group.Watches[0].WatchCount, group.Leases[0].LeaseCount,
	}
	if expected := []Count{7, 1, 2, 1}; !slices.Equal(actual, expected) || int(group.Operations[0].Rate*100) != 350 {
		t.Errorf("counts = %v and rate = %v, expected %v and 3.5", actual, group.Operations[0].Rate, expected)
	}
	if difference := cmp.Diff(parseText(t, validText), original); difference != "" {
		t.Errorf("Scale changed its receiver: %s", difference)
	}
	original.Groups["zebra"].Client = ClientEtcd
	unscaled, err := original.Scale(1)
	if difference := cmp.Diff(original, unscaled); err != nil || difference != "" {
		t.Errorf("Scale(1) changed the scenario: %s; error: %v", difference, err)
	}
	for _, factor := range []float64{0, -1, 1e300} {
		if _, err := original.Scale(factor); err == nil {
			t.Errorf("Scale(%v) succeeded", factor)
		}
	}
}

func TestScaleMultipliesPrefixCountsOnlyAboveOne(t *testing.T) {
	original := parseText(t, strings.Replace(validText, "key_count: 100}", "key_count: 100, prefix_count: 10}", 1))
	for factor, expected := range map[float64]Count{0.1: 10, 1: 10, 1.25: 13, 5: 50} {
		scaled, err := original.Scale(factor)
		if err != nil {
			t.Fatal(err)
		}
		if actual := scaled.Keyspaces["state"].PrefixCount; actual != expected {
			t.Errorf("Scale(%v) gives prefix_count %d, expected %d", factor, actual, expected)
		}
	}
}

func TestScaleMultipliesCoreCounts(t *testing.T) {
	original := parseText(t, strings.Replace(validText, "action: kill", "action: limit_cpu, core_count: 5", 1))
	scaled, err := original.Scale(0.25)
	if err != nil || scaled.Steps[0].Events[0].CoreCount != 2 || original.Steps[0].Events[0].CoreCount != 5 {
		t.Errorf("Scale(0.25) returned %+v and left %+v; error: %v", scaled, original, err)
	}
}

func TestSetClientReplacesEveryGroupsClient(t *testing.T) {
	parsed := parseText(t, validText)
	if err := parsed.SetClient("python"); err == nil {
		t.Error("SetClient accepted an unknown client")
	}
	if err := parsed.SetClient(ClientEtcd); err != nil {
		t.Fatal(err)
	}
	for _, name := range parsed.GroupNames {
		if routed := parsed.GetRoutedGroup(name, plan.Site{}); routed != kv.GatewayGroup {
			t.Errorf("group %s follows the route of %s, expected %s", name, routed, kv.GatewayGroup)
		}
	}
}

func listCommittedScenarios(t testing.TB) []string {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenario files: %v", len(paths), err)
	}
	return paths
}

func TestCommittedScenariosAreValid(t *testing.T) {
	for _, path := range listCommittedScenarios(t) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validText))
	for _, path := range listCommittedScenarios(f) {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		if len(parsed.GroupNames) != len(parsed.Groups) || len(parsed.KeyspaceNames) != len(parsed.Keyspaces) {
			t.Fatalf("names %v and %v do not match the maps", parsed.GroupNames, parsed.KeyspaceNames)
		}
		if _, err := parsed.Scale(1e-3); err != nil {
			t.Fatal(err)
		}
	})
}
