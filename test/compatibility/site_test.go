package compatibility

import (
	"context"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout bounds every wait. It detects a hang, and is no latency limit.
	waitTimeout = time.Minute
	groupName   = "native"

	stopSourceStep = "stop the source"
)

// migrationSteps is a migration, a rollback and a second migration.
var migrationSteps = []string{
	"seed", "verify", "move all", "promote", "rollback all", "verify", "move all", "promote", "retire", stopSourceStep,
}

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
	config := testbed.Config{
		Groups:   []string{groupName},
		Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	}
	bed := testsite.Start(t, config)
	monitor := testsite.StartMonitor(t, bed, nil)
	return &site{Site: bed.Plan.Sites[0], t: t, testbed: bed, orchestrator: monitor.Orchestrator}
}

// listEndpoints returns the endpoints that a stock client needs for a whole migration.
func (s *site) listEndpoints() []string { return slices.Concat(s.Source.Endpoints, s.ListGateways()) }

// runStep runs one of migrationSteps.
func (s *site) runStep(text string) error {
	if text == stopSourceStep {
		s.testbed.Select(0, testbed.RoleSource).Shutdown()
		return nil
	}
	return testsite.RunStep(s.t, s.orchestrator, s.Name, text)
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
