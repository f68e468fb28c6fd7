package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

// See journal/etcd-gateway-timeouts.md.
const (
	// probeInterval separates two linearizable reads on each member.
	probeInterval = 200 * time.Millisecond
	// failedProbeDelay replaces it after an error.
	failedProbeDelay = 20 * time.Millisecond
	// A member that has answered no call for stallTimeout gets no new one.
	stallTimeout = 300 * time.Millisecond
	// After idleTimeout its calls are cancelled too, if another member answers.
	idleTimeout = time.Second
	// maxApplyDuration replaces it for the writes of a leader that runs, and through which the other member has read.
	maxApplyDuration = 30 * time.Second
	// abandonDelay lets the answers that are already on their way arrive, before a member's calls are cancelled.
	abandonDelay = 200 * time.Millisecond
	// statusInterval separates two reads of a member's status in one term.
	statusInterval = 5 * time.Second
)

var errAbandoned = errors.New("it stopped answering, or an election interrupted the call")

// errBusy is that of a probe that has timed out on a member that still answers a health check.
var errBusy = errors.New("it runs, but answers no linearizable read")

// member is one etcd process. memberSet.mutex guards the fields after renewals.
type member struct {
	*memberConnections
	address  string
	renewals streamPool
	// isProbed is true once a probe has ended, and isHealthy if the last one succeeded.
	isProbed, isHealthy bool
	isProbing           bool
	// idleSince is the later of the last answer and the first call after it, or zero if none is known to wait.
	idleSince time.Time
	// runningTime is that of the last answer to a health check, which only a slow probe causes.
	runningTime time.Time
	// confirmedTime is the start of the last successful probe.
	confirmedTime time.Time
	// status is nil before the first successful probe.
	status *pb.StatusResponse
	// leaderHeader is nil unless the member has led in that header's term or a later one.
	leaderHeader *pb.ResponseHeader
	// probeErr is the result of the last probe.
	probeErr error
	// callContext is that of the calls since the last abandonCalls.
	callContext context.Context
	cancelCalls context.CancelFunc
	// readContext is a child of callContext, for the repeatable reads since the last abandonReads.
	readContext context.Context
	cancelReads context.CancelFunc
}

type repeatableReadKey struct{}

// markRepeatableRead returns the context of a read or watch that the caller can repeat on another member.
func markRepeatableRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatableReadKey{}, true)
}

// getCallContext returns the context whose end cancels a call that has ctx.
func (m *member) getCallContext(ctx context.Context) context.Context {
	if ctx.Value(repeatableReadKey{}) != nil {
		return m.readContext
	}
	return m.callContext
}

// readHeader is a linearizable read.
func (m *member) readHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	response, err := pb.NewKVClient(m).Range(ctx, &pb.RangeRequest{Key: []byte(protocol.ReservedStart)})
	return response.GetHeader(), err
}

// admitRelease is checkRelease, except that a migration whose seed an earlier cutover has begun may finish.
// It sends no transaction.
func (m *member) admitRelease(ctx context.Context, version string) error {
	releaseErr := checkRelease(version)
	if releaseErr == nil {
		return nil
	}
	response, err := pb.NewKVClient(m).Range(ctx, &pb.RangeRequest{Key: []byte(replication.EtcdEpochKey)})
	if err != nil || response.Count > 0 {
		return err
	}
	return releaseErr
}

func (m *member) isUnresponsive(now time.Time, timeout time.Duration) bool {
	return !m.idleSince.IsZero() && now.Sub(m.idleSince) >= timeout
}

// isApplying reports whether m is only behind with its apply, given the status of another member whose linearizable
// read began at start. A leader finishes a large write after its followers, because it also has the watches and the
// reply. A v2 follower names its leader otherwise, so it never matches.
func (m *member) isApplying(start time.Time, other *pb.StatusResponse) bool {
	return m.isHealthy && m.isLeaderOf(other) && start.Sub(m.runningTime) < idleTimeout-probeInterval &&
		!m.isUnresponsive(start, maxApplyDuration)
}

// isLeaderOf reports whether other names m, which must have a status, as its leader.
func (m *member) isLeaderOf(other *pb.StatusResponse) bool {
	return other.Leader == m.status.Header.MemberId && other.RaftTerm == m.status.RaftTerm
}

func (m *member) isUsable(now time.Time) bool {
	return m.isHealthy && !m.isUnresponsive(now, stallTimeout)
}

func (m *member) recordCall(now time.Time) {
	if m.idleSince.IsZero() {
		m.idleSince = now
	}
}

func (m *member) recordAnswer() {
	m.idleSince = time.Time{}
	if m.isProbing {
		m.idleSince = time.Now()
	}
}

func (m *member) abandonCalls(delay time.Duration) {
	time.AfterFunc(delay, m.cancelCalls)
	m.resetContexts()
}

func (m *member) resetContexts() {
	m.callContext, m.cancelCalls = context.WithCancel(context.Background())
	m.readContext, m.cancelReads = context.WithCancel(m.callContext)
}

