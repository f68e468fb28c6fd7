package protocol

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// An orchestrator whose log may have lost decisions first writes a higher ballot into the epoch. Each step compares the
// epoch's value, so a transaction of a lost decision then fails, and no director plans another with the old ballot.

// CheckBallot refuses a command of an earlier life of the orchestrator's log. Bridges and operators have ballot 0.
func (s State) CheckBallot(ballot replication.Ballot) error {
	if ballot != 0 && ballot < s.Epoch.Ballot {
		return fmt.Errorf("%w: the %s has seen ballot %d, so a command of ballot %d is obsolete", ErrRefused, s.Side,
			s.Epoch.Ballot, ballot)
	}
	return nil
}

// LacksBallot reports whether the cluster could still execute a decision from before ballot. Outside a migration that
// can only be an attach, which the new log adopts.
func (s State) LacksBallot(ballot replication.Ballot) bool {
	canTakeOver := s.Side == Source && s.Epoch.IsStandbyReady
	return s.Epoch.Ballot < ballot && s.Epoch.MayHaveAnchors && (s.IsPrimary() || canTakeOver)
}

// PlanBallot returns the step that writes ballot. On a standby it is a stray revision, which ends the mirror.
func (s State) PlanBallot(ballot replication.Ballot) *Step {
	step := &Step{Previous: s, Next: s.Epoch}
	if step.Next.Ballot = ballot; s.IsPrimary() {
		step.Next.Number++
	}
	return step
}
