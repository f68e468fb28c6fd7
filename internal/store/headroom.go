package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/replication"
)

// runHeadroomMeter publishes n.headroom and n.changeBytesPerSecond. The baseline starts again when writes take another
// path.
func (n *Node) runHeadroomMeter(ctx context.Context) {
	var meter headroom.Meter
	type writePath struct{ isPrimary, isSync bool }
	var path writePath
	var changeRate headroom.RateMeter
	wakeup.RunEvery(ctx, headroom.SampleInterval, func() {
		v := n.current.Load()
		if current := (writePath{v.IsPrimary(), v.Control.Configuration.Mode == replication.ModeSync}); current !=
			path {
			meter, path = headroom.Meter{}, current
		}
		if raft := n.raft.GetState(); raft.Recovering || raft.IsLagging {
			changeRate = headroom.RateMeter{} // A replay is faster than the writes were.
		}
		n.changeBytesPerSecond.Store(changeRate.RecordTotal(time.Now(), v.ProducedBytes))
		var oldestWait time.Duration
		if oldest := n.writes.getOldest(); oldest.sequence != 0 {
			oldestWait = time.Since(oldest.startedAt)
		}
		n.headroom.Store(new(meter.RecordSample(n.writes.takeSample(), oldestWait)))
	})
}

// getCopyShare returns the share of this node's own background work.
func (n *Node) getCopyShare() headroom.Share {
	return n.headroom.Load().GetCopyShare(n.getDataBytes())
}

func (n *Node) getDataBytes() int64 {
	stats := n.current.Load().Keys.GetStats()
	return stats.LiveBytes + stats.HistoryBytes
}
