package etcd

import (
	"context"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/socket"
)

// unreachableTimeout ends a connection to a machine that acknowledges nothing. TCP's backoff would otherwise prolong an
// outage by up to its own length. It exceeds callTimeout, so the member's calls have been cancelled by then.
const unreachableTimeout = 5 * time.Second

// withMemberDialer makes a Client connect with dial, and applies unreachableTimeout.
func withMemberDialer(dial network.DialFunc) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err == nil {
			socket.SetUnreachableTimeout(connection, unreachableTimeout)
		}
		return connection, err
	})
}

// memberConnections is a grpc.ClientConnInterface that keeps renewals and watches off the connection of a member's
// other calls. Streams on one connection share its bandwidth, and etcd's limit of concurrent streams. Each connection
// is established by its first call. See journal/etcd-renewals.md.
type memberConnections struct {
	*grpc.ClientConn
	// byMethod holds the connection of each streaming method that has its own.
	byMethod map[string]*grpc.ClientConn
}

func newMemberConnections(address string, dial func(address string) (*grpc.ClientConn, error),
) (*memberConnections, error) {
	shared, err := dial(address)
	if err != nil {
		return nil, err
	}
	c := &memberConnections{ClientConn: shared, byMethod: map[string]*grpc.ClientConn{}}
	for _, method := range []string{pb.Lease_LeaseKeepAlive_FullMethodName, pb.Watch_Watch_FullMethodName} {
		connection, err := dial(address)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.byMethod[method] = connection
	}
	return c, nil
}

// NewStream implements grpc.ClientConnInterface.
func (c *memberConnections) NewStream(ctx context.Context, description *grpc.StreamDesc, method string,
	options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	connection, found := c.byMethod[method]
	if !found {
		connection = c.ClientConn
	}
	return connection.NewStream(ctx, description, method, options...)
}

// Close ends all connections.
func (c *memberConnections) Close() {
	c.ClientConn.Close()
	for _, connection := range c.byMethod {
		connection.Close()
	}
}
