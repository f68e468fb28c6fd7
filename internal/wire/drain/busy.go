package drain

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// A client reopens an ended stream on any of its endpoints, and on a busy one the stream waits behind the client's calls, possibly
// for longer than a TTL. A node cannot dial a gateway, so the bridges' status polls carry the load. See journal/stock-overload.md.

// BusyReportLifetime is a bridge's timeout for one poll, so that a report lasts until the next one, on a bridge as on a node.
const BusyReportLifetime = 2 * time.Second

// NewStatusRequest returns the poll of a bridge whose gateway has t, and whose source nodes reported statuses.
func (t *Table) NewStatusRequest(statuses []*replication.Status) *replication.StatusRequest {
	isNodeBusy := slices.ContainsFunc(statuses, func(status *replication.Status) bool { return status.IsEtcdBusy })
	return &replication.StatusRequest{IsEtcdBusy: isNodeBusy || t.Load.IsBusy()}
}

// RecordBusyPeer records a poll with IsEtcdBusy. It does not affect this server's own status, which would keep the report alive.
func (t *Table) RecordBusyPeer() {
	t.peerBusyUntilCheck.Store(t.checkCount.Load() + int64(BusyReportLifetime/outageCheckInterval))
}

// IsAnyServerBusy reports whether the stream's replacement could have to wait behind its client's calls.
func (s *Stream) IsAnyServerBusy() bool {
	if s.table == nil {
		return false
	}
	return s.table.Load.IsBusy() || s.table.checkCount.Load() < s.table.peerBusyUntilCheck.Load()
}

// WasBusyWithin reports whether this server was busy during the last period.
func (s *Stream) WasBusyWithin(period time.Duration) bool {
	return s.table != nil && s.table.Load.WasBusyWithin(period)
}
