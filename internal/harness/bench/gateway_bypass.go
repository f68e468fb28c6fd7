package bench

import (
	"context"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

// GatewayBypass counts the cases in which clients that should use only gateways did not.
type GatewayBypass struct {
	// DialCount counts their dials of other addresses, and ExcusedDialCount those of them that a fault explains.
	DialCount        int64 `json:"dial_count"`
	ExcusedDialCount int64 `json:"excused_dial_count"`
	// ClientCount counts those whose session was direct at the end of the load.
	ClientCount int64 `json:"client_count"`
}

// isBypassExcused reports whether a fault may have left no gateway able to serve in the second from start.
// The failure of one of several gateways does not.
func isBypassExcused(start time.Time, events []history.Event, gatewayCount scenario.Count) bool {
	return slices.ContainsFunc(events, func(event history.Event) bool {
		leavesGateway := gatewayCount > 1 && (event.Target == scenario.TargetOneGateway ||
			event.Target == scenario.TargetGatewayLink)
		isSevere := event.OpensFaultWindow && !leavesGateway || event.Action == string(scenario.EventLimitNetwork)
		return isSevere && start.Add(time.Second).After(event.Start) && start.Before(event.End.Add(faultWindowTail))
	})
}

// checkGatewayUse fails the run if clients bypassed their gateways without a cause. All events must have ended.
func (r *run) checkGatewayUse(ctx context.Context) error {
	counts, err := r.generators.controllers.CountBypass(ctx)
	if err != nil {
		return err
	}
	bypass := &r.report.GatewayBypass
	bypass.ClientCount = counts.ClientCount
	for second, count := range counts.DialCounts {
		bypass.DialCount += count
		if r.options.HasExternalFaults || isBypassExcused(time.Unix(second, 0), r.manifest.Events,
			r.scenario.GatewayCount) {
			bypass.ExcusedDialCount += count
		}
	}
	if bypass.ClientCount > 0 || bypass.DialCount > bypass.ExcusedDialCount {
		r.addViolation(ruleGatewayBypass,
			"clients that should use gateways dialed other addresses %d times without a cause, and %d ended on a "+
				"direct session",
			bypass.DialCount-bypass.ExcusedDialCount, bypass.ClientCount)
	}
	return nil
}
