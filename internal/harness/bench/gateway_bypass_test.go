package bench

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

func TestOnlyAnOutageExcusesABypassOfTheGateways(t *testing.T) {
	for _, test := range []struct {
		target       string
		gatewayCount scenario.Count
		second       int64
		isExcused    bool
	}{
		{scenario.TargetAllGateways, 3, 101, true}, {scenario.TargetAllGateways, 3, 98, false},
		{scenario.TargetOldCluster, 3, 108, true}, {scenario.TargetOldCluster, 3, 110, false},
		{scenario.TargetOneGateway, 1, 101, true}, {scenario.TargetOneGateway, 2, 101, false},
		{scenario.TargetGatewayLink, 2, 101, false},
	} {
		events := []history.Event{{Target: test.target, Start: time.Unix(100, 0), End: time.Unix(104, 0),
			OpensFaultWindow: true}}
		if actual := isBypassExcused(time.Unix(test.second, 0), events, test.gatewayCount); actual != test.isExcused {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}
