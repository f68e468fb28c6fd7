package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestDefaultRetentionFollowsTheWriteRateWithinTheNodesMemory(t *testing.T) {
	const seedDuration = 128 * time.Second
	for name, test := range map[string]struct {
		bytesPerSecond, nodeLimitBytes int64
		plannedBytes                   int64
		expected                       retentionForecast
		isSufficient                   bool
	}{
		"no writes": {0, 0, plan.DefaultRetentionBytes, retentionForecast{2 << 30, false, 0, seedDuration}, true},
		"few writes": {
			1 << 20, 8 << 30, plan.DefaultRetentionBytes,
			retentionForecast{2 << 30, false, 2048 * time.Second, seedDuration}, true,
		},
		"many writes": {
			32 << 20, 16 << 30, plan.DefaultRetentionBytes,
			retentionForecast{9600 << 20, false, 5 * time.Minute, seedDuration}, true,
		},
		"small memory": {
			32 << 20, 1 << 30, plan.DefaultRetentionBytes,
			retentionForecast{1 << 30, true, 32 * time.Second, seedDuration}, false,
		},
		"small plan": {
			32 << 20, 16 << 30, 3 << 30, retentionForecast{3 << 30, false, 96 * time.Second, seedDuration}, false,
		},
	} {
		status := replication.Status{DataBytes: 5 << 30}
		status.Retention = replication.Retention{
			ChangeBytesPerSecond: test.bytesPerSecond, NodeLimitBytes: test.nodeLimitBytes,
		}
		if actual := forecastRetention(&status, test.plannedBytes); actual != test.expected ||
			actual.isSufficient() != test.isSufficient {
			t.Errorf("%s: the forecast is %+v, expected %+v with isSufficient %t", name, actual, test.expected,
				test.isSufficient)
		}
	}
}

func TestSeedOpensItsLinkWithFiveMinutesOfWrites(t *testing.T) {
	s := newSimulation(t, 1)
	s.source.modifyStatus = func(status *replication.Status) { status.Retention.ChangeBytesPerSecond = 35 << 20 }
	s.runSteps("seed")
	if actual := s.source.control.Link.RetentionBytes; actual != 300*35<<20 {
		t.Errorf("the link retains %d bytes, expected %d", actual, 300*35<<20)
	}
}

func TestPreflightWarnsOfTooLittleRetention(t *testing.T) {
	for limitBytes, isWarned := range map[int64]bool{1 << 30: true, 16 << 30: false} {
		s := newSimulation(t, 1)
		s.source.modifyStatus = func(status *replication.Status) {
			status.DataBytes = 5 << 30
			status.Retention = replication.Retention{ChangeBytesPerSecond: 32 << 20, NodeLimitBytes: limitBytes}
		}
		s.pollNodes(s.now, 0, true)
		report := fmt.Sprint(RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight}))
		if strings.Contains(report,
			"which is 32s of its writes, and a seed over 1 Gbit/s takes about 2m8s; give") != isWarned {
			t.Errorf("with a limit of %d bytes the report is %s", limitBytes, report)
		}
	}
}
