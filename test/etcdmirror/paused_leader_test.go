package etcdmirror

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

// formerLeader is the member of a cluster that has been paused while it led.
type formerLeader struct {
	pausedUntil time.Duration
	// queuedCount is the number of revocations that it has yet to propose.
	queuedCount int
}

func (c connection) ListMembers(ctx context.Context) ([]string, error) {
	// The proofs of idle members are stored by address, so the clusters must not share one.
	return call(ctx, c, nil, func(*model) ([]string, error) { return []string{c.side.String()}, nil })
}

func (c connection) CountProposals(ctx context.Context, _ string) (protocol.ProposalCounts, error) {
	return call(ctx, c, nil, func(*model) (protocol.ProposalCounts, error) {
		member := c.clusters[c.side].formerLeader
		if c.now < member.pausedUntil {
			return protocol.ProposalCounts{}, rpctypes.ErrGRPCTimeout
		}
		return protocol.ProposalCounts{Pending: int64(member.queuedCount)}, nil
	})
}

// pauseStandbyLeader pauses the standby's leader, which then revokes the leases that have expired in its memory. It
// spares a cluster that may be becoming the primary, where plain etcd loses those leases too.
func (s *simulation) pauseStandbyLeader(duration time.Duration) {
	side := s.getPrimary().GetOther()
	cluster := &s.clusters[side]
	state, paused := cluster.getState(side), cluster.model
	if !s.getRecord().Applied || s.isReconciling() || state.Epoch.Primary == side || cluster.isDestroyed {
		return
	}
	s.stepCounts["paused leader"]++
	cluster.formerLeader.pausedUntil = max(cluster.formerLeader.pausedUntil, s.now+duration)
	for _, leaseID := range slices.Sorted(maps.Keys(cluster.leases)) {
		if !cluster.isOverdue(leaseID, s.now+duration) || len(cluster.listLeaseKeys(leaseID)) == 0 {
			continue
		}
		cluster.formerLeader.queuedCount++
		s.schedule(duration+s.drawDuration(3*time.Second), func() {
			if cluster.model == paused {
				_ = cluster.revokeLease(leaseID)
				cluster.formerLeader.queuedCount--
			}
		})
	}
	s.startElection(side, 200*time.Millisecond)
}

// findMisplacedReplay returns the revision after the last replay that has taken its own, if that is a replay with
// clients' events, and otherwise 0.
func (m *model) findMisplacedReplay(side protocol.Side) int64 {
	for revision := m.getRevision(); revision > 1; revision-- {
		state := (&model{history: m.history[:revision+1]}).getState(side)
		switch events := (protocol.Revision{Events: m.history[revision].events}).GetClientEvents(); {
		case state.CursorModRevision != revision || state.Cursor.Revision < 0:
		case state.Cursor.Revision != revision && state.Cursor.Revision != 0 && len(events) > 0:
			return revision
		default:
			return 0
		}
	}
	return 0
}

// checkTakeover requires that the new primary side shows no misplaced replay, unless an automatic compaction has
// removed what preceded that, and the operator has accepted it.
func (s *simulation) checkTakeover(side protocol.Side) {
	cluster := &s.clusters[side]
	revision := cluster.findMisplacedReplay(side)
	if revision == 0 || min(cluster.automaticCompaction, cluster.acceptedRevision) >= revision {
		return
	}
	s.stepCounts["reverted replay"]++
	if cluster.compaction < revision {
		s.reportViolation("wrong event: the %s has the misplaced revision %d in its history", side, revision)
	}
	// A replay that deletes may stay, if only the ends of other keys' leases have preceded it.
	firstStray := (&model{history: cluster.history[:revision+1]}).getState(side).Cursor.Revision
	mayStay := slices.ContainsFunc(cluster.history[revision].events, func(event *mvccpb.Event) bool {
		return event.Type == mvccpb.DELETE
	}) && !slices.ContainsFunc(cluster.history[firstStray:revision], func(stray modelRevision) bool {
		return len((protocol.Revision{Events: stray.events}).ListStrayEvents()) > 0
	})
	for _, pair := range listClientPairs(cluster.history[cluster.getRevision()].pairs) {
		isOverwritten := slices.ContainsFunc(cluster.history[firstStray:revision], func(stray modelRevision) bool {
			return slices.ContainsFunc(stray.events, func(event *mvccpb.Event) bool {
				return bytes.Equal(event.Kv.Key, pair.Key)
			})
		})
		if pair.ModRevision == revision && (!mayStay || isOverwritten) {
			s.reportViolation("wrong answer: key %s of the %s is from the misplaced revision %d", pair.Key, side,
				revision)
		}
	}
}

// isRevert reports whether a takeover may have written revision, to restore a key.
func (m *model) isRevert(revision int64) bool {
	past := &model{history: m.history[:revision+1]}
	return revision <= m.compaction && past.getState(protocol.Source).CursorModRevision != revision &&
		past.findMisplacedReplay(protocol.Source) != 0 && past.getState(protocol.Source).Cursor.Link != 0
}

