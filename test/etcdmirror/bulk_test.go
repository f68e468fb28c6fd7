package etcdmirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// startWatch runs the watch of all keys that every real gateway has.
func (r scriptedRun) startWatch() {
	after := r.clusters[r.getPrimary()].getRevision()
	r.startTask(func() { _ = r.gateways[0].Watch(r.ctx, after, false, func([]protocol.Revision) {}) })
	r.sleep(time.Second)
}

func TestRevisionThatNoWatchHasYetCausesNoRecovery(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.startWatch()
		r.clusters[protocol.Target].watchesHeldUntil = r.now + 5*time.Second
		r.requireRecovery(10*time.Second, "")
		r.pauseProcesses(r.bridges, time.Minute)
		r.requireRecovery(1500*time.Millisecond, "detach")
	})
}

// appendUnreplayableRevision gives the target a revision of 100,000 events whose replay exceeds its limit.
func (r scriptedRun) appendUnreplayableRevision() {
	transaction := r.clusters[protocol.Target].beginTransaction()
	for index := range 100_000 {
		key := fmt.Sprintf("%s%06d", strings.Repeat("k", 100), 100_000-index) // No range covers a descending run.
		deleted := &mvccpb.KeyValue{Key: []byte(key), ModRevision: transaction.getRevision() + 1}
		transaction.events = append(transaction.events, &mvccpb.Event{Type: mvccpb.DELETE, Kv: deleted})
	}
	transaction.commit()
}

func TestUnreplayableRevisionIsGivenUpAtOnce(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.startWatch()
		r.appendUnreplayableRevision()
		r.requireRecovery(1500*time.Millisecond, "detach")
		r.requireValue("key", "value")
		if strays := r.leader.monitor.DescribeCluster(protocol.Source).Adapter.Strays; strays.First != 0 {
			r.reportFailure("the source has the strays %+v, expected none", strays)
		}
		r.runSteps(seedStep)
	})
}

func TestSourceTakesOverAfterAnUnreplayableRevision(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.appendUnreplayableRevision()
		for r.clusters[protocol.Source].getState(protocol.Source).Cursor.Revision >= 0 && r.now < time.Minute {
			r.sleep(time.Millisecond)
		}
		r.clusters[protocol.Target].isDestroyed = true
		r.requireRecovery(3*time.Second, "forced rollback")
		r.requireValue("key", "value")
	})
}
