package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/metrics"
)

// faultWindowTail is how long a fault window lasts after its event, as in the checker's figures.
const faultWindowTail = 5 * time.Second

// MirrorLag is the time from a bridge's reading of a change until the standby acknowledged it.
// Each percentile is the upper bound of its bucket.
type MirrorLag struct {
	// ChangeCount counts a change once for each bridge that carried it.
	ChangeCount uint64  `json:"change_count"`
	P50MS       float64 `json:"p50_ms"`
	P99MS       float64 `json:"p99_ms"`
}

// lagCounts maps a lag in seconds to the number of changes that took at most that long. It includes infinity.
type lagCounts map[float64]uint64

// lagSample holds the changes that one bridge mirrored in one direction between two readings.
type lagSample struct {
	start, end time.Time
	direction  string
	counts     lagCounts
}

// bridgeReading holds a bridge's histograms by direction.
type bridgeReading struct {
	at time.Time
	// processStart tells the runs of one bridge apart, whose counts are unrelated.
	processStart float64
	counts       map[string]lagCounts
}

// sampleMirrorLag reads every bridge's histograms until ctx ends.
func (r *run) sampleMirrorLag(ctx context.Context) (samples []lagSample) {
	previous := map[string]bridgeReading{}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, sampleInterval) {
		for _, process := range r.testbed.Processes {
			if process.Role != testbed.RoleBridge || !process.IsHealthy() {
				continue
			}
			reading, err := readBridge(ctx, r.testbed.GetDebugAddress(process.Name), sampleInterval)
			if err != nil {
				continue // The bridge is starting or has just been stopped; the next reading covers this interval.
			}
			samples = append(samples, reading.subtract(previous[process.Name])...)
			previous[process.Name] = reading
		}
	}
	return samples
}

func readBridge(ctx context.Context, address string, timeout time.Duration) (bridgeReading, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+metrics.MetricsPath, nil)
	if err != nil {
		return bridgeReading{}, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return bridgeReading{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	reading := bridgeReading{at: time.Now(), counts: map[string]lagCounts{}}
	for _, metric := range families["process_start_time_seconds"].GetMetric() {
		reading.processStart = metric.GetGauge().GetValue()
	}
	for _, metric := range families[metrics.MirrorLagName].GetMetric() {
		counts := lagCounts{}
		for _, bucket := range metric.GetHistogram().GetBucket() {
			counts[bucket.GetUpperBound()] = bucket.GetCumulativeCount()
		}
		labels := metric.GetLabel()
		direction := labels[slices.IndexFunc(labels, func(label *dto.LabelPair) bool {
			return label.GetName() == "direction"
		})]
		reading.counts[direction.GetValue()] = counts
	}
	return reading, err
}

// subtract returns what was mirrored since earlier, or nothing if that is of another run of the bridge.
func (b bridgeReading) subtract(earlier bridgeReading) (samples []lagSample) {
	for direction, counts := range b.counts {
		before := earlier.counts[direction]
		if before == nil || b.processStart != earlier.processStart || counts[math.Inf(1)] <= before[math.Inf(1)] {
			continue
		}
		sample := lagSample{start: earlier.at, end: b.at, direction: direction, counts: lagCounts{}}
		for bound, count := range counts {
			sample.counts[bound] = count - before[bound]
		}
		samples = append(samples, sample)
	}
	return samples
}

// summarizeLag leaves out the samples that overlap a seed step, whose backlog is throttled, or a fault window.
func summarizeLag(samples []lagSample, manifest *history.Manifest) map[string]MirrorLag {
	totals := map[string]lagCounts{}
	for _, sample := range samples {
		overlaps := func(start, end time.Time) bool { return start.Before(sample.end) && sample.start.Before(end) }
		if slices.ContainsFunc(manifest.Steps, func(step history.Step) bool {
			return step.Action == string(scenario.StepSeed) && overlaps(step.Start, step.End)
		}) || slices.ContainsFunc(manifest.Events, func(event history.Event) bool {
			return event.OpensFaultWindow && overlaps(event.Start, event.End.Add(faultWindowTail))
		}) {
			continue
		}
		if totals[sample.direction] == nil {
			totals[sample.direction] = lagCounts{}
		}
		for bound, count := range sample.counts {
			totals[sample.direction][bound] += count
		}
	}
	lags := map[string]MirrorLag{}
	for direction, counts := range totals {
		lags[direction] = MirrorLag{
			ChangeCount: counts[math.Inf(1)], P50MS: counts.getPercentileMS(50), P99MS: counts.getPercentileMS(99),
		}
	}
	return lags
}

func (c lagCounts) getPercentileMS(percent uint64) float64 {
	for _, bound := range slices.Sorted(maps.Keys(c)) {
		if 100*c[bound] >= percent*c[math.Inf(1)] && !math.IsInf(bound, 1) {
			return math.Round(bound*1e6) / 1000
		}
	}
	return history.InfiniteMS
}

func formatLag(milliseconds float64) string {
	if milliseconds == history.InfiniteMS {
		return "over 10 s"
	}
	return fmt.Sprintf("%.1f ms", milliseconds)
}

func (r *Report) writeMirrorFigures(table io.Writer) {
	if len(r.MirrorLags) > 0 {
		fmt.Fprintln(table, "\nMIRROR\tCHANGES\tP50 LAG\tP99 LAG")
	}
	for _, direction := range slices.Sorted(maps.Keys(r.MirrorLags)) {
		lag := r.MirrorLags[direction]
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", direction, lag.ChangeCount, formatLag(lag.P50MS), formatLag(lag.P99MS))
	}
	if len(r.CatchUps) > 0 {
		fmt.Fprintln(table, "\nCATCH-UP\tSITE\tAT\tBACKLOG\tCLEARED IN\tCHANGES/S")
	}
	for _, c := range r.CatchUps {
		fmt.Fprintf(table, "%s\t%s\t%.1f s\t%.1f s\t%.2f s\t%.0f\n", c.Direction, c.Site, c.OffsetS, c.BacklogS,
			c.DurationS, c.ChangesPerS)
	}
}
