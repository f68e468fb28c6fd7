package etcdapi_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (f *fixture) lock(ctx context.Context, lease clientv3.LeaseID) (*v3lockpb.LockResponse, error) {
	return v3lockpb.NewLockClient(f.ActiveConnection()).Lock(ctx,
		&v3lockpb.LockRequest{Name: []byte("name"), Lease: int64(lease)})
}

func (f *fixture) unlock(held *v3lockpb.LockResponse) error {
	_, err := v3lockpb.NewLockClient(f.ActiveConnection()).Unlock(f.ctx, &v3lockpb.UnlockRequest{Key: held.Key})
	return err
}

func (f *fixture) campaign(lease clientv3.LeaseID, value string) (*v3electionpb.CampaignResponse, error) {
	request := &v3electionpb.CampaignRequest{Name: []byte("name"), Lease: int64(lease), Value: []byte(value)}
	return v3electionpb.NewElectionClient(f.ActiveConnection()).Campaign(f.ctx, request)
}

func (f *fixture) waitForContenders(expected int64) {
	f.t.Helper()
	testsupport.WaitUntil(f.t, testTimeout, fmt.Sprint(expected, " keys contend"), func() bool {
		return f.get("name/", clientv3.WithPrefix(), clientv3.WithCountOnly()).Count == expected
	})
}

// More calls wait than the server has slots.
func TestLockServiceHasOneHolderAndExcludesAStockMutex(t *testing.T) {
	const waiterCount = 1100
	f := newFixture(t)
	session, err := concurrency.NewSession(f.Client)
	testsupport.RequireNoError(t, err)
	mutex := concurrency.NewMutex(session, "name")
	testsupport.RequireNoError(t, mutex.Lock(f.ctx))
	var holderCount, lastRevision atomic.Int64
	holderCount.Store(1)
	var waiters errgroup.Group
	for range waiterCount {
		waiters.Go(func() error {
			held, err := f.lock(f.ctx, 0)
			if err != nil {
				return err
			}
			if count, previous := holderCount.Add(1), lastRevision.Swap(held.Header.Revision); count != 1 ||
				previous >= held.Header.Revision {
				return fmt.Errorf("the lock has %d holders at revision %d, after %d", count, held.Header.Revision,
					previous)
			}
			holderCount.Add(-1)
			return f.unlock(held)
		})
	}
	f.waitForContenders(waiterCount + 1)
	holderCount.Add(-1)
	testsupport.RequireNoError(t, mutex.Unlock(f.ctx))
	testsupport.RequireNoError(t, waiters.Wait())
}

// etcd's own service tells this candidate that it leads, once the leader has gone.
func TestCandidateWhoseLeaseEndsIsNotElected(t *testing.T) {
	f := newFixture(t)
	_, err := f.campaign(f.grant(60), "leader")
	testsupport.RequireNoError(t, err)
	lease, result := f.grant(60), make(chan error, 1)
	go func() {
		_, err := f.campaign(lease, "candidate")
		result <- err
	}()
	f.waitForContenders(2)
	_, err = f.Revoke(f.ctx, lease)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "status code", status.Code(<-result), codes.NotFound)
}

func TestCancelledLockLeavesTheQueue(t *testing.T) {
	f := newFixture(t)
	_, err := f.lock(f.ctx, f.grant(60))
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	lease := f.grant(60)
	go func() { _, _ = f.lock(ctx, lease) }()
	f.waitForContenders(2)
	cancel()
	f.waitForContenders(1)
}