// holdLease renews a new lease for duration, and requires that no primary lacks it before its last deadline.
func (r scriptedRun) holdLease(duration time.Duration, inject func(leaseID int64)) {
	const ttl = 5 * time.Second
	gateway, deadline := r.gateways[0].Gateway, r.now+ttl
	leaseID := r.grantLease(gateway, int64(ttl.Seconds()))
	inject(leaseID)
	r.startLoop(r.ctx, func() {
		start := r.now
		ttls, err := gateway.Renew(r.withTimeout(r.ctx, requestTimeout), []int64{leaseID})
		if err == nil && ttls[0] > 0 {
			deadline = start + ttl
		}
		r.sleep(500 * time.Millisecond)
	})
	for end := r.now + duration; r.now < end; r.sleep(tickInterval) {
		source := r.clusters[protocol.Source]
		if source.getState(protocol.Source).IsPrimary() && len(source.listLeaseKeys(leaseID)) == 0 && r.now < deadline {
			r.reportFailure("lost lease: %x was promised until %v", leaseID, deadline)
			return
		}
	}
}

func TestRevocationOnTheSourceEndsNoLiveLease(t *testing.T) {
	const pauseDuration = 6 * time.Second
	for name, inject := range map[string]func(r scriptedRun, leaseID int64){
		"rollback during a pause": func(r scriptedRun, _ int64) {
			r.pauseStandbyLeader(pauseDuration)
			r.startTask(func() { r.runStep(rollbackStep, stepTimeout) })
		},
		"takeover during a pause": func(r scriptedRun, _ int64) {
			r.pauseStandbyLeader(pauseDuration)
			r.abandonCluster(protocol.Target, true)
		},
		"takeover after a revocation": func(r scriptedRun, leaseID int64) {
			r.startElection(protocol.Source, r.latency)
			_ = r.clusters[protocol.Source].revokeLease(leaseID)
			r.abandonCluster(protocol.Target, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				r.runSteps(seedStep, promoteStep)
				r.holdLease(20*time.Second, func(leaseID int64) { inject(r, leaseID) })
				r.putKey("key", "value", 0)
			})
		})
	}
}

// outlastCompactedRevocations follows the alert of a takeover that a compaction blocks. It returns the time spent.
func (s *simulation) outlastCompactedRevocations() time.Duration {
	state := s.clusters[protocol.Source].getState(protocol.Source)
	if !state.HasStrayRevision() || !slices.ContainsFunc(s.getSiteStatus().Alerts, func(alert core.Alert) bool {
		return alert.Kind == core.AlertTakeoverBlocked && strings.Contains(alert.Message, "etcdctl put")
	}) {
		return 0
	}
	s.sleep(longTTL * time.Second)
	_, _ = s.executeTxn(protocol.Source, protocol.NewOutlastedRequest(state.Epoch))
	s.clusters[protocol.Source].acceptedRevision = s.clusters[protocol.Source].getRevision()
	return longTTL * time.Second
}

func TestTakeoverAfterACompactedRevocationAwaitsTheOperator(t *testing.T) {
	for _, isDecided := range []bool{false, true} {
		runScript(t, func(r scriptedRun) {
			r.runSteps(seedStep, promoteStep)
			r.holdLease(10*time.Second, func(leaseID int64) {
				source := r.clusters[protocol.Source]
				r.startElection(protocol.Source, r.latency)
				_ = source.revokeLease(leaseID)
				_ = source.compactHistory(source.getRevision())
				r.abandonCluster(protocol.Target, true)
				if isDecided {
					r.decideRecovery(replication.ForcedRollback)
				}
			})
			if r.outlastCompactedRevocations() == 0 {
				r.reportFailure("no progress: no alert names the remedy in %+v", r.getSiteStatus())
			}
			r.sleep(3 * time.Second)
			r.putKey("key", "value", 0)
		})
	}
}

// The first attempt compacts, and the second has only a proof from after that.
func TestTakeoverIsRepeatedAfterItsOwnCompaction(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.putKey("key", "initial", 0)
		source, replay := r.clusters[protocol.Source], r.buildUnsentReplay()
		r.injectStrayWrite(protocol.Source)
		_, _ = r.executeTxn(protocol.Source, replay)
		r.abandonCluster(protocol.Target, true)
		for end := r.now + 3*time.Second; source.compaction == 0 && r.now < end; {
			r.sleep(r.latency / 16)
		}
		if source.compaction == 0 || source.getState(protocol.Source).IsPrimary() {
			r.reportFailure("the takeover is not between its compaction and its transaction")
		}
		r.leader.stop()
		r.startElection(protocol.Source, time.Second)
		r.processes[len(r.processes)-1].restart()
		r.sleep(10 * time.Second)
		r.requireValue("key", "initial")
	})
}

