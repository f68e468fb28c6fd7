package wire_test

import (
	"context"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMessageIsNotDecodedWithoutRoomForItsStructs(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		const elementCount = 900_000
		budgets, ctx := newSmallBudgets(), newContext(t)
		connection := dialSession(t, format,
			startServer(t, format, wireserver.Backend{Service: newMockService(), Budgets: budgets}).address, nil)
		_, err := connection.Do(ctx,
			&kv.Request{Op: kv.Op{Put: &kv.PutRequest{}, Txn: &kv.TxnRequest{If: make([]kv.Compare, elementCount)}}})
		requireCode(t, err, kv.CodeUnavailable)
		_, err = connection.Do(ctx, &kv.Request{
			Op: kv.Op{Put: &kv.PutRequest{}, Txn: &kv.TxnRequest{If: make([]kv.Compare, elementCount/10)}},
		})
		testsupport.RequireNoError(t, err)
		waitUntilUnused(t, budgets.Clients)
		testsupport.RequireNoError(t,
			connection.Send(&kv.SessionMessage{Attach: make([]kv.WatchRequest, elementCount)}))
		testsupport.WaitUntil(t, testTimeout, "the session has ended", func() bool { return connection.Err() != nil })
		requireErrorText(t, connection.Err(), "memory budget")
	})
}

func TestReplicationCallIsNotDecodedWithoutRoomForItsStructs(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		const elementCount = 2_000_000
		budgets := newSmallBudgets()
		backend := wireserver.Backend{Budgets: budgets, Endpoint: mockEndpoint{
			handle: func(context.Context, string, any) (any, error) { return &replication.Acknowledgement{}, nil },
		}}
		client := newEndpointClient(t, format, startServer(t, format, backend).address, network.DialTCP)
		applyEvents := func(eventCount int) error {
			_, err := callWithRetries(t, client.ApplyChanges,
				&replication.ChangeBatch{Changes: []replication.Change{{Events: make([]kv.Event, eventCount)}}})
			return err
		}
		testsupport.RequireNoError(t, applyEvents(elementCount/10))
		_, err := client.ApplyChanges(newContext(t),
			&replication.ChangeBatch{Changes: []replication.Change{{Events: make([]kv.Event, elementCount)}}})
		requireErrorText(t, err, "memory budget")
		waitUntilUnused(t, budgets.Replication)
	})
}

func TestClientCannotOpenAConnectionWithoutASession(t *testing.T) {
	root := t.TempDir()
	credentials := securitytest.Issue(t, root, "client/east/app")
	listener, err := security.Policy{Credentials: securitytest.Issue(t, root, "node/east/new")}.
		Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC, credentials.GetIdentity())
	testsupport.RequireNoError(t, err)
	serveListener(t, codec.V2, listener, wireserver.Backend{})
	client := newEndpointClient(t, codec.V2, listener.Addr().String(), credentials.WrapDialer(network.DialTCP, anyNode))
	_, err = callWithRetries(t, client.GetStatus, nil)
	requireErrorText(t, err, "a connection without a session")
}
