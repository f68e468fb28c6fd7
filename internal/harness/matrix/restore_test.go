//go:build faults

package matrix_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	watchedKey = "watched"
	lockTTL    = 10 * time.Second
)

// revisionReader returns the revisions of a watch's next events, or kv.ErrCompacted.
type revisionReader func() ([]kv.Revision, error)

// restoreSite is a site with one library client and one stock client.
type restoreSite struct {
	plan.Site
	bed     *testbed.Testbed
	monitor *testbed.Monitor
	t       *testing.T
	ctx     context.Context
	config  client.Config
	library *client.Client
	stock   *clientv3.Client
	// maxResumePoint is the revision before the restore, until the watches with lost cursors have ended.
	maxResumePoint kv.Revision
}

// startWatches opens a watch of each client on watchedKey.
func (s *restoreSite) startWatches(start kv.Revision) map[string]revisionReader {
	watch, err := s.library.Watch(s.ctx, kv.SingleKey(watchedKey), client.WatchOptions{StartRevision: start})
	testsupport.RequireNoError(s.t, err)
	responses := s.stock.Watch(s.ctx, watchedKey, clientv3.WithRev(int64(start)))
	// stockCursor is the revision after which the stock watch would resume.
	stockCursor := start - 1
	return map[string]revisionReader{
		"library": func() (revisions []kv.Revision, err error) {
			events, err := watch.Next(s.ctx)
			for _, event := range events {
				revisions = append(revisions, event.KV.ModRevision)
			}
			return revisions, err
		},
		"stock": func() (revisions []kv.Revision, err error) {
			response := <-responses
			// A server with an outage sends a resume point before it ends the stream. One past a revision bump would
			// hide the lost writes, and one below the cursor would repeat events.
			for ; response.IsProgressNotify(); response = <-responses {
				revision := kv.Revision(response.Header.Revision)
				if revision < stockCursor || revision > s.maxResumePoint {
					s.t.Fatalf("the stock watch got resume point %d, expected from its cursor %d to %d, the "+
						"revision before the restore", revision, stockCursor, s.maxResumePoint)
				}
				stockCursor = revision
			}
			if response.CompactRevision != 0 {
				return nil, kv.ErrCompacted
			}
			for _, event := range response.Events {
				stockCursor = kv.Revision(event.Kv.ModRevision)
				revisions = append(revisions, stockCursor)
			}
			return revisions, errors.Join(response.Err(), s.ctx.Err())
		},
	}
}

func (s *restoreSite) requireEvents(watches map[string]revisionReader, expected []kv.Revision) {
	s.t.Helper()
	for name, readRevisions := range watches {
		var actual []kv.Revision
		for len(actual) < len(expected) {
			revisions, err := readRevisions()
			testsupport.RequireNoError(s.t, err)
			actual = append(actual, revisions...)
		}
		if !slices.Equal(actual, expected) {
			s.t.Fatalf("the %s watch delivered revisions %v, expected %v", name, actual, expected)
		}
	}
}

// writeUnderLock puts watchedKey count times from a new client that holds a lock, and returns the fencing token and the
// revisions.
func (s *restoreSite) writeUnderLock(count int) (token kv.Revision, revisions []kv.Revision) {
	writer, err := client.New(s.ctx, s.config)
	testsupport.RequireNoError(s.t, err)
	defer writer.Close()
	lease, err := writer.Grant(s.ctx, lockTTL)
	testsupport.RequireNoError(s.t, err)
	token, err = concurrency.NewLock(lease, "lock").Lock(s.ctx)
	testsupport.RequireNoError(s.t, err)
	for range count {
		response, err := writer.Do(s.ctx, &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(watchedKey)}}})
		testsupport.RequireNoError(s.t, err)
		revisions = append(revisions, response.Revision)
	}
	_, err = writer.Revoke(s.ctx, lease.GetID())
	testsupport.RequireNoError(s.t, err)
	return token, revisions
}

// startRestoreSite starts a topology and completes steps.
func startRestoreSite(t *testing.T, steps ...core.Step) *restoreSite {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	bed := testsite.Start(t, testbed.Config{Groups: holders})
	s := &restoreSite{Site: bed.Plan.Sites[0], t: t, ctx: ctx, bed: bed, monitor: testbed.StartMonitor(bed.Plan, nil)}
	t.Cleanup(s.monitor.Close)
	testsupport.RequireNoError(t, s.monitor.WaitUntilReady(ctx))
	s.completeSteps(steps...)
	return s
}

func (s *restoreSite) completeSteps(steps ...core.Step) {
	for _, step := range steps {
		testsupport.RequireNoError(s.t, testbed.WaitUntil(s.ctx, waitTimeout, func(ctx context.Context) error {
			_, err := s.monitor.Orchestrator.RunStep(ctx, s.Name, step, nil)
			return err
		}))
	}
}

