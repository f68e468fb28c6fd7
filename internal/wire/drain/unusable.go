package drain

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
)

// maxHandshakeDelay is how long a node that can serve no call keeps a client from using a new connection. The connection is not refused,
// because a client with no other endpoint must learn the reason within etcdctl's dial timeout of 2 s, and `cutover init` may come through a gRPC proxy.
const maxHandshakeDelay = 1500 * time.Millisecond

// OutageTimeout is the outage from which a server sends clientv3 elsewhere. With the time that a server
// takes to stop serving, it outlasts an election and the orchestrator's recovery.
const OutageTimeout = time.Second

const outageReason = "this server is cut off or behind, or the site has no primary; see `cutover status`"

// errWriteNotSent has the only text after which clientv3 sends a write to another endpoint.
var errWriteNotSent = status.Error(codes.Unavailable, "there is no connection available")

// unrepeatedMethods are those that clientv3 does not repeat after any other Unavailable.
var unrepeatedMethods = []string{pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName}

// delayHandshake returns once the node is usable, or after maxHandshakeDelay.
func (t *Table) delayHandshake(ctx context.Context) {
	for deadline := time.Now().Add(maxHandshakeDelay); (t.isUnusable.Load() || t.GetOutage() >= OutageTimeout) && time.Now().Before(deadline); {
		if !wakeup.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// refuseIfUnusable closes the connection of a clientv3 call that the node cannot serve, and returns an error after which the client repeats the call.
func (t *Table) refuseIfUnusable(c *connection, library replication.EtcdLibrary, method string) error {
	if !t.isUnusable.Load() || library != replication.LibraryClientv3 || strings.HasPrefix(method, maintenanceMethodPrefix) {
		return nil
	}
	return t.refuseCall(c, library, method)
}

// RefuseCall returns the error for a unary call that the server's outage keeps from taking effect. Its client repeats it on another endpoint.
func (s *Stream) RefuseCall(ctx context.Context) error {
	method, _ := grpc.Method(ctx)
	return s.table.refuseCall(s.connection, s.Library, method)
}

func (t *Table) refuseCall(c *connection, library replication.EtcdLibrary, method string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if library == replication.LibraryClientv3 {
		if _, found := t.connections[c]; found {
			c.hasRefusedCall = true
			t.drainConnection(c)
		}
		if slices.Contains(unrepeatedMethods, method) {
			return errWriteNotSent
		}
	}
	return status.Error(codes.Unavailable, "cutover: "+cmp.Or(t.state.UnusableReason, outageReason))
}
