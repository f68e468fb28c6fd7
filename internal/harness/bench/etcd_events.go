package bench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
)

const (
	// bulkPrefix starts the keys of the bulk_delete events. A keyspace's keys start with a slash.
	bulkPrefix        = "bulk/"
	bulkDeleteTimeout = time.Minute
	// alarmMemberID is "bench" in ASCII.
	alarmMemberID = 0x62656e6368
)

// etcdEventState is what the events on unmodified etcd share.
type etcdEventState struct {
	// bulkKeyCounts has the keys of each bulk_delete event. isBulkDeleted is parallel to it.
	bulkKeyCounts []scenario.Count
	isBulkDeleted []atomic.Bool
	// fillCounts is parallel to site.listClusters, and counts the active fill_quota events.
	fillCounts [2]atomic.Int32
}

func getBulkPrefix(eventIndex int) string { return fmt.Sprintf("%s%d/", bulkPrefix, eventIndex) }

// preloadBulkKeys writes the keys of every bulk_delete event. It precedes the recorded history.
func (r *run) preloadBulkKeys(ctx context.Context, s *site) error {
	state := &r.etcdEvents
	for _, step := range r.scenario.Steps {
		for _, event := range step.Events {
			if event.Action == scenario.EventBulkDelete {
				state.bulkKeyCounts = append(state.bulkKeyCounts, event.KeyCount)
			}
		}
	}
	state.isBulkDeleted = make([]atomic.Bool, len(state.bulkKeyCounts))
	for eventIndex, keyCount := range state.bulkKeyCounts {
		puts := make([]kv.Op, keyCount)
		for index := range puts {
			puts[index].Put = &kv.PutRequest{Key: fmt.Append([]byte(getBulkPrefix(eventIndex)), index)}
		}
		for chunk := range slices.Chunk(puts, kv.MaxTxnOps) {
			if _, err := s.harness.Send(ctx, &kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: chunk}}}); err != nil {
				return fmt.Errorf("preload the keys of a bulk_delete: %w", err)
			}
		}
	}
	return nil
}

// deleteBulkKeys deletes one preloaded set of keyCount keys through a gateway. The delete may fail like any write
// in a fault, but must not miss a key.
func (r *run) deleteBulkKeys(ctx context.Context, keyCount scenario.Count) error {
	ctx, cancel := context.WithTimeout(ctx, bulkDeleteTimeout)
	defer cancel()
	state, eventIndex, start := &r.etcdEvents, 0, time.Now()
	for state.bulkKeyCounts[eventIndex] != keyCount || state.isBulkDeleted[eventIndex].Swap(true) {
		eventIndex++
	}
	deletion := &kv.DeleteRequest{Keys: kv.Prefix(getBulkPrefix(eventIndex))}
	switch response, err := r.sites[0].harness.Send(ctx, &kv.Request{Op: kv.Op{Delete: deletion}}); {
	case err != nil:
		r.progress.printLine("the delete of %d keys failed: %v", keyCount, err)
	case response.Result.Delete.DeletedCount != int64(keyCount):
		return fmt.Errorf("a bulk_delete removed %d keys, expected %d", response.Result.Delete.DeletedCount, keyCount)
	default:
		r.progress.printLine("deleted %d keys in %.2f s", keyCount, time.Since(start).Seconds())
	}
	return nil
}

func isFillQuota(event scenario.Event) bool { return event.Action == scenario.EventFillQuota }

var discardPattern = regexp.MustCompile(`cutover recover --discard (\d+)-(\d+)`)

// discardUnreplayedWrites follows the advice in refusal, in a scenario with fill_quota. A source that fills during a
// rollback takes over without the writes that it has refused. The checker fails the run if one was acknowledged.
func (r *run) discardUnreplayedWrites(ctx context.Context, s *site, refusal error) {
	step := core.Step{Action: core.ActionRecover}
	if match := discardPattern.FindStringSubmatch(refusal.Error()); match != nil && r.scenario.HasEvent(isFillQuota) {
		_, err := fmt.Sscan(match[1]+" "+match[2], &step.Discard.First, &step.Discard.Last)
		if err == nil {
			_, err = r.monitor.Orchestrator.RunStep(ctx, s.Name, step, func(core.Progress) {})
		}
		r.progress.printLine("%s returned %v", match[0], err)
	}
}

// fillQuota raises the alarm of the cluster target, at once if that runs, until end is called.
func (r *run) fillQuota(ctx context.Context, target string) (end func() error, _ error) {
	index := workload.SourceIndex
	if target == scenario.TargetNewCluster {
		index = workload.TargetIndex
	}
	if len(r.sites[0].etcdReaders[index].members) == 0 {
		return nil, errors.New("fill_quota needs an etcd cluster, but the target is v2")
	}
	r.etcdEvents.fillCounts[index].Add(1)
	r.updateAlarm(ctx, index)
	return func() error {
		r.etcdEvents.fillCounts[index].Add(-1)
		r.updateAlarm(ctx, index)
		return nil
	}, nil
}

// maintainAlarms keeps each cluster's alarm equal to its events until ctx ends. A cluster may be down when one starts
// or ends, and a snapshot carries the alarm to the other cluster.
func (r *run) maintainAlarms(ctx context.Context) {
	if r.scenario.HasEvent(isFillQuota) {
		wakeup.RunEvery(ctx, memberIdleTimeout/4, func() {
			r.updateAlarm(ctx, workload.SourceIndex)
			r.updateAlarm(ctx, workload.TargetIndex)
		})
	}
}

// updateAlarm ignores errors, because maintainAlarms repeats it.
func (r *run) updateAlarm(ctx context.Context, clusterIndex int) {
	member := r.sites[0].listClusters()[clusterIndex]
	leader, found := member.getView().GetLeader()
	isFull := r.etcdEvents.fillCounts[clusterIndex].Load() > 0
	if !found || len(member.etcd.members) == 0 || leader.Adapter.HasSpaceAlarm == isFull {
		return
	}
	request := &pb.AlarmRequest{
		Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarmMemberID, Alarm: pb.AlarmType_NOSPACE,
	}
	if isFull {
		request.Action = pb.AlarmRequest_ACTIVATE
	}
	_ = slices.ContainsFunc(member.etcd.members, func(client *clientv3.Client) bool {
		ctx, cancel := context.WithTimeout(ctx, memberIdleTimeout)
		defer cancel()
		_, err := pb.NewMaintenanceClient(client.ActiveConnection()).Alarm(ctx, request)
		return err == nil
	})
}
