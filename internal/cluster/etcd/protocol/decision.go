package protocol

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/replication"
)

// One epoch of the orchestrator takes several values of the epoch key. The first follows a logged transition, and the
// log admits one transition for each epoch, which excludes a detach together with a takeover. Every other step is a
// compare-and-swap on the primary that keeps the primary, so any process may take it at any time.

// stepBits is the width of the low part of Epoch.Number, which counts the steps within an epoch of the orchestrator.
const stepBits = 32

// ErrRefused means that a command does not fit the cluster's state.
var ErrRefused = errors.New("transition refused")

// Work is the set of what must succeed between the read of a State and the transaction of its Step.
type Work uint16

// The kinds of work, in their order.
const (
	WorkAnchorLeases Work = 1 << iota
	// WorkCheckMembers fails while a member of the standby may have a queue of revocations.
	WorkCheckMembers
	// WorkCheckRenewal fails unless the standby's leader answers a renewal, for which clients wait in sync mode.
	WorkCheckRenewal
	// WorkProveStandby renews the standby's leases, between two reads that pass CheckCaughtUp.
	WorkProveStandby
	WorkRenewPrimary
	// WorkAwaitDrain lets the gateways' revocations arrive, and the standby catch up with idle members.
	WorkAwaitDrain
	// WorkPrepareTakeover requires idle members, and repairs the StrayEffects.
	WorkPrepareTakeover
	// WorkAwaitTerm waits until the primary has left Epoch.FencedTerm.
	WorkAwaitTerm
	// WorkEndUnanchoredLeases leads to PlanRevocation's step instead while a lease with a tombstone exists.
	WorkEndUnanchoredLeases
	// WorkAwaitRevocations waits until no lease has a tombstone, or the primary has left Epoch.FencedTerm.
	WorkAwaitRevocations
	WorkDeleteAnchors

	WorkNone Work = 0
)

// Step is one write of the epoch key.
type Step struct {
	Work Work
	// Previous is the state from which the step was planned.
	Previous State
	Next     Epoch
	// cursorOperation is nil if the cursor stays.
	cursorOperation    *pb.RequestOp
	identityOperations []*pb.RequestOp
}

// listGuards returns the comparisons that pass while the cluster has the epoch and the identity of s.
func (s State) listGuards() []*pb.Compare {
	guards := []*pb.Compare{compareValue(epochKey, pb.Compare_EQUAL, s.Epoch)}
	if s.Epoch.Number == 0 {
		guards[0] = compareModRevision(epochKey, 0)
	}
	if s.Migration != 0 {
		guards = append(guards, compareIdentity(s.Migration))
	}
	return guards
}

// NewRequest returns the step's transaction. It writes the epoch at most once. A takeover may stop the cursor instead.
func (s *Step) NewRequest() *pb.TxnRequest {
	operations := append([]*pb.RequestOp{newPut(epochKey, encodeValue(s.Next), 0)}, s.identityOperations...)
	if s.cursorOperation != nil {
		operations = append(operations, s.cursorOperation)
	}
	if s.Work&WorkPrepareTakeover != 0 {
		operations = s.Previous.guardCursor(append(operations, newDelete(OutlastedKey, "")))
	}
	return &pb.TxnRequest{Compare: s.Previous.listGuards(), Success: operations}
}

func newStep(state State, work Work, mode Mode) *Step {
	step := &Step{Work: work, Previous: state, Next: state.Epoch}
	step.Next.Number++
	step.Next.Mode, step.Next.IsStandbyReady = mode, state.Epoch.IsStandbyReady && mode >= ModeSync
	return step
}

// newDecidedStep returns the first step of the epoch to.
func newDecidedStep(state State, work Work, mode Mode, to replication.Configuration) *Step {
	step := newStep(state, work, mode)
	step.Next.Number, step.Next.DecidedMode = uint64(to.Epoch)<<stepBits, to.Mode
	return step
}

// replaceLink ends the link. Without a cursor, a primary accepts no replay and confirms nothing for the other cluster.
func (s *Step) replaceLink() *Step {
	previous := s.Previous.Epoch
	if shared := max(previous.Base, s.Previous.getReplayedRevision()); previous.HasLink() && shared != 0 {
		s.Next.Fork = previous.Fork.raise(previous.Link, shared)
	}
	s.Next.Link, s.Next.Base, s.cursorOperation = s.Next.Number, 0, newDelete(cursorKey, "")
	return s
}

