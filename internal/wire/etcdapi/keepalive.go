package etcdapi

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxQueuedKeepalives bounds the keepalives of one stream that wait to join a batch.
	maxQueuedKeepalives = 512
	// maxRenewalsInFlight bounds the batches of one stream that wait for their commit.
	maxRenewalsInFlight = 32
)

// renewal is one batch of keepalives. Its response and err are valid once done is closed.
type renewal struct {
	ids      []kv.LeaseID
	start    time.Time
	done     chan struct{}
	response *kv.Response
	err      error
	// isRepeated bounds the repetitions, which delay the answers for the stream's other leases.
	isRepeated bool
}

// LeaseKeepAlive renews in concurrent batches, so that no keepalive waits for an
// earlier one's commit before it starts. It answers in the order of the requests.
func (s *server) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	// The npm package has a stream for each lease, which it reopens after any error.
	return replaceUnavailable(stream.Context(), s.serveKeepalives(stream), "")
}

func (s *server) serveKeepalives(stream pb.Lease_LeaseKeepAliveServer) error {
	if err := s.checkRequiredLeader(stream.Context()); err != nil {
		return err
	}
	call := etcdconn.GetCall(stream.Context())
	var shortestTTLSeconds int64
	if call.CheckOutage() >= getKeepaliveTimeout(call.Library, shortestTTLSeconds) {
		return errNotServing
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	queue := make(chan kv.LeaseID, maxQueuedKeepalives)
	// This goroutine is not in group: gRPC unblocks Recv only after the handler has returned.
	go receiveKeepalives(ctx, cancel, stream, queue)
	ticker := time.NewTicker(healthCheckInterval)
	defer ticker.Stop()

	sequencer := newRenewalSequencer()
	var inFlight []*renewal
	var leaderless conditionTimer
	var endErr error
	stopSignal := call.GetStopSignal()
	if grpcserver.IsHTTPRequest(ctx) {
		// This stream ends with its last answer. An error after that would make the body invalid JSON.
		stopSignal = nil
	}
	for queue != nil || len(inFlight) > 0 {
		admitted, oldestDone := queue, chan struct{}(nil)
		if len(inFlight) == maxRenewalsInFlight {
			admitted = nil
		}
		if len(inFlight) > 0 {
			oldestDone = inFlight[0].done
		}
		select {
		case id, open := <-admitted:
			if !open {
				queue = nil
				continue
			}
			ids := []kv.LeaseID{id}
			for range len(queue) {
				ids = append(ids, <-queue)
			}
			inFlight = append(inFlight, s.startRenewal(ctx, &group, sequencer, ids))
		case <-oldestDone:
			if inFlight[0].isOutdated() {
				inFlight[0] = s.startRenewal(ctx, &group, sequencer, inFlight[0].ids)
				inFlight[0].isRepeated = true
				continue
			}
			if err := s.sendKeepaliveResponses(stream, inFlight[0]); err != nil {
				return err
			}
			call.RecordAnswer()
			for _, lease := range inFlight[0].response.Leases {
				if lease.TTLSeconds > 0 && (shortestTTLSeconds == 0 || lease.TTLSeconds < shortestTTLSeconds) {
					shortestTTLSeconds = lease.TTLSeconds
				}
			}
			inFlight = inFlight[1:]
		case <-stopSignal:
			// The client repeats the keepalives that get no answer on its next stream.
			stopSignal, queue, endErr = nil, nil, errStopping
		case now := <-ticker.C:
			if leaderless.observeCondition(s.isMissingRequiredLeader(ctx), now) >= leaderlessTimeout {
				return rpctypes.ErrGRPCNoLeader
			}
			if call.CheckOutage() >= getKeepaliveTimeout(call.Library, shortestTTLSeconds) {
				return errNotServing
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return endErr
}

// receiveKeepalives closes queue when the client half-closes, and calls fail on any other error.
func receiveKeepalives(
	ctx context.Context, fail context.CancelCauseFunc, stream pb.Lease_LeaseKeepAliveServer, queue chan<- kv.LeaseID,
) {
	for {
		request, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			close(queue)
			return
		case err != nil:
			fail(err)
			return
		case !sendUnlessDone(ctx, queue, kv.LeaseID(request.GetID())):
			return
		}
	}
}

func newRenewalSequencer() *kv.RenewalSequencer {
	return &kv.RenewalSequencer{Writer: kv.WriterID(rand.Uint64() | 1)}
}

func (s *server) startRenewal(
	ctx context.Context, group *sync.WaitGroup, sequencer *kv.RenewalSequencer, ids []kv.LeaseID,
) *renewal {
	batch := &renewal{ids: ids, start: time.Now(), done: make(chan struct{})}
	group.Go(func() {
		defer close(batch.done)
		request, call := sequencer.NewRequest(ids), etcdconn.GetCall(ctx)
		request.Group = call.GetGroup()
		batch.response, batch.err = call.GetPolicy().Do(ctx, request, s.service.Do)
	})
	return batch
}

// getDelaySeconds returns the whole seconds by which the renewal may precede an answer that is sent now.
func (r *renewal) getDelaySeconds() int64 { return int64(time.Since(r.start) / time.Second) }

// isOutdated reports whether a renewed lease may have expired since, so that only another renewal can answer.
func (r *renewal) isOutdated() bool {
	delay := r.getDelaySeconds()
	return r.err == nil && !r.isRepeated && slices.ContainsFunc(r.response.Leases, func(lease kv.Lease) bool {
		return lease.TTLSeconds > 0 && lease.TTLSeconds <= delay
	})
}

// getRemainingSeconds subtracts the delay from the TTL, because a client counts that from the arrival of the answer.
func (r *renewal) getRemainingSeconds(lease kv.Lease) int64 {
	return min(lease.TTLSeconds, max(1, lease.TTLSeconds-r.getDelaySeconds()))
}

func (s *server) sendKeepaliveResponses(stream pb.Lease_LeaseKeepAliveServer, batch *renewal) error {
	if batch.err != nil {
		return convertError(batch.err)
	}
	header := s.newHeader(batch.response.Revision)
	for _, lease := range batch.response.Leases {
		ttl := batch.getRemainingSeconds(lease)
		if err := stream.Send(&pb.LeaseKeepAliveResponse{Header: header, ID: int64(lease.ID), TTL: ttl}); err != nil {
			return err
		}
	}
	return nil
}

// sendUnlessDone reports whether it sent value before ctx ended.
func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
