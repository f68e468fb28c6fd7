package etcd

import (
	"context"
	"errors"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// ErrUnknownOutcome means that a write may or may not have been applied.
var ErrUnknownOutcome = errors.New("the outcome of the write is unknown")

// errRetry means that an attempt had no effect that forbids another.
var errRetry = errors.New("the epoch has changed")

// Gateway executes clients' requests on whichever cluster is the primary. It keeps no durable state.
type Gateway struct {
	Site

	mutex sync.Mutex
	// epoch is the latest in which a cluster was seen to be the primary. Its Number is 0 before the first.
	epoch protocol.Epoch
}

// PollEpoch looks for a new epoch on side until ctx ends. A gateway needs one such task for each side.
func (g *Gateway) PollEpoch(ctx context.Context, side protocol.Side) {
	for {
		_, _ = g.observeState(ctx, side, 0) // The next poll repeats a read that failed.
		if g.Clock.Sleep(ctx, idleInterval) != nil {
			return
		}
	}
}

func (g *Gateway) getEpoch() protocol.Epoch {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.epoch
}

func (g *Gateway) observeState(ctx context.Context, side protocol.Side, leaseID int64) (protocol.State, error) {
	state, err := g.ReadState(ctx, side, leaseID)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err == nil && state.IsPrimary() && state.Epoch.Number > g.epoch.Number {
		g.epoch = state.Epoch
	}
	return state, err
}

// repeatAttempt calls attempt with the latest epoch and its primary until it returns something other than errRetry.
func (g *Gateway) repeatAttempt(ctx context.Context, attempt func(protocol.Epoch, Cluster) error) error {
	for delay := pollInterval; ; delay = min(2*delay, idleInterval) {
		if epoch := g.getEpoch(); epoch.Number != 0 {
			if err := attempt(epoch, g.Clusters[epoch.Primary]); !errors.Is(err, errRetry) {
				return err
			}
		}
		if err := g.Clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// waitForRelease reports whether clients may see what the primary of epoch held at revision.
func (g *Gateway) waitForRelease(ctx context.Context, epoch protocol.Epoch, revision int64) bool {
	if !epoch.IsSync() {
		return true
	}
	for {
		for _, side := range []protocol.Side{epoch.Primary.GetOther(), epoch.Primary} {
			if side == epoch.Primary && g.getEpoch() == epoch {
				continue // The primary can decide only in a later epoch.
			}
			state, err := g.observeState(ctx, side, 0)
			if verdict := protocol.CheckRelease(epoch, revision, state); err == nil && verdict != protocol.VerdictWait {
				return verdict == protocol.VerdictRelease
			}
		}
		if g.Clock.Sleep(ctx, pollInterval) != nil {
			return false
		}
	}
}

// confirmEpoch follows a call without a fence. It returns the primary's state if the call ran in epoch and may be
// released, and otherwise errRetry.
func (g *Gateway) confirmEpoch(ctx context.Context, epoch protocol.Epoch, leaseID int64) (protocol.State, error) {
	state, err := g.observeState(ctx, epoch.Primary, leaseID)
	if err != nil || state.Epoch != epoch || !g.waitForRelease(ctx, epoch, state.Revision) {
		return state, errRetry
	}
	return state, nil
}

// confirmResult returns err, the result of a call that is safe to repeat, once it may be released.
func (g *Gateway) confirmResult(ctx context.Context, epoch protocol.Epoch, err error) error {
	if err != nil && !isRefusal(err) {
		return errRetry
	}
	if _, confirmErr := g.confirmEpoch(ctx, epoch, 0); confirmErr != nil {
		return confirmErr
	}
	return err
}

// isRefusal reports whether etcd answered err without applying the request.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.InvalidArgument || code == codes.NotFound || code == codes.OutOfRange ||
		errors.Is(err, rpctypes.ErrGRPCLeaseExist)
}

// executeFenced sends a transaction that is fenced on epoch, and returns its response once that may be released.
func (g *Gateway) executeFenced(ctx context.Context, epoch protocol.Epoch,
	fenced *pb.TxnRequest,
) (*pb.TxnResponse, error) {
	response, err := g.Clusters[epoch.Primary].Txn(ctx, fenced)
	switch {
	case isRefusal(err):
		return nil, g.confirmResult(ctx, epoch, err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
	case !response.Succeeded:
		_, _ = g.observeState(ctx, epoch.Primary, 0) // PollEpoch finds the new epoch too, but later.
		return nil, errRetry
	case !g.waitForRelease(ctx, epoch, response.Header.Revision):
		return nil, ErrUnknownOutcome
	}
	return response, nil
}

// Txn executes a client's transaction. A range, put or delete is a transaction of one operation.
func (g *Gateway) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	request, err := protocol.Clip(request)
	if err != nil {
		return nil, err
	}
	var response *pb.TxnResponse
	err = g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) (err error) {
		if protocol.IsReadOnly(request) {
			response, err = primary.Txn(ctx, request)
			return g.confirmResult(ctx, epoch, err)
		}
		response, err = g.executeFenced(ctx, epoch, protocol.Wrap(epoch, request))
		if err == nil {
			response = protocol.Unwrap(request, response)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// Compact compacts both clusters at revision, once the mirror has passed it.
func (g *Gateway) Compact(ctx context.Context, revision int64) error {
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		state, err := g.confirmEpoch(ctx, epoch, 0)
		if err != nil {
			return err
		}
		if revision > state.Revision {
			return rpctypes.ErrGRPCFutureRev
		}
		standby := epoch.Primary.GetOther()
		if epoch.Mode != protocol.ModeStandalone {
			state, err = g.observeState(ctx, standby, 0)
		}
		if err != nil || !protocol.CanCompact(epoch, revision, state) {
			return errRetry
		}
		if epoch.Mode != protocol.ModeStandalone {
			_ = g.Clusters[standby].Compact(ctx, revision) // The next compaction makes up for one that failed.
		}
		return primary.Compact(ctx, revision)
	})
}

// Watch passes each revision after the given one to deliver, once and in order, until ctx ends or the next revision has
// been compacted. Each batch is confirmed like a read, so a former primary's later revisions are never delivered.
func (g *Gateway) Watch(ctx context.Context, after int64, deliver func(protocol.Revision)) error {
	return g.repeatAttempt(ctx, func(epoch protocol.Epoch, primary Cluster) error {
		reader := primary.OpenReader(ctx, after)
		defer reader.Close()
		for g.getEpoch() == epoch {
			revisions, err := reader.Read(ctx, idleInterval)
			if err == nil && len(revisions) == 0 {
				continue
			}
			if err := g.confirmResult(ctx, epoch, err); err != nil {
				return err
			}
			for _, revision := range revisions {
				deliver(protocol.Revision{Number: revision.Number, Events: revision.GetClientEvents()})
				after = revision.Number
			}
		}
		return errRetry
	})
}
