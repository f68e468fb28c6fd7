package compaction

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestCompactionRespectsEveryWindow(t *testing.T) {
	const minSeconds, maxSeconds = 30, 300
	for seed := range uint64(20) {
		random, start := rand.New(rand.NewPCG(seed, 0)), time.Unix(1, 0)
		policy := Policy{MinHistory: minSeconds * time.Second, MaxHistory: maxSeconds * time.Second}
		usage := Usage{Revision: 1, MaxBytes: 100}
		var revisions []kv.Revision
		var held kv.Revision
		heldUntil, isStandbyStalled, compactionCount := 0, false, 0
		getRevisionBefore := func(seconds int) kv.Revision {
			if seconds >= len(revisions) {
				return 0
			}
			return revisions[len(revisions)-1-seconds]
		}
		for second := range 3000 {
			now := start.Add(time.Duration(second) * time.Second)
			usage.Revision += kv.Revision(random.IntN(3))
			revisions = append(revisions, usage.Revision)
			switch random.IntN(200) {
			case 0:
				usage.SizeBytes = []int64{10, 74, 75, 100}[random.IntN(4)]
			case 1:
				isStandbyStalled = !isStandbyStalled
			case 2, 3:
				if second >= heldUntil {
					held, heldUntil = max(usage.Compaction, getRevisionBefore(50)), second+int(HoldDuration/time.Second)
					policy.Hold(now, held)
				}
			}
			if !isStandbyStalled {
				usage.Limit = usage.Revision
			}
			keptSeconds := maxSeconds
			if usage.SizeBytes >= 75 {
				keptSeconds = minSeconds
			}
			if revision := policy.ChooseRevision(now, usage); revision != 0 {
				if revision <= usage.Compaction || revision > getRevisionBefore(keptSeconds) ||
					revision > usage.Limit || second < heldUntil && revision > held {
					t.Fatalf("seed %d, second %d: compaction to %d with usage %+v and a hold on %d until second %d",
						seed, second, revision, usage, held, heldUntil)
				}
				usage.Compaction = revision
				compactionCount++
			}
			if due := getRevisionBefore(keptSeconds * 12 / 10); !isStandbyStalled && second >= heldUntil &&
				max(1, usage.Compaction) < due {
				t.Fatalf("seed %d, second %d: usage is %+v, but revision %d is due", seed, second, usage, due)
			}
		}
		if sampleCount := len(policy.recent.samples) + len(policy.old.samples); compactionCount == 0 ||
			sampleCount > 2*(stepsPerWindow+2) {
			t.Fatalf("seed %d: %d compactions and %d samples", seed, compactionCount, sampleCount)
		}
	}
}

func TestZeroMaxHistoryCompactsOnlyUnderPressure(t *testing.T) {
	policy, start := Policy{MinHistory: time.Second}, time.Unix(1, 0)
	usage := Usage{Revision: 9, Limit: 9, SizeBytes: 74, MaxBytes: 100}
	policy.ChooseRevision(start, usage)
	if revision := policy.ChooseRevision(start.Add(1000*time.Hour), usage); revision != 0 {
		t.Fatalf("compaction to %d without pressure", revision)
	}
	usage.SizeBytes = 75
	if revision := policy.ChooseRevision(start.Add(1001*time.Hour), usage); revision != 9 {
		t.Fatalf("compaction to %d under pressure, expected 9", revision)
	}
}

func TestOnlyAStalledStandbyThatFillsTheDatabaseBlocks(t *testing.T) {
	for name, modify := range map[string]func(*Usage){
		"stalled":   func(*Usage) {},
		"advancing": func(usage *Usage) { usage.Limit++ },
		"current":   func(usage *Usage) { usage.Revision = usage.Limit },

		"staging":         func(usage *Usage) { usage.StagedChunkCount++ },
		"no pressure":     func(usage *Usage) { usage.SizeBytes = 74 },
		"little retained": func(usage *Usage) { usage.RetainedBytes = 19 },
	} {
		policy, start := Policy{MinHistory: time.Minute}, time.Unix(1, 0)
		usage := Usage{Revision: 9, Limit: 5, SizeBytes: 80, MaxBytes: 100, RetainedBytes: 30}
		isBlockedAtOnce := policy.IsBlockedByStandby(start, usage)
		modify(&usage)
		if isBlocked := policy.IsBlockedByStandby(start.Add(time.Minute), usage); isBlockedAtOnce ||
			isBlocked != (name == "stalled") {
			t.Errorf("%s: blocked at once: %t, and after MinHistory: %t", name, isBlockedAtOnce, isBlocked)
		}
	}
}

func TestTimeInWhichTheStandbyWasCurrentIsNoStall(t *testing.T) {
	policy := Policy{MinHistory: time.Second}
	for second, revision := range []kv.Revision{5, 9, 9} {
		usage := Usage{Revision: revision, Limit: 5, SizeBytes: 80, MaxBytes: 100, RetainedBytes: 30}
		if isBlocked := policy.IsBlockedByStandby(time.Unix(int64(second), 0), usage); isBlocked != (second == 2) {
			t.Errorf("blocked after %d s: %t", second, isBlocked)
		}
	}
}

func TestRepeatedSeedCopyIsNoProgress(t *testing.T) {
	policy := Policy{MinHistory: 3 * time.Second}
	for second, chunkCount := range []uint64{2, 0, 1, 2} {
		usage := Usage{
			Revision: 9, Limit: 5, SizeBytes: 80, MaxBytes: 100, RetainedBytes: 30, StagedChunkCount: chunkCount,
		}
		if isBlocked := policy.IsBlockedByStandby(time.Unix(int64(second), 0), usage); isBlocked != (second == 3) {
			t.Errorf("blocked after %d s: %t", second, isBlocked)
		}
	}
}

func TestAsyncEtcdLinkDelaysThePressureUntilItsStandbyIsGivenUp(t *testing.T) {
	for sizeBytes, expected := range map[int64]kv.Revision{85: 0, 86: 5} {
		policy, start := Policy{MinHistory: time.Second}, time.Unix(1, 0)
		usage := Usage{Revision: 5, Limit: 5, SizeBytes: sizeBytes, MaxBytes: 100, HasAsyncEtcdLink: true}
		policy.ChooseRevision(start, usage)
		if revision := policy.ChooseRevision(start.Add(time.Minute), usage); revision != expected {
			t.Errorf("a database of %d%% is compacted at revision %d, expected %d", sizeBytes, revision, expected)
		}
	}
}
