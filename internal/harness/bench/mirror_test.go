package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestMirrorLagIsWeightedByChangesAndLeavesOutSeeds(t *testing.T) {
	lag, routes := metrics.NewMirrorLag("site"), http.NewServeMux()
	var exporter metrics.Exporter
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.Bridge{
			Site: plan.Site{Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}, Lag: lag,
		}
	})
	exporter.AddRoutes(routes)
	server := httptest.NewServer(routes)
	defer server.Close()
	observeForward, observeReverse := lag.NewObserver(metrics.DirectionForward),
		lag.NewObserver(metrics.DirectionReverse)
	takeReading := func() bridgeReading {
		reading, err := readBridge(t.Context(), server.Listener.Addr().String(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		return reading
	}

	beforeSeed := takeReading()
	observeForward(1000, time.Second)
	afterSeed := takeReading()
	observeForward(98, 900*time.Microsecond)
	observeForward(1, 9500*time.Microsecond)
	observeForward(1, time.Second)
	observeReverse(1, time.Minute)
	samples := append(afterSeed.subtract(beforeSeed), takeReading().subtract(afterSeed)...)
	actual := summarizeLag(samples,
		&history.Manifest{Steps: []history.Step{{Action: "seed", Start: beforeSeed.at, End: afterSeed.at}}})
	if difference := cmp.Diff(map[string]MirrorLag{
		metrics.DirectionForward: {ChangeCount: 100, P50MS: 1, P99MS: 10},
		metrics.DirectionReverse: {ChangeCount: 1, P50MS: history.InfiniteMS, P99MS: history.InfiniteMS},
	}, actual); difference != "" {
		t.Error(difference)
	}
}

func TestCatchUpStartsWhenTheStandbyAdvances(t *testing.T) {
	var tracker catchUpTracker
	var actual []CatchUp
	for _, status := range []struct {
		offsetS, lagS int
		sequence      replication.Sequence
	}{{0, 0, 100}, {1, 1, 100}, {29, 30, 100}, {30, 25, 100}, {31, 15, 600}, {32, 0, 1100}, {33, 0, 1200}} {
		if catchUp, ended := tracker.recordSample(time.Duration(status.offsetS)*time.Second,
			time.Duration(status.lagS)*time.Second, status.sequence); ended {
			actual = append(actual, catchUp)
		}
	}
	if difference := cmp.Diff([]CatchUp{{OffsetS: 30, BacklogS: 30, DurationS: 2, ChangesPerS: 500}},
		actual); difference != "" {
		t.Error(difference)
	}
}
