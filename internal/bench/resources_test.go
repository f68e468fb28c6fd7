package bench

import (
	"math"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/hoststat"
)

func TestResourcesInterpolateBetweenSamples(t *testing.T) {
	getTime := func(seconds float64) time.Time { return time.Unix(0, 0).Add(time.Duration(seconds * 1e9)) }
	samples := resourceSamples{hosts: []hostSeries{{name: "first", series: series[hoststat.Counters]{
		{getTime(1), hoststat.Counters{CPUSeconds: 100, StolenSeconds: 50, SegmentCount: 7000}},
		{getTime(2), hoststat.Counters{CPUSeconds: 104, StolenSeconds: 50, SegmentCount: 7100}},
		{getTime(4), hoststat.Counters{CPUSeconds: 112, StolenSeconds: 52, SegmentCount: 7900}},
	}}}}
	for _, test := range []struct{ start, end, expectedShare, expectedRate float64 }{
		{0, 9, 2.0 / 12, 300}, {1.5, 2.5, 0.125, 250}, {3, 3.01, 0.25, 400}, {1, 2, 0, 100}, {3, 3, 0, 0}, {5, 6, 0, 0},
	} {
		actual := samples.summarize(getTime(test.start), getTime(test.end))
		if difference := math.Abs(actual.StolenCPUShare-test.expectedShare) + math.Abs(actual.Hosts[0].PacketsPerS-test.expectedRate); !(difference < 1e-6) {
			t.Errorf("got %+v, expected %+v", actual, test)
		}
	}
}
