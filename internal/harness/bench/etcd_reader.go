package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

// An etcdReader waits memberIdleTimeout for a member before it tries the next. That doubles with each attempt without
// progress, because a large revision takes longer, and each new watch of it stalls its member.
const (
	memberIdleTimeout    = time.Second
	maxMemberIdleTimeout = 16 * time.Second
)

// etcdReader reads one etcd cluster with etcd's own client, past the gateways and the code under test.
type etcdReader struct {
	// members and watchers are parallel to the cluster's endpoints. A v2 target has no members.
	members  []*clientv3.Client
	watchers []func(context.Context)
	// idleTimeout belongs to recordHistory.
	idleTimeout time.Duration

	mutex sync.Mutex
	// histories has an element for each cluster id, oldest first.
	histories []*etcdHistory
}

// newEtcdReader returns a reader whose connections close when ctx ends.
func newEtcdReader(ctx context.Context, planned plan.Cluster, dialNode network.DialFunc) (*etcdReader, error) {
	if planned.Version == codec.V2 {
		return newV2Reader(planned, dialNode), nil
	}
	tlsConfig, err := planned.TLS.LoadClientConfig()
	if err != nil {
		return nil, err
	}
	redial := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: statusInterval, Multiplier: 1, MaxDelay: statusInterval},
		MinConnectTimeout: scanPageTimeout,
	})
	reader := &etcdReader{}
	for _, endpoint := range planned.Endpoints {
		member, err := clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: tlsConfig, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{redial},
		})
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = member.Close() })
		reader.members = append(reader.members, member)
		reader.watchers = append(reader.watchers, func(ctx context.Context) { reader.watchMember(ctx, member) })
	}
	return reader, nil
}

// recordHistory watches all keys until ctx ends.
func (e *etcdReader) recordHistory(ctx context.Context) {
	for index := 0; ctx.Err() == nil; index++ {
		e.idleTimeout = min(max(2*e.idleTimeout, memberIdleTimeout), maxMemberIdleTimeout)
		e.watchers[index%len(e.watchers)](ctx)
		wakeup.Sleep(ctx, statusInterval)
	}
}

// watchMember returns once member has failed, or has been unresponsive for e.idleTimeout.
func (e *etcdReader) watchMember(ctx context.Context, member *clientv3.Client) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(e.idleTimeout, cancel)
	defer timer.Stop()
	cursor, err := member.Get(ctx, cursorKey)
	if err != nil {
		return
	}
	// A snapshot's cursor was created by its seed, so no replay precedes that revision.
	first := int64(1)
	if len(cursor.Kvs) > 0 {
		first = cursor.Kvs[0].CreateRevision
	}
	recorded := e.selectHistory(cursor.Header.ClusterId)
	if last := int64(recorded.getLast()); last != 0 {
		first = last + 1
	}
	for first != 0 {
		responses := member.Watch(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(first))
		first = 0
		for response := range responses {
			if response.CompactRevision != 0 {
				// A watch from the compaction revision itself may lack its deletions.
				first = response.CompactRevision + 1
			} else if response.Header.GetClusterId() != recorded.clusterID {
				return
			}
			e.recordProgress(timer)
			e.mutex.Lock()
			for _, event := range response.Events {
				recorded.addEvent(event)
			}
			e.mutex.Unlock()
		}
	}
}

func (e *etcdReader) recordProgress(timer *time.Timer) {
	e.idleTimeout = memberIdleTimeout
	timer.Reset(e.idleTimeout)
}

func (e *etcdReader) selectHistory(clusterID uint64) *etcdHistory {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.histories) == 0 || e.histories[len(e.histories)-1].clusterID != clusterID {
		e.histories = append(e.histories, &etcdHistory{clusterID: clusterID})
	}
	return e.histories[len(e.histories)-1]
}

// waitForRevision waits until the latest history has reached revision.
func (e *etcdReader) waitForRevision(ctx context.Context, revision kv.Revision) error {
	return testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) error {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if revision > 1 && (len(e.histories) == 0 || e.histories[len(e.histories)-1].getLast() < revision) {
			return fmt.Errorf("the direct watch has not reached revision %d", revision)
		}
		return nil
	})
}

// startEtcdReaders records the histories of both clusters of s, if its source is etcd, until ctx ends.
func (s *site) startEtcdReaders(ctx context.Context, background *sync.WaitGroup) error {
	if !s.IsEtcd() {
		return nil
	}
	for index, member := range s.listClusters() {
		reader, err := newEtcdReader(ctx, member.Cluster, s.dial)
		if err != nil {
			return fmt.Errorf("read %s %s: %w", s.Name, member.Name, err)
		}
		s.etcdReaders[index] = reader
		background.Go(func() { reader.recordHistory(ctx) })
	}
	return nil
}

// judgeEtcdHistories compares the clusters' histories, and tells the checker which revisions clients cannot see.
func (r *run) judgeEtcdHistories(s *site) {
	source, target := s.etcdReaders[workload.SourceIndex], s.etcdReaders[workload.TargetIndex]
	source.mutex.Lock()
	defer source.mutex.Unlock()
	target.mutex.Lock()
	defer target.mutex.Unlock()
	hasFaults := r.options.HasExternalFaults ||
		r.scenario.HasEvent(func(event scenario.Event) bool { return event.HitsProcesses() })
	var total int64
	for _, first := range source.histories {
		for _, second := range target.histories {
			result := compareEtcdHistories(first, second)
			total += result.equalCount
			switch isRetired := s.retireRevision != 0 && result.difference > s.retireRevision; {
			case result.difference == 0:
			case !result.isFork:
				r.addViolation(history.RuleHistoryMismatch, "%s: revision %d was replayed with different events",
					s.Name, result.difference)
			case !hasFaults && !isRetired:
				r.addViolation(ruleHistoryFork, "%s: the clusters fork at revision %d, although no fault occurred",
					s.Name, result.difference)
			}
		}
	}
	if total == 0 && slices.ContainsFunc(r.manifest.Steps, func(step history.Step) bool {
		return step.Action == string(scenario.StepSeed) && step.Error == "" && !r.options.Control
	}) {
		r.addViolation(ruleFinalScan, "%s was seeded, but the direct watches saw no revision on both clusters", s.Name)
	}
	r.report.ComparedRevisionCount += total
	r.manifest.Sites[s.index].ReservedRevisions = listReservedRevisions(slices.Concat(source.histories,
		target.histories))
}
