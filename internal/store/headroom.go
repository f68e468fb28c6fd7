package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/headroom"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wakeup"
)

// runHeadroomMeter publishes n.headroom. Each epoch has its own baseline, because it gives writes another path.
func (n *Node) runHeadroomMeter(ctx context.Context) {
	var meter headroom.Meter
	var epoch replication.Epoch
	wakeup.RunEvery(ctx, headroom.SampleInterval, func() {
		if current := n.current.Load().Control.Configuration.Epoch; current != epoch {
			meter, epoch = headroom.Meter{}, current
		}
		meter.RecordSample(n.writes.takeSample())
		var oldestWait time.Duration
		if oldest := n.writes.getOldest(); oldest.sequence != 0 {
			oldestWait = time.Since(oldest.startedAt)
		}
		n.headroom.Store(new(meter.GetReading(oldestWait)))
	})
}
