package history

import (
	"testing"
	"time"
	"unsafe"
)

// stepWallClock returns now as time.Now would after a step of the wall clock. Package time has no
// API for that, so it adds to the 33-bit seconds field above the 30 nanosecond bits of the first word.
func stepWallClock(t *testing.T, now time.Time, step time.Duration) time.Time {
	t.Helper()
	stepped := now
	*(*uint64)(unsafe.Pointer(&stepped)) += uint64(step/time.Second) << 30
	if stepped.Sub(now) != 0 || stepped.Round(0).Sub(now.Round(0)) != step {
		t.Fatalf("stepping %v by %v gave %v", now, step, stepped)
	}
	return stepped
}

func TestClockStepMovesNeitherRecordsNorManifest(t *testing.T) {
	start := time.Now()
	now := start
	writer, err := newWriter(t.TempDir(), 0, func() time.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	now = stepWallClock(t, start.Add(time.Second), time.Hour)
	writer.StartClient(0, "group")
	manifest := Manifest{
		LoadStart: now, LoadEnd: now, Steps: []Step{{Start: now, End: now}}, Events: []Event{{Start: now, End: now}},
	}
	writer.AlignManifest(&manifest)
	expected := start.Add(time.Second).UnixMicro()
	if writer.lastTime != expected {
		t.Errorf("the record has time %d, expected %d", writer.lastTime, expected)
	}
	for index, aligned := range []time.Time{
		manifest.LoadStart, manifest.LoadEnd, manifest.Steps[0].Start, manifest.Steps[0].End, manifest.Events[0].Start,
		manifest.Events[0].End,
	} {
		if aligned.UnixMicro() != expected {
			t.Errorf("manifest time %d is %d, expected %d", index, aligned.UnixMicro(), expected)
		}
	}
}
