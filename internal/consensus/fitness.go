package consensus

import (
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// SetDelay reports how much this node delays its clients' work, and how much its machine delays Raft's. The members
// share the first value as State.SharedSlowness. A leader hands over if the second is far above the median of the
// first.
func (n *Node) SetDelay(delay, machineDelay time.Duration) {
	n.delay.Store(int64(delay))
	n.machineDelay.Store(int64(machineDelay))
}

// tickProgress samples the connections for l.progress, and publishes its verdict and its reports.
func (l *loop) tickProgress() {
	node, table := l.node, &l.progress
	for key, link := range node.transport.getLinks() {
		if hasTimedOut := link.tick(); key.purpose == purposeData {
			control, record := node.transport.getLink(key.peer, purposeControl), table.getRecord(key.peer)
			if !control.isHeard() {
				record.announcedBytes = 0
			}
			record.recordDelivery(link.getDelivery(), link.getArrival(record.announcedBytes),
				control.getDelivery().IdleTime)
			// A proxy acknowledges bytes that it may never deliver. In an overload the peer may just be late in writing
			// them.
			if hasTimedOut && control.isHeard() && time.Duration(node.sharedSlowness.Load()) < outlierMargin {
				record.lateness = heldLinkLateness
			}
			record.isConnected = control.isConnected()
			if !record.isConnected {
				record.report = progressReport{}
			}
		}
	}
	own := ownProgress{
		leader: l.replica.liveness.leader, appliedIndex: node.reads.appliedIndex.Load(),
		delay: time.Duration(node.delay.Load()), space: *node.space.Load(),
	}
	own.isDiskStalled = isLogWriteStalled(node.GetLogWriteAge(), time.Duration(node.sharedSlowness.Load()))
	l.replica.isDiskSlow = max(node.GetLogWriteAge(), time.Duration(node.logWriteDuration.Load())) >= slowThreshold
	isBehind := l.replica.isBehind || node.recovery.isActive() || node.lacksCommittedEntries() || l.snapshots.isFetching
	own.isReady = !isBehind && !l.replica.isDiskSlow
	table.tick(l.replica.others, own)
	for peer := range table.records {
		node.transport.getLink(peer, purposeControl).report.Store(new(table.getReport(peer)))
	}
	node.quorumLagIndex.Store(table.lagIndex)
	node.quorumSpace.Store(new(table.quorumSpace))
	node.isDiskStalled.Store(own.isDiskStalled && table.hasSuccessor)
	l.replica.isAbstaining = table.mustAbstain()
	if l.leader == table.rejectedLeader {
		l.replica.startFailover()
	}
	if node.isDegraded.Swap(table.isDegraded) != table.isDegraded && table.isDegraded {
		node.logger.Warn(
			"not serving, because data between this node and its peers is late; check its network and its MTU")
		// The backlog would delay what tells the clients to leave.
		for key, link := range node.transport.getLinks() {
			if c := link.current.Load(); c != nil && key.purpose == purposeData {
				socket.ResetOnClose(c.socket)
				c.cancel(errDegraded)
			}
		}
	}
}
