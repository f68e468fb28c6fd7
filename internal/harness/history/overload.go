package history

// Overload is the throughput of the first site while bursts with overload were active without a break.
type Overload struct {
	OffsetS   float64 `json:"offset_s"`
	DurationS float64 `json:"duration_s"`
	// CompletedPerS counts the reads and writes of all groups that were answered in each third of the duration.
	CompletedPerS [overloadPartCount]float64 `json:"completed_per_s"`
}

const overloadPartCount = 3

// mergeOverloads returns the periods of the overload events that isSelected accepts, each extended by tail.
func (m *Manifest) mergeOverloads(tail microseconds, isSelected func(Event) bool) intervalSet[microseconds] {
	var periods []period
	for _, event := range m.Events {
		if event.IsOverload && isSelected(event) {
			periods = append(periods, period{convertTime(event.Start), convertTime(event.End) + tail})
		}
	}
	return mergeIntervals(periods)
}

// countCompletion counts an answered request at the time of its response, whether or not the limits exclude it.
func (m *meter) countCompletion(kind metric, at *site, now microseconds) {
	if m.load.overlaps(period{now, now}) {
		m.timeline[(now-m.load.start)/second].completedCounts[kind].Add(1)
	}
	for index, overload := range m.overloads {
		if at.index == 0 && overload.start <= now && now < overload.end {
			m.overloadCounts[index][(now-overload.start)*overloadPartCount/(overload.end-overload.start)]++
		}
	}
}

func (m *meter) summarizeOverloads() []Overload {
	overloads := []Overload{}
	for index, during := range m.overloads {
		overload := Overload{OffsetS: m.getOffset(during.start), DurationS: (during.end - during.start).getSeconds()}
		for part, count := range m.overloadCounts[index] {
			if count > 0 {
				overload.CompletedPerS[part] = float64(count) * overloadPartCount / overload.DurationS
			}
		}
		overloads = append(overloads, overload)
	}
	return overloads
}
