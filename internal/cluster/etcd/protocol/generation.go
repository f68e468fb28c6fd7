package protocol

import (
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// An orchestrator whose log may have lost decisions first writes a higher orchestrator generation into the epoch. Each
// step compares the epoch's value, so a transaction of a lost decision then fails, and no director plans another with
// the old orchestrator generation.

// CheckGeneration refuses a command of an earlier life of the orchestrator's log. Bridges and operators have
// orchestrator generation 0.
func (s State) CheckGeneration(generation replication.Generation) error {
	if generation != 0 && generation < s.Epoch.Generation {
		return fmt.Errorf("%w: the %s has seen orchestrator generation %d, so a command of generation %d is obsolete",
			ErrRefused, s.Side, s.Epoch.Generation, generation)
	}
	return nil
}

// LacksGeneration reports whether the cluster could still execute a decision from before orchestrator generation.
// Outside a migration that can only be an attach, which the new log adopts.
func (s State) LacksGeneration(generation replication.Generation) bool {
	canTakeOver := s.Side == Source && s.Epoch.IsStandbyReady
	return s.Epoch.Generation < generation && s.Epoch.MayHaveAnchors && (s.IsPrimary() || canTakeOver)
}

// PlanGeneration returns the step that writes orchestrator generation. On a standby it is a stray revision, which ends
// the mirror.
func (s State) PlanGeneration(generation replication.Generation) *Step {
	step := &Step{Previous: s, Next: s.Epoch}
	step.Next.Generation = generation
	if s.IsPrimary() {
		step.Next.Number++
	}
	return step
}