func (m *member) abandonReads() {
	time.AfterFunc(abandonDelay, m.cancelReads)
	m.readContext, m.cancelReads = context.WithCancel(m.callContext)
}

// markFailed keeps calls from the member until a probe succeeds.
func (m *member) markFailed() {
	if m.isHealthy {
		m.isHealthy = false
		m.abandonCalls(abandonDelay)
	}
}

// memberSet selects members by their probes. It cancels a call only if another would do better: a cluster that is
// merely slow keeps its calls, because a cancelled write has an unknown outcome.
type memberSet struct {
	members    []*member
	stopProbes context.CancelFunc
	probers    sync.WaitGroup
	// peers holds the peer address of each member. It and the HTTP clients are set only in Connections.
	peers                  []string
	httpClient, peerClient httpClient

	mutex sync.Mutex
	// probed is closed and replaced after each probe.
	probed chan struct{}
	// contactTime is that of the last answer to a call or probe, or an hour before the start.
	contactTime time.Time
	// retryContext is that of the retries of the calls since the last AbandonCalls.
	retryContext  context.Context
	cancelRetries context.CancelFunc
}

func newMemberSet(addresses []string, dial func(address string) (*grpc.ClientConn, error)) (*memberSet, error) {
	if len(addresses) == 0 {
		return nil, errors.New("an etcd cluster needs at least one address")
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &memberSet{stopProbes: cancel, probed: make(chan struct{}), contactTime: time.Now().Add(-time.Hour)}
	s.retryContext, s.cancelRetries = context.WithCancel(context.Background())
	for _, address := range addresses {
		connections, err := newMemberConnections(address, dial)
		if err != nil {
			s.Close()
			return nil, err
		}
		added := &member{memberConnections: connections, address: address}
		added.resetContexts()
		s.members = append(s.members, added)
	}
	for _, probed := range s.members {
		s.probers.Go(func() { s.runProbes(ctx, probed) })
	}
	return s, nil
}

// Close ends all connections.
func (s *memberSet) Close() {
	s.stopProbes()
	s.probers.Wait()
	for _, closed := range s.members {
		closed.Close()
	}
}

func (s *memberSet) runProbes(ctx context.Context, probed *member) {
	var status *pb.StatusResponse
	// statusHeader was read before status.
	var statusHeader *pb.ResponseHeader
	var statusTime time.Time
	for delay := time.Duration(0); wakeup.Sleep(ctx, delay); {
		start := time.Now()
		s.mutex.Lock()
		probed.isProbing = true
		probed.recordCall(start)
		s.mutex.Unlock()
		probeContext, cancel := context.WithTimeout(ctx, callTimeout)
		healthChecks := time.AfterFunc(stallTimeout, func() { s.checkWhileProbing(probeContext, probed) })
		header, err := probed.readHeader(probeContext)
		if errors.Is(err, rpctypes.ErrGRPCLeaderChanged) {
			header, err = probed.readHeader(probeContext) // The new term decides whether its calls are lost.
		}
		if err == nil && (status == nil || header.RaftTerm != statusHeader.RaftTerm ||
			start.Sub(statusTime) > statusInterval) {
			status, err = pb.NewMaintenanceClient(probed).Status(probeContext, &pb.StatusRequest{})
			statusHeader, statusTime = header, start
			if err == nil {
				err = probed.admitRelease(probeContext, status.Version)
			}
		}
		healthChecks.Stop()
		cancel()
		if err != nil && time.Since(start) >= callTimeout && probed.checkHealth(ctx) == nil {
			err = fmt.Errorf("%w: %w", errBusy, err)
		}
		delay = probeInterval
		if err != nil {
			status, delay = nil, failedProbeDelay
		}
		s.recordProbe(probed, start, statusHeader, status, err)
	}
}

// checkWhileProbing sends health checks until ctx, that of a slow probe, ends.
func (s *memberSet) checkWhileProbing(ctx context.Context, probed *member) {
	for isProbing := true; isProbing; isProbing = wakeup.Sleep(ctx, probeInterval) {
		if probed.checkHealth(ctx) == nil {
			s.mutex.Lock()
			probed.runningTime = time.Now()
			s.mutex.Unlock()
		}
	}
}

func (s *memberSet) recordProbe(probed *member, start time.Time, header *pb.ResponseHeader,
	status *pb.StatusResponse, err error,
) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	probed.isProbing, probed.isProbed, probed.probeErr = false, true, err
	close(s.probed)
	s.probed = make(chan struct{})
	if err != nil {
		// A probe may time out behind the other calls of an overloaded member. A busy member keeps its calls until
		// another one answers.
		if now := time.Now(); !errors.Is(err, errBusy) &&
			(now.Sub(start) < callTimeout || probed.isUnresponsive(now, idleTimeout)) {
			probed.markFailed()
		}
		return
	}
	probed.recordAnswer()
	probed.confirmedTime = start
	if status.Leader != header.MemberId {
		header = nil
	}
	isReelected := probed.leaderHeader != nil && header != nil
	if probed.isHealthy && status.Header.RaftTerm != probed.status.Header.RaftTerm && !isReelected {
		// etcd answers a proposal that an election has dropped only after 7 s.
		probed.abandonCalls(abandonDelay)
	}
	probed.leaderHeader = header
	probed.isHealthy, probed.status, s.contactTime = true, status, time.Now()
	for _, other := range s.members {
		switch {
		case !other.isUnresponsive(start, idleTimeout-probeInterval):
		case other.isApplying(start, status):
			other.abandonReads() // A defragmentation is indistinguishable from a long apply.
		default:
			other.markFailed()
		}
	}
}

