package bench

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/replication"
)

// A backlog begins at a lag of minBacklog, and has cleared below maxClearedLag.
const (
	minBacklog    = time.Second
	maxClearedLag = 100 * time.Millisecond
)

// CatchUp is the clearing of one backlog, from the last moment before the standby advanced.
type CatchUp struct {
	Site      string  `json:"site"`
	Direction string  `json:"direction"`
	OffsetS   float64 `json:"offset_s"`
	// BacklogS is the mirror's highest lag until OffsetS.
	BacklogS  float64 `json:"backlog_s"`
	DurationS float64 `json:"duration_s"`
	// ChangesPerS includes the changes that were made meanwhile.
	ChangesPerS float64 `json:"changes_per_s"`
}

// catchUpTracker follows one direction of one seed. Its zero value has seen no backlog.
type catchUpTracker struct {
	start         time.Duration
	backlog       time.Duration
	startSequence replication.Sequence
}

// recordSample takes the lag and the standby's sequence at offset, and returns a catch-up that has just ended.
func (t *catchUpTracker) recordSample(offset, lag time.Duration, sequence replication.Sequence) (CatchUp, bool) {
	switch {
	case lag >= minBacklog && (t.backlog == 0 || sequence <= t.startSequence):
		// The primary's status can be newer than the standby's, and already show a lower lag.
		*t = catchUpTracker{start: offset, backlog: max(t.backlog, lag), startSequence: sequence}
	case lag < maxClearedLag && t.backlog != 0 && sequence > t.startSequence:
		seconds := (offset - t.start).Seconds()
		catchUp := CatchUp{
			OffsetS: t.start.Seconds(), BacklogS: t.backlog.Seconds(), DurationS: seconds,
			ChangesPerS: float64(sequence-t.startSequence) / seconds,
		}
		*t = catchUpTracker{}
		return catchUp, true
	}
	return CatchUp{}, false
}

// recordCatchUps adds each backlog of s that clears to the report, until ctx ends.
func (r *run) recordCatchUps(ctx context.Context, s *site) {
	var tracker catchUpTracker
	for wakeup.Sleep(ctx, statusInterval) {
		primary, hasSource := s.GetView(testbed.RoleSource).GetLeader()
		standby, hasTarget := s.GetView(testbed.RoleTarget).GetLeader()
		if !hasSource || !hasTarget {
			continue
		}
		direction := metrics.DirectionForward
		if !primary.Control.IsPrimary(primary.Cluster) {
			primary, standby, direction = standby, primary, metrics.DirectionReverse
		}
		if link := primary.Control.Link; !link.IsRetaining() || standby.Control.Phase != replication.PhaseReady ||
			standby.Control.Link.SeedID != link.SeedID {
			tracker = catchUpTracker{}
		} else if catchUp, ended := tracker.recordSample(time.Since(r.manifest.LoadStart), primary.Lag,
			standby.Position.Sequence); ended {
			catchUp.Site, catchUp.Direction = s.Name, direction
			r.mutex.Lock()
			r.report.CatchUps = append(r.report.CatchUps, catchUp)
			r.mutex.Unlock()
		}
	}
}
