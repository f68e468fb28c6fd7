package etcdconn

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// refusalDelay is the shortest life of a refused call or stream. clientv3's KeepAliveOnce repeats one without any
	// backoff, and behind an HTTP/2 proxy no handshake slows it down.
	refusalDelay = goAwayDelay
	// reconnectDelay keeps the connection of a client other than clientv3 open for its first refusals. The npm package
	// picks a random host for each attempt, and would wait for maxHandshakeDelay whenever it picked this one again.
	reconnectDelay = time.Second

	outageReason = "this server is cut off or behind, or the site has no primary; see `cutover status`"
)

// errWriteNotSent has the only text after which clientv3 sends a write to another endpoint.
var errWriteNotSent = status.Error(codes.Unavailable, "there is no connection available")

// unrepeatedMethods are those that clientv3 does not repeat after any other Unavailable.
var unrepeatedMethods = []string{
	pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName,
}

type callKey struct{}

// Call is one unary call or stream.
type Call struct {
	// Library is the one that the call itself declares.
	Library replication.EtcdLibrary

	table      *Table
	connection *connection
}

// GetCall returns the Call of a handler's context. One that no Table serves never has an outage or a stop signal.
func GetCall(ctx context.Context) *Call {
	if call, found := ctx.Value(callKey{}).(*Call); found {
		return call
	}
	return &Call{Library: IdentifyLibrary(ctx), table: &Table{}, connection: &connection{requestClose: func() {}}}
}

// GetStopSignal returns a channel that is closed when a stream must end, because its connection is being drained.
func (c *Call) GetStopSignal() <-chan struct{} { return c.connection.stopSignal }

// GetOutage returns the duration of the server's outage, or 0.
func (c *Call) GetOutage() time.Duration { return c.table.GetOutage() }

// CheckOutage is GetOutage for a call that waits or fails because of the outage. From OutageTimeout on, it also
// requests a reconnection.
func (c *Call) CheckOutage() time.Duration {
	outage := c.GetOutage()
	if outage >= OutageTimeout {
		c.RequestReconnection()
	}
	return outage
}

// IsServerUnusable reports whether the server is certain to serve no call.
func (c *Call) IsServerUnusable() bool { return c.table.isUnusable() }

// RecordAnswer records that the store has completed a request of the call.
func (c *Call) RecordAnswer() { c.table.endOutage() }

// RequestReconnection closes the connection gracefully: its calls and streams continue, and further ones use a new
// connection, for which a load balancer can pick another server.
func (c *Call) RequestReconnection() {
	if c.Library == replication.LibraryClientv3 {
		c.connection.requestClose()
	} else if !c.connection.isCloseScheduled.Swap(true) {
		time.AfterFunc(reconnectDelay, c.connection.requestClose)
	}
}

// Refuse returns the error for a call that has had no effect, after which its client repeats it on another server.
func (c *Call) Refuse(ctx context.Context) error {
	c.RequestReconnection()
	reason := outageReason
	if unusableReason := c.table.unusableReason.Load(); unusableReason != nil {
		reason = *unusableReason
	}
	wakeup.Sleep(ctx, refusalDelay)
	method, _ := grpc.Method(ctx)
	if c.Library == replication.LibraryClientv3 && slices.Contains(unrepeatedMethods, method) {
		return errWriteNotSent
	}
	return status.Error(codes.Unavailable, "cutover: "+reason)
}
