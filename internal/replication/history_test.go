package replication

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// modelCopy is a history together with a unique number for each of its changes.
type modelCopy struct {
	History
	changes []int
}

func (c modelCopy) countShared(other modelCopy) (count int) {
	for count < min(len(c.changes), len(other.changes)) && c.changes[count] == other.changes[count] {
		count++
	}
	return count
}

// drawCopies returns every state of a primary that is restored from earlier states now and then.
func drawCopies(t *rapid.T, stepCount int) []modelCopy {
	copies := []modelCopy{{}}
	for step := 1; step <= stepCount; step++ {
		next := copies[len(copies)-1]
		if rapid.Bool().Draw(t, "restarts") {
			next = rapid.SampledFrom(copies).Draw(t, "backup")
			next.Lineage = next.Lineage.With(Branch{ID: BranchID(step), Parent: next.Lineage.GetCurrent().ID, Base: next.Position})
		}
		next.changes = append(slices.Clip(next.changes), step)
		next.Position.Sequence++
		copies = append(copies, next)
	}
	return copies
}

func TestLossIsExactlyWhatThePrimaryLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		copies := drawCopies(t, maxBranchCount)
		for _, standby := range copies {
			for _, primary := range copies {
				sharedCount := standby.countShared(primary)
				loss, found := Copy{History: standby.History, Released: standby.Position}.FindLoss(primary.History)
				if found != (sharedCount < len(standby.changes)) || found && loss.After.Sequence != Sequence(sharedCount) {
					t.Fatalf("the loss of %v against %v is %+v (%t), expected %d shared changes", standby.changes, primary.changes, loss, found, sharedCount)
				}
				if isPrefix := sharedCount == len(standby.changes); isPrefix && !standby.CanShareStream(primary.Lineage.GetCurrent(), primary.Position) {
					t.Fatalf("%v cannot follow %v, although it is a prefix", standby.changes, primary.changes)
				}
			}
		}
	})
}

func TestCopyOlderThanTheLineageCountsAsLost(t *testing.T) {
	old, primary := History{Position: Position{Sequence: 1}}, History{Position: Position{Sequence: 1}}
	for index := range BranchID(maxBranchCount + 1) {
		if !primary.Contains(old) {
			t.Fatalf("after %d branches the primary does not contain its own past", index)
		}
		primary.Lineage = primary.Lineage.With(Branch{ID: index + 1, Parent: index, Base: primary.Position})
		primary.Position.Sequence++
	}
	if _, found := (Copy{History: old, Released: old.Position}).FindLoss(primary); !found || len(primary.Lineage) != maxBranchCount {
		t.Fatalf("the lineage has %d branches and the loss is found: %t; expected %d and true", len(primary.Lineage), found, maxBranchCount)
	}
}
