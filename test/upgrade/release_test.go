package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/harness/bench"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var formats = []codec.Format{codec.V1, codec.V2}

func TestReleasedPrimaryOpensWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		for index, kind := range []string{"log", "checkpoint"} {
			for _, format := range formats {
				t.Run(kind+"/"+format.String(), func(t *testing.T) {
					t.Parallel()
					fixture, host := extractFixture(t, release, fmt.Sprintf("primary-%s-%s", kind, format)),
						fmt.Sprintf("127.77.1.%d%d", index+1, format)
					reserveHost(t, host)
					primary := node{format, "source", filepath.Join(fixture, "data"), host, 7100}
					process := primary.start(t)
					if actual := primary.waitUntilServing(t).Control.GetFeatureVersion(); actual < version.Oldest {
						t.Fatalf("the node serves at feature version %d, expected at least %d", actual, version.Oldest)
					}
					primary.checkExchanges(t, fixture)
					primary.putKey(t, "added")
					process.Kill()

					// The directory now holds records of both releases.
					primary.start(t)
					primary.checkExchanges(t, fixture)
					primary.requireKey(t, "added")
				})
			}
		}
	})
}

// site is a migration with one process of each role, at the ports of the fixture's plan.
type site struct {
	planPath, orchestratorDirectory string
	source, target                  node
}

func (s site) startClusters(t *testing.T) {
	s.source.start(t)
	s.target.start(t)
	startServer(t, "bridge", "--plan", s.planPath, "--name", "bridge-1")
}

func (s site) startOrchestrator(t *testing.T) {
	startServer(t, "orchestrator", "--name", "o1", "--data-dir", s.orchestratorDirectory,
		"--listen", formatAddress(s.source.host, 7000), "--peers", "o1="+formatAddress(s.source.host, 7001))
}

func (s site) runStep(t *testing.T, arguments ...string) []byte {
	t.Helper()
	return runCommand(t, append(arguments, "--plan", s.planPath)...)
}

func replaceInFile(t *testing.T, path string, oldAndNew ...string) {
	t.Helper()
	testsupport.RequireNoError(t,
		os.WriteFile(path, []byte(strings.NewReplacer(oldAndNew...).Replace(string(readFile(t, path)))), 0o600))
}

func TestReleasedStandaloneClustersMigrate(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		for _, format := range formats {
			t.Run("to "+format.String(), func(t *testing.T) {
				t.Parallel()
				host := fmt.Sprintf("127.77.2.%d", format)
				reserveHost(t, host)
				fixture := extractFixture(t, release, "primary-log-v1")
				s := site{
					planPath:              filepath.Join(extractFixture(t, release, "migration"), "plan.yaml"),
					orchestratorDirectory: t.TempDir(),
					source:                node{codec.V1, "source", filepath.Join(fixture, "data"), host, 7010},
					target: node{
						format, "target", filepath.Join(extractFixture(t, release, "standby-empty-"+format.String()),
							"data"), host, 7020,
					},
				}
				replaceInFile(t, s.planPath, fixtureHost, host, "version: v2", "version: "+format.String())
				s.startClusters(t)
				s.startOrchestrator(t)
				s.target.waitForStatus(t, "is empty", func(status *replication.Status) bool {
					return status.Control.Phase == replication.PhaseEmpty
				})
				s.source.waitUntilServing(t)
				s.runStep(t, "seed")
				s.runStep(t, "promote")
				s.target.checkExchanges(t, fixture)
			})
		}
	})
}

// openMigration starts the migration that the release left in sync mode, and checks all its state.
func openMigration(t *testing.T, release string) (site, string) {
	reserveHost(t, fixtureHost)
	fixture := extractFixture(t, release, "migration")
	s := site{
		planPath: filepath.Join(fixture, "plan.yaml"), orchestratorDirectory: filepath.Join(fixture, "orchestrator"),
		source: node{codec.V1, "source", filepath.Join(fixture, "source"), fixtureHost, 7010},
		target: node{codec.V2, "target", filepath.Join(fixture, "target"), fixtureHost, 7020},
	}
	s.startClusters(t)
	expected := readJSON[replication.Status](t, filepath.Join(fixture, "status.json"))
	for _, cluster := range []node{s.source, s.target} {
		actual := cluster.waitForStatus(t, "has replayed its log", func(*replication.Status) bool { return true })
		requireEqual(t, "the configuration", expected.Control.Configuration, actual.Control.Configuration)
		requireEqual(t, "the link", expected.Control.Link, actual.Control.Link)
		routes := expected.Control.Routes
		if actual.Position.Revision > expected.Position.Revision {
			// The restarted primary's revision bump raises the group epochs too.
			routes = routes.Bump(actual.Position.Revision)
		}
		requireEqual(t, "the routes", routes, actual.Control.Routes)
		digest := actual.Digest
		if actual.Control.Restart.HasDigest {
			// From feature version 4 on that bump restarts the TTLs, which are part of the digest.
			digest = actual.Control.Restart.Digest
		}
		requireEqual(t, "the digest", expected.Digest, digest)
	}
	// After a restart of every process the orchestrator detaches the source, and then reattaches it.
	s.startOrchestrator(t)
	resumed := replication.Configuration{Epoch: 5, Primary: "target", Mode: replication.ModeSync}
	for _, cluster := range []node{s.source, s.target} {
		actual := cluster.waitForStatus(t, "is in sync mode again", func(status *replication.Status) bool {
			return status.Control.Configuration == resumed
		})
		requireEqual(t, "the link", expected.Control.Link, actual.Control.Link)
		requireEqual(t, "the home of the moved group", kv.ClusterName("target"),
			actual.Control.Routes.Get("moved").Home)
		cluster.checkExchanges(t, fixture)
	}
	expectedAudit := readJSON[[]core.AuditRecord](t, filepath.Join(fixture, "audit.json"))
	var audit []core.AuditRecord
	testsupport.RequireNoError(t, json.Unmarshal(s.runStep(t, "audit", "--json"), &audit))
	requireEqual(t, "the audit log", expectedAudit, audit[:min(len(audit), len(expectedAudit))])
	s.target.putKey(t, "added")
	return s, fixture
}

