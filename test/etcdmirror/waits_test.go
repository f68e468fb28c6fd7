package etcdmirror

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// slowReads is a cluster whose transactions wait for a backlog.
type slowReads struct {
	connection
	delay time.Duration
}

func (c slowReads) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	c.sleep(c.delay)
	return c.connection.Txn(ctx, request)
}

// measureSlowRenewal returns the duration of a renewal in async mode, while each read of the primary takes delay.
func measureSlowRenewal(t *testing.T, delay time.Duration) (duration time.Duration) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		gateway := r.gateways[0].Gateway
		leaseID := r.grantLease(gateway, longTTL)
		gateway.Clusters[protocol.Source] = slowReads{connection{r.processes[0], protocol.Source}, delay}
		start := r.now
		if ttls, err := gateway.Renew(r.ctx, []int64{leaseID}); err != nil || ttls[0] != longTTL {
			r.reportFailure("the renewal returned %v and %v, expected %d", ttls, err, longTTL)
		}
		duration = r.now - start
	})
	return duration
}

func TestRenewalWaitsForTwoReads(t *testing.T) {
	if duration := measureSlowRenewal(t, time.Second); duration >= 3*time.Second {
		t.Errorf("the renewal took %v, expected two reads of 1s", duration)
	}
}

func TestRenewalWaitsForNoRead(t *testing.T) {
	duration := measureSlowRenewal(t, time.Second)
	testsupport.ExpectFailure(t, "etcd-renewals", duration >= time.Second, "the renewal took %v", duration)
}

// compactWithoutStandby compacts at the revision before the standby stopped, or at a later one.
func compactWithoutStandby(t *testing.T, isLater bool) (err error) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		r.putKey("key", "before", 0)
		revision := r.clusters[protocol.Source].getRevision()
		r.clusters[protocol.Target].isDestroyed = true
		r.putKey("key", "after", 0)
		if isLater {
			revision++
		}
		err = r.gateways[0].Compact(r.withTimeout(r.ctx, 5*time.Second), revision)
		r.clusters[protocol.Target].isDestroyed = false
		r.sleep(3 * time.Second)
		r.runSteps(promoteStep)
		r.requireValue("key", "after")
	})
	return err
}

func TestCompactionThatAStoppedStandbyHasPassedSucceeds(t *testing.T) {
	if err := compactWithoutStandby(t, false); err != nil {
		t.Errorf("at the standby's last revision the compaction has failed: %v", err)
	}
}

func TestCompactionPastAStoppedStandbySucceeds(t *testing.T) {
	err := compactWithoutStandby(t, true)
	testsupport.ExpectFailure(t, "bug-compaction-waits-for-standby", err != nil, "the compaction returned %v", err)
}
