package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// ErrUnknownOutcome means that a write may or may not have been applied.
var ErrUnknownOutcome = errors.New("the outcome of the write is unknown")

// ErrNotSent is the error of a call that a Cluster has not sent, because no member can answer.
var ErrNotSent = status.Error(codes.Unavailable, "no member of the etcd cluster answers linearizable reads")

// watchReopenDuration is for how long an epoch holds compactions. Every gateway reopens its watch in a new epoch, and a
// compaction that overtook it would end all of its clients' watches.
const watchReopenDuration = time.Second

// errRetry means that an attempt had no effect that forbids another.
var errRetry = errors.New("the epoch has changed")

// Gateway executes clients' requests on whichever cluster is the primary. It keeps no durable state.
type Gateway struct {
	Site

	mutex sync.Mutex
	// LeaseSerial is that of the last lease id that the gateway has chosen. If it is 0, the first grant draws one.
	LeaseSerial uint64
	// epoch is the latest in which a cluster was seen to be the primary, if hasEpoch. It is zero before the first seed.
	epoch    protocol.Epoch
	hasEpoch bool
	// epochTime is when the gateway began to follow epoch.
	epochTime time.Duration
	// sides is indexed by protocol.Side.
	sides [2]observedSide
	// lastEvent is the latest that a watch has released, or nil.
	lastEvent *mvccpb.Event
	// oldestWait and bulkWait are for GetWaits.
	oldestWait, bulkWait awaitedRevision
	// renewalWaits is indexed by the standby.
	renewalWaits [2]renewalWait
	// bulkDeadline is when the replay of every bulk write should have ended.
	bulkDeadline time.Duration
	// watchedRevision is the highest that a watch of all keys has read.
	watchedRevision int64
	// visibleRevision is the highest that clients may see.
	visibleRevision atomic.Int64
}

// GetVisibleRevision returns a revision that clients may see. It is no lower than that of any finished call.
func (g *Gateway) GetVisibleRevision() int64 { return g.visibleRevision.Load() }

func (g *Gateway) recordRelease(revision int64) {
	for known := g.visibleRevision.Load(); known < revision; known = g.visibleRevision.Load() {
		g.visibleRevision.CompareAndSwap(known, revision)
	}
}

