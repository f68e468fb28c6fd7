package etcd

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
)

const (
	// A Renew has a stream for each lease up to renewalStreamCount, and then one for each leasesPerStream. etcd renews
	// the leases of a stream one at a time. Before 3.7, each waits until the member has applied its committed entries,
	// which takes tens of milliseconds under load.
	renewalStreamCount = 32
	leasesPerStream    = 4
	// maxStreamCount bounds the streams of one Renew, and those that a member keeps for later ones. With TLS, etcd
	// searches all streams of a connection for each frame that it sends.
	maxStreamCount = 1024
	// streamIdleTimeout therefore ends the streams that only a past burst has needed.
	streamIdleTimeout = time.Second
	// blockedOpenDelay is for how long a stream opens before it counts as held by the member's limit.
	blockedOpenDelay = 50 * time.Millisecond
	// overdueCheckDelay is for how long a renewal is unanswered before its lease is inspected for an overdueHandler.
	overdueCheckDelay = 200 * time.Millisecond
	// unanswered is no TTL.
	unanswered = -1
)

// overdueHandler finds overdue leases. etcd holds the renewal of one, and the rest of its stream, until it has revoked
// that lease.
type overdueHandler struct {
	// isSuspect reports whether a lease whose renewal is unanswered needs an inspection.
	isSuspect func(leaseID int64) bool
	// report gets each inspected lease that has less than a second left.
	report func(leaseID int64)
}

type overdueHandlerKey struct{}

// withOverdueHandler makes each Client.Renew with the returned context report to handler.
func withOverdueHandler(ctx context.Context, handler overdueHandler) context.Context {
	return context.WithValue(ctx, overdueHandlerKey{}, handler)
}

// renewalStream has no unanswered request while it is idle.
type renewalStream struct {
	pb.Lease_LeaseKeepAliveClient
	// ctx ends with the stream, and has its error as the cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	ttls   chan int64
	// releaseTime is guarded by streamPool.mutex.
	releaseTime time.Time
}

// receiveAnswers also runs while the stream is idle, because gRPC reports a lost connection only to Recv.
func (s *renewalStream) receiveAnswers() {
	for s.ctx.Err() == nil {
		response, err := s.Recv()
		if err != nil {
			s.cancel(err)
			return
		}
		select {
		case s.ttls <- max(response.TTL, 0):
		case <-s.ctx.Done():
		}
	}
}

// streamPool holds a member's idle streams. Invariant: it has none while blockedCount is positive. gRPC delays a new
// stream at the member's limit of concurrent streams, and an idle one would never free its share of that.
type streamPool struct {
	mutex        sync.Mutex
	idleStreams  []*renewalStream
	blockedCount int
}

// takeStream returns an idle stream that has not ended, or else the result of open.
func (p *streamPool) takeStream(open func() (*renewalStream, error)) (*renewalStream, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idleStreams) > 0 {
		lastIndex := len(p.idleStreams) - 1
		stream := p.idleStreams[lastIndex]
		p.idleStreams = slices.Delete(p.idleStreams, lastIndex, lastIndex+1)
		if stream.ctx.Err() == nil {
			return stream, nil
		}
	}
	// Under load some stream is always opening. If that ended the released ones, most renewals would need a new one.
	isOpen, isBlocked := false, false
	timer := time.AfterFunc(blockedOpenDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if isBlocked = !isOpen; isBlocked {
			p.blockedCount++
			for _, idle := range p.idleStreams {
				idle.cancel(nil)
			}
			p.idleStreams = nil
		}
	})
	p.mutex.Unlock()
	stream, err := open()
	timer.Stop()
	p.mutex.Lock()
	if isOpen = true; isBlocked {
		p.blockedCount--
	}
	return stream, err
}

func (p *streamPool) releaseStream(stream *renewalStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blockedCount > 0 || len(p.idleStreams) == maxStreamCount {
		stream.cancel(nil)
		return
	}
	stream.releaseTime = time.Now()
	p.idleStreams = append(p.idleStreams, stream)
	for stream.releaseTime.Sub(p.idleStreams[0].releaseTime) > streamIdleTimeout {
		p.idleStreams[0].cancel(nil)
		p.idleStreams[0], p.idleStreams = nil, p.idleStreams[1:]
	}
}

