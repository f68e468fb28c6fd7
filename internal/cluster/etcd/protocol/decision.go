package protocol

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Transition is a change of epoch.
type Transition uint8

// The transitions. A promote is a TransitionSync, a TransitionDrain and a TransitionHandover. A rollback is the last
// two and a TransitionDetach. A forced rollback, and the cancellation of a handover, are a TransitionTakeover.
const (
	TransitionInitialize Transition = iota
	// TransitionSeed starts a link. The snapshot is taken after it, once.
	TransitionSeed
	// TransitionFollow publishes the snapshot's revision.
	TransitionFollow
	TransitionSync
	TransitionDrain
	// TransitionHandover seals the primary. The standby becomes the primary by replaying it.
	TransitionHandover
	TransitionDetach
	// TransitionTakeover makes either cluster the primary, without the other.
	TransitionTakeover
	// TransitionUnlink enters ModeStandalone in the same tenure, after an adoption or before a retire.
	TransitionUnlink
	// TransitionRetire enters ModeTransparent, and TransitionAdopt leaves it.
	TransitionRetire
	TransitionAdopt
)

// ErrRefused means that a transition does not fit the logged decision or the observed state.
var ErrRefused = errors.New("transition refused")

// Decision is the orchestrator's latest epoch. It must be in the orchestrator's log before its request is sent, and the
// log must accept only one successor: a detach and a takeover from the same decision would make two primaries.
type Decision struct {
	Transition Transition
	Epoch      Epoch
	// IsStandbyReady means that both clusters hold every released revision, and every lease until its acknowledged
	// deadline. It stays true until a detach, without any timer.
	IsStandbyReady bool
}

// NewDecision returns the first decision of a migration. number must exceed the epochs of any earlier one.
func NewDecision(number uint64) Decision {
	return Decision{Epoch: Epoch{Number: number, Mode: ModeAdopting, Tenure: number, Link: number}}
}

// Advance returns the decision after d, given a state of its primary. base is the snapshot's revision for
// TransitionFollow, and is otherwise ignored. It must come from the snapshot: a restored cluster may have expired a
// lease.
func (d Decision) Advance(transition Transition, primary State, base int64) (Decision, error) {
	if !primary.IsPrimary() || primary.Epoch.Tenure != d.Epoch.Tenure {
		return d, fmt.Errorf("%w: the %s has not become the primary of epoch %d", ErrRefused, d.Epoch.Primary,
			d.Epoch.Number)
	}
	next := Decision{Transition: transition, Epoch: d.Epoch, IsStandbyReady: d.IsStandbyReady}
	epoch := &next.Epoch
	epoch.Number++
	// A seed and a follow write the cursor, so no later transition of their link may overtake them.
	hasLink := d.Epoch.Mode >= ModeAsync && (d.Transition != TransitionFollow || primary.Epoch == d.Epoch)
	switch {
	case transition == TransitionAdopt && d.Epoch.Mode == ModeTransparent:
		epoch.Mode = ModeAdopting
	case transition == TransitionUnlink && d.Epoch.Mode != ModeTransparent && !d.Epoch.IsSync():
		epoch.Mode, epoch.Link, epoch.Base = ModeStandalone, epoch.Number, 0
	case transition == TransitionRetire && d.Epoch.Mode == ModeStandalone && primary.Epoch == d.Epoch:
		epoch.Mode = ModeTransparent
	case transition == TransitionSeed && d.Epoch.RequiresAnchors():
		epoch.Mode, epoch.Link, epoch.Base, next.IsStandbyReady = ModeSeeding, epoch.Number, 0, false
	case transition == TransitionFollow && d.Epoch.Mode == ModeSeeding && primary.Epoch == d.Epoch:
		epoch.Mode, epoch.Base = ModeAsync, base
	case transition == TransitionSync && hasLink:
		epoch.Mode = ModeSync
	case transition == TransitionDetach && hasLink:
		epoch.Mode, next.IsStandbyReady = ModeAsync, false
	case transition == TransitionDrain && d.IsStandbyReady:
		epoch.Mode = ModeDraining
	case transition == TransitionHandover && d.IsStandbyReady:
		number := epoch.Number
		*epoch = Epoch{Number: number, Primary: epoch.Primary.GetOther(), Mode: ModeSync, Tenure: number, Link: number}
	default:
		return d, fmt.Errorf("%w: transition %d cannot follow %+v", ErrRefused, transition, d)
	}
	return next, nil
}

// TakeOver returns the decision that makes side the primary, whatever the other cluster does.
func (d Decision) TakeOver(side Side) (Decision, error) {
	if !d.IsStandbyReady {
		return d, fmt.Errorf("%w: the standby of epoch %d may lack released writes", ErrRefused, d.Epoch.Number)
	}
	next := NewDecision(d.Epoch.Number + 1)
	next.Transition, next.Epoch.Primary, next.Epoch.Mode = TransitionTakeover, side, ModeStandalone
	return next, nil
}

// CheckCaughtUp returns nil if standby has replayed d's change to sync mode, and has no stray revision.
// If that holds before and after a renewal of all the standby's leases, IsStandbyReady may be set.
func (d Decision) CheckCaughtUp(standby State) error {
	if _, err := standby.CheckStandby(d.Epoch); err != nil {
		return err
	}
	if !d.Epoch.IsSync() || standby.Epoch != d.Epoch {
		return fmt.Errorf("%w: the standby is in epoch %d, expected %d in sync mode", ErrRefused, standby.Epoch.Number,
			d.Epoch.Number)
	}
	return nil
}

// NewRequest returns the transaction that executes d, and its cluster. It does nothing in d's epoch or a later one.
func (d Decision) NewRequest() (Side, *pb.TxnRequest) {
	executor := d.Epoch.Primary
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{compareValue(epochKey, pb.Compare_LESS, d.Epoch.Number)},
		Success: []*pb.RequestOp{newPut(epochKey, encodeValue(d.Epoch), 0)},
	}
	startCursor := newPut(cursorKey, encodeValue(Cursor{Link: d.Epoch.Link}), 0)
	switch d.Transition {
	case TransitionInitialize:
		request.Compare = []*pb.Compare{compareModRevision(epochKey, pb.Compare_EQUAL, 0)}
	case TransitionSeed:
		request.Success = append(request.Success, startCursor)
	case TransitionHandover:
		executor, request.Success = executor.GetOther(), append(request.Success, startCursor)
	case TransitionUnlink, TransitionFollow, TransitionTakeover:
		// Without a cursor, a primary accepts no replay and confirms nothing for the other cluster.
		request.Success = append(request.Success, newDelete(cursorKey, ""))
	}
	return executor, request
}
