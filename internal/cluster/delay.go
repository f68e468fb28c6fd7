package cluster

import "time"

// RecordReplyGap updates Delay for a reply that came gap after the previous one. It precedes the update of Status.
func (n *NodeView) RecordReplyGap(gap, expectedGap time.Duration) {
	if n.Status == nil || n.Err != nil {
		expectedGap = gap // The time for which a node was down is no load.
	}
	n.Delay = updateDelay(n.Delay, gap, expectedGap)
}
