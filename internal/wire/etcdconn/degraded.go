package etcdconn

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// A degraded server has a faulty network while a quorum of its cluster works, so its clients leave without an outage's
// usual delays.
const (
	degradedReason = "this node's network delays its data; see its log"
	// abortDelay after its GOAWAY, the connection of a clientv3 is reset. The GOAWAY and the answers may be stuck
	// behind a lost packet.
	abortDelay = 600 * time.Millisecond
)

// setDegraded closes every connection when the server becomes degraded.
func (t *Table) setDegraded(isDegraded bool) {
	if t.isDegraded.Swap(isDegraded) || !isDegraded {
		return
	}
	t.outageCheckCount.Store(max(t.outageCheckCount.Load(), int64(OutageTimeout/checkInterval)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.connections {
		// The first call's library selects no answer, and other libraries repeat a write whose connection breaks.
		if c.getLibrary() == replication.LibraryClientv3 || c.getLibrary() == libraryUnknown {
			c.requestClose()
			time.AfterFunc(abortDelay, func() {
				if t.isDegraded.Load() && !c.hasOtherLibrary.Load() && c.mayHaveEtcdClient() {
					c.abort()
				}
			})
		}
	}
}
