package wire_test

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var endpointTimeoutPattern = regexp.MustCompile(
	`^(cannot connect to \S+ within|connection to \S+ has been unresponsive for) `)

// newHoldingEndpoint holds each forwarded put until it is cancelled, and answers all else at once.
func newHoldingEndpoint(started chan<- struct{}) mockEndpoint {
	return mockEndpoint{func(ctx context.Context, _ string, request any) (any, error) {
		if forwarded, ok := request.(*replication.ForwardRequest); ok && forwarded.Request.Op.Put != nil {
			started <- struct{}{}
			<-ctx.Done()
		}
		return nil, ctx.Err()
	}}
}

// retryAfterTimeouts repeats call while it fails with one of EndpointClient's timeouts, of 1 s for a
// connection attempt and 2 s for an idle time, which a machine that is short of CPU exceeds.
// A server that starves its connection causes the same errors, so only a stall of the machine permits another attempt.
func retryAfterTimeouts(t *testing.T, call func(context.Context) error) error {
	const maxAttemptCount = 3
	stalls := testsupport.StartStallMeter(t)
	for attemptCount := 1; ; attemptCount++ {
		start := time.Now()
		err := call(newContext(t))
		if err == nil || attemptCount == maxAttemptCount || !endpointTimeoutPattern.MatchString(err.Error()) ||
			stalls.SumStalls(start, time.Now()) == 0 {
			return err
		}
		t.Logf("attempt %d: %v", attemptCount, err)
	}
}

func callWithRetries[Request, Response any](
	t *testing.T, call func(context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = retryAfterTimeouts(t, func(ctx context.Context) error {
		response, err = call(ctx, request)
		return err
	})
	return response, err
}

func checkMethod[Request, Response any](
	t *testing.T, format codec.Format, name string, request *Request, expected *Response,
	call func(*wire.EndpointClient, context.Context, *Request) (*Response, error),
) {
	t.Helper()
	server := startServer(t, format,
		wireserver.Backend{Endpoint: mockEndpoint{func(_ context.Context, method string, received any) (any, error) {
			if difference := gocmp.Diff(request, received); method != name || difference != "" {
				t.Errorf("%s arrived as %s: %s", name, method, difference)
			}
			return expected, nil
		}}})
	client := newEndpointClient(t, format, server.address, nil)
	response, err := callWithRetries(t, func(ctx context.Context, request *Request) (*Response, error) {
		return call(client, ctx, request)
	}, request)
	testsupport.RequireNoError(t, err)
	if status, isStatus := any(response).(*replication.Status); isStatus && name == "GetStatus" {
		if status.Capacity.MaxConnectionCount == 0 {
			t.Error("the server did not add its capacity")
		}
		status.Capacity = replication.Capacity{}
	}
	if difference := gocmp.Diff(expected, response); difference != "" {
		t.Errorf("%s: %s", name, difference)
	}
}

func TestEveryEndpointMethod(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		type client = wire.EndpointClient
		empty, status := &replication.Empty{}, &replication.Status{Node: "n1", Lag: time.Second}
		acknowledgement := &replication.Acknowledgement{SeedID: 2, Epoch: 3}
		batch := &replication.ChangeBatch{
			SeedID: 2, Changes: []replication.Change{{Epoch: 3, Renewed: []kv.LeaseID{4}}},
		}
		chunk := &replication.SeedChunk{Chunk: replication.Chunk{Base: []kv.KeyValue{{Key: []byte("key")}}}}
		renewal := &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{5}}}
		checkMethod(t, format, "Confirm", empty, &replication.Confirmation{SeedID: 2}, (*client).Confirm)
		checkMethod(t, format, "Forward", &replication.ForwardRequest{Epoch: 3, Request: newPut([]byte("v"))},
			&kv.Response{Revision: 6}, (*client).Forward)
		checkMethod(t, format, "ForwardWrites",
			&replication.WriteBatch{Epoch: 3, Writes: []*kv.Request{newPut([]byte("v"))}},
			&replication.WriteResults{Results: []replication.WriteResult{{Response: &kv.Response{Revision: 6}}}},
			(*client).ForwardWrites)
		checkMethod(t, format, "Forward", &replication.ForwardRequest{Request: renewal}, &kv.Response{Revision: 7},
			(*client).Forward)
		checkMethod(t, format, "GetStatus", &replication.StatusRequest{PeerIdleTime: 1}, status, (*client).GetStatus)
		checkMethod(t, format, "Execute", &replication.Command{Route: &replication.RouteUpdate{Group: "g"}}, status,
			(*client).Execute)
		checkMethod(t, format, "ReadChanges", &replication.ReadChangesRequest{After: 8}, batch, (*client).ReadChanges)
		checkMethod(t, format, "ApplyChanges", batch, acknowledgement, (*client).ApplyChanges)
		checkMethod(t, format, "Acknowledge", acknowledgement, empty, (*client).Acknowledge)
		checkMethod(t, format, "ReadSeed", &replication.ReadSeedRequest{SeedID: 2}, chunk, (*client).ReadSeed)
		checkMethod(t, format, "StageSeed", &replication.StageSeedRequest{Chunk: chunk},
			&replication.SeedProgress{Complete: true}, (*client).StageSeed)
		checkMethod(t, format, "Scan", &replication.ScanRequest{Revision: 9}, &replication.ScanResult{KeyCount: 10},
			(*client).Scan)
	})
}

