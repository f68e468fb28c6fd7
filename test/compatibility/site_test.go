package compatibility

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout bounds every wait. It detects a hang, and is no latency limit.
	waitTimeout = time.Minute
	groupName   = "native"

	maxLoggedRefusalCount = 3

	stopSourceStep = "stop the source"
)

// migrationSteps is a migration, a rollback and a second migration.
var migrationSteps = []string{"seed", "verify", "move all", "promote", "rollback all", "verify", "move all", "promote", "retire", stopSourceStep}

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// site is one site of real processes.
type site struct {
	plan.Site
	t            *testing.T
	testbed      *testbed.Testbed
	orchestrator *orchestrator.Client
}

func startSite(t *testing.T) *site {
	t.Helper()
	testsupport.SkipIfShort(t)
	config := testbed.Config{
		Binary: os.Args[0], Directory: t.TempDir(), SiteCount: 1, Groups: []string{groupName},
		Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	}
	bed, err := testbed.Start(config, func(err error) { t.Errorf("a process failed: %v", err) })
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { bed.Close() })
	monitor := testbed.StartMonitor(bed.Plan, nil)
	t.Cleanup(monitor.Close)
	testsupport.RequireNoError(t, monitor.WaitUntilReady(t.Context()))
	return &site{Site: bed.Plan.Sites[0], t: t, testbed: bed, orchestrator: monitor.Orchestrator}
}

// listEndpoints returns the endpoints that a stock client needs for a whole migration.
func (s *site) listEndpoints() []string { return slices.Concat(s.Source.Endpoints, s.ListGateways()) }

// runStep runs a step, such as "move all". It repeats a refused step, because a slow machine may fail a gate.
func (s *site) runStep(text string) error {
	if text == stopSourceStep {
		s.testbed.Select(0, testbed.RoleSource).Shutdown()
		return nil
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*waitTimeout)
	defer cancel()
	action, group, _ := strings.Cut(text, " ")
	refusalCount := 0
	return testbed.WaitUntil(ctx, waitTimeout, func(ctx context.Context) error {
		_, err := s.orchestrator.RunStep(ctx, s.Name, core.Step{Action: core.Action(action), Group: group}, nil)
		if err != nil {
			if refusalCount++; refusalCount <= maxLoggedRefusalCount {
				s.t.Log(err)
			}
		}
		return err
	})
}

// newEtcdClient returns a stock clientv3 client that is closed when the test ends.
func newEtcdClient(t testing.TB, config clientv3.Config) *clientv3.Client {
	t.Helper()
	config.Logger = zap.NewNop()
	etcd, err := clientv3.New(config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

func waitUntil(t testing.TB, check func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	testsupport.RequireNoError(t, testbed.WaitUntil(ctx, waitTimeout, check))
}
