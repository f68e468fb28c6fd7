package etcdgateway

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestStartingGatewayAcceptsNoConnectionBeforeItServes(t *testing.T) {
	for _, startupDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			client, err := etcd.NewClient([]string{"member"}, insecure.NewCredentials(),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
					return nil, errors.New("refused")
				}))
			testsupport.RequireNoError(t, err)
			defer client.Close()
			server := NewServer(Config{Clients: [2]*etcd.Client{client, client}, Logger: slog.New(slog.DiscardHandler)})
			server.servingUntil.Store(math.MinInt64) // The bubble's clock precedes the start of the process.
			defer time.AfterFunc(startupDuration, func() { server.servingUntil.Store(math.MaxInt64) }).Stop()
			ctx, cancel := context.WithCancel(t.Context())
			listener, served, start := bufconn.Listen(1), make(chan error), time.Now()
			go func() { served <- server.Serve(ctx, listener) }()

			connection, err := listener.Dial()
			testsupport.RequireNoError(t, err)
			expected := min(startupDuration, maxStartupWait)
			if waited := time.Since(start); waited < expected || waited > expected+startupCheckInterval {
				t.Errorf("the gateway accepted a connection after %v, expected %v", waited, expected)
			}
			connection.Close()
			cancel()
			testsupport.RequireNoError(t, <-served)
			time.Sleep(time.Minute) // The calls in progress time out.
		})
	}
}

func TestGatewayLogsTheEndOfARefusalOfItsPrimary(t *testing.T) {
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, nil))
	var previous error
	for _, current := range []error{nil, protocol.ErrReverted, protocol.ErrReverted, nil, nil} {
		logProblemChange(logger, protocol.Source, previous, current)
		previous = current
	}
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], "not serving") || !strings.Contains(lines[1], "accepted") {
		t.Errorf("logged %q, expected the refusal and its end", lines)
	}
}