// AbandonStalledCalls cancels the calls on members that do not answer, for a caller that can do without the cluster.
func (s *memberSet) AbandonStalledCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.members {
		if candidate.isUnresponsive(time.Now(), stallTimeout) {
			candidate.markFailed()
		}
	}
}

// AbandonCalls cancels the calls in progress that have not ended after idleTimeout, for a caller whose primary the
// cluster no longer is. One with stalled disks may still answer every probe.
func (s *memberSet) AbandonCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	time.AfterFunc(idleTimeout, s.cancelRetries)
	s.retryContext, s.cancelRetries = context.WithCancel(context.Background())
	for _, candidate := range s.members {
		candidate.abandonCalls(idleTimeout)
	}
}

func (s *memberSet) getRetryContext() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retryContext
}

// GetStatus returns a recent status of the member that would get a call now, or nil if there is none.
func (s *memberSet) GetStatus() *pb.StatusResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if selected := s.selectMember(); selected != nil {
		return selected.status
	}
	return nil
}

// GetContactAge returns the time since a member last answered a call.
func (s *memberSet) GetContactAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.contactTime)
}

// GetProbeErrors returns the errors of the members whose last probe failed.
func (s *memberSet) GetProbeErrors() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.members {
		if candidate.probeErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", candidate.address, candidate.probeErr))
		}
	}
	return err
}

// HasOnlyOldReleases reports whether the last probe of every member has failed with ErrOldRelease.
func (s *memberSet) HasOnlyOldReleases() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !slices.ContainsFunc(s.members, func(m *member) bool { return !errors.Is(m.probeErr, ErrOldRelease) })
}

// recordAnswer follows a call that has succeeded.
func (s *memberSet) recordAnswer(answering *member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	answering.recordAnswer()
	s.contactTime = time.Now()
}

// selectMember prefers the leader, to which a follower would forward each write and renewal. While the leader is
// unresponsive, a follower must first show that it still has one, or its writes would be lost too. It needs s.mutex.
func (s *memberSet) selectMember() *member {
	now := time.Now()
	var leaderIdleSince time.Time
	for _, candidate := range s.members {
		if candidate.isHealthy && candidate.status.Leader == candidate.status.Header.MemberId {
			if candidate.isUsable(now) {
				return candidate
			}
			leaderIdleSince = candidate.idleSince
		}
	}
	for _, candidate := range s.members {
		if candidate.isUsable(now) && candidate.confirmedTime.After(leaderIdleSince) {
			return candidate
		}
	}
	return nil
}

// selectLeader is selectMember for a call that only the leader can execute, so it keeps a leader that is merely slow.
// A follower refuses a proposal, and forwards each renewal in an HTTP request of its own, whose TLS handshakes slow the
// leader further. It needs s.mutex.
func (s *memberSet) selectLeader() *member {
	selected := s.selectMember()
	for _, candidate := range s.members {
		if selected != nil && candidate.isHealthy && candidate.isLeaderOf(selected.status) {
			return candidate
		}
	}
	return selected
}

// beginCall returns the result of selectCallee, and the context of a call to it, which endCall cancels. It fails with
// ErrNotSent if no member becomes usable within stallTimeout.
func (s *memberSet) beginCall(ctx context.Context, selectCallee func() *member,
) (_ context.Context, _ *member, endCall func(), err error) {
	for start := time.Now(); ; {
		s.mutex.Lock()
		selected, probed := selectCallee(), s.probed
		if selected != nil {
			selected.recordCall(time.Now())
			callContext, cancel := context.WithCancelCause(ctx)
			stop := context.AfterFunc(selected.getCallContext(ctx), func() { cancel(errAbandoned) })
			s.mutex.Unlock()
			return callContext, selected, func() { stop(); cancel(nil) }, nil
		}
		timeout := stallTimeout
		for _, candidate := range s.members {
			if !candidate.isProbed {
				timeout = callTimeout // The first probe includes the connection's handshakes.
			}
		}
		s.mutex.Unlock()
		timeout -= time.Since(start)
		if timeout <= 0 || wakeup.WaitForSignal(ctx, probed, timeout) != nil {
			return nil, nil, nil, ErrNotSent
		}
	}
}
