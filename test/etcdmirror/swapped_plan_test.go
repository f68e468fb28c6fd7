package etcdmirror

import (
	"testing"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueSwappedGatewayMarksARestoredStandby(t *testing.T) {
	var isMarked bool
	runScript(t, func(r scriptedRun) {
		r.expectsRevert = true
		r.cutProcesses(r.bridges, protocol.Target, r.now+2*stepTimeout)
		gateway := r.startGateway(r.getOtherSite(migrationID, true))
		r.startLoop(r.ctx, r.followInstruction)
		r.runStep(seedStep, stepTimeout)
		r.requireNoService(gateway)
		isMarked = r.clusters[protocol.Target].getState(protocol.Target).IsReverted
	})
	testsupport.ExpectFailure(t, "bug-swapped-plan-serves-etcd-standby", isMarked, "the standby needs another seed")
}
