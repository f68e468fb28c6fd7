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
			next.Lineage = next.Lineage.With(Branch{
				ID: BranchID(step), Parent: next.Lineage.GetCurrent().ID, Base: next.Position,
			})
		}
		next.changes = append(slices.Clip(next.changes), step)
		next.Position.Sequence++
		next.Position.Revision++
		copies = append(copies, next)
	}
	return copies
}

func TestLossIsExactlyWhatThePrimaryLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		copies := drawCopies(t, recentBranchCount)
		for _, standby := range copies {
			for _, primary := range copies {
				sharedCount := standby.countShared(primary)
				loss, found := Copy{History: standby.History, Visible: standby.Position}.FindLoss(primary.History)
				if found != (sharedCount < len(standby.changes)) || found && int(loss.After) != sharedCount {
					t.Fatalf("the loss of %v against %v is %+v (%t), expected %d shared changes", standby.changes,
						primary.changes, loss, found, sharedCount)
				}
				if isPrefix := sharedCount == len(standby.changes); isPrefix &&
					!standby.CanShareStream(primary.Lineage.GetCurrent(), primary.Position) {
					t.Fatalf("%v cannot follow %v, although it is a prefix", standby.changes, primary.changes)
				}
			}
		}
	})
}

// listRestarts returns the state of a primary after each of count restarts, from index 1 on.
func listRestarts(count int) []History {
	histories := []History{{Position: Position{Sequence: 1}}}
	for index := range BranchID(count) {
		next := histories[index]
		next.Lineage = next.Lineage.With(Branch{ID: index + 1, Parent: index, Base: next.Position})
		next.Position.Sequence++
		histories = append(histories, next)
	}
	return histories
}

func TestOnlyACopyOnADroppedBranchCountsAsLost(t *testing.T) {
	const restartCount = 2 * maxBranchCount
	histories := listRestarts(restartCount)
	full, trimmed := histories[restartCount], histories[restartCount]
	trimmed.Lineage = full.Lineage.TrimBefore(full.Position.Sequence)
	if len(full.Lineage) != maxBranchCount || len(trimmed.Lineage) != recentBranchCount {
		t.Fatalf("the lineages have %d and %d branches, expected %d and %d", len(full.Lineage), len(trimmed.Lineage),
			maxBranchCount, recentBranchCount)
	}
	for index, old := range histories {
		isRecent, isOldest := index >= restartCount-recentBranchCount, index < maxBranchCount-recentBranchCount
		_, isLostInFull := Copy{History: old, Visible: old.Position}.FindLoss(full)
		_, isLostInTrimmed := Copy{History: old, Visible: old.Position}.FindLoss(trimmed)
		if isLostInFull == (isRecent || isOldest) || isLostInTrimmed == isRecent {
			t.Errorf("the copy on branch %d counts as lost: %t in the full lineage, and %t in the trimmed one", index,
				isLostInFull, isLostInTrimmed)
		}
	}
}

func TestUnverifiedCopyOnADroppedBranchIsNoPrefixOfAnotherBranch(t *testing.T) {
	histories := listRestarts(2 * recentBranchCount)
	verified, last := histories[1], histories[len(histories)-1]
	control := Control{
		Lineage: last.Lineage.TrimBefore(last.Position.Sequence), Restart: Restart{ID: 1, Position: verified.Position},
	}
	copied := control.GetCopy(last.getFingerprint(), verified.Position).History
	if fork := (History{Position: Position{Sequence: 1000}}); fork.Contains(copied) || !last.Contains(copied) {
		t.Errorf("%+v is a prefix of branch 0: %t, and of its own history: %t", copied, fork.Contains(copied),
			last.Contains(copied))
	}
}
