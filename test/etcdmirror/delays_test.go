package etcdmirror

import (
	"context"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLiveLeaseIsRenewedDuringASlowReplay(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		gateway := r.gateways[1].Gateway
		liveID, endedID := r.grantLease(gateway, longTTL), r.grantLease(gateway, longTTL)
		r.startWatch()
		earlier, err := r.send(r.gateways[0].Gateway, newPut("earlier", "value", 0))
		testsupport.RequireNoError(t, err)
		replayTime := r.now + 6*time.Second
		r.clusters[protocol.Target].watchesHeldUntil = replayTime // A bulk write is on its way.
		r.sleep(500 * time.Millisecond)
		testsupport.RequireNoError(t, r.clusters[protocol.Target].revokeLease(endedID))
		if ttls, err := gateway.Renew(r.ctx, []int64{liveID}); err != nil || ttls[0] != longTTL || r.now >= replayTime {
			r.reportFailure("the renewal returned %v and %v, expected %d before %v", ttls, err, longTTL, replayTime)
		}
		visible, replayed := gateway.GetVisibleRevision(), r.clusters[protocol.Source].getRevision()
		if visible < earlier.Header.Revision || visible > replayed {
			r.reportFailure("the gateway shows revision %d, expected %d through %d", visible, earlier.Header.Revision,
				replayed)
		}
		if ttls, err := gateway.Renew(r.ctx, []int64{endedID}); err != nil || ttls[0] != 0 {
			r.reportFailure("the renewal of an ended lease returned %v and %v, expected 0", ttls, err)
		}
		if r.now < replayTime {
			r.reportFailure("a lease has ended before its replay at %v", replayTime)
		}
	})
}

// manyAnchors is a standby whose listing is as long as one of 80,000 leases.
type manyAnchors struct{ connection }

func (c manyAnchors) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, err := c.connection.Txn(ctx, request)
	if err == nil && proto.Equal(request, protocol.NewLeasesRequest()) {
		anchors := response.Responses[0].GetResponseRange()
		anchors.Kvs = append(anchors.Kvs, slices.Repeat(anchors.Kvs[:min(1, len(anchors.Kvs))], 80_000)...)
	}
	return response, err
}

func TestBridgeRenewsTheGrantsThatItReplaysBetweenListings(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		gateway := r.gateways[0].Gateway
		r.grantLease(gateway, longTTL)
		r.sleep(time.Second)
		r.pauseProcesses(r.bridges, time.Hour)
		p := r.processes[0]
		bridge := &etcd.Bridge{Site: p.getSite(), ReportError: func(protocol.Side, error) {}}
		bridge.Clusters[protocol.Target] = manyAnchors{connection{p, protocol.Target}}
		bridge.Transports[protocol.Target] = proposal{connection{p, protocol.Target}}
		r.startTask(func() { bridge.Mirror(r.ctx, protocol.Target) })
		r.startTask(func() { bridge.MaintainLeases(r.ctx, protocol.Target) })
		var leaseIDs []int64
		for range 12 {
			leaseIDs = append(leaseIDs, r.grantLease(gateway, 2))
			if ttls, err := gateway.Renew(r.ctx, leaseIDs); err != nil || slices.Contains(ttls, 0) {
				r.reportFailure("the renewal returned %v and %v", ttls, err)
			}
			r.sleep(500 * time.Millisecond)
		}
		standby := r.clusters[protocol.Target].getState(protocol.Target)
		if _, err := standby.CheckStandby(gateway.GetEpoch()); err != nil {
			r.reportFailure("a lease has expired on the standby: %v", err)
		}
	})
}

// stalledLeader is a cluster whose followers answer everything but renewals. Each of those fails after delay.
type stalledLeader struct {
	connection
	delay, end time.Duration
}

func (c stalledLeader) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	if c.now >= c.end {
		return c.connection.Renew(ctx, leaseIDs)
	}
	c.sleep(c.delay)
	return nil, context.DeadlineExceeded
}

func TestStandbyThatRenewsNothingIsDetached(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 3 * time.Second} {
		runInSyncMode(t, func(r scriptedRun) {
			gateway := r.gateways[0].Gateway
			leaseID := r.grantLease(gateway, 5)
			end := r.now + 90*time.Second
			gateway.Clusters[protocol.Source] = stalledLeader{connection{r.processes[0], protocol.Source}, delay, end}
			r.leader.director.Clusters[protocol.Source] = stalledLeader{connection{r.leader.process, protocol.Source},
				delay, end}
			// The orchestrator tries to reattach meanwhile.
			for ; r.now < end; r.sleep(500 * time.Millisecond) {
				ttls, err := gateway.Renew(r.withTimeout(r.ctx, 4*time.Second), []int64{leaseID})
				if err != nil || ttls[0] != 5 {
					r.reportFailure("no progress: the renewal returned %v and %v, expected 5", ttls, err)
					return
				}
			}
			r.requireRecovery(0, "detach")
			if r.sleep(time.Minute); !gateway.GetEpoch().IsStandbyReady {
				r.reportFailure("no progress: the source has not been reattached")
			}
		})
	}
}

