package metrics_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	testsupport.RequireNoError(t, err)
	return string(data)
}

// waitForText returns the body at address and path once it contains every fragment.
func waitForText(t *testing.T, address, path string, fragments ...string) (text string) {
	t.Helper()
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
		testsupport.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		text = string(body)
		for _, fragment := range fragments {
			if !strings.Contains(text, fragment) {
				return fmt.Errorf("%s lacks %q:\n%s", request.URL, fragment, text)
			}
		}
		return err
	}))
	return text
}

func TestProcessesExportWhatTheRulesAndTheManualName(t *testing.T) {
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, GatewayCount: 1, Groups: []string{"billing"}})
	monitor := testbed.StartMonitor(bed.Plan, nil)
	defer monitor.Close()
	var addresses map[string]string
	testsupport.RequireNoError(t,
		json.Unmarshal([]byte(readFile(t, filepath.Join(directory, testbed.DebugFile))), &addresses))
	for _, address := range addresses {
		waitForText(t, address, metrics.MetricsPath, "cutover_ready 1")
	}
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(ctx context.Context) error {
		_, err := monitor.Orchestrator.RunStep(ctx, "site-1", core.Step{Action: core.ActionSeed}, nil)
		return err
	}))

	put := exec.CommandContext(t.Context(), os.Args[0], "kv", "put", "--plan",
		filepath.Join(directory, testbed.PlanFile), "key", "value")
	testsupport.RequireNoError(t, put.Run())

	// The gateways' own connections give a node sessions.
	exported := waitForText(t, addresses["site-1-source-1"], metrics.MetricsPath,
		`cutover_node_is_primary{cluster="source"} 1`, `link="following"`, "cutover_node_sessions") +
		waitForText(t, addresses["site-1-bridge-1"], metrics.MetricsPath,
			`cutover_bridge_reachable_nodes{cluster="target",site="site-1"} 5`) +
		waitForText(t, addresses["site-1-gateway-1"], metrics.MetricsPath,
			`cutover_gateway_library_clients{site="site-1"} 0`)
	for _, replica := range bed.Select(0, testbed.RoleOrchestrator) {
		exported += waitForText(t, addresses[replica.Name], metrics.MetricsPath,
			`cutover_site_is_verified{site="site-1"} 1`, `cutover_site_writes_blocked{site="site-1"} 0`,
			`cutover_site_rollback_available{site="site-1"} 1`)
	}
	// The nodes have synced the seed's entries, and one of them has served the put.
	observed := regexp.MustCompile(`cutover_node_(request|log_sync)_duration_seconds_count\S+ [1-9]`)
	var sourceMetrics string
	for _, node := range bed.Select(0, testbed.RoleSource) {
		sourceMetrics += waitForText(t, addresses[node.Name], metrics.MetricsPath)
	}
	if counts := strings.Join(observed.FindAllString(sourceMetrics, -1), " "); !strings.Contains(counts, "log_sync") ||
		!strings.Contains(counts, `kind="write"`) {
		t.Errorf("the histograms with samples are %s; expected those of the log and of writes", counts)
	}
	// This site has no gateway in front of etcd.
	var exporter metrics.Exporter
	exporter.SetSource(func() metrics.Snapshot { return metrics.EtcdGateway{Site: bed.Plan.Sites[0]} })
	routes, recorder := http.NewServeMux(), httptest.NewRecorder()
	exporter.AddRoutes(routes)
	routes.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, metrics.MetricsPath, nil))
	exported += recorder.Body.String()
	metricName, manual := regexp.MustCompile(`\b(cutover|process)_\w+`), readFile(t, "../../docs/monitoring.md")
	for source, text := range map[string]string{
		"the alert rules": readFile(t, "../../deploy/alerts.yaml"), "the manual": manual,
	} {
		names := metricName.FindAllString(text, -1)
		if len(names) == 0 {
			t.Errorf("found no metric in %s", source)
		}
		for _, name := range names {
			if !strings.Contains(exported, "# TYPE "+name+" ") {
				t.Errorf("no process exports %s, a metric of %s", name, source)
			}
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (cutover_\w+)`).FindAllStringSubmatch(exported, -1) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			t.Errorf("the manual omits %s", match[1])
		}
	}

	// The remaining replica has no quorum, and still reports the site.
	bed.Select(0, testbed.RoleOrchestrator)[1:].Terminate()
	bed.Select(0, testbed.RoleSource)[2:].Terminate()
	waitForText(t, addresses["site-1-source-1"], metrics.ReadyPath, "not ready: its Raft group has no leader")
	waitForText(t, addresses["site-1-source-1"], metrics.LivePath, "live")
	waitForText(t, addresses["site-1-bridge-1"], metrics.ReadyPath, "not ready: no leader of cluster source")
	waitForText(t, addresses["site-1-gateway-1"], metrics.ReadyPath, "not ready: it reaches no serving node")
	waitForText(t, addresses["orchestrator-1"], metrics.MetricsPath, "cutover_ready 0",
		`cutover_site_writes_blocked{site="site-1"} 1`,
		`cutover_site_rollback_available{site="site-1"} 0`,
		`cutover_site_ready_nodes{cluster="source",site="site-1"} 2`)
	waitForText(t, bed.Plan.Orchestrators[0], "/", "knows no orchestrator leader", "<strong>blocked</strong>")
}

func TestSystemdUnitsPassKnownFlags(t *testing.T) {
	for _, server := range []string{"node", "bridge", "gateway", "orchestrator"} {
		unit := strings.ReplaceAll(readFile(t, "../../deploy/systemd/cutover-"+server+".service"), "\\\n", "")
		arguments := strings.Fields(regexp.MustCompile(`(?m)^ExecStart=.*`).FindString(unit))[1:]
		// With --help the flags are parsed, and nothing starts.
		output, err := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--help")...).CombinedOutput()
		if err != nil || !strings.Contains(string(output), "cutover serve "+server+" [flags]") {
			t.Errorf("cutover %v: %v\n%s", arguments, err, output)
		}
	}
}
