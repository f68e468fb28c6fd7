package plan

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/zorvanne/cutover/internal/base/codec"
)

const validPlan = `orchestrators: [127.0.0.1:7000]
sites:
  - name: eu
    source: {name: old, version: v1, endpoints: [127.0.0.1:7101, 127.0.0.1:7102]}
    target:
      name: new
      version: v2
      endpoints:
        - 127.0.0.1:7201
    bridges:
      - {name: b1, source_relay: 127.0.0.1:7301, target_relay: 127.0.0.1:7302}
    groups: [billing, routing]
gates:
  max_lag: 2s
`

func TestParseAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	crlf := strings.ReplaceAll(validPlan, "\n", "\r\n")
	for _, text := range []string{validPlan, crlf, "\ufeff" + crlf, "---\n" + validPlan} {
		parsed, err := Parse([]byte(text))
		if err != nil {
			t.Fatalf("parse %q: %v", text, err)
		}
		site := parsed.Sites[0]
		if site.Target.Version != codec.V2 || site.Groups[1] != "routing" || *parsed.Gates.MaxLag != 2*time.Second ||
			*parsed.Pace.ClientsPerSecond != 4000 {
			t.Errorf("parse %q: got %+v", text, parsed)
		}
	}
}

func TestParseErrorsNameTheLineAndCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"max_lag", "max_lags", `line 14: unknown field "max_lags"`},
		{"2s", "2", `line 14: "2" is not a duration`},
		{"2s", "-2s", "line 14: gates.max_lag: expected a finite value"},
		{"max_lag: 2s", "max_error_rate: .nan", "line 14: gates.max_error_rate"},
		{"version: v2", "version: v3", "line 7: target.version"},
		{"      version: v2\n", "", "line 6: sites.0.target.version: expected v1, v2 or etcd"},
		{"name: new", "name: old", `line 6: sites.0.target.name: the name "old" is used twice`},
		{"127.0.0.1:7201", "127.0.0.1:7102",
			"line 9: sites.0.target.endpoints.0: the address 127.0.0.1:7102 is also used by " +
				"sites.0.source.endpoints.1"},
		{"127.0.0.1:7201", "localhost", "line 9: sites.0.target.endpoints.0: expected host:port"},
		{"127.0.0.1:7302", "127.0.0.1:70000", "line 11: sites.0.bridges.0.target_relay: expected host:port"},
		{"routing]", "all]", `line 12: sites.0.groups.1: the name "all" is reserved`},
		{"routing]", "billing]", "line 12: sites.0.groups.1: the name"},
		{"[127.0.0.1:7000]", "[]", "line 1: orchestrators: at least one address"},
		{"gates:", "pace: {unpaced: true, clients_per_second: 5}\ngates:",
			"line 13: pace.clients_per_second: it contradicts pace.unpaced"},
		{"gates:", "pace: {clients_per_second: 0}\ngates:",
			"line 13: pace.clients_per_second: at 0 no client would move"},
		{"gates:", "retention_bytes: 0\ngates:", "line 13: retention_bytes: at 0"},
		{"routing]", "!!binary /w==]", `line 12: sites.0.groups.1: group name "\xff" is not UTF-8`},
		{"routing]", strings.Repeat("g", 129) + "]", "line 12: sites.0.groups.1: group name has 129 bytes"},
		{"gates:", "retention_bytes: 2.5\ngates:",
			`line 13: retention_bytes: expected a whole number without a leading 0, got "2.5"`},
		{"gates:", "pace: {clients_per_second: 0100}\ngates:",
			"line 13: pace.clients_per_second: expected a whole number"},
		{"gates:", "<<: {retention_bytes: 100000000.5}\ngates:", "line 13: retention_bytes: expected a whole number"},
		{"gates:", "pace: {<<: [{clients_per_second: 0100}]}\ngates:",
			"line 13: pace.clients_per_second: expected a whole number"},
		{"max_lag: 2s", "max_error_rate: 2,5", `line 14: "2,5" is not a number`},
		{"gates:", "format: 2\ngates:", "line 13: format: format 2 is not supported"},
		{"gates:", "orchestrators: []\ngates:", `line 13: mapping key "orchestrators" already defined`},
		{"gates:", "---\ngates:", "line 13: a plan file holds one YAML document"},
		{validPlan, "# nothing\n", "the file is empty"},
		{validPlan, strings.Repeat("#", MaxFileBytes+1), "exceeds the limit"},
	} {
		_, err := Parse([]byte(strings.Replace(validPlan, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got error %v, expected %q", err, test.expected)
		}
	}
}

func TestZeroMeansZeroAndAnEmptyFieldItsDefault(t *testing.T) {
	const settings = "  max_error_rate: 0\n  max_lease_expiry_rate: 0\n  rollback_after: 0s\nbake_time: 0s\n" +
		"pace: {fence_timeout: 0s, clients_per_second: }\n"
	parsed, err := Parse([]byte(strings.Replace(validPlan, "2s", "0s", 1) + settings))
	if err != nil {
		t.Fatal(err)
	}
	zero := new(time.Duration)
	expected := Settings{
		Gates: Gates{MaxLag: zero, MaxErrorRate: new(0.0), MaxLeaseExpiryRate: new(0.0), RollbackAfter: zero},
		Pace:  Pace{ClientsPerSecond: new(4000), FenceTimeout: zero}, BakeTime: zero,
		RetentionBytes: new(int64(2 << 30)),
	}
	if difference := cmp.Diff(expected, parsed.Settings); difference != "" {
		t.Error(difference)
	}
}

func TestListDifferences(t *testing.T) {
	parse := func(text string) SitePlan {
		parsed, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		return SitePlan{Site: parsed.Sites[0], Settings: parsed.Settings}
	}
	edited := strings.NewReplacer("billing, routing", "routing, billing", "7302}", "7302, gateway: h:1}", "2s",
		"2000ms").Replace(validPlan)
	expected := []string{
		"bake_time: 10m0s -> 5s", "bridges.0.gateway: unset -> h:1",
		`groups: ["billing" "routing"] -> ["routing" "billing"]`, "promote_first: unset -> true",
	}
	actual := parse(validPlan + "bake_time: 10m\n").ListDifferences(
		parse(edited + "promote_first: true\npace: {fence_timeout: 10s}\n"))
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}

func TestGetSite(t *testing.T) {
	one, two := Plan{Sites: []Site{{Name: "eu"}}}, Plan{Sites: []Site{{Name: "eu"}, {Name: "us"}}}
	if site, err := one.GetSite(""); err != nil || site.Name != "eu" {
		t.Errorf("got %q and %v, expected the only site", site.Name, err)
	}
	if site, err := two.GetSite("us"); err != nil || site.Name != "us" {
		t.Errorf("got %q and %v, expected site us", site.Name, err)
	}
	for _, name := range []string{"", "asia"} {
		if _, err := two.GetSite(name); err == nil || !strings.Contains(err.Error(), "eu, us") {
			t.Errorf("site %q: got error %v, expected the list of sites", name, err)
		}
	}
}

func FuzzParseSaveLoad(f *testing.F) {
	f.Add([]byte(validPlan))
	f.Add([]byte(validPlan + "pace: {unpaced: true}\n"))
	f.Add([]byte(validPlan + "bake_time: 0s\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), "plan.yaml")
		if err := parsed.Save(path); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path)
		if difference := cmp.Diff(parsed, loaded, cmpopts.EquateEmpty()); err != nil || difference != "" {
			t.Fatalf("the saved plan differs; error: %v\n%s", err, difference)
		}
	})
}

func TestKeyspacePinChangesNoRunningPlan(t *testing.T) {
	parsed, err := Parse(
		[]byte(strings.Replace(validPlan, "    groups:", "    keyspace: 18446744073709551615\n    groups:", 1)))
	if err != nil || parsed.Sites[0].Keyspace != 1<<64-1 {
		t.Fatalf("got %+v and %v, expected the largest keyspace id", parsed, err)
	}
	pinned := SitePlan{Site: parsed.Sites[0]}
	running := pinned
	running.Keyspace = 0
	if differences := running.ListDifferences(pinned); differences != nil {
		t.Errorf("the differences are %q, expected none", differences)
	}
}
