package inputlag

import (
	"testing"
	"time"
)

func TestPauseIsLagForAsLongAgainAndAtMostTheGrace(t *testing.T) {
	for pause, expectedGrace := range map[time.Duration]time.Duration{
		time.Second: time.Second, time.Minute: maxPauseGrace,
	} {
		var meter Meter
		resumedAt := meter.RecordMarker(time.Second, time.Second) + pause
		dueAt := meter.RecordMarker(resumedAt, resumedAt)
		if lag := meter.GetLag(dueAt); dueAt != resumedAt+expectedGrace || lag < pause {
			t.Errorf("after a pause of %v the grace is %v, and the lag then %v", pause, dueAt-resumedAt, lag)
		}
		meter.RecordMarker(dueAt, dueAt)
		if meter.GetLag(dueAt+MarkerInterval) != 0 {
			t.Errorf("the lag is %v after a punctual marker, expected 0", meter.GetLag(dueAt+MarkerInterval))
		}
	}
}

func TestLagIsBoundedIfEveryMarkerIsLate(t *testing.T) {
	const lateness = 300 * time.Millisecond
	var meter Meter
	dueAt := meter.RecordMarker(time.Second, time.Second)
	for range 100 {
		sentAt := dueAt + lateness
		if lag := meter.GetLag(sentAt); lag < lateness/2 || lag > 4*lateness {
			t.Fatalf("the lag is %v, expected %v to %v", lag, lateness/2, 4*lateness)
		}
		dueAt = meter.RecordMarker(sentAt, sentAt)
	}
}
