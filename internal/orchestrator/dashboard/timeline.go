// Package dashboard renders the state and the timeline of a migration as one self-contained
// HTML page. The orchestrator serves it live, and bench saves it as a report.
package dashboard

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// sampleInterval is the period of one Sample.
	sampleInterval = time.Second
	// Retention is how far back a Timeline reaches.
	Retention = 6 * time.Hour
	// maxMarkCount bounds the marks of a Timeline.
	maxMarkCount = 1024
)

// Side says which cluster of a site is meant. Its values are CSS classes.
type Side string

// The sides. SideNone means that no cluster accepts writes.
const (
	SideSource Side = "source"
	SideTarget Side = "target"
	SideNone   Side = "blocked"
)

func getWritingSide(status core.SiteStatus) Side {
	switch {
	case status.WritesBlocked != "":
		return SideNone
	case status.Primary == status.Target.Name:
		return SideTarget
	}
	return SideSource
}

// Sample describes the sampleInterval that begins at Time.
type Sample struct {
	Time time.Time
	// WriteLatency and Lag are the highest values seen, and the other fields the latest.
	WriteLatency, Lag time.Duration
	Writer            Side
	// TargetPercent is the share of responsive clients that use the target.
	TargetPercent float64
}

// Mark is a step, or a failure, on the timeline.
type Mark struct {
	Label string
	// End is zero while the step runs.
	Start, End time.Time
	IsFailure  bool
}

// Timeline is the recent history of one site. It is not safe for concurrent use.
type Timeline struct {
	// Samples is in time order.
	Samples []Sample
	Marks   []Mark
}

// AddStatus records status as of now.
func (t *Timeline) AddStatus(now time.Time, status core.SiteStatus) {
	sample := Sample{
		Time: now, Lag: status.MinLag, Writer: getWritingSide(status),
		WriteLatency: max(status.Source.WriteLatency, status.Target.WriteLatency),
	}
	var targetCount, totalCount int64
	for _, group := range status.Groups {
		targetCount += group.TargetClientCount
		totalCount += group.GetClientCount()
	}
	sample.TargetPercent = 100 * float64(targetCount) / float64(max(totalCount, 1))

	if last := len(t.Samples) - 1; last >= 0 && now.Sub(t.Samples[last].Time) < 2*sampleInterval {
		previous := t.Samples[last]
		sample.Time = previous.Time.Add(sampleInterval)
		if now.Before(sample.Time) {
			sample.Time, sample.Lag, sample.WriteLatency = previous.Time, max(previous.Lag, sample.Lag),
				max(previous.WriteLatency, sample.WriteLatency)
			t.Samples = t.Samples[:last]
		}
	}
	t.Samples = append(t.listSamplesSince(now.Add(-Retention)), sample)
}

// AddMark records mark, and drops the oldest one past maxMarkCount.
func (t *Timeline) AddMark(mark Mark) {
	t.Marks = append(t.Marks[max(0, len(t.Marks)+1-maxMarkCount):], mark)
}

// SetRunningStep ends the running step unless it has this label, and starts one unless label is empty.
func (t *Timeline) SetRunningStep(now time.Time, label string) {
	if index := slices.IndexFunc(t.Marks, func(mark Mark) bool { return mark.End.IsZero() }); index >= 0 {
		if t.Marks[index].Label == label {
			return
		}
		t.Marks[index].End = now
	}
	if label != "" {
		t.AddMark(Mark{Label: label, Start: now})
	}
}

func (t *Timeline) listSamplesSince(start time.Time) []Sample {
	index, _ := slices.BinarySearchFunc(t.Samples, start, func(sample Sample, start time.Time) int {
		return sample.Time.Add(sampleInterval - 1).Compare(start)
	})
	return t.Samples[index:]
}

// CopySince returns a copy of the part of t that ends after start.
func (t *Timeline) CopySince(start time.Time) Timeline {
	return Timeline{
		Samples: slices.Clone(t.listSamplesSince(start)),
		Marks: slices.DeleteFunc(slices.Clone(t.Marks), func(mark Mark) bool {
			return !mark.End.IsZero() && mark.End.Before(start)
		}),
	}
}

// GetPeakWriteLatency returns the highest WriteLatency of all samples.
func (t *Timeline) GetPeakWriteLatency() time.Duration {
	var peak time.Duration
	for _, sample := range t.Samples {
		peak = max(peak, sample.WriteLatency)
	}
	return peak
}
