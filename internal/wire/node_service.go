package wire

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

// ErrNotConnected is matched by an error of NodeService.Do that precedes the sending of the request.
var ErrNotConnected = errors.New("the request was not sent")

// NodeService is the kv.Service of the node at one address. Unlike the client library it keeps no minimum revision,
// keyspace or route, and never retries a call, so the cluster at that address may be replaced. It is safe for
// concurrent use.
type NodeService struct{ connections reconnector }

var _ kv.Service = (*NodeService)(nil)

// NewNodeService returns a service that connects on demand. A nil dial means socket.DialTCP.
func NewNodeService(format codec.Format, address string, dial socket.DialFunc) *NodeService {
	ctx, cancel := context.WithCancel(context.Background())
	hello := &kv.Hello{Client: kv.ClientID(rand.Uint64()), Unmanaged: true}
	return &NodeService{
		reconnector{format: format, address: address, hello: hello, dial: dial, ctx: ctx, cancel: cancel},
	}
}

// Close fails the calls of Do with kv.CodeUnavailable. It leaves the sessions of Open alone.
func (s *NodeService) Close() { s.connections.close() }

// Do implements kv.Service. Its calls share a connection, which is replaced once a call has timed out without a
// message.
func (s *NodeService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	client, err := s.connections.getClient(ctx)
	if err != nil {
		return nil, errors.Join(err, ErrNotConnected)
	}
	start := time.Now()
	response, err := (&Connection{client}).Do(ctx, request)
	if ctx.Err() != nil && time.Since(start) >= attemptTimeout && client.GetLastArrival().Before(start) {
		client.Close()
	}
	return response, err
}

// Open implements kv.Service. Each session has a connection of its own.
func (s *NodeService) Open(hello kv.Hello) (kv.Session, error) {
	r := &s.connections
	ctx, cancel := context.WithTimeout(r.ctx, slowAttemptTimeout)
	defer cancel()
	session, err := DialSession(ctx, r.format, r.address, hello, r.dial)
	if err != nil {
		return nil, kv.ConvertError(err)
	}
	return session, nil
}
