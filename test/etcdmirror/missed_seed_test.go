package etcdmirror

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

func TestWatchContinuesOnAGatewayThatHasMissedASeed(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		isolated, gateway, delivered := r.processes[1], r.gateways[1], int64(0)
		r.startTask(func() {
			_ = gateway.Watch(gateway.ctx, r.clusters[protocol.Target].getRevision(), false,
				func(revisions []protocol.Revision) { delivered = revisions[len(revisions)-1].Number })
		})
		r.putKey("key", "first", 0)
		isolated.cutUntil[protocol.Source] = r.now + time.Hour
		r.putKey("key", "second", 0)
		isolated.pausedUntil = r.now + 15*time.Second
		r.sleep(time.Second)
		r.abandonCluster(protocol.Source, true)
		r.sleep(2 * time.Second)
		r.followInstruction()
		r.sleep(10 * time.Second)
		if epoch := r.clusters[protocol.Target].getState(protocol.Target).Epoch; !epoch.IsSync() {
			r.reportFailure("the target is in the epoch %+v, expected sync mode", epoch)
		}
		isolated.cutUntil = [2]time.Duration{}
		r.sleep(max(0, isolated.pausedUntil-r.now))
		r.putKey("key", "third", 0)
		r.sleep(2 * time.Second)
		if expected := r.clusters[protocol.Target].getRevision(); delivered != expected {
			r.reportFailure("the watch has delivered revision %d, expected %d", delivered, expected)
		}
	})
}
