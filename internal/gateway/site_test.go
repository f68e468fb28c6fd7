package gateway_test

import (
	"context"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout detects a hang, and is no latency limit.
	waitTimeout = time.Minute
	// minDetachStall is the shortest time without progress after which a recovery starts.
	minDetachStall = 350 * time.Millisecond
)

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
	stalls       *testsupport.StallMeter
	startedAt    time.Time
}

func startSite(tb testing.TB, etcdGroups ...plan.EtcdGroup) *site {
	config := testbed.Config{}
	config.EtcdGroups = etcdGroups
	return startSiteWithConfig(tb, config)
}

func startSiteWithConfig(tb testing.TB, config testbed.Config) *site {
	testsupport.SkipIfShort(tb)
	stalls, startedAt := testsupport.StartStallMeter(tb), time.Now()
	config.Groups = []string{"native"}
	bed := testsite.Start(tb, config)
	monitor := testbed.StartMonitor(bed.Plan, nil)
	tb.Cleanup(monitor.Close)
	ctx, cancel := context.WithTimeout(tb.Context(), 5*waitTimeout)
	tb.Cleanup(cancel)
	testsupport.RequireNoError(tb, monitor.WaitUntilReady(ctx))
	s := &site{
		Site: bed.Plan.Sites[0], tb: tb, ctx: ctx, testbed: bed, orchestrator: monitor.Orchestrator,
		monitor: monitor.Sites[0],
		stalls:  stalls, startedAt: startedAt,
	}
	tb.Cleanup(s.requireNoRecovery)
	return s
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

// requireNoRecovery fails the test if the orchestrator has acted by itself, since no test injects a fault during a
// migration. Only a detach may follow a stall of the machine, which can hold up the source's disks alone.
func (s *site) requireNoRecovery() {
	s.tb.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout) // s.ctx ends before the cleanups.
	defer cancel()
	status, err := s.orchestrator.GetStatus(ctx)
	if err != nil {
		return
	}
	for _, site := range status.Sites {
		if site.Orchestration == nil || site.Orchestration.LastRecovery == "" {
			continue
		}
		recovery, stalled := site.Orchestration.LastRecovery, s.stalls.SumStalls(s.startedAt, time.Now())
		if !strings.HasPrefix(recovery, "detach") || stalled < minDetachStall {
			s.tb.Fatalf("the orchestrator recovered without a fault, and with %v of stalls: %s", stalled, recovery)
		}
	}
}

func (s *site) waitUntil(check func() error) {
	s.tb.Helper()
	testsupport.RequireNoError(s.tb, testbed.WaitUntil(s.ctx, waitTimeout, func(context.Context) error {
		s.requireNoRecovery()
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
			s.tb.Fatalf("the watch delivered %v, expected one event at revision %d; error: %v", response.Events,
				revision, response.Err())
		}
		return
	}
	s.tb.Fatalf("the watch closed before revision %d", revision)
}
