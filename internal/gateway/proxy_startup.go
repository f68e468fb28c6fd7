package gateway

import (
	"context"

	"github.com/zorvanne/cutover/internal/gateway/proxy"
)

// extendUntilDrained returns a context that ends after serveContext, once relay has no client.
// The end of ctx begins the drain, so library and stock clients leave side by side.
func extendUntilDrained(ctx, serveContext context.Context, relay *proxy.Proxy) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		relay.Drain(extended)
		<-serveContext.Done()
	})
	return extended, func() {
		stop()
		cancel()
	}
}
