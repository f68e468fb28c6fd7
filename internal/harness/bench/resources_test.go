package bench

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/hoststat"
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
		if difference := math.Abs(actual.StolenCPUShare-test.expectedShare) +
			math.Abs(actual.Hosts[0].PacketsPerS-test.expectedRate); !(difference < 1e-6) {
			t.Errorf("got %+v, expected %+v", actual, test)
		}
	}
}

func TestDelayedSampleDoesNotPostponeTheNext(t *testing.T) {
	const delay = time.Second
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sampleCount := 0
	samples, err := collectSeries(ctx, func() (int, error) {
		sampleCount++
		if sampleCount == 1 {
			time.Sleep(delay)
		} else {
			cancel()
		}
		return sampleCount, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if interval := samples[1].at.Sub(samples[0].at); interval >= samplePauseFactor*delay {
		t.Errorf("the sample after one that waited %v without using CPU came after %v, expected about %v", delay,
			interval, delay+sampleInterval)
	}
}
