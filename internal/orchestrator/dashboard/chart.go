package dashboard

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// The geometry of a chart, in SVG units. The plots start at x = 0; see the viewBox in page.html.
const (
	plotWidth  = 960.0
	plotHeight = 56.0
	plotGap    = 22.0
	laneHeight = 19.0
	// maxLaneCount bounds the rows of marks. A mark that fits none loses its label, and keeps its tooltip.
	maxLaneCount = 5
	stripHeight  = 14.0
	// characterWidth overestimates the mean width of a character of a label.
	characterWidth = 6.2
	maxLabelLength = 32
	minMarkWidth   = 3.0
	maxTickCount   = 10
)

// chart is a Timeline laid out for page.html.
type chart struct {
	Marks []markShape
	// Writers is a strip at StripY that shows which cluster accepted writes.
	Writers []writerShape
	Plots   []plot
	Ticks   []tick
	// AxisY is the bottom of the last plot.
	StripY, AxisY, Height float64
}

// GetBandHeight returns the height of the band that extends a mark across the plots.
func (c chart) GetBandHeight() float64 { return c.AxisY - c.StripY }

type markShape struct {
	X, Y, Width, LabelX float64
	Label, Tooltip      string
	// LabelAnchor is "end" for a label that precedes its mark, which is then near the right edge.
	LabelAnchor string
	IsFailure   bool
}

type writerShape struct {
	X, Width float64
	Side     Side
}

// GetLabel returns the strip's text, or "" if it does not fit.
func (s writerShape) GetLabel() string {
	if s.Width < characterWidth*float64(len(s.Side)+2) {
		return ""
	}
	return string(s.Side)
}

type plot struct {
	Y                              float64
	Title, Summary, Ceiling, Class string
	IsLogarithmic                  bool
	// TenMillisecondY is the height of the line that shows the scale of a logarithmic plot.
	TenMillisecondY float64
	// Path outlines the area under the values, with one subpath for each run of samples.
	Path string
}

type tick struct {
	X     float64
	Label string
}

// timeAxis maps the times from start to end onto the width of a plot.
type timeAxis struct {
	start, end time.Time
	// isRelative labels ticks with the time since start instead of the time of day.
	isRelative bool
}

func (a timeAxis) getX(at time.Time) float64 {
	fraction := at.Sub(a.start).Seconds() / max(a.end.Sub(a.start), time.Second).Seconds()
	return math.Round(10*plotWidth*min(max(fraction, 0), 1)) / 10
}

func (a timeAxis) listTicks() []tick {
	var interval time.Duration
	for _, seconds := range []time.Duration{
		1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 86400,
	} {
		interval = seconds * time.Second
		if a.end.Sub(a.start) <= maxTickCount*interval {
			break
		}
	}
	at := a.start
	if !a.isRelative {
		at = a.start.Truncate(interval).Add(interval)
	}
	var ticks []tick
	for ; at.Before(a.end); at = at.Add(interval) {
		label := at.UTC().Format(time.TimeOnly)
		if a.isRelative {
			label = at.Sub(a.start).String()
		}
		ticks = append(ticks, tick{a.getX(at), label})
	}
	return ticks
}

func layOutChart(timeline Timeline, axis timeAxis) chart {
	c := chart{Ticks: axis.listTicks()}
	laneCount := c.addMarks(timeline.Marks, axis)
	c.StripY = float64(max(laneCount, 2))*laneHeight + 6
	c.AxisY = c.StripY + stripHeight
	c.addWriters(timeline.Samples, axis)

	c.addPlot(plot{Title: "Clients on target", Class: "clients", Ceiling: "100%"}, timeline.Samples, axis,
		func(sample Sample) float64 { return sample.TargetPercent / 100 })
	c.addDurationPlot(plot{Title: "Longest write", Class: "latency"}, timeline.Samples, axis,
		func(sample Sample) time.Duration {
			return sample.WriteLatency
		})
	// A seed's lag is a thousand times the usual one, which a linear scale would flatten.
	c.addDurationPlot(plot{Title: "Mirror lag", Class: "lag", IsLogarithmic: true}, timeline.Samples, axis,
		func(sample Sample) time.Duration {
			return sample.Lag
		})
	c.Height = c.AxisY + 28
	return c
}

