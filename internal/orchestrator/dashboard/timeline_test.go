package dashboard

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

var origin = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

func newStatus(latency time.Duration) core.SiteStatus {
	return core.SiteStatus{
		Primary: "old", Source: core.ClusterStatus{Name: "old", WriteLatency: latency},
		Target: core.ClusterStatus{Name: "new"},
	}
}

func TestEachSampleHoldsThePeakOfItsInterval(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var timeline Timeline
		latencies, now := map[time.Time]time.Duration{}, origin
		for range rapid.IntRange(1, 50).Draw(t, "count") {
			now = now.Add(time.Duration(rapid.IntRange(1, 3000).Draw(t, "gap")) * time.Millisecond)
			latencies[now] = time.Duration(rapid.IntRange(1, 1000).Draw(t, "latency"))
			timeline.AddStatus(now, newStatus(latencies[now]))
		}
		for _, sample := range timeline.Samples {
			var expected time.Duration
			for at, latency := range latencies {
				if !at.Before(sample.Time) && at.Sub(sample.Time) < sampleInterval {
					expected = max(expected, latency)
					delete(latencies, at)
				}
			}
			if sample.WriteLatency != expected {
				t.Fatalf("sample %+v, expected a latency of %v", sample, expected)
			}
		}
		if len(latencies) > 0 {
			t.Fatalf("no sample covers %v", latencies)
		}
	})
}

// newFullTimeline returns a timeline past both of its bounds, with one slow write an hour before its end.
func newFullTimeline() (timeline Timeline, end time.Time) {
	end = origin.Add(Retention + time.Hour)
	for now := origin; !now.After(end); now = now.Add(time.Second) {
		latency := time.Millisecond
		if end.Sub(now) == time.Hour {
			latency = time.Second
		}
		timeline.AddStatus(now, newStatus(latency))
		if now.Second()%10 == 0 {
			timeline.SetRunningStep(now, "move "+now.Format(time.TimeOnly))
		}
	}
	return timeline, end
}

func TestLongTimelineIsBoundedAndKeepsItsSpike(t *testing.T) {
	timeline, end := newFullTimeline()
	if len(timeline.Samples) != int(Retention/sampleInterval)+1 || len(timeline.Marks) != maxMarkCount {
		t.Fatalf("the timeline has %d samples and %d marks", len(timeline.Samples), len(timeline.Marks))
	}
	recent := timeline.CopySince(end.Add(-time.Minute))
	if len(recent.Samples) != 61 || len(recent.Marks) != 8 || recent.GetPeakWriteLatency() != time.Millisecond {
		t.Errorf("the last minute has %d samples, %d marks and a peak of %v", len(recent.Samples), len(recent.Marks),
			recent.GetPeakWriteLatency())
	}
	latency := layOutChart(timeline, timeAxis{start: end.Add(-Retention), end: end}).Plots[1]
	if strings.Count(latency.Path, "V0.0H") != 1 || strings.Count(latency.Path, "H") > plotWidth+1 ||
		latency.Summary != "peak 1 s" {
		t.Errorf("expected one spike to the ceiling in a bounded path, got %+v", latency)
	}
}

func TestPauseOfTheProcessIsAGapInTheChart(t *testing.T) {
	var timeline Timeline
	for _, second := range []time.Duration{0, 1, 8, 9} {
		timeline.AddStatus(origin.Add(second*time.Second), newStatus(Unbounded))
	}
	c := layOutChart(timeline, timeAxis{start: origin, end: origin.Add(10 * time.Second)})
	if expected := []writerShape{{0, 192, SideSource}, {768, 192, SideSource}}; !slices.Equal(c.Writers, expected) {
		t.Errorf("the strip is %v, expected %v", c.Writers, expected)
	}
	if latency := c.Plots[1]; latency.Path != "M0 56V0.0H96V0.0H192V56M768 56V0.0H864V0.0H960V56" ||
		latency.Summary != "peak ∞" {
		t.Errorf("the latency plot is %+v", latency)
	}
}

func TestHandlerSelectsTheWindow(t *testing.T) {
	for target, expected := range map[string]time.Duration{
		"/": 5 * time.Minute, "/?window=6h": Retention, "/?window=1y": 0,
	} {
		var requested time.Duration
		response := httptest.NewRecorder()
		NewHandler(func(start time.Time) Page {
			requested = time.Since(start).Truncate(time.Minute)
			return Page{}
		})(response, httptest.NewRequest(http.MethodGet, target, nil))
		if requested != expected || (response.Code == http.StatusBadRequest) != (expected == 0) {
			t.Errorf("%s: status %d for a window of %v, expected a window of %v", target, response.Code, requested,
				expected)
		}
	}
}

func TestReportEscapesEveryName(t *testing.T) {
	const markup = `"><script>`
	page := Page{
		Title: markup, Start: origin, End: origin.Add(time.Minute), Figures: []Figure{{Note: markup}},
		Tables: []Table{{Rows: [][]string{{markup}}}},
		Sites:  []Site{{Name: markup, Timeline: Timeline{Marks: []Mark{{Label: markup, Start: origin}}}}},
	}
	var text bytes.Buffer
	if err := WriteReport(&text, page); err != nil {
		t.Fatal(err)
	}
	// The title and the mark each appear twice.
	if count := strings.Count(text.String(), "&#34;&gt;&lt;script&gt;"); count != 7 ||
		strings.Contains(text.String(), "<script") {
		t.Errorf("found %d escaped names, expected 7 and no script:\n%s", count, &text)
	}
}

func BenchmarkRenderPage(b *testing.B) {
	timeline, end := newFullTimeline()
	for _, w := range windows {
		b.Run(w.Name, func(b *testing.B) {
			var text bytes.Buffer
			for b.Loop() {
				text.Reset()
				start := end.Add(-w.duration)
				if err := renderPage(&text,
					Page{Start: start, End: end, Sites: []Site{{Timeline: timeline.CopySince(start)}}},
					w.Name); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(text.Len()), "page-bytes")
		})
	}
}
