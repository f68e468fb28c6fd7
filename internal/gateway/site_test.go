package gateway_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/testbed"
	"github.com/zorvanne/cutover/internal/testsupport"
)

// waitTimeout detects a hang, and is no latency limit.
const waitTimeout = time.Minute

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// site is one site of real processes.
type site struct {
	plan.Site
	tb testing.TB
	// ctx bounds the whole test.
	ctx          context.Context
	testbed      *testbed.Testbed
	orchestrator *orchestrator.Client
	monitor      testbed.SiteMonitor
}

func startSite(tb testing.TB) *site {
	config := testbed.Config{Binary: os.Args[0], Directory: tb.TempDir(), SiteCount: 1, Groups: []string{"native"}}
	bed, err := testbed.Start(config, func(err error) { tb.Errorf("a process failed: %v", err) })
	testsupport.RequireNoError(tb, err)
	tb.Cleanup(func() { bed.Close() })
	monitor := testbed.StartMonitor(bed.Plan, nil)
	tb.Cleanup(monitor.Close)
	ctx, cancel := context.WithTimeout(tb.Context(), 5*waitTimeout)
	tb.Cleanup(cancel)
	testsupport.RequireNoError(tb, monitor.WaitUntilReady(ctx))
	return &site{Site: bed.Plan.Sites[0], tb: tb, ctx: ctx, testbed: bed, orchestrator: monitor.Orchestrator, monitor: monitor.Sites[0]}
}

func (s *site) issueStep(text string) error {
	action, group, _ := strings.Cut(text, " ")
	_, err := s.orchestrator.RunStep(s.ctx, s.Name, core.Step{Action: core.Action(action), Group: group}, nil)
	return err
}

// runSteps repeats a refused step, because a slow machine may fail a gate.
func (s *site) runSteps(steps ...string) {
	s.tb.Helper()
	for _, step := range steps {
		s.waitUntil(func() error { return s.issueStep(step) })
	}
}

// requireNoRollback fails the test if the orchestrator has forced a rollback, since no test injects a fault.
func (s *site) requireNoRollback() {
	s.tb.Helper()
	status, err := s.orchestrator.GetStatus(s.ctx)
	if err != nil {
		return
	}
	for _, site := range status.Sites {
		if site.Orchestration != nil && strings.Contains(site.Orchestration.LastRecovery, "rollback") {
			s.tb.Fatalf("the orchestrator rolled back without a fault: %s", site.Orchestration.LastRecovery)
		}
	}
}

func (s *site) waitUntil(check func() error) {
	s.tb.Helper()
	testsupport.RequireNoError(s.tb, testbed.WaitUntil(s.ctx, waitTimeout, func(context.Context) error {
		s.requireNoRollback()
		return check()
	}))
}

func (s *site) connectEtcd(endpoints []string, options ...grpc.DialOption) *clientv3.Client {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: options})
	testsupport.RequireNoError(s.tb, err)
	s.tb.Cleanup(func() { etcd.Close() })
	return etcd
}

func (s *site) putKey(etcd *clientv3.Client, key, value string) int64 {
	s.tb.Helper()
	response, err := etcd.Put(s.ctx, key, value)
	testsupport.RequireNoError(s.tb, err)
	return response.Header.Revision
}

// expectEvent fails unless the next event of watch is the only one of its response, and has revision.
func (s *site) expectEvent(watch clientv3.WatchChan, revision int64) {
	s.tb.Helper()
	for response := range watch {
		if response.IsProgressNotify() {
			continue
		}
		if len(response.Events) != 1 || response.Events[0].Kv.ModRevision != revision {
			s.tb.Fatalf("the watch delivered %v, expected one event at revision %d; error: %v", response.Events, revision, response.Err())
		}
		return
	}
	s.tb.Fatalf("the watch closed before revision %d", revision)
}
