package client

import (
	"context"
	"errors"

	"github.com/zorvanne/cutover/kv"
)

// Relay is for gateways. It executes the request of another client, whose ID, minimum revision, group and group epoch
// it keeps, so that a write takes effect once however that client repeats it. It retries like Do, but returns
// kv.ErrFenced, and kv.ErrUnavailable if ctx ends or c is closed.
func (c *Client) Relay(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, request.Timeout)
		defer cancel()
	}
	response, err := (&call{client: c, request: *request, isWrite: request.IsWrite(), isRelayed: true}).execute(ctx)
	if err != nil && (ctx.Err() != nil || errors.Is(err, ErrClosed)) {
		return nil, kv.NewError(kv.CodeUnavailable, "the relayed request got no reply: %v", err)
	}
	return response, err
}
