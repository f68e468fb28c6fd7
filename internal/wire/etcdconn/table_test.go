package etcdconn

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// addTestConnection adds a connection that leaves at its GOAWAY. library is empty if it has made no call.
func addTestConnection(table *Table, library replication.EtcdLibrary) *connection {
	c := &connection{host: "10.0.0.1", stopSignal: make(chan struct{})}
	c.requestClose = func() { table.removeConnection(c) }
	if library != "" {
		c.library.Store(&library)
	}
	table.addConnection(c)
	return c
}

func TestStatusCountsConnectionsByHostAndLibrary(t *testing.T) {
	var table Table
	for _, library := range []replication.EtcdLibrary{replication.LibraryClientv3, "", replication.LibraryClientv3} {
		addTestConnection(&table, library)
	}
	table.removeConnection(addTestConnection(&table, replication.LibraryNode))
	var status replication.Status
	table.FillStatus(&status)
	expected := []replication.HostClients{
		{Host: "10.0.0.1", Library: replication.LibraryClientv3, ConnectionCount: 2},
		{Host: "10.0.0.1", Library: libraryUnknown, ConnectionCount: 1},
	}
	if !reflect.DeepEqual(status.UnmanagedHosts, expected) {
		t.Errorf("the hosts are %v, expected %v", status.UnmanagedHosts, expected)
	}
}

func TestStoppingServerPacesItsClosesAndRefusesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 5000
		var table Table
		for range connectionCount {
			addTestConnection(&table, replication.LibraryClientv3)
		}
		go table.CloseConnections(t.Context())
		time.Sleep(maxCloseSpread / 2)
		if count := table.countConnections(); count < connectionCount/3 || count > 2*connectionCount/3 {
			t.Errorf("%d of %d connections remain, expected about half", count, connectionCount)
		}
		time.Sleep(maxCloseSpread)
		addTestConnection(&table, "")
		if table.countConnections() != 0 {
			t.Errorf("%d connections remain, expected none", table.countConnections())
		}
	})
}

func TestStoppingGatewayServesAllClientsUntilTheCircuitBreakersOfNpmClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := Table{IsGateway: true}
		addTestConnection(&table, replication.LibraryNode)
		addTestConnection(&table, replication.LibraryClientv3)
		go table.CloseConnections(t.Context())
		time.Sleep(circuitBreakerPeriod - time.Millisecond)
		addTestConnection(&table, "")
		if table.countConnections() != 3 {
			t.Errorf("%d connections are served, expected the 2 existing ones and a new one", table.countConnections())
		}
		time.Sleep(time.Second)
		if table.countConnections() != 0 {
			t.Errorf("%d connections remain, expected none", table.countConnections())
		}
	})
}

func TestKnownIssueNpmClientProlongsTheShutdownOfAGateway(t *testing.T) {
	var elapsed time.Duration
	synctest.Test(t, func(t *testing.T) {
		table, start := Table{IsGateway: true}, time.Now()
		// This connection ignores its GOAWAY, as one with an unanswered call does.
		addTestConnection(&table, replication.LibraryNode).requestClose = func() {}
		table.CloseConnections(t.Context())
		elapsed = time.Since(start)
	})
	testsupport.ExpectFailure(t, "bug-npm-circuit-breaker", elapsed > shutdownTimeout+checkInterval,
		"the shutdown took %s", elapsed)
}