func TestTakeoverDoesNotWaitForAClientsLateRevocation(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		_ = r.clusters[protocol.Source].revokeLease(r.grantLease(r.gateways[0].Gateway, longTTL))
		r.abandonCluster(protocol.Target, true)
		r.sleep(time.Second)
		r.putKey("key", "value", 0)
	})
}

// A late grant can replace a lease between the gateway's read of its anchor and its renewal.
func TestRenewalDoesNotReviveAReplacedLease(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		source, gateway := r.clusters[protocol.Source], r.gateways[0].Gateway
		for delay := time.Duration(0); delay < 4*r.latency; delay += r.latency / 8 {
			lease, replacement := protocol.Lease{ID: r.grantLease(gateway, 5), TTL: 5}, modelLease{}
			r.schedule(delay, func() {
				_ = source.revokeLease(lease.ID)
				_, _ = source.grantLease(lease, r.now)
				replacement = source.leases[lease.ID]
			})
			ttls, err := gateway.Renew(r.ctx, []int64{lease.ID})
			if err == nil && ttls[0] > 0 && replacement.ttl > 0 && source.leases[lease.ID] != replacement {
				r.reportFailure("two holders: lease %x has ended, and was renewed for %d s", lease.ID, ttls[0])
			}
			r.sleep(4 * r.latency)
		}
	})
}

func TestPromoteOutlastsALeaseThatIsShorterOnTheStandby(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		// This stands for a late grant, or for an id that a gateway of v0.3.0 has reused.
		_, _ = r.simulation.grantLease(protocol.Target, protocol.Lease{ID: 1, TTL: minTTL}, modelLease{})
		ctx, start := context.WithValue(r.ctx, grantCallKey{}, &grantCall{}), r.now
		lease, err := r.gateways[0].Grant(ctx, protocol.Lease{ID: 1, TTL: 10})
		r.runSteps(promoteStep)
		deadline := start + time.Duration(lease.TTL)*time.Second
		r.sleep(max(0, deadline-r.now-tickInterval))
		if err != nil || r.now < deadline && len(r.clusters[protocol.Target].listLeaseKeys(lease.ID)) == 0 {
			r.reportFailure("two holders: lease %x was promised until %v, with error %v", lease.ID, deadline, err)
		}
	})
}

// getTakeoverWait returns longTTL if a pending takeover may have to outlast that, and otherwise 0. A director that has
// no proof from before a client's late revocation cannot tell it from a former leader's.
func (s *simulation) getTakeoverWait() time.Duration {
	source := s.clusters[protocol.Source]
	state := source.getState(protocol.Source)
	if s.getRecord().Transition.Kind != replication.ForcedRollback || !state.HasStrayRevision() {
		return 0
	}
	common := &model{history: source.history[:state.GetLastCommonRevision()+1]}
	response, _ := common.executeTxn(protocol.NewLeasesRequest())
	anchors, _ := protocol.ParseLeases(response)
	isLost := func(anchor protocol.Lease) bool { return anchor.TTL == longTTL && source.leases[anchor.ID].ttl == 0 }
	if !slices.ContainsFunc(anchors, isLost) {
		return 0
	}
	return longTTL * time.Second
}

func TestTakeoverRevertsAReplayThatFollowsItsCheck(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.putKey("key", "initial", 0)
		replay := r.buildUnsentReplay()
		r.leader.onWrite = func(deliver func()) {
			r.injectStrayWrite(protocol.Source)
			_, _ = r.executeTxn(protocol.Source, replay)
			deliver()
		}
		r.abandonCluster(protocol.Target, true)
		r.sleep(3 * time.Second)
		r.requireValue("key", "initial")
		if r.stepCounts["reverted replay"] != 1 {
			r.reportFailure("the takeover has met %d misplaced replays, expected 1", r.stepCounts["reverted replay"])
		}
	})
}

// buildUnsentReplay cuts off the bridges, puts "key" on the target, and returns the replay of that.
func (r scriptedRun) buildUnsentReplay() *pb.TxnRequest {
	return r.buildUnsentReplayOf(newPut("key", "unacknowledged", 0))
}

// buildUnsentReplayOf is buildUnsentReplay for any operations.
func (r scriptedRun) buildUnsentReplayOf(operations ...*pb.RequestOp) *pb.TxnRequest {
	r.cutProcesses(r.bridges, protocol.Source, r.now+time.Minute)
	r.sleep(2 * r.latency)
	source, target := r.clusters[protocol.Source], r.clusters[protocol.Target]
	_, _ = r.executeTxn(protocol.Target, newTxn(operations...))
	mirror, err := protocol.NewMirror(target.getState(protocol.Target), source.getState(protocol.Source))
	if err == nil {
		revisions, _ := target.readRevisions(mirror.GetPosition(), 1)
		err = mirror.Add(revisions[0], nil)
	}
	if err != nil {
		r.reportFailure("the replay cannot be built: %v", err)
		return &pb.TxnRequest{}
	}
	return mirror.TakeBatch(0)[0].Transaction
}