func (s *Step) startCursor() *Step {
	s.cursorOperation = newPut(cursorKey, encodeValue(Cursor{Link: s.Next.Link}), 0)
	return s
}

// GetDecidedEpoch returns the orchestrator's epoch. A source without an epoch key is at epoch 1.
func (e Epoch) GetDecidedEpoch() replication.Epoch {
	return max(1, replication.Epoch(e.Number>>stepBits))
}

// GetPreparation returns how far the primary is from the rest state of its decided mode.
func (e Epoch) GetPreparation() replication.Preparation {
	switch {
	case e.DecidedMode == replication.ModeStandalone && (e.Mode != ModeTransparent || e.MayHaveAnchors):
		return replication.PreparationPartial
	case e.Mode == ModeDraining:
		return replication.PreparationHandover
	case !e.IsSync() || e.DecidedMode == replication.ModeSync:
		return replication.PreparationNone
	case e.IsStandbyReady:
		return replication.PreparationSync
	}
	return replication.PreparationPartial
}

// IsUnclaimedSource reports whether s is of a source on which no migration has begun. It may have been the target of an
// earlier one. No link of this migration brings it that epoch, because a retire ends the link.
func (s State) IsUnclaimedSource() bool {
	return s.Side == Source && s.CheckOwn() == nil &&
		(s.Epoch.Number == 0 || s.Epoch.Mode == ModeTransparent && s.Epoch.Primary == Target)
}

func (s State) requirePrimary(epoch replication.Epoch) error {
	if !s.IsPrimary() && !s.IsUnclaimedSource() || s.Epoch.GetDecidedEpoch() != epoch {
		return fmt.Errorf("%w: the %s is at epoch %d with the %s as primary, expected it to be the primary of epoch %d",
			ErrRefused, s.Side, s.Epoch.GetDecidedEpoch(), s.Epoch.Primary, epoch)
	}
	return nil
}

func (s State) refuse(action string) error {
	return fmt.Errorf("%w: %s is impossible in mode %d of epoch %d (%s)", ErrRefused, action, s.Epoch.Mode,
		s.Epoch.GetDecidedEpoch(), s.Epoch.DecidedMode)
}

// PlanTransition returns the next step toward transition, which the orchestrator has logged, or nil if it is done.
func (s State) PlanTransition(transition replication.Transition) (*Step, error) {
	epoch, to := s.Epoch, transition.To
	if epoch.GetDecidedEpoch() >= to.Epoch {
		return nil, nil
	}
	if transition.Kind == replication.ForcedRollback {
		return s.planForcedRollback(transition)
	}
	if err := s.requirePrimary(transition.From); err != nil {
		return nil, err
	}
	switch kind := transition.Kind; {
	case kind == replication.Attach && epoch.DecidedMode == replication.ModeStandalone:
		if epoch.GetPreparation() != replication.PreparationNone {
			return s.planCleanup(), nil
		}
		step := newDecidedStep(s, WorkNone, ModeReconciling, to)
		step.Next.MayHaveAnchors = true
		step.claimIdentity()
		if s.IsUnclaimedSource() {
			step.Next.Primary, step.Next.Tenure, step.Next.Fork = Source, step.Next.Number, Fork{}
			step.Next.LastBase = 0
		}
		return step.replaceLink(), nil
	case kind == replication.Promote || kind == replication.Rollback:
		if epoch.Mode != ModeDraining {
			return s.planPreparation(replication.PreparationHandover)
		}
		step := newDecidedStep(s, WorkAwaitDrain, ModeSync, to)
		next := &step.Next
		next.Primary, next.Tenure, next.MayHaveEndedLeases = s.Side.GetOther(), next.Number, true
		next.Link, next.Base, next.Fork = next.Number, 0, Fork{}
		return step.startCursor(), nil
	case kind == replication.Reattach && !epoch.IsStandbyReady:
		return s.planPreparation(replication.PreparationSync)
	case kind == replication.Reattach:
		return newDecidedStep(s, WorkNone, ModeSync, to), nil
	case kind == replication.Detach:
		return newDecidedStep(s, WorkNone, min(epoch.Mode, ModeAsync), to), nil
	case kind == replication.Retire && epoch.RequiresAnchors():
		return newDecidedStep(s, WorkNone, ModeStandalone, to).replaceLink(), nil
	case kind == replication.Retire:
		return newDecidedStep(s, WorkNone, ModeTransparent, to), nil
	}
	return nil, s.refuse(transition.Kind.String())
}

