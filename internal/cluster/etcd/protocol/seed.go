package protocol

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// A seed takes three steps: the link opens, one snapshot's revision is published, and the restored standby follows.

// requireAsyncPrimary passes if the primary may end or replace its link without a decision of the orchestrator.
func (s State) requireAsyncPrimary(action string) error {
	if !s.IsPrimary() || s.Epoch.DecidedMode != replication.ModeAsync {
		return s.refuse(action)
	}
	return nil
}

// PlanSeed returns the step that opens link, or nil if that or a later seed has been opened.
func (s State) PlanSeed(epoch replication.Epoch, link replication.Link) (*Step, error) {
	if s.Epoch.Seed >= link.SeedID {
		return nil, nil
	}
	if err := s.requirePrimary(epoch); err != nil {
		return nil, err
	}
	step := newStep(s, WorkNone, ModeSeeding).replaceLink().startCursor()
	step.Next.Seed, step.Next.Keyspace = link.SeedID, link.Keyspace
	if s.Epoch.Mode == ModeReconciling {
		step.Work = WorkAnchorLeases
	}
	return step, s.requireAsyncPrimary("a seed")
}

// IsAwaitingSnapshot reports whether the link is open, and has no snapshot yet.
func (e Epoch) IsAwaitingSnapshot() bool { return e.Mode == ModeSeeding && e.Base == 0 }

// PlanSnapshot returns the step that publishes the revision of a snapshot, which was taken after s was read. The
// revision must come from the snapshot: a restored cluster may have expired a lease.
func (s State) PlanSnapshot(revision int64) (*Step, error) {
	if !s.Epoch.IsAwaitingSnapshot() {
		return nil, s.refuse("a snapshot")
	}
	if revision < s.CursorModRevision {
		return nil, fmt.Errorf("%w: the snapshot has revision %d, and its link was opened at %d", ErrRefused, revision,
			s.CursorModRevision)
	}
	step := newStep(s, WorkNone, ModeSeeding)
	step.Next.Base, step.Next.LastBase, step.cursorOperation = revision, revision, newDelete(cursorKey, "")
	return step, nil
}

// PlanFollow returns the step that lets the bridges replay on the standby of seed, or nil if there is nothing to do.
func (s State) PlanFollow(seed replication.SeedID) (*Step, error) {
	if s.Epoch.Seed != seed || s.Epoch.Mode != ModeSeeding || s.Epoch.IsAwaitingSnapshot() {
		return nil, nil
	}
	return newStep(s, WorkNone, ModeAsync), s.requireAsyncPrimary("the end of a seed")
}

// PlanLinkEnd returns the step that gives up the standby of seed, or nil if it is done. Compactions then no longer
// wait.
func (s State) PlanLinkEnd(seed replication.SeedID) (*Step, error) {
	if s.Epoch.Seed != seed || !s.Epoch.HasLink() {
		return nil, nil
	}
	return newStep(s, WorkNone, ModeStandalone).replaceLink(), s.requireAsyncPrimary("the end of a link")
}
