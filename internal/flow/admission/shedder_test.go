package admission

import (
	"testing"
	"time"
)

func TestShedderAsksOnlyWhileItsGatewayIsSlowerThanMost(t *testing.T) {
	const ms = time.Millisecond
	var shedder Shedder
	for _, step := range []struct {
		name                       string
		duration, slowness, median time.Duration
		isSlow                     bool
		minShare, maxShare         float64
	}{
		{"healthy", 5000 * ms, 110 * ms, 10 * ms, false, 0, 0},
		{"the median has yet to show an overload", 400 * ms, 900 * ms, 10 * ms, true, 0, 0},
		{"all are overloaded", 5000 * ms, 900 * ms, 300 * ms, false, 0, 0},
		{"slightly slower", 2400 * ms, 220 * ms, 10 * ms, true, 0.19, 0.21},
		{"slower", 1000 * ms, 510 * ms, 10 * ms, true, 0.38, 0.40},
		{"much slower", SweepInterval, 520 * ms, 10 * ms, true, 1, 1},
		{"recovered", 100 * ms, 20 * ms, 10 * ms, false, 0, 0},
	} {
		total := 0.0
		for range step.duration / SweepInterval {
			isSlow, share := shedder.RecordLoad(NodeLoad{Slowness: step.slowness}, step.median, SweepInterval)
			total += share
			if isSlow != step.isSlow {
				t.Fatalf("%s: isSlow is %v", step.name, isSlow)
			}
		}
		if total < step.minShare || total > step.maxShare {
			t.Errorf("%s: a share of %.2f is asked, expected %v to %v", step.name, total, step.minShare, step.maxShare)
		}
	}
}