func (s *restoreSite) connectClients(stockEndpoints []string, clusters ...plan.Cluster) {
	s.config = client.Config{Group: holders[0]}
	for _, cluster := range clusters {
		s.config.Clusters = append(s.config.Clusters,
			client.Cluster{Protocol: cluster.Version.String(), Endpoints: cluster.Endpoints})
	}
	var err error
	s.library, err = client.New(s.ctx, s.config)
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(s.library.Close)
	s.stock, err = clientv3.New(clientv3.Config{Endpoints: stockEndpoints, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(func() { _ = s.stock.Close() })
}

// checkRestore calls restore, which must lose the writes at revisions lost and keep those at
// revisions kept. It checks that no client is misled, and returns the revisions of later writes.
func (s *restoreSite) checkRestore(kept, lost []kv.Revision, restore func()) []kv.Revision {
	head, err := s.stock.Get(s.ctx, watchedKey)
	testsupport.RequireNoError(s.t, err)
	s.maxResumePoint = kv.Revision(head.Header.Revision)
	running, lastLost := s.startWatches(kept[0]), lost[len(lost)-1]
	s.requireEvents(running, slices.Concat(kept, lost))
	restore()

	// Without a revision bump, these writes would pass the last lost revision.
	token, written := s.writeUnderLock(2 * len(lost))
	if token <= lastLost {
		s.t.Fatalf("the fencing token after the restore is %d, but revision %d was assigned before it", token, lastLost)
	}
	for _, watches := range []map[string]revisionReader{running, s.startWatches(lastLost + 1)} {
		for name, readRevisions := range watches {
			if revisions, err := readRevisions(); !errors.Is(err, kv.ErrCompacted) {
				s.t.Fatalf("the %s watch with a lost cursor returned %v and error %v, expected a compacted error", name,
					revisions, err)
			}
		}
	}
	if _, _, err := s.library.Range(s.ctx, kv.SingleKey(watchedKey), client.AtRevision(lastLost)); !errors.Is(err,
		kv.ErrCompacted) {
		s.t.Fatalf("a read at lost revision %d returned error %v, expected a compacted error", lastLost, err)
	}
	// Later watches have no lost cursor, so a resume point may follow the revision bump.
	s.maxResumePoint = math.MaxInt64
	s.requireEvents(s.startWatches(kept[0]), slices.Concat(kept, written))
	return written
}

// takeBackup writes before and after a backup of the nodes of role. restore restarts them from it.
func (s *restoreSite) takeBackup(role testbed.Role) (kept, lost []kv.Revision, restore func()) {
	nodes := s.bed.Select(0, role)
	_, kept = s.writeUnderLock(2)
	restoreDisks, err := nodes.CopyDisks()
	testsupport.RequireNoError(s.t, err)
	_, lost = s.writeUnderLock(10)
	return kept, lost, func() {
		defer nodes.Kill()()
		testsupport.RequireNoError(s.t, restoreDisks())
	}
}

var stepSeed, stepMoveAll = core.Step{Action: core.ActionSeed}, core.Step{Action: core.ActionMove, Group: "all"}

func TestRestoredSolePrimaryReusesNoRevisionAndEndsWatches(t *testing.T) {
	t.Run("source before a migration, twice from one backup", func(t *testing.T) {
		s := startRestoreSite(t)
		s.bed.Select(0, testbed.RoleBridge).Terminate() // A bridge would fence the source.
		s.connectClients(s.Source.Endpoints, s.Source)
		kept, lost, restore := s.takeBackup(testbed.RoleSource)
		s.checkRestore(kept, s.checkRestore(kept, lost, restore), restore)
	})
	t.Run("target after the retire", func(t *testing.T) {
		s := startRestoreSite(t, stepSeed, stepMoveAll, core.Step{Action: core.ActionPromote},
			core.Step{Action: core.ActionRetire})
		s.bed.Select(0, testbed.RoleSource).Terminate()
		s.connectClients(s.ListGateways(), s.Target)
		kept, lost, restore := s.takeBackup(testbed.RoleTarget)
		s.checkRestore(kept, lost, func() {
			time.Sleep(3 * time.Second) // The bridges and the orchestrator see the lost writes, and fence the target.
			restore()
			s.completeSteps(core.Step{
				Action: core.ActionRecover, Primary: s.Target.Name, Destroyed: s.Source.Name, LongestTTL: lockTTL,
			})
		})
	})
	t.Run("source while the target, which has the clients and the lost writes, is down", func(t *testing.T) {
		s := startRestoreSite(t, stepSeed, stepMoveAll)
		s.connectClients(s.ListGateways(), s.Source, s.Target)
		kept, lost, restore := s.takeBackup(testbed.RoleSource)
		var restartTarget func()
		written := s.checkRestore(kept, lost, func() {
			restartTarget = s.bed.Select(0, testbed.RoleTarget).Kill()
			time.Sleep(3 * time.Second) // The orchestrator logs the primary's position every second.
			restore()
			s.completeSteps(core.Step{
				Action: core.ActionRecover, Primary: s.Source.Name, Destroyed: s.Target.Name, LongestTTL: lockTTL,
			})
		})
		restartTarget()

		var discarded core.RevisionRange
		testsupport.RequireNoError(t, testbed.WaitUntil(s.ctx, waitTimeout, func(ctx context.Context) error {
			_, err := s.monitor.Orchestrator.RunStep(ctx, s.Name, stepSeed, nil)
			if err == nil {
				t.Fatal("a seed erased the only copy of the lost writes")
			}
			_, command, _ := strings.Cut(err.Error(), "cutover recover ")
			if _, scanErr := fmt.Sscanf(command, "--discard %d-%d", &discarded.First, &discarded.Last); scanErr != nil {
				return err
			}
			return nil
		}))
		if discarded.First <= kept[1] || discarded.First > lost[0] || discarded.Last < lost[len(lost)-1] {
			t.Fatalf("the refusal names revisions %s, expected a range after %v that includes %v", discarded, kept,
				lost)
		}
		s.completeSteps(core.Step{Action: core.ActionRecover, Discard: discarded}, stepSeed, stepMoveAll)
		s.requireEvents(s.startWatches(kept[0]), slices.Concat(kept, written))
	})
}