// planForcedRollback keeps the link if the source is the primary, as before the seal of a promote.
func (s State) planForcedRollback(transition replication.Transition) (*Step, error) {
	if s.Side != Source {
		// The source leaves a prepared handover without a decision, which nothing could order against this.
		return nil, s.refuse("a takeover by the target")
	}
	if s.IsPrimary() {
		return newDecidedStep(s, WorkNone, min(s.Epoch.Mode, ModeAsync), transition.To), nil
	}
	if !s.Epoch.IsStandbyReady || s.Epoch.GetDecidedEpoch() < transition.From {
		return nil, fmt.Errorf("%w: the %s has not applied sync epoch %d, so it may lack visible writes", ErrRefused,
			s.Side, transition.From)
	}
	step := newDecidedStep(s, WorkPrepareTakeover, ModeStandalone, transition.To).replaceLink()
	step.Next.Primary, step.Next.Tenure = s.Side, step.Next.Number
	step.Next.Fork = Fork{Link: s.Cursor.Link, Revision: s.GetLastCommonRevision()}
	return step, nil
}

// PlanPreparation returns the next step toward command's level, or nil if the primary is there.
func (s State) PlanPreparation(command replication.PrepareCommand) (*Step, error) {
	if err := s.requirePrimary(command.Epoch); err != nil {
		return nil, err
	}
	switch epoch := s.Epoch; {
	case command.Level != replication.PreparationNone:
		return s.planPreparation(command.Level)
	case epoch.GetPreparation() == replication.PreparationNone:
		return nil, nil
	case epoch.DecidedMode == replication.ModeSync:
		return newStep(s, WorkNone, ModeSync), nil
	case epoch.DecidedMode == replication.ModeAsync:
		return newStep(s, WorkNone, ModeAsync), nil
	}
	return s.planCleanup(), nil
}

// PlanDrainEnd returns the step that lets the gateways revoke again. s is a primary in ModeDraining. The step and a
// seal exclude each other, and a handover that is still due drains again.
func (s State) PlanDrainEnd() *Step { return newStep(s, WorkNone, ModeSync) }

func (s State) planPreparation(level replication.Preparation) (*Step, error) {
	switch epoch := s.Epoch; {
	case epoch.Mode < ModeAsync:
		return nil, s.refuse("sync mode without a standby")
	case epoch.Mode == ModeAsync && level == replication.PreparationHandover:
		// Writes need not wait for a handover that would fail.
		return newStep(s, WorkCheckMembers|WorkCheckRenewal, ModeSync), nil
	case epoch.Mode == ModeAsync:
		return newStep(s, WorkCheckRenewal, ModeSync), nil
	}
	// Each write of the key makes the gateways repeat their calls in progress, so one step does all that is left.
	step := newStep(s, WorkNone, s.Epoch.Mode)
	if !s.Epoch.IsStandbyReady {
		step.Work, step.Next.IsStandbyReady = WorkProveStandby, true
	}
	if level == replication.PreparationHandover && s.Epoch.Mode != ModeDraining {
		step.Work, step.Next.Mode = step.Work|WorkCheckMembers|WorkRenewPrimary, ModeDraining
	}
	if step.Work == WorkNone {
		return nil, nil
	}
	return step, nil
}

// CheckCaughtUp returns nil if standby has replayed epoch, and has no stray revision.
func CheckCaughtUp(epoch Epoch, standby State) error {
	if _, err := standby.CheckStandby(epoch); err != nil {
		return err
	}
	if standby.Epoch.Number < epoch.Number {
		return fmt.Errorf("the standby is in epoch %d, expected %d", standby.Epoch.Number, epoch.Number)
	}
	return nil
}