func TestShortOrAbandonedWaitOfARenewalCausesNoDetach(t *testing.T) {
	for _, timeout := range []time.Duration{300 * time.Millisecond, time.Second} {
		runInSyncMode(t, func(r scriptedRun) {
			gateway := r.gateways[0].Gateway
			leaseID := r.grantLease(gateway, longTTL)
			for range 3 {
				gateway.Clusters[protocol.Source] = stalledLeader{connection{r.processes[0], protocol.Source}, 0,
					r.now + 500*time.Millisecond}
				_, _ = gateway.Renew(r.withTimeout(r.ctx, timeout), []int64{leaseID})
				r.requireRecovery(3*time.Second, "")
			}
		})
	}
}

// lateWatches is a cluster whose watches open after delay.
type lateWatches struct {
	connection
	delay time.Duration
}

func (c lateWatches) OpenWatch(ctx context.Context, after int64, withPrevious bool) etcd.Reader {
	c.sleep(c.delay)
	return c.connection.OpenWatch(ctx, after, withPrevious)
}

func TestCompactionAfterAHandoverEndsNoWatch(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		watching, compacting := r.gateways[0].Gateway, r.gateways[1].Gateway
		watching.Clusters[protocol.Target] = lateWatches{connection{r.processes[0], protocol.Target},
			500 * time.Millisecond}
		after := r.clusters[protocol.Source].getRevision()
		r.startTask(func() {
			if err := watching.Watch(r.ctx, after, false, func([]protocol.Revision) {}); r.ctx.Err() == nil {
				r.reportFailure("the watch has ended: %v", err)
			}
		})
		isCompacted := false
		r.startTask(func() {
			for compacting.GetEpoch().Primary != protocol.Target && r.ctx.Err() == nil {
				r.sleep(time.Millisecond)
			}
			_, _ = r.send(compacting, newPut("key", "first", 0))
			response, _ := r.send(compacting, newPut("key", "second", 0))
			isCompacted = compacting.Compact(r.ctx, response.GetHeader().GetRevision()) == nil
		})
		r.runSteps(promoteStep)
		if r.sleep(time.Second); !isCompacted {
			r.reportFailure("the compaction has failed")
		}
	})
}

func TestEndOfOneGatewaysCutCausesNoDetach(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		gateway, p := r.gateways[1].Gateway, r.processes[1]
		leaseID := r.grantLease(gateway, longTTL)
		p.cutUntil[protocol.Source] = r.now + 4500*time.Millisecond
		// The connection of the renewals recovers after that of the reads.
		gateway.Clusters[protocol.Source] = stalledLeader{connection{p, protocol.Source}, 0,
			r.now + 7500*time.Millisecond}
		if ttls, err := gateway.Renew(r.ctx, []int64{leaseID}); err != nil || ttls[0] != longTTL {
			r.reportFailure("the renewal returned %v and %v, expected %d", ttls, err, longTTL)
		}
		r.requireRecovery(time.Second, "")
	})
}

func TestOneGatewaysSlowLinkToTheLeaderCausesNoDetach(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		healthy, slow, end := r.gateways[0].Gateway, r.gateways[1].Gateway, r.now+5*time.Second
		leaseIDs := []int64{r.grantLease(healthy, longTTL)}
		slow.Clusters[protocol.Source] = stalledLeader{connection{r.processes[1], protocol.Source}, 0, end}
		r.startTask(func() { _, _ = slow.Renew(r.ctx, leaseIDs) })
		for ; r.now < end; r.sleep(100 * time.Millisecond) {
			if ttls, err := healthy.Renew(r.ctx, leaseIDs); err != nil || ttls[0] != longTTL {
				r.reportFailure("the renewal returned %v and %v, expected %d", ttls, err, longTTL)
			}
		}
		r.requireRecovery(time.Second, "")
	})
}

func TestBridgeWithSwappedClustersKeepsNoDeadLease(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		bridge := &etcd.Bridge{Site: r.getOtherSite(migrationID, true), ReportError: func(protocol.Side, error) {}}
		for _, step := range []core.Step{seedStep, promoteStep} {
			r.runSteps(step)
			ctx, cancel := context.WithCancel(r.ctx)
			for _, side := range sides {
				r.startTask(func() { bridge.MaintainLeases(ctx, side) })
			}
			r.putKey("lock", "holder", r.grantLease(r.gateways[0].Gateway, minTTL))
			r.sleep(3 * minTTL * time.Second)
			r.requireValue("lock", "")
			cancel()
		}
	})
}
