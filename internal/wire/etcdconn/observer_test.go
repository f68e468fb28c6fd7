package etcdconn

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestObserverIsNotCountedUnlessItIsALimitedClient(t *testing.T) {
	for _, isLimited := range []bool{false, true} {
		var table Table
		call := Call{connection: addTestConnection(&table, "")}
		call.connection.isLimitedClient = isLimited
		var status replication.Status
		isObserver := call.MarkAsObserver()
		if table.FillStatus(&status); isObserver == isLimited || len(status.UnmanagedHosts) == 1 != isLimited {
			t.Errorf("with isLimitedClient=%t, MarkAsObserver = %t and the hosts are %v", isLimited, isObserver,
				status.UnmanagedHosts)
		}
	}
}
