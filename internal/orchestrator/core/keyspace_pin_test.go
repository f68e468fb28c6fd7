package core

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func TestPrimaryWithAnotherKeyspaceThanThePinRaisesAnAlert(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("seed")
	for offset, isRaised := range []bool{false, true} {
		pinned := s.Site
		pinned.Keyspace = s.source.control.Link.Keyspace + kv.KeyspaceID(offset)
		alerts := DescribeSite(pinned, s.plan.Settings, s.views, OrchestratorView{}).Alerts
		if slices.ContainsFunc(alerts, func(alert Alert) bool { return alert.Kind == AlertPlanDiffers }) != isRaised {
			t.Errorf("with the pin %d the alerts are %+v", pinned.Keyspace, alerts)
		}
	}
}
