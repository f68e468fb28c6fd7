package etcdmirror

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// misplaceReplay promotes the target with a lock's holder and waiter, and the key "overwritten". The source then
// applies a direct put of that key, followed by the replay of operations.
func (r scriptedRun) misplaceReplay(operations ...*pb.RequestOp) {
	r.runSteps(seedStep, promoteStep)
	for _, key := range []string{"holder", "waiter", "overwritten"} {
		r.putKey(key, key, 0)
	}
	replay := r.buildUnsentReplayOf(operations...)
	_, _ = r.executeTxn(protocol.Source, newTxn(newPut("overwritten", "direct", 0)))
	_, _ = r.executeTxn(protocol.Source, replay)
	if r.clusters[protocol.Source].findMisplacedReplay(protocol.Source) == 0 {
		r.reportFailure("the source has no misplaced replay")
	}
}

func (r scriptedRun) forceRollback() {
	r.abandonCluster(protocol.Target, true)
	r.sleep(3 * time.Second)
	r.requireValue("waiter", "waiter")
}

// isQueueReordered reports whether the holder's key exists, and is newer than the waiter's.
func (r scriptedRun) isQueueReordered() bool {
	response, _ := r.executeTxn(protocol.Source, newTxn(newRange("holder", ""), newRange("waiter", "")))
	holder, waiter := response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange().Kvs
	return len(holder) > 0 && holder[0].CreateRevision > waiter[0].CreateRevision
}

func TestTakeoverOrdersAMisplacedDeleteBeforeTheStrayWrites(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.misplaceReplay(newDelete("holder", ""), newDelete("overwritten", ""))
		r.forceRollback()
		r.requireValue("holder", "")
		r.requireValue("overwritten", "direct")
	})
}

// The transaction is kept, unless it puts a key of the ended lease.
func TestTakeoverOrdersAMixedTransactionBeforeTheEndOfALease(t *testing.T) {
	for putKey, expected := range map[string]struct{ holder, putValue string }{
		"result": {"", "unacknowledged"}, "leased": {"holder", ""},
	} {
		runScript(t, func(r scriptedRun) {
			r.runSteps(seedStep, promoteStep)
			leaseID := r.grantLease(r.gateways[0].Gateway, longTTL)
			r.putKey("holder", "holder", 0)
			r.putKey("waiter", "waiter", 0)
			r.putKey("leased", "value", leaseID)
			replay := r.buildUnsentReplayOf(newDelete("holder", ""), newPut(putKey, "unacknowledged", 0))
			_ = r.clusters[protocol.Source].revokeLease(leaseID)
			_, _ = r.executeTxn(protocol.Source, replay)
			r.forceRollback()
			r.requireValue("holder", expected.holder)
			r.requireValue("leased", "")
			r.requireValue(putKey, expected.putValue)
		})
	}
}

// The direct put may have had a condition that the transaction would have failed.
func TestTakeoverRevertsAMixedTransactionAfterADirectWrite(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.misplaceReplay(newDelete("holder", ""), newPut("result", "unacknowledged", 0))
		r.forceRollback()
		r.requireValue("holder", "holder")
		r.requireValue("result", "")
	})
}

func TestKnownIssueRevertOfAMixedTransactionReordersALockQueue(t *testing.T) {
	var isReordered bool
	runScript(t, func(r scriptedRun) {
		r.misplaceReplay(newDelete("holder", ""), newPut("overwritten", "unacknowledged", 0))
		r.forceRollback()
		r.requireValue("overwritten", "direct")
		isReordered = r.isQueueReordered()
	})
	testsupport.ExpectFailure(t, "bug-revert-reorders-lock-queue", isReordered, "the holder follows the waiter")
}

func TestTakeoverAfterACompactedMisplacedReplayAwaitsTheOperator(t *testing.T) {
	for _, isDecided := range []bool{false, true} {
		runScript(t, func(r scriptedRun) {
			r.misplaceReplay(newPut("overwritten", "unacknowledged", 0))
			source := &r.clusters[protocol.Source]
			_ = source.compactHistory(source.getRevision())
			source.automaticCompaction = source.compaction
			r.abandonCluster(protocol.Target, true)
			if isDecided {
				r.decideRecovery(replication.ForcedRollback)
			}
			r.sleep(10 * time.Second)
			if source.getState(protocol.Source).IsPrimary() || r.outlastCompactedRevocations() == 0 {
				r.reportFailure("wrong answer: the source serves, or no alert names the remedy in %+v",
					r.getSiteStatus())
			}
			r.sleep(3 * time.Second)
			r.putKey("key", "value", 0)
		})
	}
}

func TestKnownIssueDirectClientTakesALockOnTheStandby(t *testing.T) {
	var isTaken bool
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		r.cutProcesses(r.bridges, protocol.Target, r.now+time.Minute)
		r.putKey("lock", "first holder", 0)
		lock := newTxn(newPut("lock", "second holder", 0))
		lock.Compare = []*pb.Compare{{
			Key: []byte("lock"), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{},
		}}
		response, err := r.executeTxn(protocol.Target, lock)
		isTaken = err == nil && response.Succeeded
		r.requireValue("lock", "first holder")
	})
	testsupport.ExpectFailure(t, "bug-direct-client-uses-etcd-standby", isTaken, "the lock has two holders")
}
