package orchestrator

import (
	"context"
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestDeposedLeaderSendsNoUnloggedCommand(t *testing.T) {
	cluster := plan.Cluster{Version: codec.V1, Endpoints: []string{"127.0.0.1:0"}}
	driver := newSiteDriver(&server{}, plan.Site{Source: cluster, Target: cluster}, 1)
	driver.confirmLeadership = func(context.Context) bool { return false }
	// A command that is sent ends with the context's error instead.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, command := range []replication.Command{
		{Route: &replication.RouteUpdate{}}, {Resume: 1}, {Fence: &replication.FenceCommand{}},
		{Discard: &replication.Position{}},
	} {
		if err := driver.sendCommand(ctx, core.Command{Execute: &command}, 1).Err; !errors.Is(err,
			core.ErrStaleDecision) {
			t.Errorf("the result of %+v is %v, expected %v", command, err, core.ErrStaleDecision)
		}
	}
}
