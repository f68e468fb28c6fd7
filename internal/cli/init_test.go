package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, Main) }

// initFixture is one site of real processes, with TLS, whose source has been initialized.
type initFixture struct {
	*testing.T
	bed      *testbed.Testbed
	planFlag string

	source, target, orchestrators testbed.Processes
}

func startInitFixture(t *testing.T) *initFixture {
	t.Parallel()
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, Groups: []string{"web"}, TLS: true})
	f := &initFixture{
		T: t, bed: bed, planFlag: "--plan=" + filepath.Join(directory, testbed.PlanFile),
		source: bed.Select(0, testbed.RoleSource), target: bed.Select(0, testbed.RoleTarget),
		orchestrators: bed.Select(0, testbed.RoleOrchestrator),
	}
	f.waitForOutput(true, "would move", "preflight", f.planFlag)
	return f
}

// checkOutput runs a command, and compares its success and its output, which includes its error, with the expected
// ones.
func (f *initFixture) checkOutput(succeeds bool, pattern string, arguments ...string) error {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	ctx, cancel := context.WithTimeout(f.Context(), 2*time.Minute)
	defer cancel()
	err := command.ExecuteContext(ctx)
	if text := fmt.Sprint(output.String(), err); (err == nil) != succeeds ||
		!regexp.MustCompile(pattern).MatchString(text) {
		return fmt.Errorf("cutover %v printed %q; expected a match of %q and success: %t", arguments, text, pattern,
			succeeds)
	}
	return nil
}

func (f *initFixture) requireOutput(succeeds bool, pattern string, arguments ...string) {
	f.Helper()
	testsupport.RequireNoError(f, f.checkOutput(succeeds, pattern, arguments...))
}

// waitForOutput repeats a command while processes are starting.
func (f *initFixture) waitForOutput(succeeds bool, pattern string, arguments ...string) {
	f.Helper()
	testsupport.RequireNoError(f, testbed.WaitUntil(f.Context(), time.Minute, func(context.Context) error {
		return f.checkOutput(succeeds, pattern, arguments...)
	}))
}

func (f *initFixture) restartEmpty(processes testbed.Processes) {
	restart := processes.Kill()
	testsupport.RequireNoError(f, processes.EraseDisks())
	restart()
}

func (f *initFixture) listInitEndpointsArguments() []string {
	return []string{"init", "--protocol=v1", "--endpoints=" + strings.Join(f.bed.Plan.Sites[0].Source.Endpoints, ","),
		"--identity=" + certs.GetDirectory(f.bed.Plan.Certs, certs.DefaultOperator)}
}

func TestOnlyInitCreatesAKeyspace(t *testing.T) {
	f := startInitFixture(t)
	f.requireOutput(true, "", "kv", "put", "key", "value", f.planFlag)
	f.requireOutput(true, `already holds keyspace \d+; nothing changed`, "init", f.planFlag)
	f.requireOutput(true, `already holds keyspace \d+; nothing changed`, f.listInitEndpointsArguments()...)
	f.requireOutput(true, "^value", "kv", "get", "key", f.planFlag)

	f.restartEmpty(f.source)
	f.waitForOutput(false, "cluster source holds no keyspace; next: cutover init", "preflight", f.planFlag)
	f.waitForOutput(false, "cluster source holds no keyspace.*cutover init", "kv", "put", "key", "value",
		"--timeout=500ms", f.planFlag)
	f.source.Kill()()

	restart := f.target.Kill()
	f.waitForOutput(false, "cluster target has 0 of 5.*--assume-empty", "init", "--timeout=300ms", f.planFlag)
	restart()
	f.orchestrators.Kill()
	f.waitForOutput(false, "no orchestrator leader.*--assume-empty", "init", "--timeout=300ms", f.planFlag)
	f.requireOutput(true, `created keyspace \d+ on cluster source`, "init", "--assume-empty", "--timeout=3s",
		f.planFlag)
	f.requireOutput(true, "", "kv", "put", "key", "new", f.planFlag)
}

