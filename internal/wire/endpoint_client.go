package wire

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// EndpointClient calls the replication.Endpoint or replication.Relay at one address, over one
// connection. It connects on demand, and drops a connection that has been unresponsive for 2 s.
// It never retries a call. It is safe for concurrent use.
type EndpointClient struct{ connections reconnector }

var _ replication.Endpoint = (*EndpointClient)(nil)

// NewEndpointClient returns a client of address. A nil dial means socket.DialTCP.
func NewEndpointClient(format codec.Format, address string, dial socket.DialFunc) *EndpointClient {
	ctx, cancel := context.WithCancel(context.Background())
	return &EndpointClient{
		connections: reconnector{format: format, address: address, dial: dial, ctx: ctx, cancel: cancel},
	}
}

// Close fails the calls in flight and all later ones with kv.CodeUnavailable.
func (c *EndpointClient) Close() { c.connections.close() }

// SendPing makes a running server advance GetLastArrival within one round trip. It does nothing without a connection.
func (c *EndpointClient) SendPing() {
	if client := c.connections.getLiveClient(); client != nil {
		client.SendPing()
	}
}

// GetLastArrival returns when the server last sent anything, or the zero time without a connection.
func (c *EndpointClient) GetLastArrival() time.Time {
	if client := c.connections.getLiveClient(); client != nil {
		return client.GetLastArrival()
	}
	return time.Time{}
}

// GetLastFragment returns when the server last sent or acknowledged a part of an incomplete message, or the zero time
// without a connection.
func (c *EndpointClient) GetLastFragment() (fragmentAt time.Time) {
	if client := c.connections.getLiveClient(); client != nil {
		_, fragmentAt, _ = client.GetArrivals()
	}
	return fragmentAt
}

func callEndpoint[Response, Request any](
	ctx context.Context, c *EndpointClient, method mux.Method, request *Request,
) (*Response, error) {
	client, err := c.connections.getClient(ctx)
	if err != nil {
		return nil, err
	}
	if request == nil {
		request = new(Request)
	}
	return callMethod[Response](ctx, nil, client, method, request)
}

// Forward implements replication.Relay.
func (c *EndpointClient) Forward(ctx context.Context, request *replication.ForwardRequest) (*kv.Response, error) {
	method := mux.MethodForward
	if request.Request != nil && request.Request.Renew != nil {
		method = mux.MethodForwardRenew
	}
	return callEndpoint[kv.Response](ctx, c, method, request)
}

// ForwardWrites implements replication.Relay.
func (c *EndpointClient) ForwardWrites(
	ctx context.Context, batch *replication.WriteBatch,
) (*replication.WriteResults, error) {
	return callEndpoint[replication.WriteResults](ctx, c, mux.MethodForwardWrites, batch)
}

// Confirm implements replication.Relay.
func (c *EndpointClient) Confirm(ctx context.Context, request *replication.Empty) (*replication.Confirmation, error) {
	return callEndpoint[replication.Confirmation](ctx, c, mux.MethodConfirm, request)
}

// GetStatus implements replication.Endpoint.
func (c *EndpointClient) GetStatus(
	ctx context.Context, request *replication.StatusRequest,
) (*replication.Status, error) {
	return callEndpoint[replication.Status](ctx, c, mux.MethodGetStatus, request)
}

// Execute implements replication.Endpoint.
func (c *EndpointClient) Execute(ctx context.Context, request *replication.Command) (*replication.Status, error) {
	if request != nil && request.Init != nil {
		return callEndpoint[replication.Status](ctx, c, mux.MethodInit, request.Init)
	}
	if request != nil && request.Freeze != 0 {
		return callEndpoint[replication.Status](ctx, c, mux.MethodFreeze, request)
	}
	if request != nil && request.Members != nil {
		return callEndpoint[replication.Status](ctx, c, mux.MethodChangeMembers, request.Members)
	}
	if request != nil && request.Declaration != nil {
		return callEndpoint[replication.Status](ctx, c, mux.MethodDeclare, request.Declaration)
	}
	if request != nil && request.Transition != nil && request.Transition.LongestTTL > 0 {
		return callEndpoint[replication.Status](ctx, c, mux.MethodOverride, request)
	}
	return callEndpoint[replication.Status](ctx, c, mux.MethodExecute, request)
}

// ReadChanges implements replication.Endpoint.
func (c *EndpointClient) ReadChanges(
	ctx context.Context, request *replication.ReadChangesRequest,
) (*replication.ChangeBatch, error) {
	return callEndpoint[replication.ChangeBatch](ctx, c, mux.MethodReadChanges, request)
}

// ApplyChanges implements replication.Endpoint.
func (c *EndpointClient) ApplyChanges(
	ctx context.Context, request *replication.ChangeBatch,
) (*replication.Acknowledgement, error) {
	return callEndpoint[replication.Acknowledgement](ctx, c, mux.MethodApplyChanges, request)
}

// Acknowledge implements replication.Endpoint.
func (c *EndpointClient) Acknowledge(
	ctx context.Context, request *replication.Acknowledgement,
) (*replication.Empty, error) {
	return callEndpoint[replication.Empty](ctx, c, mux.MethodAcknowledge, request)
}

// ReadSeed implements replication.Endpoint.
func (c *EndpointClient) ReadSeed(
	ctx context.Context, request *replication.ReadSeedRequest,
) (*replication.SeedChunk, error) {
	return callEndpoint[replication.SeedChunk](ctx, c, mux.MethodReadSeed, request)
}

// StageSeed implements replication.Endpoint.
func (c *EndpointClient) StageSeed(
	ctx context.Context, request *replication.StageSeedRequest,
) (*replication.SeedProgress, error) {
	return callEndpoint[replication.SeedProgress](ctx, c, mux.MethodStageSeed, request)
}

// Scan implements replication.Endpoint.
func (c *EndpointClient) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	return callEndpoint[replication.ScanResult](ctx, c, mux.MethodScan, request)
}
