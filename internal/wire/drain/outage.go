package drain

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/kv"
)

// A node or a gateway has an outage while it is not serving and completes no request. One that is not
// serving may still forward requests, or be in an overload that no other endpoint would spare its clients.
const (
	outageCheckInterval = 50 * time.Millisecond
	// A server that is not serving reads the revision each probeInterval, so that an outage does not depend on its clients' calls.
	probeInterval = 250 * time.Millisecond
	probeTimeout  = 3 * time.Second
)

// MeasureOutages keeps GetOutage current until ctx ends.
func (t *Table) MeasureOutages(ctx context.Context, service kv.Service, isServing func() bool) {
	var prober sync.WaitGroup
	defer prober.Wait()
	prober.Go(func() {
		wakeup.RunEvery(ctx, probeInterval, func() {
			if t.GetOutage() == 0 || t.isUnusable.Load() {
				return
			}
			probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if _, err := service.Do(probeContext, &kv.Request{GetRevision: &kv.RevisionRequest{}}); err == nil {
				t.endOutage()
			}
		})
	})
	wakeup.RunEvery(ctx, outageCheckInterval, func() {
		if t.checkCount.Add(1); isServing() {
			t.endOutage()
		} else {
			t.outageCheckCount.Add(1)
		}
	})
}

func (t *Table) endOutage() {
	if t.outageCheckCount.Load() != 0 {
		t.outageCheckCount.Store(0)
	}
}

// GetOutage returns the duration of the server's outage, or 0. It counts checks, which excludes a pause of this process.
func (t *Table) GetOutage() time.Duration {
	return time.Duration(t.outageCheckCount.Load()) * outageCheckInterval
}

// GetOutage returns the duration of the outage of the stream's server, or 0.
func (s *Stream) GetOutage() time.Duration {
	if s.table == nil {
		return 0
	}
	return s.table.GetOutage()
}

// RecordAnswer records that the store has completed a request of the stream.
func (s *Stream) RecordAnswer() {
	if s.table != nil {
		s.table.endOutage()
	}
}
