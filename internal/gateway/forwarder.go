package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
)

// placeholderEndpoints stand for whichever gateways the site has at the time of a dial. A library client's
// endpoints are fixed, and it dials each at most once at a time.
var placeholderEndpoints = []string{"gateway:1", "gateway:2", "gateway:3"}

// ConnectForwarder is Connect for a node, whose pool connects to the gateways that listGateways returns at each dial.
func ConnectForwarder(
	ctx context.Context, listGateways func() []string, dial network.DialFunc, logger *slog.Logger,
) (*Service, error) {
	return connectService(ctx, func() client.Config {
		return client.Config{
			Clusters: []client.Cluster{{Protocol: codec.V1.String(), Endpoints: placeholderEndpoints}},
			Dial:     newRotatingDialer(listGateways, dial), Logger: logger, IsForwarder: true,
		}
	})
}

// newRotatingDialer returns a dialer that ignores its address, and takes the gateways in turn from a random one on.
func newRotatingDialer(listGateways func() []string, dial network.DialFunc) network.DialFunc {
	var dialCount atomic.Uint64
	dialCount.Store(uint64(rand.Uint32()))
	return func(ctx context.Context, _ string) (net.Conn, error) {
		addresses := listGateways()
		if len(addresses) == 0 {
			return nil, errors.New("the site has no gateway")
		}
		address := addresses[dialCount.Add(1)%uint64(len(addresses))]
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("gateway %s: %w", address, err)
		}
		return conn, nil
	}
}
