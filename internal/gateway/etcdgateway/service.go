package etcdgateway

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

// defaultTimeout is that of a request without a deadline. It leaves time to read millions of keys.
const defaultTimeout = time.Minute

// service is a kv.Service for package etcdapi only: it ignores request ids, so it cannot serve library clients.
type service struct {
	gateway                                *etcd.Gateway
	history                                *history
	renewals                               *etcd.Renewer
	keyReader                              *keyReader
	stopBatches                            context.CancelFunc
	logger                                 *slog.Logger
	failureLog                             rate.Sometimes
	readSlots, sharedReadSlots, writeSlots *slots
	// revocationSlots are separate, because a drain holds only revocations.
	revocationSlots *slots
	// failedCount and writes are for etcd.GatewayStatus.
	failedCount atomic.Int64
	writes      latencyTracker
}

func newService(site siteUpstream, logger *slog.Logger) *service {
	ctx, cancel := context.WithCancel(context.Background())
	return &service{gateway: site.Gateway, history: newHistory(site), stopBatches: cancel, logger: logger,
		readSlots: newAdaptiveSlots(), writeSlots: newAdaptiveSlots(), revocationSlots: newAdaptiveSlots(),
		sharedReadSlots: &slots{minCount: sharedReadSlotCount, maxCount: sharedReadSlotCount},
		failureLog:      rate.Sometimes{Interval: time.Second},
		keyReader:       newKeyReader(ctx, site.Txn),
		renewals:        site.NewRenewer(ctx)}
}

// Open implements kv.Service.
func (s *service) Open(hello kv.Hello) (kv.Session, error) {
	opened := newSession(s.history)
	opened.SetGroup(hello.Group)
	return opened, nil
}

// Do implements kv.Service.
func (s *service) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	// A compaction is held on purpose while the standby is seeded, and the gateway's own probes read the revision.
	start := time.Now()
	isMeasured := request.Compact == nil && request.GetRevision == nil
	if isMeasured && request.IsWrite() {
		defer s.writes.endCall(s.writes.beginCall())
	}
	var used *slots
	if isMeasured && request.Renew == nil {
		used = s.selectSlots(request)
		if err := used.acquire(ctx); err != nil {
			s.failedCount.Add(1)
			return nil, err
		}
		defer used.release()
	}
	if used == s.readSlots {
		ctx = etcd.WithReplyLimit(ctx, request.GetMaxReplyBytes())
	}
	sendTime, epoch := time.Now(), s.gateway.GetEpoch()
	response, err := s.executeRequest(ctx, request)
	if used != nil && err == nil {
		used.recordRoundTrip(epoch.Number, time.Since(sendTime))
	}
	if err != nil {
		converted := convertError(err)
		isUnanswered := converted.Code == kv.CodeUnavailable || converted.Code == kv.CodeUnknownOutcome
		// A client that leaves cancels its calls.
		if isMeasured && isUnanswered && (!errors.Is(ctx.Err(), context.Canceled) || time.Since(start) >= maxSlotWait) {
			s.failedCount.Add(1)
			s.failureLog.Do(func() { s.logger.Warn("a request got no answer from etcd", "error", err) })
		}
		if size, _, isRefusal := etcd.ParseSizeRefusal(err); isRefusal && used == s.readSlots {
			return nil, &budget.ReplySizeError{Err: converted, Size: size}
		}
		return nil, converted
	}
	if response.Revision == 0 {
		response.Revision = kv.Revision(s.gateway.GetVisibleRevision())
	}
	return response, nil
}

func (s *service) selectSlots(request *kv.Request) *slots {
	switch {
	case request.Revoke != nil:
		return s.revocationSlots
	case request.IsWrite():
		return s.writeSlots
	case isSharedRead(request.Op):
		return s.sharedReadSlots
	}
	return s.readSlots
}

// executeRequest leaves the response's revision 0 if any that is visible will do.
func (s *service) executeRequest(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	switch {
	case request.GetRevision != nil:
		revision, err := s.gateway.ReadRevision(ctx)
		return &kv.Response{Revision: kv.Revision(revision)}, err
	case request.Compact != nil:
		err := s.gateway.Compact(ctx, int64(request.Compact.Revision))
		if err == nil {
			s.history.recordCompaction(request.Compact.Revision)
		}
		return &kv.Response{}, err
	case request.Grant != nil:
		ttl := max(request.Grant.TTLSeconds, replication.MinTTLSeconds)
		granted, err := s.gateway.Grant(ctx, protocol.Lease{ID: int64(request.Grant.ID), TTL: ttl})
		return &kv.Response{Leases: []kv.Lease{{ID: kv.LeaseID(granted.ID), TTLSeconds: granted.TTL}}}, err
	case request.Revoke != nil:
		return &kv.Response{}, s.gateway.Revoke(ctx, int64(request.Revoke.ID))
	case request.Renew != nil:
		return s.renewLeases(ctx, request.Renew.IDs)
	case request.InspectLease != nil:
		found, err := s.gateway.InspectLease(ctx, int64(request.InspectLease.ID), request.InspectLease.WithKeys)
		return &kv.Response{Leases: []kv.Lease{{ID: request.InspectLease.ID, TTLSeconds: found.GetGrantedTTL(),
			RemainingSeconds: found.GetTTL(), Keys: found.GetKeys()}}}, err
	case request.ListLeases != nil:
		leaseIDs, err := s.gateway.ListLeaseIDs(ctx)
		response := &kv.Response{Leases: make([]kv.Lease, len(leaseIDs))}
		for index, leaseID := range leaseIDs {
			response.Leases[index].ID = kv.LeaseID(leaseID)
		}
		return response, err
	}
	response, err := s.keyReader.executeOp(ctx, request.Op)
	if err != nil {
		return nil, err
	}
	return etcdapi.DecodeResponse(request.Op, response), nil
}

func (s *service) renewLeases(ctx context.Context, requested []kv.LeaseID) (*kv.Response, error) {
	leaseIDs := make([]int64, len(requested))
	for index, leaseID := range requested {
		leaseIDs[index] = int64(leaseID)
	}
	ttls, err := s.renewals.Renew(ctx, leaseIDs)
	if err != nil {
		return nil, err
	}
	response := &kv.Response{Leases: make([]kv.Lease, len(requested))}
	for index, leaseID := range requested {
		response.Leases[index] = kv.Lease{ID: leaseID, TTLSeconds: ttls[index]}
	}
	return response, nil
}

// convertError never passes on etcd's Unavailable, some of whose texts make clientv3 repeat a write or end a watch.
func convertError(err error) *kv.Error {
	code := kv.CodeUnavailable
	switch known := etcdapi.DecodeError(err); {
	case errors.Is(err, etcd.ErrUnknownOutcome):
		code = kv.CodeUnknownOutcome
	case known != nil:
		return known
	case errors.Is(err, protocol.ErrReservedKey) || status.Code(err) == codes.InvalidArgument:
		code = kv.CodeInvalidRequest
	case status.Code(err) == codes.ResourceExhausted:
		code = kv.CodeReplyTooLarge // gRPC has refused a message for its size.
	}
	return &kv.Error{Code: code, Message: err.Error()}
}
