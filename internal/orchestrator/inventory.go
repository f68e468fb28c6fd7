package orchestrator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// inventoryTimeout bounds a node's answer, which can list 262,144 sessions.
const inventoryTimeout = 10 * time.Second

// ListClients asks each node of site that answers its polls for its sessions.
func (o *Observer) ListClients(ctx context.Context, site plan.Site) core.Inventory {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	observation := o.GetObservation()
	var group sync.WaitGroup
	for _, role := range []core.Role{core.RoleSource, core.RoleTarget} {
		for index := range observation[role] {
			if view := &observation[role][index]; view.Status != nil && view.Err == nil && !site.IsEtcd() {
				group.Go(func() {
					controller := o.clusters[role].GetController(index)
					view.Status, view.Err = controller.GetStatus(ctx, &replication.StatusRequest{ListsSessions: true})
				})
			}
		}
	}
	group.Wait()
	return core.ListClients(site, observation)
}