func TestWaiterWhoseKeyIsDeletedFails(t *testing.T) {
	f := newFixture(t)
	_, err := f.lock(f.ctx, f.grant(60))
	testsupport.RequireNoError(t, err)
	lease, result := f.grant(60), make(chan error, 1)
	go func() {
		_, err := f.lock(f.ctx, lease)
		result <- err
	}()
	f.waitForContenders(2)
	_, err = f.Delete(f.ctx, "name/", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	requireEqual(t, "error", status.Convert(<-result).Message(), concurrency.ErrSessionExpired.Error())
	f.waitForContenders(0)
}

// countedSessions counts the watch sessions, of which each waiting call has one.
type countedSessions struct {
	kv.Service
	count *atomic.Int64
}

func (s countedSessions) Open(hello kv.Hello) (kv.Session, error) {
	s.count.Add(1)
	return s.Service.Open(hello)
}

func TestRepeatedLockOutlastsTheCancellationOfTheFirstCall(t *testing.T) {
	t.Parallel()
	service := countedSessions{startNode(t), new(atomic.Int64)}
	f := serveService(t, service, newMember())
	held, err := f.lock(f.ctx, f.grant(600))
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	lease, result := f.grant(600), make(chan error, 1)
	go func() { _, _ = f.lock(ctx, lease) }()
	go func() {
		_, err := f.lock(f.ctx, lease)
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "both calls wait", func() bool { return service.count.Load() >= 2 })
	cancel()
	select {
	case err := <-result:
		t.Fatalf("the repeated call returned %v while another client holds the lock", err)
	case <-time.After(time.Second):
	}
	testsupport.RequireNoError(t, f.unlock(held))
	testsupport.RequireNoError(t, <-result)
}

// lostEnqueueReply applies the transaction with which the second contender enters the queue, and withholds its reply.
type lostEnqueueReply struct {
	kv.Service
	enqueueCount *atomic.Int64
	// getError returns what the caller gets instead.
	getError func(ctx context.Context) error
}

func (s lostEnqueueReply) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	response, err := s.Service.Do(ctx, request)
	if txn := request.Op.Txn; txn != nil && len(txn.Then) == 3 && s.enqueueCount.Add(1) == 2 {
		return nil, s.getError(ctx)
	}
	return response, err
}

func TestLockWithAnUnknownOutcomeLeavesTheQueue(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	service := lostEnqueueReply{startNode(t), new(atomic.Int64), func(callContext context.Context) error {
		cancel()
		<-callContext.Done()
		return callContext.Err()
	}}
	f := serveService(t, service, newMember())
	_, err := f.lock(f.ctx, f.grant(600))
	testsupport.RequireNoError(t, err)
	_, err = f.lock(ctx, f.grant(600))
	requireEqual(t, "status code", status.Code(err), codes.Canceled)
	f.waitForContenders(1)
}

// unavailableNode passes on the first transaction only once isBack is closed, unless its call has ended by then.
type unavailableNode struct {
	kv.Service
	arrived, isBack, finished chan struct{}
}

func (s unavailableNode) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if txn := request.Op.Txn; txn != nil && len(txn.Then) == 3 {
		defer close(s.finished)
		close(s.arrived)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.isBack:
		}
	}
	return s.Service.Do(ctx, request)
}

func TestLockThatIsCancelledInAnOutageIsNotTakenLater(t *testing.T) {
	t.Parallel()
	service := unavailableNode{startNode(t), make(chan struct{}), make(chan struct{}), make(chan struct{})}
	f := serveService(t, service, newMember())
	ctx, cancel := context.WithCancel(f.ctx)
	lease := f.grant(600)
	go func() { _, _ = f.lock(ctx, lease) }()
	<-service.arrived
	cancel()
	defer time.AfterFunc(3*time.Second, func() { close(service.isBack) }).Stop()
	<-service.finished
	requireEqual(t, "the count of contenders", f.get("name/", clientv3.WithPrefix()).Count, 0)
}

// delayedEnqueue holds the transaction with which the second contender enters the queue, until the next write that
// covers a range. As in a gateway's pool, other writes pass it.
type delayedEnqueue struct {
	kv.Service
	cancelCall   context.CancelFunc
	enqueueCount *atomic.Int64
	held         chan *kv.Request
	// nextWrite is closed once a write has followed the held one.
	nextWrite chan struct{}
}

func (s delayedEnqueue) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	txn := request.Op.Txn
	if txn != nil && len(txn.Then) == 3 && s.enqueueCount.Add(1) == 2 {
		s.held <- request
		s.cancelCall()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if txn == nil || !request.IsWrite() || len(s.held) == 0 {
		return s.Service.Do(ctx, request)
	}
	defer close(s.nextWrite)
	enqueue := <-s.held
	if slices.ContainsFunc(txn.Else, func(op kv.Op) bool { return op.Range != nil && !op.Range.Keys.IsSingleKey() }) {
		_, _ = s.Service.Do(ctx, enqueue)
	} else {
		defer func() { _, _ = s.Service.Do(ctx, enqueue) }()
	}
	return s.Service.Do(ctx, request)
}

func TestRemovalOfACancelledLockFollowsItsDelayedEnqueue(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	service := delayedEnqueue{startNode(t), cancel, new(atomic.Int64), make(chan *kv.Request, 1), make(chan struct{})}
	f := serveService(t, service, newMember())
	_, err := f.lock(f.ctx, f.grant(600))
	testsupport.RequireNoError(t, err)
	_, err = f.lock(ctx, f.grant(600))
	requireEqual(t, "status code", status.Code(err), codes.Canceled)
	<-service.nextWrite
	f.waitForContenders(1)
}