func TestLargeReplicationRequest(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		value := newPattern(9<<20, 1)
		server := startServer(t, format,
			wireserver.Backend{Endpoint: mockEndpoint{func(_ context.Context, _ string, request any) (any, error) {
				intact := string(request.(*replication.StageSeedRequest).Chunk.Chunk.Base[0].Value) == string(value)
				return &replication.SeedProgress{Complete: intact}, nil
			}}})
		chunk := &replication.SeedChunk{Chunk: replication.Chunk{Base: []kv.KeyValue{{Value: value}}}}
		progress, err := callWithRetries(t, newEndpointClient(t, format, server.address, nil).StageSeed,
			&replication.StageSeedRequest{Chunk: chunk})
		testsupport.RequireNoError(t, err)
		if !progress.Complete {
			t.Fatal("the chunk was corrupted")
		}
	})
}

func TestRelayServesOnlyRelayCalls(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format, wireserver.Backend{Relay: newHoldingEndpoint(nil)})
		client := newEndpointClient(t, format, server.address, nil)
		_, err := callWithRetries(t, client.GetStatus, nil)
		requireCode(t, err, kv.CodeInvalidRequest)
		_, err = callWithRetries(t, client.Forward, &replication.ForwardRequest{})
		requireCode(t, err, kv.CodeInvalidRequest)
		_, err = wire.DialSession(newContext(t), format, server.address, kv.Hello{}, nil)
		requireCode(t, err, kv.CodeInvalidRequest)
		_, err = callWithRetries(t, client.Confirm, nil)
		testsupport.RequireNoError(t, err)
	})
}

func TestHeldForwardsStarveNoOtherMethod(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		// heldCount exceeds the in-flight limit of Confirm and Acknowledge, so a shared limit would block them.
		const heldCount = 5000
		testsupport.RequireNoError(t, retryAfterTimeouts(t, func(ctx context.Context) error {
			started, ended := make(chan struct{}, heldCount), make(chan error, heldCount)
			server := startServer(t, format, wireserver.Backend{Endpoint: newHoldingEndpoint(started)})
			client := newEndpointClient(t, format, server.address, nil)
			defer client.Close()
			waitUntilConfirmed(t, client)
			for range heldCount {
				go func() {
					_, err := client.Forward(ctx, &replication.ForwardRequest{Request: newPut(nil)})
					ended <- cmp.Or(err, errors.New("a held forward succeeded"))
				}()
			}
			for range heldCount {
				select {
				case <-started:
				case err := <-ended:
					return err
				}
			}
			err := cmp.Or(
				<-startCall(ctx, client.Confirm, nil),
				<-startCall(ctx, client.ApplyChanges, nil),
				<-startCall(ctx, client.Acknowledge, nil),
				<-startCall(ctx, client.Forward,
					&replication.ForwardRequest{Request: &kv.Request{Renew: &kv.RenewRequest{}}}))
			if len(ended) > 0 {
				return <-ended
			}
			return err
		}))
	})
}

// waitUntilConfirmed retries Confirm through kv.CodeUnavailable.
func waitUntilConfirmed(t *testing.T, client *wire.EndpointClient) {
	t.Helper()
	for ctx := newContext(t); ; {
		_, err := client.Confirm(ctx, nil)
		if err == nil {
			return
		}
		requireCode(t, err, kv.CodeUnavailable)
	}
}

func TestEndpointClientReconnectsAfterRestart(t *testing.T) {
	for _, format := range formats {
		backend := wireserver.Backend{Endpoint: newHoldingEndpoint(nil)}
		server := startServer(t, format, backend)
		client := newEndpointClient(t, format, server.address, nil)
		waitUntilConfirmed(t, client)
		server.stop()
		for range 3 {
			requireCode(t, <-startCall(newContext(t), client.Confirm, nil), kv.CodeUnavailable)
		}
		startServerAt(t, format, backend, server.address)
		waitUntilConfirmed(t, client)
		client.Close()
		requireCode(t, <-startCall(newContext(t), client.Confirm, nil), kv.CodeUnavailable)
	}
}

func TestEndpointClientDetectsIdleTime(t *testing.T) {
	t.Parallel()
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format, wireserver.Backend{Endpoint: newHoldingEndpoint(nil)})
		client := newEndpointClient(t, format, server.address, nil)
		waitUntilConfirmed(t, client)
		server.gate.SetBlocked(true)
		for _, expected := range []string{"unresponsive", "cannot connect"} {
			_, err := client.Confirm(newContext(t), nil)
			requireCode(t, err, kv.CodeUnavailable)
			if !strings.Contains(err.Error(), expected) {
				t.Fatalf("error is %q; expected it to contain %q", err, expected)
			}
		}
		server.gate.SetBlocked(false)
		waitUntilConfirmed(t, client)
	})
}

func TestEndpointClientWorksWithRoundTripAboveItsTimeouts(t *testing.T) {
	t.Parallel()
	runForFormats(t, func(t *testing.T, format codec.Format) {
		server := startServer(t, format, wireserver.Backend{Endpoint: newHoldingEndpoint(nil)})
		server.gate.SetDelay(1400 * time.Millisecond)
		waitUntilConfirmed(t, newEndpointClient(t, format, server.address, new(fault.Gate).WrapDialer(network.DialTCP)))
	})
}
