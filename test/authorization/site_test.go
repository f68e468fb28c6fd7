// Package authorization tests the limits of clients on every path to the store, with real processes.
package authorization

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const waitTimeout = time.Minute

// The clients of a site. ownerName has no limits.
const (
	ownerName, writerName, neighborName, readerName = "default", "billing", "search", "auditor"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

type site struct {
	*testbed.Testbed
	directory string
}

func startSite(t *testing.T, config testbed.Config) *site {
	s := &site{directory: t.TempDir()}
	config.Directory, config.TLS = s.directory, true
	config.Settings = plan.Settings{BakeTime: new(time.Millisecond)}
	s.Testbed = testsite.Start(t, config)
	s.runCerts(t, writerName, "--write", "/billing/", "--read", "/config/")
	s.runCerts(t, neighborName, "--write", "/search/")
	s.runCerts(t, readerName, "--read-all")
	return s
}

func (s *site) runCerts(t *testing.T, name string, flags ...string) {
	t.Helper()
	arguments := []string{"certs", "--plan", filepath.Join(s.directory, testbed.PlanFile), "client/site-1/" + name}
	if output, err := exec.CommandContext(t.Context(), os.Args[0],
		append(arguments, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("cutover %v: %v\n%s", slices.Concat(arguments, flags), err, output)
	}
}

func (s *site) getIdentityDirectory(name string) string {
	return filepath.Join(s.directory, testbed.CertsDirectory, "client", "site-1", name)
}

func (s *site) loadCredentials(t *testing.T, name string) *client.Credentials {
	credentials, err := client.LoadCredentials(s.getIdentityDirectory(name))
	testsupport.RequireNoError(t, err)
	return credentials
}

// runStep repeats the step, since a slow machine may fail a gate.
func (s *site) runStep(t *testing.T, action core.Action) {
	t.Helper()
	credentials, err := certs.Load(filepath.Join(s.directory, testbed.CertsDirectory), certs.DefaultOperator)
	testsupport.RequireNoError(t, err)
	api := orchestrator.NewClient(s.Plan, certs.NewDialer(credentials, network.DialTCP, s.Plan))
	defer api.Close()
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), waitTimeout, func(context.Context) error {
		_, err := api.RunStep(newContext(t), "site-1", core.Step{Action: action}, nil)
		return err
	}))
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func TestLimitsHoldOnEveryPathThroughAMigration(t *testing.T) {
	s := startSite(t, testbed.Config{GatewayCount: 1, Groups: []string{"default"}})
	planned := s.Plan.Sites[0]
	source := client.Config{
		Direct: true, Clusters: []client.Cluster{{Protocol: "v1", Endpoints: planned.Source.Endpoints}},
	}
	target := client.Config{
		Direct: true, Clusters: []client.Cluster{{Protocol: "v2", Endpoints: planned.Target.Endpoints}},
	}
	relayed := client.Config{Gateways: planned.ListDedicatedGateways()}
	translated := client.Config{Direct: true, Clusters: []client.Cluster{{Protocol: "v1", Endpoints: relayed.Gateways}}}
	checkPaths := func(phase string, libraryPaths map[string]client.Config) {
		for name, config := range libraryPaths {
			t.Run(phase+"/library/"+name, func(t *testing.T) { s.checkLibraryPath(t, config) })
		}
		for name, address := range map[string]string{
			"node": planned.Source.Endpoints[0], "gateway": relayed.Gateways[0],
		} {
			t.Run(phase+"/etcd/"+name, func(t *testing.T) { s.checkEtcdPath(t, address) })
		}
	}
	checkPaths("before", map[string]client.Config{"v1": source, "relayed": relayed, "translated": translated})
	t.Run("recorded replies", func(t *testing.T) { s.checkRecordedReplies(t, source) })
	s.runStep(t, core.ActionRun)
	checkPaths("promoted", map[string]client.Config{"v1": source, "v2": target, "relayed": relayed})
	s.runStep(t, core.ActionRetire)
	checkPaths("retired", map[string]client.Config{
		"v1": source, "v2": target, "relayed": relayed, "translated": translated,
	})
	t.Run("narrowing", func(t *testing.T) { s.checkNarrowing(t, relayed.Gateways[0]) })
}