// delayedCleanup holds the transaction with which a cancelled call leaves its queue.
type delayedCleanup struct {
	kv.Service
	watching, arrived, release, applied chan struct{}
}

func (s delayedCleanup) Open(hello kv.Hello) (kv.Session, error) {
	close(s.watching)
	return s.Service.Open(hello)
}

func (s delayedCleanup) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if txn := request.Op.Txn; txn != nil && len(txn.Then) == 1 && request.IsWrite() {
		close(s.arrived)
		<-s.release
		defer close(s.applied)
	}
	return s.Service.Do(ctx, request)
}

func TestCancelledLockDoesNotReleaseWhatItsRepetitionHolds(t *testing.T) {
	t.Parallel()
	service := delayedCleanup{
		startNode(t), make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{}),
	}
	f := serveService(t, service, newMember())
	first, err := f.lock(f.ctx, f.grant(60))
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	lease := f.grant(60)
	go func() { _, _ = f.lock(ctx, lease) }()
	<-service.watching
	cancel()
	<-service.arrived
	testsupport.RequireNoError(t, f.unlock(first))
	held, err := serveService(t, service.Service, newMember()).lock(f.ctx, lease)
	testsupport.RequireNoError(t, err)
	close(service.release)
	<-service.applied
	requireEqual(t, "count of the holder's key", f.get(string(held.Key)).Count, 1)
}

func TestElectionIsObservedThroughProclaimAndResign(t *testing.T) {
	f := newFixture(t)
	election, name := v3electionpb.NewElectionClient(f.ActiveConnection()),
		&v3electionpb.LeaderRequest{Name: []byte("name")}
	_, err := election.Leader(f.ctx, name)
	requireEqual(t, "error", status.Convert(err).Message(), concurrency.ErrElectionNoLeader.Error())
	observer, err := election.Observe(f.ctx, name)
	testsupport.RequireNoError(t, err)
	expectValue := func(expected string, err error) {
		t.Helper()
		testsupport.RequireNoError(t, err)
		observed, err := observer.Recv()
		testsupport.RequireNoError(t, err)
		current, err := election.Leader(f.ctx, name)
		testsupport.RequireNoError(t, err)
		requireEqual(t, "observed and current value", string(observed.Kv.Value)+string(current.Kv.Value),
			expected+expected)
	}
	first, err := f.campaign(f.grant(60), "a")
	expectValue("a", err)
	lease := f.grant(60)
	go func() { _, _ = f.campaign(lease, "d") }()
	f.waitForContenders(2)
	_, err = election.Proclaim(f.ctx, &v3electionpb.ProclaimRequest{Leader: first.Leader, Value: []byte("b")})
	expectValue("b", err)
	_, err = f.campaign(clientv3.LeaseID(first.Leader.Lease), "c")
	expectValue("c", err)
	_, err = election.Resign(f.ctx, &v3electionpb.ResignRequest{Leader: first.Leader})
	expectValue("d", err)
	for _, former := range []*v3electionpb.LeaderKey{first.Leader, {Key: first.Leader.Key}} {
		_, err = election.Proclaim(f.ctx, &v3electionpb.ProclaimRequest{Leader: former})
		requireEqual(t, "error", status.Convert(err).Message(), concurrency.ErrElectionNotLeader.Error())
	}
}

func TestKnownIssueLockCancelledAtItsSuccessStaysHeld(t *testing.T) {
	t.Parallel()
	enqueueCount := new(atomic.Int64)
	enqueueCount.Store(1)
	f := serveService(t, lostEnqueueReply{startNode(t), enqueueCount, func(context.Context) error {
		return context.Canceled
	}}, newMember())
	// The server answers only after its attempt to leave the queue.
	connection := connectRaw(t, strings.TrimPrefix(f.Endpoints()[0], "http://"))
	_, err := v3lockpb.NewLockClient(connection).Lock(f.ctx,
		&v3lockpb.LockRequest{Name: []byte("name"), Lease: int64(f.grant(600))})
	requireEqual(t, "failure after the enqueue", err != nil && enqueueCount.Load() == 2, true)
	testsupport.ExpectFailure(t, "lock-service", f.get("name/", clientv3.WithPrefix()).Count == 1,
		"the key of a cancelled call holds the lock")
}