func TestReleasedMigrationRollsBack(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		s, fixture := openMigration(t, release)
		s.runStep(t, "rollback", "all")
		requireEqual(t, "the configuration", replication.Configuration{
			Epoch: 6, Primary: "source", Mode: replication.ModeAsync,
		}, s.source.waitUntilServing(t).Control.Configuration)
		s.source.checkExchanges(t, fixture)
		s.source.requireKey(t, "added")
	})
}

func TestReleasedMigrationRetires(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		s, fixture := openMigration(t, release)
		if release == firstRelease {
			// That release took 0 for the default. Without the field the plan equals the stored one, or the step would
			// be refused.
			replaceInFile(t, s.planPath, ", max_error_rate: 0", "")
		}
		s.runStep(t, "move", "all")
		s.runStep(t, "retire", "--yes")
		requireEqual(t, "the configuration", replication.Configuration{Epoch: 6, Primary: "target"},
			s.target.waitUntilServing(t).Control.Configuration)
		s.target.checkExchanges(t, fixture)
		s.target.requireKey(t, "added")
	})
}

func TestReleasedBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	const host = "127.77.8.1"
	reserveHost(t, host)
	fixture := extractFixture(t, fourthRelease, "migration")
	// The fixture's last range is of all keys, at the revision of the backup.
	var expected exchange
	for line := range strings.Lines(string(readFile(t, filepath.Join(fixture, "exchanges.jsonl")))) {
		var recorded exchange
		testsupport.RequireNoError(t, json.Unmarshal([]byte(line), &recorded))
		if recorded.Request.Op.Range != nil {
			expected = recorded
		}
	}
	restored := node{codec.V2, "target", t.TempDir(), host, 7020}
	restored.start(t)
	restored.waitForStatus(t, "is empty", func(*replication.Status) bool { return true })
	runCommand(t, "import", filepath.Join(fixture, "backup.db"), "--endpoints", restored.getAddress(),
		"--protocol", "v2")
	connection := restored.openSession(t)
	defer connection.Close()
	response, err := connection.Do(t.Context(), expected.Request)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "the keys", expected.Response.Result.Range, response.Result.Range)
}

func TestReleasedDevTopologyRestarts(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		const host = "127.77.3.1"
		reserveHost(t, host)
		fixture := extractFixture(t, release, "dev")
		planPath := filepath.Join(fixture, testbed.PlanFile)
		for _, path := range []string{planPath, filepath.Join(fixture, testbed.ProcessesFile)} {
			replaceInFile(t, path, "127.0.0.1", host, fixtureDirectory+"/dev", fixture)
		}
		t.Cleanup(func() {
			if _, err := testbed.StopBackground(fixture); err != nil {
				t.Error(err)
			}
		})
		runCommand(t, "dev", "up", "--dir", fixture)
		requireEqual(t, "the value of /color", "blue",
			strings.TrimSpace(string(runCommand(t, "kv", "get", "/color", "--plan", planPath))))
	})
}

// removeAddedFields deletes the keys of the JSON value actual that expected lacks, at every depth.
func removeAddedFields(expected, actual any) {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, field := range fields {
			if expectedField, found := expected[name]; found {
				removeAddedFields(expectedField, field)
			} else {
				delete(fields, name)
			}
		}
	case []any:
		elements, _ := actual.([]any)
		for index := range min(len(expected), len(elements)) {
			removeAddedFields(expected[index], elements[index])
		}
	}
}

func requireAllFields(t *testing.T, expectedPath string, actualJSON []byte) {
	t.Helper()
	expected := readJSON[any](t, expectedPath)
	var actual any
	testsupport.RequireNoError(t, json.Unmarshal(actualJSON, &actual))
	removeAddedFields(expected, actual)
	requireEqual(t, filepath.Base(expectedPath), expected, actual)
}

func TestReleasedHistoryAndReportOpenWhole(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release string) {
		fixture := extractFixture(t, release, "bench")
		requireAllFields(t, filepath.Join(fixture, "result.json"),
			runCommand(t, "check", filepath.Join(fixture, "history"), "--json"))

		report, err := bench.LoadReport(filepath.Join(fixture, "report.json"))
		testsupport.RequireNoError(t, err)
		encoded, err := json.Marshal(report)
		testsupport.RequireNoError(t, err)
		requireAllFields(t, filepath.Join(fixture, "report.json"), encoded)
	})
}
