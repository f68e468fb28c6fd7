//go:build faults

package extreme_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// maxResidentBytes is the memory cap of each process. A test cannot create a cgroup
	// without privileges, so the run is ended when a process's peak resident size passes it.
	maxResidentBytes = 4 << 30
	sampleInterval   = 50 * time.Millisecond
	// waitTimeout and runTimeout detect a hang, and are no latency limits.
	waitTimeout = 3 * time.Minute
	runTimeout  = 20 * time.Minute
	groupName   = "native"
)

// site is one site of real processes under the memory cap.
type site struct {
	plan.Site
	t *testing.T
	// ctx ends with the first failure as its cause.
	ctx       context.Context
	fail      context.CancelCauseFunc
	startedAt time.Time
	testbed   *testbed.Testbed
	monitor   *testbed.Monitor
	library   *client.Client
	// seedID is that of the only seed, once it is complete.
	seedID replication.SeedID
}

func buildBinary(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "cutover")
	if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/cutover").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}

func startSite(t *testing.T, binary string) *site {
	directory, err := os.MkdirTemp("", "extreme-")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else {
			testsupport.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	s := &site{t: t, startedAt: time.Now()}
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	t.Cleanup(cancel)
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.testbed, err = testbed.Start(testbed.Config{
		Binary: binary, Directory: directory, SiteCount: 1, Groups: []string{groupName},
	}, s.fail)
	testsupport.RequireNoError(t, err)
	s.Site, s.monitor = s.testbed.Plan.Sites[0], testbed.StartMonitor(s.testbed.Plan, nil)
	var sampler sync.WaitGroup
	sampler.Go(func() { wakeup.RunEvery(s.ctx, sampleInterval, s.enforceMemoryCap) })
	t.Cleanup(func() {
		sampler.Wait()
		s.logPeakMemory()
		s.monitor.Close()
		testsupport.RequireNoError(t, s.testbed.Close())
	})
	s.requireSuccess(s.monitor.WaitUntilReady(s.ctx))
	s.library, err = s.connectLibrary()
	s.requireSuccess(err)
	t.Cleanup(s.library.Close)
	return s
}

func (s *site) enforceMemoryCap() {
	for _, process := range s.testbed.Processes {
		if peakBytes := process.GetUsage().PeakMemoryBytes; peakBytes > maxResidentBytes {
			s.fail(fmt.Errorf("%s has used %d MiB; the cap is %d MiB", process.Name, peakBytes>>20,
				maxResidentBytes>>20))
			s.testbed.Processes.Terminate()
			return
		}
	}
}

func (s *site) logPeakMemory() {
	peakMiB := map[testbed.Role][]int64{}
	for _, process := range s.testbed.Processes {
		peakMiB[process.Role] = append(peakMiB[process.Role], process.GetUsage().PeakMemoryBytes>>20)
	}
	s.logEvent("peak resident MiB: %v", peakMiB)
}

func (s *site) logEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%5.1fs %s", time.Since(s.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// requireSuccess reports the run's first failure, which is the cause of any later one.
func (s *site) requireSuccess(err error) {
	s.t.Helper()
	if err != nil {
		s.fail(err)
	}
	if cause := context.Cause(s.ctx); cause != nil {
		s.t.Fatal(cause)
	}
}

func (s *site) connectLibrary() (*client.Client, error) {
	return client.New(s.ctx, client.Config{Group: groupName, Clusters: []client.Cluster{
		{Protocol: s.Source.Version.String(), Endpoints: s.Source.Endpoints},
		{Protocol: s.Target.Version.String(), Endpoints: s.Target.Endpoints},
	}})
}

// newStepTask returns a task that repeats step only while a gate refuses it, as one may while the mirror has a backlog.
func (s *site) newStepTask(step core.Step) func() error {
	return func() error {
		for deadline := time.Now().Add(waitTimeout); ; wakeup.Sleep(s.ctx, 500*time.Millisecond) {
			progress, err := s.monitor.Orchestrator.RunStep(s.ctx, s.Name, step, nil)
			s.logEvent("step %s: %s: %s", step, progress.Outcome, progress.Message)
			if err == nil {
				return nil
			}
			if progress.Outcome != core.OutcomeRefused || time.Now().After(deadline) {
				return fmt.Errorf("step %s: %w", step, err)
			}
		}
	}
}

func getLeaderStatus(ctx context.Context, nodes *cluster.Client) (status *replication.Status, err error) {
	err = testbed.WaitUntil(ctx, waitTimeout, func(context.Context) error {
		var found bool
		status, found = nodes.GetView().GetLeader()
		if !found {
			return errors.New("the cluster has no leader")
		}
		return nil
	})
	return status, err
}

// waitForMirror waits until every node of both clusters has the current revision, from the first seed.
func (s *site) waitForMirror() error {
	revision, err := s.library.GetRevision(s.ctx)
	if err != nil {
		return err
	}
	return testbed.WaitUntil(s.ctx, waitTimeout, func(context.Context) error {
		for _, node := range append(s.monitor.Sites[0].Source.GetView().Nodes,
			s.monitor.Sites[0].Target.GetView().Nodes...) {
			if node.Status == nil || node.Status.Position.Revision < revision ||
				node.Status.Control.Link.State != replication.LinkFollowing {
				return fmt.Errorf("node %s is not following at revision %d: %+v", node.Address, revision, node.Status)
			}
			if s.seedID == 0 {
				s.seedID = node.Status.Control.Link.SeedID
			}
			if seedID := node.Status.Control.Link.SeedID; seedID != s.seedID {
				s.fail(fmt.Errorf("node %s follows seed %d; expected only seed %d", node.Address, seedID, s.seedID))
			}
		}
		return nil
	})
}

func (s *site) checkNoRecovery() error {
	status, err := s.monitor.Orchestrator.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	if orchestration := status.Sites[0].Orchestration; orchestration == nil {
		return errors.New("the orchestrator does not know the site")
	} else if orchestration.LastRecovery != "" {
		return fmt.Errorf("the orchestrator recovered from no fault: %s", orchestration.LastRecovery)
	}
	return nil
}

func (s *site) requireConfiguration(primary kv.ClusterName, mode replication.Mode) {
	s.t.Helper()
	for _, nodes := range []*cluster.Client{s.monitor.Sites[0].Source, s.monitor.Sites[0].Target} {
		status, err := getLeaderStatus(s.ctx, nodes)
		s.requireSuccess(err)
		if status.Control.Configuration.Primary != primary || status.Control.Configuration.Mode != mode {
			s.t.Fatalf("%s has configuration %+v; expected primary %s in mode %s", status.Node,
				status.Control.Configuration, primary, mode)
		}
	}
}
