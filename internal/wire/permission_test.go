package wire_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

var anyNode = security.Identity{Role: security.RoleNode}

// serveListener serves backend until the test ends.
func serveListener(t *testing.T, format codec.Format, listener net.Listener, backend wireserver.Backend) {
	if strings.Contains(t.Name(), grpcVariant) {
		listener = rewritingListener{listener}
	}
	var server sync.WaitGroup
	server.Go(func() {
		if err := wireserver.Serve(t.Context(), format, listener, backend); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(server.Wait)
}

func bindCall[Request, Response any](
	call func(*wire.EndpointClient, context.Context, *Request) (*Response, error), request *Request,
) func(context.Context, *wire.EndpointClient) error {
	return func(ctx context.Context, client *wire.EndpointClient) error {
		_, err := call(client, ctx, request)
		return err
	}
}

func TestEachRoleReachesOnlyItsMethods(t *testing.T) {
	testsupport.SkipIfShort(t)
	type client = wire.EndpointClient
	calls := map[string]func(context.Context, *client) error{
		"Forward":       bindCall((*client).Forward, &replication.ForwardRequest{Request: newPut(nil)}),
		"ForwardWrites": bindCall((*client).ForwardWrites, nil),
		"Confirm":       bindCall((*client).Confirm, nil), "GetStatus": bindCall((*client).GetStatus, nil),
		"Execute": bindCall((*client).Execute, nil), "ReadChanges": bindCall((*client).ReadChanges, nil),
		"Init":         bindCall((*client).Execute, &replication.Command{Init: &replication.InitCommand{Keyspace: 1}}),
		"Fence":        bindCall((*client).Execute, &replication.Command{Fence: &replication.FenceCommand{}}),
		"ApplyChanges": bindCall((*client).ApplyChanges, nil), "Acknowledge": bindCall((*client).Acknowledge, nil),
		"ReadSeed": bindCall((*client).ReadSeed, nil), "StageSeed": bindCall((*client).StageSeed, nil),
		"Scan":       bindCall((*client).Scan, nil),
		"ReadBackup": bindCall((*client).ReadBackup, nil), "Restore": bindCall((*client).Restore, nil),
	}
	permitted := map[string]string{
		"client/east/app": "session",
		"gateway/east/g1": "Fence GetStatus ReadBackup session",
		"node/east/old":   "Confirm Forward ForwardWrites GetStatus session",
		"orchestrator":    "Execute Fence GetStatus Scan",
		"operator/alice":  "GetStatus Init ReadBackup Restore",
		"monitor/alerts":  "GetStatus",
		"bridge/east/b1": "Acknowledge ApplyChanges Confirm Execute Fence Forward ForwardWrites GetStatus Init " +
			"ReadBackup ReadChanges ReadSeed Restore Scan StageSeed session",
	}
	runForFormats(t, func(t *testing.T, format codec.Format) {
		for identity, expected := range permitted {
			root := t.TempDir()
			credentials := securitytest.Issue(t, root, identity)
			listener, err := security.Policy{Credentials: securitytest.Issue(t, root, "node/east/new")}.
				Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC, credentials.GetIdentity())
			testsupport.RequireNoError(t, err)
			// Only a client of keys gets as far as grpc-go.
			isClosedUnanswered := strings.Contains(t.Name(), grpcVariant) && !strings.Contains(expected, "session")
			if isClosedUnanswered {
				expected = ""
			}
			var reached []string
			var mutex sync.Mutex
			service := newMockService()
			serveListener(t, format, listener,
				wireserver.Backend{Service: service,
					Endpoint: mockEndpoint{func(_ context.Context, method string, request any) (any, error) {
						if command, isCommand := request.(*replication.Command); isCommand && command.Init != nil {
							method = "Init"
						} else if isCommand && command.Fence != nil {
							method = "Fence"
						}
						mutex.Lock()
						defer mutex.Unlock()
						reached = append(reached, method)
						return nil, nil
					}}})
			address, dial := listener.Addr().String(), credentials.WrapDialer(network.DialTCP, anyNode)
			checkResult := func(name string, err error) {
				isDenied := err != nil &&
					(isClosedUnanswered || strings.Contains(err.Error(), identity+" is not permitted to call"))
				if isPermitted := slices.Contains(strings.Fields(expected), name); isPermitted && err != nil ||
					!isPermitted && !isDenied {
					t.Errorf("%s by %s returned %v; expected it to be permitted: %t", name, identity, err, isPermitted)
				}
			}
			attemptCount := 0
			for name, call := range calls {
				client := newEndpointClient(t, format, address, dial)
				checkResult(name, retryAfterTimeouts(t, func(ctx context.Context) error {
					attemptCount++
					return call(ctx, client)
				}))
			}
			connection, err := wire.DialSession(newContext(t), format, address, kv.Hello{}, dial)
			checkResult("session", err)
			if err == nil {
				value := newPattern(1<<20, 1)
				response, err := connection.Do(newContext(t), newPut(value))
				testsupport.RequireNoError(t, err)
				if !slices.Equal(getValue(response), value) {
					t.Error("the echoed value differs")
				}
				connection.Close()
			}
			mutex.Lock()
			slices.Sort(reached)
			// Only a retry by this test may reach the backend twice.
			if attemptCount > len(calls) {
				reached = slices.Compact(reached)
			}
			if len(service.sessions) > 0 {
				reached = append(reached, "session")
			}
			if actual := strings.Join(reached, " "); actual != expected {
				t.Errorf("%s reached %q on the backend; expected %q", identity, actual, expected)
			}
			mutex.Unlock()
		}
	})
}
