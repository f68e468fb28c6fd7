package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestPreflightRefusesATargetWithAnOlderBuild(t *testing.T) {
	for targetBuild, expectedFailure := range map[version.Number]bool{2: true, 3: false} {
		s := newSimulation(t, 1)
		s.source.modifyStatus = func(status *replication.Status) { status.Control.FeatureVersion = 3 }
		s.target.modifyStatus = func(status *replication.Status) { status.BuildVersion = targetBuild }
		s.runFor(time.Second)
		report := RunPreflight(s.Site, s.plan.Settings, s.views, Step{Action: ActionPreflight})
		if report.HasFailed() != expectedFailure ||
			strings.Contains(fmt.Sprint(report), "is at feature version 3") != expectedFailure {
			t.Errorf("with build %d the report is %v", targetBuild, report)
		}
	}
}
