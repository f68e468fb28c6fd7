package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// joinCluster waits until the peers' reports allow this node to take part,
// restores its checkpoint, and makes the decision durable.
func (n *Node) joinCluster(ctx context.Context) (joinDecision, error) {
	decision, err := n.waitForDecision(ctx)
	if err != nil {
		return joinDecision{}, err
	}
	if current := n.checkpoints.current.Load(); current.id.Index > 0 {
		if err := n.machine.Restore(current.root); errors.Is(err, disk.ErrCorrupt) {
			n.corruption = err
		} else if err != nil {
			return joinDecision{}, fmt.Errorf("restore the checkpoint at index %d: %w", current.id.Index, err)
		}
	}
	if n.corruption != nil {
		if decision, err = n.discardCorruptState(ctx, decision.identity.Instance); err != nil {
			return joinDecision{}, err
		}
	}
	if command := decision.identity.InitialCommand; command != "" && n.checkpoints.getID().Index == 0 {
		if err := n.machine.Apply(0, [][]byte{[]byte(command)}); err != nil {
			return joinDecision{}, fmt.Errorf("apply the initial command: %w", err)
		}
	}
	if decision.identity.Instance == 0 {
		decision.identity.Instance = instanceID(generateID())
		n.logger.Info("creating the cluster", "instance", decision.identity.Instance)
	}
	n.reporter.canVerify.Store(decision.isCreation)
	if decision.isUnverified {
		n.recovery.beginRestart()
	}
	n.reporter.addDeclarations(decision.declarations)
	n.reporter.addDisks(decision.disks)
	if err := n.prepareDisk(decision.identity); err != nil {
		return joinDecision{}, err
	}
	if decision.term > 0 {
		// A vote for itself keeps the node from voting again in this term.
		state := &raftpb.HardState{Term: new(decision.term), Vote: new(uint64(n.getMembers().self))}
		if err := n.saveHardState(state); err != nil {
			return joinDecision{}, fmt.Errorf("save term %d: %w", decision.term, err)
		}
		n.storage.setVote(state.GetTerm(), state.GetVote())
	}
	return decision, nil
}

// saveHardState makes getStateToWrite(changed) durable. The appender must not be running.
func (n *Node) saveHardState(changed *raftpb.HardState) error {
	return n.disk.AppendLog(n.getStateToWrite(changed), nil, true)
}

// prepareDisk saves joined, and leaves a log that can be extended.
func (n *Node) prepareDisk(joined identity) error {
	if err := n.saveMembers(); err != nil {
		return err
	}
	if n.lacksLog {
		// The log exists before the identity does, so a complete disk without one is corrupt.
		if err := n.disk.ResetLog(); err != nil {
			return err
		}
	}
	if joined.Owner != 0 && joined.Owner != n.getMembers().self {
		// Until now Owner has shown that the entries are a copy.
		_, joined.CopiedEnd = n.storage.getPosition()
		joined.Owner = n.getMembers().self
	}
	if err := n.updateIdentity(joined); err != nil {
		return err
	}
	// From here on only identity.IsCopy shows that the directory is a copy.
	if err := n.disk.RecordIdentities(); err != nil || !n.hasObsoleteLog {
		return err
	}
	return n.disk.ResetLog()
}

// discardCorruptState drops the log and the checkpoint, but only after a poll
// has shown that the cluster does not depend on them.
func (n *Node) discardCorruptState(ctx context.Context, instance instanceID) (joinDecision, error) {
	damaged := identity{Instance: instance, IsDamaged: true}
	n.reporter.setIdentity(damaged)
	decision, err := n.waitForDecision(ctx)
	if err != nil {
		return joinDecision{}, err
	}
	n.logger.Error("the stored state is corrupt; the node will catch up from its peers", "error", n.corruption)
	if err := n.updateIdentity(damaged); err != nil {
		return joinDecision{}, err
	}
	if err := n.disk.ResetLog(); err != nil {
		return joinDecision{}, err
	}
	n.storage.dropAll()
	n.storedCommitIndex = 0
	return decision, n.checkpoints.drop()
}

// updateIdentity saves value before any peer can learn of it, with the declarations and disks that are known by now.
func (n *Node) updateIdentity(value identity) error {
	known := n.reporter.getReport()
	if value == n.savedIdentity && slices.Equal(known.Declarations, n.savedDeclarations) &&
		slices.Equal(known.Disks, n.savedDisks) {
		return nil
	}
	record := identityRecord{Identity: value, Group: n.group, Declarations: known.Declarations, Disks: known.Disks}
	if err := saveIdentity(n.disk, record); err != nil {
		return err
	}
	n.savedIdentity, n.savedDeclarations, n.savedDisks = value, known.Declarations, known.Disks
	n.reporter.setIdentity(value)
	return nil
}

// recoveryState counts the events that each make a node Recovering until a later read barrier has passed.
type recoveryState struct {
	begunCount, finishedCount atomic.Uint64
	// restartCount is begunCount after the latest beginRestart.
	restartCount    atomic.Uint64
	begun, finished chan struct{}
}

func newRecoveryState() *recoveryState {
	state := &recoveryState{begun: make(chan struct{}, 1), finished: make(chan struct{}, 1)}
	state.begin()
	return state
}

func (s *recoveryState) begin() {
	s.begunCount.Add(1)
	wakeup.SendSignal(s.begun)
}

// beginRestart begins a recovery that may end with a restart command. Calls are not concurrent.
func (s *recoveryState) beginRestart() {
	s.restartCount.Store(s.begunCount.Load() + 1)
	s.begin()
}

// isRestartPending reports whether the node may have applied entries that a restart command is still to call uncertain.
func (s *recoveryState) isRestartPending() bool {
	return s.finishedCount.Load() < s.restartCount.Load()
}

func (s *recoveryState) isActive() bool { return s.finishedCount.Load() != s.begunCount.Load() }

// runRecovery clears State.Recovering whenever the state machine has caught up, from when the log has reached the lower
// bound.
func (n *Node) runRecovery(ctx context.Context, lowerBoundReached <-chan struct{}) error {
	if err := n.waitForLowerBound(ctx, lowerBoundReached); err != nil {
		return err
	}
	complete := n.reporter.getReport().Identity
	complete.IsComplete, complete.IsDamaged, complete.Owner = true, false, n.getMembers().self
	if err := n.updateIdentity(complete); err != nil {
		return err
	}
	for {
		select {
		case <-n.recovery.begun:
		case <-ctx.Done():
			return ctx.Err()
		}
		begunCount := n.recovery.begunCount.Load()
		if err := n.ReadBarrier(ctx); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		// This also saves a declaration that only the peers' envelopes have brought.
		complete.IsCopy, complete.UnpolledEnd = false, entryID{}
		if err := n.updateIdentity(complete); err != nil {
			return err
		}
		n.inbox.push(event{isVerified: true})
		n.reporter.canVerify.Store(true)
		n.recovery.finishedCount.Store(begunCount)
		wakeup.SendSignal(n.recovery.finished)
		if n.onRecovered != nil {
			n.onRecovered()
		}
		n.logger.Info("caught up with the cluster", "applied_index", n.reads.appliedIndex.Load())
	}
}