func TestInitIsRefusedAfterASeed(t *testing.T) {
	f := startInitFixture(t)
	f.waitForOutput(true, "", "seed", f.planFlag)
	f.restartEmpty(f.source)
	f.requireOutput(false, `cluster target holds the site's keyspace \d+`, "init", "--assume-empty", "--timeout=1m",
		f.planFlag)

	// --endpoints cannot know of the migration.
	f.requireOutput(true, "created keyspace", append(f.listInitEndpointsArguments(), "--timeout=1m")...)
	f.waitForOutput(false, `cluster source holds keyspace \d+, but cluster target holds keyspace \d+`, "preflight",
		f.planFlag)
	f.waitForOutput(false,
		`different keyspaces: cluster \w+ at \S+ holds keyspace \d+, but the client found keyspace \d+`, "kv", "get",
		"key", "--timeout=2s", f.planFlag)

	f.bed.Select(0, testbed.RoleBridge).Terminate()
	f.waitForOutput(false, `different keyspaces: .*\d+ and \d+|different keyspaces: .*keyspace \d+.*keyspace \d+`,
		"serve", "bridge", "--name=bridge-1", f.planFlag)
	f.restartEmpty(append(f.source, f.target...))
	f.requireOutput(false, "the orchestrator has recorded epoch", "init", "--assume-empty", "--timeout=1m", f.planFlag)
}

func TestPreflightFindsTwoPrimaries(t *testing.T) {
	f := startInitFixture(t)
	restore, err := f.source.CopyDisks()
	testsupport.RequireNoError(t, err)
	for _, step := range []string{"seed", "verify", "move web", "move etcd-gateway", "promote", "retire --yes"} {
		f.waitForOutput(true, "", append(strings.Fields(step), f.planFlag)...)
	}
	// An orchestrator or a bridge would fence the restored source.
	f.orchestrators.Kill()
	f.bed.Select(0, testbed.RoleBridge).Kill()
	restart := f.source.Kill()
	testsupport.RequireNoError(t, restore())
	restart()
	f.waitForOutput(false, "failed +keyspace +both clusters accept writes", "preflight", f.planFlag)
}

func TestInitRefusesInvalidFlags(t *testing.T) {
	f := initFixture{T: t}
	f.requireOutput(false, "missing .protocol", "init", "--endpoints=127.0.0.1:1")
	f.requireOutput(false, "--protocol", "init", "--endpoints=127.0.0.1:1", "--protocol=v3")
	f.requireOutput(false, "expected host:port", "init", "--endpoints=localhost", "--protocol=v1")
	f.requireOutput(false, "endpoints plan", "init", "--endpoints=127.0.0.1:1", "--protocol=v1", "--plan=plan.yaml")
	f.requireOutput(false, "must be positive", "init", "--timeout=0")
}

func TestPinnedPlanOutlastsAnErasedSource(t *testing.T) {
	testsupport.SkipIfShort(t)
	f := startInitFixture(t)
	var output bytes.Buffer
	status := newRootCommand()
	status.SetArgs([]string{"status", f.planFlag})
	status.SetOut(&output)
	testsupport.RequireNoError(t, status.ExecuteContext(t.Context()))
	match := regexp.MustCompile(`keyspace +(\d+)`).FindStringSubmatch(output.String())
	if match == nil {
		t.Fatalf("status printed %q, expected the keyspace id", output.String())
	}
	path := strings.TrimPrefix(f.planFlag, "--plan=")
	text, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	text = regexp.MustCompile(`(?m)^( +)groups:`).ReplaceAll(text, []byte("${1}keyspace: "+match[1]+"\n$0"))
	testsupport.RequireNoError(t, os.WriteFile(path, text, 0o600))
	f.requireOutput(true, "", "kv", "put", "key", "value", f.planFlag)
	f.requireOutput(true, "would move", "preflight", f.planFlag)

	f.restartEmpty(f.source)
	f.waitForOutput(false, "the plan pins keyspace "+match[1], "init", "--assume-empty", f.planFlag)
	f.target.Kill()
	f.requireOutput(true, "created keyspace", append(f.listInitEndpointsArguments(), "--timeout=1m")...)
	f.requireOutput(false, "the configuration pins keyspace "+match[1], "kv", "put", "key", "new", "--timeout=2s",
		f.planFlag)
}
