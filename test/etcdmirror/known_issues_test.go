package etcdmirror

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

// measureWriteOutage repeats a put until it succeeds or timeout has passed, and returns the time spent.
func (r scriptedRun) measureWriteOutage(timeout time.Duration) time.Duration {
	start := r.now
	for ; r.now-start < timeout; r.sleep(100 * time.Millisecond) {
		if _, err := r.send(r.gateways[0].Gateway, newPut("probe", "value", 0)); err == nil {
			break
		}
	}
	return r.now - start
}

func TestKnownIssueOverrideIsRefusedOnEtcd(t *testing.T) {
	var isDone bool
	var message string
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		r.clusters[protocol.Source].isDestroyed = true
		r.sleep(5 * time.Second)
		site := simulatedPlan.Sites[0]
		override := core.Step{Action: core.ActionRecover, Primary: site.Target.Name, Destroyed: site.Source.Name}
		isDone = r.runStep(override, stepTimeout)
		message = r.lastMessage
	})
	testsupport.ExpectFailure(t, "known-issue-tests", !isDone && strings.Contains(message, "cannot skip"),
		"recover --primary is refused: %s", message)
}

func TestKnownIssueUnacknowledgedWriteQuarantinesTheFormerPrimary(t *testing.T) {
	var messages []string
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.pauseProcesses(r.bridges, 5*time.Second)
		r.startTask(func() {
			if _, err := r.send(r.gateways[0].Gateway, newPut("pending", "value", 0)); err == nil {
				r.reportFailure("the put was acknowledged without its replay")
			}
		})
		r.sleep(4 * r.latency)
		r.abandonCluster(protocol.Target, false)
		r.sleep(10 * time.Second)
		r.requireValue("pending", "")
		for _, alert := range r.getSiteStatus().Alerts {
			if alert.Kind == core.AlertQuarantined {
				messages = append(messages, alert.Message)
			}
		}
	})
	testsupport.ExpectFailure(t, "known-issue-tests", len(messages) > 0,
		"no client has bypassed the gateways, but the alerts are %q", messages)
}

func TestKnownIssueTargetWithoutReadsBlocksClientsFor30Seconds(t *testing.T) {
	var outage time.Duration
	runInSyncMode(t, func(r scriptedRun) {
		r.startElectionFor(protocol.Target, time.Hour)
		outage = r.measureWriteOutage(time.Minute)
		r.requireRecovery(0, "forced rollback")
	})
	testsupport.ExpectFailure(t, "bug-election-forces-rollback", outage >= 30*time.Second,
		"writes failed for %v", outage)
}

func TestKnownIssueLostStandbyLeaderBlocksAForcedRollback(t *testing.T) {
	const timeout = 20 * time.Second
	var outage time.Duration
	runInSyncMode(t, func(r scriptedRun) {
		member := &r.clusters[protocol.Source].formerLeader
		member.pausedUntil = r.now + time.Hour
		r.startElectionFor(protocol.Source, r.latency)
		r.abandonCluster(protocol.Target, true)
		outage = r.measureWriteOutage(timeout)
		member.pausedUntil = 0
		r.sleep(10 * time.Second)
		r.putKey("key", "value", 0)
	})
	testsupport.ExpectFailure(t, "bug-paused-standby-revokes-live-leases", outage >= timeout,
		"writes failed for %v, while the source's former leader did not answer", outage)
}

func TestKnownIssueSlowReplayDelaysEveryClient(t *testing.T) {
	const replayDuration = 6 * time.Second
	var outage time.Duration
	runInSyncMode(t, func(r scriptedRun) {
		r.startWatch()
		r.clusters[protocol.Target].watchesHeldUntil = r.now + replayDuration // A bulk write is on its way.
		outage = r.measureWriteOutage(time.Minute)
		r.requireRecovery(0, "")
	})
	testsupport.ExpectFailure(t, "bug-unseen-bulk-write-causes-detach", outage >= replayDuration,
		"a put of another key took %v", outage)
}