// Renew renews leaseIDs roughly in their order. With an error it returns the TTLs of a prefix of them.
// The timeout applies to each answer.
func (c *Client) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	ctx, selected, endCall, err := c.beginCall(ctx, c.selectLeader)
	if err != nil {
		return nil, err
	}
	defer endCall()
	if node := c.v2Nodes[selected.address]; node != nil {
		return node.renewLeases(ctx, leaseIDs)
	}
	ttls := slices.Repeat([]int64{unanswered}, len(leaseIDs))
	var streams errgroup.Group
	streamCount := min(len(leaseIDs), max(renewalStreamCount, len(leaseIDs)/leasesPerStream), maxStreamCount)
	for first := range streamCount {
		streams.Go(func() error { return c.renewOnStream(ctx, selected, leaseIDs[first:], ttls[first:], streamCount) })
	}
	if err := streams.Wait(); err != nil {
		return ttls[:slices.Index(ttls, unanswered)], err
	}
	return ttls, nil
}

// renewOnStream pipelines the renewals of the leases whose index is a multiple of stride.
func (c *Client) renewOnStream(ctx context.Context, selected *member, leaseIDs, ttls []int64, stride int) error {
	stream, err := selected.renewals.takeStream(func() (*renewalStream, error) {
		return c.openRenewalStream(ctx, selected)
	})
	if err != nil {
		return fmt.Errorf("open a keepalive stream to etcd member %s: %w", selected.address, err)
	}
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for index := 0; index < len(leaseIDs); index += stride {
			if stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseIDs[index]}) != nil {
				return // Recv reports the cause.
			}
		}
	}()
	timer := time.NewTimer(overdueCheckDelay)
	defer timer.Stop()
	for index := 0; index < len(leaseIDs); index += stride {
		if ttls[index], err = stream.waitForTTL(ctx, timer, selected, leaseIDs[index]); err != nil {
			stream.cancel(err)
			return fmt.Errorf("renew lease %x on etcd member %s: %w", leaseIDs[index], selected.address, err)
		}
	}
	<-sent
	selected.renewals.releaseStream(stream)
	return nil
}

// waitForTTL returns the stream's next answer, which is for leaseID, or else unanswered and an error.
func (s *renewalStream) waitForTTL(ctx context.Context, timer *time.Timer, selected *member, leaseID int64,
) (int64, error) {
	timer.Reset(overdueCheckDelay)
	for isChecked := false; ; isChecked = true {
		select {
		case ttl := <-s.ttls:
			return ttl, nil
		case <-s.ctx.Done():
			return unanswered, context.Cause(s.ctx)
		case <-ctx.Done():
			return unanswered, context.Cause(ctx)
		case <-timer.C:
		}
		if isChecked {
			return unanswered, context.DeadlineExceeded
		}
		timer.Reset(callTimeout - overdueCheckDelay)
		if handler, found := ctx.Value(overdueHandlerKey{}).(overdueHandler); found && handler.isSuspect(leaseID) {
			go selected.reportIfOverdue(ctx, leaseID, handler)
		}
	}
}

func (m *member) reportIfOverdue(ctx context.Context, leaseID int64, handler overdueHandler) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	lease, err := pb.NewLeaseClient(m).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: leaseID})
	if err == nil && lease.GrantedTTL > 0 && lease.TTL <= 0 {
		handler.report(leaseID)
	}
}

// openRenewalStream returns a stream that lasts until the member's calls are cancelled. ctx ends only the wait for it.
func (c *Client) openRenewalStream(ctx context.Context, selected *member) (_ *renewalStream, err error) {
	stream := &renewalStream{ttls: make(chan int64, 1)}
	c.mutex.Lock()
	stream.ctx, stream.cancel = context.WithCancelCause(selected.callContext)
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, func() { stream.cancel(context.Cause(ctx)) })
	defer stopCancellation()
	if stream.Lease_LeaseKeepAliveClient, err = pb.NewLeaseClient(selected).LeaseKeepAlive(stream.ctx); err != nil {
		stream.cancel(err)
		return nil, err
	}
	go stream.receiveAnswers()
	return stream, nil
}
