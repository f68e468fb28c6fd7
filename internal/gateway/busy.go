package gateway

import (
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/drain"
)

// ListLoadStatuses returns the statuses whose IsEtcdBusy still counts. They need not be fresh, because a busy node answers late.
func ListLoadStatuses(view cluster.View) (statuses []*replication.Status) {
	for _, node := range view.Nodes {
		if node.Status != nil && node.Age <= drain.BusyReportLifetime {
			statuses = append(statuses, node.Status)
		}
	}
	return statuses
}