// addMarks puts each mark in the first lane that has room for it and its label, and returns the number of lanes.
func (c *chart) addMarks(marks []Mark, axis timeAxis) int {
	var laneEnds []float64
	for _, mark := range slices.SortedStableFunc(slices.Values(marks), func(a, b Mark) int {
		return a.Start.Compare(b.Start)
	}) {
		end := mark.End
		if end.IsZero() {
			end = axis.end
		}
		shape := markShape{
			X: axis.getX(mark.Start), Label: shortenLabel(mark.Label), LabelAnchor: "start", IsFailure: mark.IsFailure,
		}
		shape.Width = max(axis.getX(end)-shape.X, minMarkWidth)
		shape.Tooltip = fmt.Sprintf("%s (%s)", mark.Label, FormatDuration(end.Sub(mark.Start)))
		labelWidth := characterWidth*float64(utf8.RuneCountInString(shape.Label)) + 8
		left, right := shape.X, shape.X+shape.Width
		switch {
		case labelWidth <= shape.Width:
			shape.LabelX = left + 4
		case right+labelWidth <= plotWidth:
			shape.LabelX, right = right+3, right+labelWidth
		default:
			shape.LabelX, shape.LabelAnchor, left = left-3, "end", left-labelWidth
		}
		lane := 0
		for lane < len(laneEnds) && laneEnds[lane] > left+0.01 {
			lane++
		}
		switch lane {
		case maxLaneCount:
			lane, shape.Label = 0, ""
		case len(laneEnds):
			laneEnds = append(laneEnds, right)
		default:
			laneEnds[lane] = right
		}
		shape.Y = float64(lane) * laneHeight
		c.Marks = append(c.Marks, shape)
	}
	return len(laneEnds)
}

func shortenLabel(label string) string {
	if runes := []rune(label); len(runes) > maxLabelLength {
		return string(runes[:maxLabelLength-1]) + "…"
	}
	return label
}

// hasGapBefore reports whether samples[index] starts a run, as after a pause of the process.
func hasGapBefore(samples []Sample, index int) bool {
	return index == 0 || samples[index].Time.Sub(samples[index-1].Time) > sampleInterval
}

func (c *chart) addWriters(samples []Sample, axis timeAxis) {
	for index, sample := range samples {
		if hasGapBefore(samples, index) || sample.Writer != samples[index-1].Writer {
			c.Writers = append(c.Writers, writerShape{X: axis.getX(sample.Time), Side: sample.Writer})
		}
		last := &c.Writers[len(c.Writers)-1]
		last.Width = axis.getX(sample.Time.Add(sampleInterval)) - last.X
	}
}

func (c *chart) addDurationPlot(shape plot, samples []Sample, axis timeAxis, getValue func(Sample) time.Duration) {
	var peak time.Duration
	for _, sample := range samples {
		peak = max(peak, getValue(sample))
	}
	ceiling := getCeiling(peak)
	shape.Summary, shape.Ceiling = "peak "+FormatDuration(peak), FormatDuration(ceiling)
	scale := func(value time.Duration) float64 {
		if shape.IsLogarithmic {
			return math.Log1p(1000 * value.Seconds())
		}
		return value.Seconds()
	}
	shape.TenMillisecondY = math.Round(plotHeight * (1 - scale(10*time.Millisecond)/scale(ceiling)))
	c.addPlot(shape, samples, axis, func(sample Sample) float64 { return scale(getValue(sample)) / scale(ceiling) })
}

// getCeiling returns the lowest of 50 ms, 100 ms, 200 ms, 500 ms and so on that is at least peak.
func getCeiling(peak time.Duration) time.Duration {
	for base := 50 * time.Millisecond; base < 100*time.Hour; base *= 10 {
		for _, factor := range []time.Duration{1, 2, 4} {
			if peak <= factor*base {
				return factor * base
			}
		}
	}
	return peak
}

// addPlot draws getFraction, from 0 to 1, as steps. Samples that share one unit of width
// are drawn as their maximum, so the path's size is bounded and no spike is lost.
func (c *chart) addPlot(shape plot, samples []Sample, axis timeAxis, getFraction func(Sample) float64) {
	var path strings.Builder
	var left, fraction float64
	for index, sample := range samples {
		if hasGapBefore(samples, index) {
			left = axis.getX(sample.Time)
			fmt.Fprintf(&path, "M%g %g", left, plotHeight)
		}
		fraction = max(fraction, getFraction(sample))
		right, endsRun := axis.getX(sample.Time.Add(sampleInterval)), index == len(samples)-1 ||
			hasGapBefore(samples, index+1)
		if right-left >= 1 || endsRun {
			fmt.Fprintf(&path, "V%.1fH%g", plotHeight*(1-fraction), right)
			left, fraction = right, 0
		}
		if endsRun {
			fmt.Fprintf(&path, "V%g", plotHeight)
		}
	}
	shape.Y, shape.Path = c.AxisY+plotGap, path.String()
	c.AxisY = shape.Y + plotHeight
	c.Plots = append(c.Plots, shape)
}

// Unbounded is the duration of a request that never succeeded.
const Unbounded = time.Duration(math.MaxInt64)

// FormatDuration returns duration rounded for display.
func FormatDuration(duration time.Duration) string {
	switch {
	case duration == Unbounded:
		return "∞"
	case duration < time.Second:
		return fmt.Sprintf("%d ms", duration.Round(time.Millisecond).Milliseconds())
	case duration < time.Minute:
		return fmt.Sprintf("%.3g s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}
