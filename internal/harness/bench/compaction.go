package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

const (
	// compactEventAge is the age of the revision that a compact event asks for.
	compactEventAge   = 5 * time.Second
	compactionTimeout = 10 * time.Second
)

// getRevisionRetention returns how long a past revision may be needed for a compaction.
func (r *run) getRevisionRetention() time.Duration {
	return max(r.scenario.CompactionInterval.Duration(), compactEventAge) + time.Second
}

func (r *run) compactPeriodically(ctx context.Context) {
	interval := r.scenario.CompactionInterval.Duration()
	if interval == 0 {
		return
	}
	wakeup.RunEvery(ctx, interval, func() { r.compactSites(ctx, r.sites, interval) })
}

// compactSites asks both clusters of each site to compact up to the revision that was current age ago.
func (r *run) compactSites(ctx context.Context, sites []*site, age time.Duration) {
	var requests sync.WaitGroup
	for _, s := range sites {
		revision := s.getRevisionAt(time.Now().Add(-age))
		clusters := s.listClusters()
		members := clusters[:]
		if s.IsEtcd() {
			members = members[:1] // A gateway compacts both clusters.
		}
		for _, member := range members {
			requests.Go(func() {
				if compacted, err := member.compact(ctx, revision); compacted {
					s.compactionCount.Add(1)
				} else if err != nil && ctx.Err() == nil {
					r.progress.printLine("compaction of %s %s to revision %d failed: %v", s.Name, member.Name, revision,
						err)
				}
			})
		}
	}
	requests.Wait()
}

// compact returns false and nil if there was nothing to do: the cluster serves
// no data, or the other cluster's request came first.
func (c siteCluster) compact(ctx context.Context, revision kv.Revision) (bool, error) {
	node, found := c.findNode(0)
	if !found && c.etcd == nil || revision == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	send, closeConnection := c.site.harness.Send, func() {}
	var err error
	if c.etcd == nil {
		if send, closeConnection, err = c.dialNode(ctx, node); err != nil {
			return false, err
		}
	}
	defer closeConnection()
	_, err = send(ctx, &kv.Request{Compact: &kv.CompactRequest{Revision: revision}})
	if errors.Is(err, kv.ErrCompacted) {
		return false, nil
	}
	return err == nil, err
}
