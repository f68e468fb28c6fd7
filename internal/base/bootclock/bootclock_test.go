package bootclock

import (
	"testing"
	"time"
)

func TestSubCountsASuspendButNoNegativeReadingError(t *testing.T) {
	start := Now()
	for suspension, expected := range map[time.Duration]time.Duration{
		time.Hour: time.Hour + time.Second, -time.Microsecond: time.Second,
	} {
		end := Reading{Time: start.Time.Add(time.Second), Suspended: start.Suspended + suspension}
		if actual := end.Sub(start); actual != expected {
			t.Errorf("with a suspend of %v, Sub returned %v, expected %v", suspension, actual, expected)
		}
	}
}
