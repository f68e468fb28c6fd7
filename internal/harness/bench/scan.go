package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const scanPageTimeout = 5 * time.Second

// scanFinalState scans the primary at revision, and the standby too if it is following.
func (r *run) scanFinalState(ctx context.Context, s *site, revision kv.Revision) {
	var primary *replication.Status
	err := testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) (err error) {
		primary, err = s.findPrimary()
		return err
	})
	if err != nil {
		r.addViolation(ruleFinalScan, "%s cannot be scanned: %v", s.Name, err)
		return
	}
	var scans sync.WaitGroup
	for _, member := range s.listClusters() {
		isFollowing := primary.Control.Link.State == replication.LinkFollowing && r.canFollow(s, member)
		if member.Name != primary.Cluster && !isFollowing {
			continue
		}
		scans.Go(func() {
			// The scan gets ctx, because the timeout is for finding a node and not for the scan.
			err := testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) error {
				return s.scanCluster(ctx, member, history.Scan{Revision: revision, Final: true})
			})
			if err != nil {
				r.addViolation(ruleFinalScan, "the final scan of %s %s failed: %v", s.Name, member.Name, err)
			}
		})
	}
	scans.Wait()
}

// canFollow reports whether the events left a standby its quorum and a bridge.
func (r *run) canFollow(s *site, standby siteCluster) bool {
	if r.testbed == nil {
		return true
	}
	countRemaining := func(role testbed.Role) int {
		return len(slices.DeleteFunc(r.testbed.Select(s.index, role), (*testbed.Process).IsTerminated))
	}
	return countRemaining(standby.role) > len(standby.Endpoints)/2 && countRemaining(testbed.RoleBridge) > 0
}

// scanSource records the source's keys before it is retired, if it is serving.
func (r *run) scanSource(ctx context.Context, s *site) {
	source := s.listClusters()[workload.SourceIndex]
	node, found := source.findNode(0)
	if !found {
		r.progress.printLine("%s %s is not serving, so it is not scanned", s.Name, source.Name)
		return
	}
	if err := s.scanCluster(ctx, source, history.Scan{Revision: node.Status.Visible.Revision}); err != nil {
		r.progress.printLine("the scan of %s %s failed: %v", s.Name, source.Name, err)
	}
}

func (s *site) scanCluster(ctx context.Context, member siteCluster, scan history.Scan) error {
	node, found := member.findNode(scan.Revision)
	if !found {
		return fmt.Errorf("no serving node has reached revision %d", scan.Revision)
	}
	dialCtx, cancel := context.WithTimeout(ctx, scanPageTimeout)
	defer cancel()
	send, closeConnection, err := member.dialNode(dialCtx, node)
	if err != nil {
		return err
	}
	defer closeConnection()
	if member.etcd != nil {
		if err := member.etcd.waitForRevision(ctx, scan.Revision); err != nil {
			return err
		}
	}
	scan.Cluster = member.Name
	return s.harness.Scan(scan, func(request *kv.Request) (*kv.Response, error) {
		ctx, cancel := context.WithTimeout(ctx, scanPageTimeout)
		defer cancel()
		return send(ctx, request)
	})
}