// repeatAttempt calls attempt with the latest epoch and its primary until it returns something other than errRetry.
func (g *Gateway) repeatAttempt(ctx context.Context, attempt func(protocol.Epoch, Cluster) error) error {
	for delay := pollInterval; ; delay = min(2*delay, idleInterval) {
		if epoch, found := g.findEpoch(); found {
			if err := attempt(epoch, g.Clusters[epoch.Primary]); !errors.Is(err, errRetry) {
				return err
			}
		}
		if err := g.Clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// waitForVisibility reports whether clients may see what the primary of epoch held at revision.
func (g *Gateway) waitForVisibility(ctx context.Context, epoch protocol.Epoch, revision int64) bool {
	_, isVisible := g.waitForRevisions(ctx, epoch, revision, revision)
	return isVisible
}

// waitForRevisions is waitForVisibility for a result that the primary held at each revision from first through last.
// It returns one of them that clients may see, and that is no lower than any which was visible before the request.
func (g *Gateway) waitForRevisions(ctx context.Context, epoch protocol.Epoch, first, last int64) (int64, bool) {
	if !epoch.IsSync() {
		return last, true
	}
	for awaited := (awaitedRevision{epoch, first, g.Clock.GetTime()}); ; {
		for _, side := range []protocol.Side{epoch.Primary.GetOther(), epoch.Primary} {
			if side == epoch.Primary && g.GetEpoch() == epoch {
				continue // The primary can decide only in a later epoch.
			}
			state, err := g.observeState(ctx, side, 0)
			if verdict := protocol.CheckVisibility(epoch, first, state); err == nil &&
				verdict != protocol.VerdictWait {
				return protocol.GetReleasedRevision(epoch, first, last, state), verdict == protocol.VerdictRelease
			}
		}
		g.recordWait(&g.oldestWait, awaited)
		if g.Clock.Sleep(ctx, pollInterval) != nil {
			return 0, false
		}
	}
}

// confirmEpoch follows a call without a fence. It returns the primary's state if the call ran in epoch and may be
// visible, and otherwise errRetry.
func (g *Gateway) confirmEpoch(ctx context.Context, epoch protocol.Epoch, leaseID int64) (protocol.State, error) {
	state, err := g.observeState(ctx, epoch.Primary, leaseID)
	if err != nil || state.Epoch != epoch || !g.waitForVisibility(ctx, epoch, state.Revision) {
		return state, errRetry
	}
	g.recordRelease(state.Revision)
	return state, nil
}

// ReadRevision returns the current revision.
func (g *Gateway) ReadRevision(ctx context.Context) (int64, error) {
	var state protocol.State
	err := g.repeatAttempt(ctx, func(epoch protocol.Epoch, _ Cluster) (err error) {
		state, err = g.confirmEpoch(ctx, epoch, 0)
		return err
	})
	return state.Revision, err
}

// confirmResult returns err, the result of a call that is safe to repeat, once it may be exposed.
func (g *Gateway) confirmResult(ctx context.Context, epoch protocol.Epoch, err error) error {
	if err != nil && !isRefusal(err) {
		return errRetry
	}
	if _, confirmErr := g.confirmEpoch(ctx, epoch, 0); confirmErr != nil {
		return confirmErr
	}
	return err
}

// isRefusal reports whether err is etcd's final answer. The request was not applied, unless it was the one that
// exceeded the space quota.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.NotFound || code == codes.OutOfRange ||
		code == codes.PermissionDenied || code == codes.ResourceExhausted ||
		errors.Is(err, rpctypes.ErrGRPCLeaseExist) || errors.Is(err, rpctypes.ErrGRPCCorrupt)
}

// isOutcomeUnknown reports whether a call that ended with err may have been applied, or may be applied later.
func isOutcomeUnknown(err error) bool {
	return err != nil && !isRefusal(err) && !errors.Is(err, ErrNotSent)
}

// executeFenced sends a transaction that is fenced on epoch, and returns its response once that may be exposed.
func (g *Gateway) executeFenced(ctx context.Context, epoch protocol.Epoch,
	fenced *pb.TxnRequest,
) (*pb.TxnResponse, error) {
	minRevision := g.GetVisibleRevision()
	response, err := g.Clusters[epoch.Primary].Txn(ctx, fenced)
	g.recordWriteSize(epoch, response.GetHeader().GetRevision(), countDeletedKeys(response))
	switch {
	case errors.Is(err, ErrNotSent):
		return nil, errRetry
	case errors.Is(err, rpctypes.ErrGRPCNoSpace):
		return nil, err // etcd may have applied the write, so it is not repeated in another epoch.
	case isRefusal(err):
		return nil, g.confirmResult(ctx, epoch, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
	case !response.Succeeded:
		_, _ = g.observeState(ctx, epoch.Primary, 0) // PollEpoch finds the new epoch too, but later.
		return nil, errRetry
	case !g.checkRevision(epoch.Primary, response.Header.Revision, minRevision):
		return nil, ErrUnknownOutcome
	case !g.waitForVisibility(ctx, epoch, response.Header.Revision):
		return nil, ErrUnknownOutcome
	}
	g.recordRelease(response.Header.Revision)
	return response, nil
}

// executeRead returns the response to a read-only transaction once that may be exposed. getFirstRevision gives the
// revision since which the exposed part of the wrapped response has been true.
func (g *Gateway) executeRead(ctx context.Context, epoch protocol.Epoch, request *pb.TxnRequest,
	getFirstRevision func(*pb.TxnResponse) int64,
) (*pb.TxnResponse, error) {
	minRevision := g.GetVisibleRevision()
	response, err := g.Clusters[epoch.Primary].Txn(ctx, protocol.WrapRead(request))
	if err != nil {
		return nil, g.confirmResult(ctx, epoch, err)
	}
	firstRevision := getFirstRevision(response)
	readEpoch, err := protocol.UnwrapRead(epoch.Primary, g.Migration, response)
	if err != nil || readEpoch != epoch || !g.checkRevision(epoch.Primary, response.Header.Revision, minRevision) {
		_, _ = g.observeState(ctx, epoch.Primary, 0) // PollEpoch finds the new epoch too, but later.
		return nil, errRetry
	}
	var released int64
	var isVisible bool
	if released, isVisible = g.waitForRevisions(ctx, epoch, firstRevision, response.Header.Revision); !isVisible {
		return nil, errRetry
	}
	g.recordRelease(released)
	return response, nil
}

func getHeaderRevision(response *pb.TxnResponse) int64 { return response.Header.Revision }

// Txn executes a client's transaction. A range, put or delete is a transaction of one operation.
func (g *Gateway) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	clipped, err := protocol.Clip(request)
	if err != nil {
		return nil, err
	}
	request = protocol.GroupOperations(clipped)
	var response *pb.TxnResponse
	err = g.repeatAttempt(ctx, func(epoch protocol.Epoch, _ Cluster) (err error) {
		if protocol.IsReadOnly(request) {
			response, err = g.executeRead(ctx, epoch, request, getHeaderRevision)
			return err
		}
		response, err = g.executeFenced(ctx, epoch, protocol.Wrap(g.Migration, epoch, request))
		if err == nil {
			response = protocol.Unwrap(request, response)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if request != clipped {
		protocol.UngroupResponses(clipped, response)
	}
	return response, nil
}

// Compact compacts both clusters at revision, once the mirror has passed it.
func (g *Gateway) Compact(ctx context.Context, revision int64) error {
	start := g.Clock.GetTime()
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		state, err := g.confirmEpoch(ctx, epoch, 0)
		if err != nil {
			return err
		}
		if revision > state.Revision {
			return rpctypes.ErrGRPCFutureRev
		}
		if epoch.Number != 0 && max(g.getEpochAge(), g.Clock.GetTime()-start) < watchReopenDuration {
			return errRetry
		}
		standby := epoch.Primary.GetOther()
		if epoch.HasLink() {
			_, err = g.observeState(ctx, standby, 0)
		}
		// A standby that is down has passed at least what it last showed.
		if !protocol.CanCompact(epoch, revision, g.getLastState(standby)) {
			return errRetry
		}
		if epoch.HasLink() && err == nil {
			_ = g.Clusters[standby].Compact(ctx, revision) // The next compaction makes up for one that failed.
		}
		if err = primary.Compact(ctx, revision); errors.Is(err, ErrNotSent) {
			return errRetry
		}
		return err
	})
}

// Watch passes each revision after the given one to deliver, once and in order, until ctx ends or the next revision has
// been compacted. Each batch is confirmed, so a former primary's later revisions are never delivered.
func (g *Gateway) Watch(ctx context.Context, after int64, withPrevious bool, deliver func([]protocol.Revision)) error {
	open := func(primary protocol.Side, after int64) Reader {
		return g.Clusters[primary].OpenWatch(ctx, after, withPrevious)
	}
	return g.watchReaders(ctx, after, open, true, deliver)
}

// WatchRange is Watch for readers that omit keys and revisions.
func (g *Gateway) WatchRange(ctx context.Context, after int64, open func(primary protocol.Side, after int64) Reader,
	deliver func([]protocol.Revision),
) error {
	return g.watchReaders(ctx, after, open, false, deliver)
}

// checkRestoredHistory refuses a watch of the target from exactly a compaction that its snapshot had. A source before
// 3.4.34 or 3.5.16 has dropped the deletes of that revision, whatever the target's version.
func (g *Gateway) checkRestoredHistory(ctx context.Context, epoch protocol.Epoch, after int64) error {
	if epoch.Primary != protocol.Target || after >= epoch.LastBase {
		return nil
	}
	_, err := newKeyCounter(ctx, g.Clusters[epoch.Primary])([]byte(protocol.ReservedStart), nil, after)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return CompactedError{FirstRevision: after + 2}
	}
	return err
}

// watchReaders confirms a reader's first batch like a read. If the reader has all keys, it then shows a change of the
// epoch itself, and the batches before that need only their visibility.
func (g *Gateway) watchReaders(ctx context.Context, after int64, open func(protocol.Side, int64) Reader,
	hasAllKeys bool, deliver func([]protocol.Revision),
) error {
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, _ Cluster) error {
		reader := open(epoch.Primary, after)
		defer reader.Close()
		for isConfirmed := false; g.GetEpoch() == epoch && ctx.Err() == nil; {
			revisions, err := reader.Read(ctx, idleInterval)
			for _, revision := range revisions {
				g.recordWriteSize(epoch, revision.Number, int64(len(revision.Events)))
			}
			if len(revisions) > 0 && hasAllKeys {
				g.recordWatched(revisions[len(revisions)-1].Number)
			}
			if len(revisions) > 0 && !isConfirmed {
				err = g.checkRestoredHistory(ctx, epoch, after)
			}
			switch {
			case err == nil && len(revisions) == 0:
				continue
			case err != nil || !isConfirmed || slices.ContainsFunc(revisions, protocol.Revision.HasEpoch):
				err, isConfirmed = g.confirmResult(ctx, epoch, err), hasAllKeys
			case !g.waitForVisibility(ctx, epoch, revisions[len(revisions)-1].Number):
				err = errRetry
			}
			if err != nil {
				return err
			}
			if hasAllKeys {
				g.recordEvent(revisions[len(revisions)-1])
			}
			for index, revision := range revisions {
				revisions[index].Events, after = revision.GetClientEvents(), revision.Number
			}
			g.recordRelease(after)
			deliver(revisions)
		}
		return errRetry
	})
}
