package pressure

import (
	"fmt"
	"testing"
)

const mebibyte = 1 << 20

// The planned load has 1.1 GiB of keys, and compacts 2.4 GiB of history at once.
func TestPlannedLoadMeetsNoPressure(t *testing.T) {
	for name, usage := range map[string]Usage{
		"before a compaction": {DatabaseBytes: 3500 * mebibyte, HeldBytes: 3500 * mebibyte},
		"before the trim":     {DatabaseBytes: 2400 * mebibyte, HeldBytes: 3600 * mebibyte},
		"during a rewrite": {
			DatabaseBytes: 2700 * mebibyte, HeldBytes: 2700 * mebibyte, NextBaseBytes: 900 * mebibyte,
			RebaseGrowthBytes: 400 * mebibyte,
		},
		"during a stalled seed": {
			DatabaseBytes: 2400 * mebibyte, HeldBytes: 5500 * mebibyte, RetainedBytes: 2000 * mebibyte,
		},
	} {
		usage.LimitBytes, usage.LiveBytes, usage.UnsavedBytes = 4096*mebibyte, 1100*mebibyte, 100*mebibyte
		usage.DiskBytes, usage.FreeDiskBytes = 250<<30, 5<<30
		usage.SavedKeyBytes, usage.SavedTableBytes, usage.IsTrimBlocked = usage.HeldBytes, 50*mebibyte, true
		if verdict := Assess(usage); verdict != (Verdict{RoomBytes: verdict.RoomBytes}) ||
			verdict.RoomBytes < 1<<30 {
			t.Errorf("%s: the verdict is %+v, expected no action and 1 GiB of room", name, verdict)
		}
	}
}

// A backup that holds the history must end before it costs a write.
func TestReadersEndBeforePutsAreRefused(t *testing.T) {
	for name, diskBytes := range map[string]int64{"memory": 0, "disk": 640 * mebibyte} {
		var previous Verdict
		for heldBytes := int64(50 * mebibyte); previous.Level < Critical; heldBytes += mebibyte {
			verdict := Assess(Usage{
				LimitBytes: 1 << 30, DatabaseBytes: 50 * mebibyte, LiveBytes: 50 * mebibyte, HeldBytes: heldBytes,
				DiskBytes: diskBytes, FreeDiskBytes: diskBytes - heldBytes, SavedKeyBytes: heldBytes,
			})
			if verdict.Level < previous.Level || verdict.Level > previous.Level+1 ||
				verdict.RoomBytes < 16*mebibyte && !verdict.EndsReaders ||
				verdict.Level == Critical && previous.RoomBytes >= 0 || heldBytes > 2<<30 {
				t.Fatalf("%s: at %d bytes %+v follows %+v", name, heldBytes, verdict, previous)
			}
			previous = verdict
		}
	}
}

func TestDiskThatOtherFilesHaveFilledEndsNoBackupAndKeepsTheLog(t *testing.T) {
	verdict := Assess(Usage{
		LimitBytes: 32 << 30, DatabaseBytes: 10 << 30, LiveBytes: 10 << 30, HeldBytes: 10 << 30, DiskBytes: 200 << 30,
		FreeDiskBytes: 8 << 30, SavedKeyBytes: 10 << 30,
	})
	if verdict.RoomBytes > 0 || !verdict.IsDiskExhausted || verdict.EndsReaders || verdict.Level == Critical {
		t.Fatalf("the verdict is %+v, expected only that puts are refused", verdict)
	}
}

func TestBacklogSuspendsPacingWithoutALackOfSpace(t *testing.T) {
	for name, usage := range map[string]Usage{
		"checkpoint": {UnsavedBytes: 600 * mebibyte},
		"rewrite":    {NextBaseBytes: 100 * mebibyte, RebaseGrowthBytes: 200 * mebibyte},
	} {
		usage.LimitBytes = 32 << 30
		if verdict := Assess(usage); !verdict.IsUnpaced || verdict.Level != Normal {
			t.Errorf("%s: the verdict is %+v, expected no pacing at the normal level", name, verdict)
		}
	}
}

func TestBaseIsKeptForATransferOnlyWhileItFits(t *testing.T) {
	for _, test := range []struct {
		savedBytes, freeBytes int64
		expected              bool
	}{{1 << 30, 100 << 30, true}, {2 << 30, 100 << 30, false}, {1 << 30, 1 << 29, false}} {
		usage := Usage{
			LimitBytes: 1 << 30, DiskBytes: 200 << 30, FreeDiskBytes: test.freeBytes, SavedKeyBytes: test.savedBytes,
			IsSendingCheckpoints: true,
		}
		if actual := Assess(usage).KeepsBase; actual != test.expected {
			t.Errorf("KeepsBase = %t for %+v, expected %t", actual, usage, test.expected)
		}
	}
}

// modelNode overwrites keys, compacts at each step, and frees space only as its verdicts allow.
type modelNode struct {
	Usage
	// A checkpoint of savingBytes and a rewrite that will free obsoleteBytes share the disk's bandwidth.
	savingBytes, savedPartBytes, obsoleteBytes int64
}

func (n *modelNode) getDiskUsage() int64 {
	return n.SavedKeyBytes + n.UnsavedBytes + n.savedPartBytes + n.NextBaseBytes
}

func (n *modelNode) freeSpace(verdict Verdict, bandwidthBytes int64) {
	if n.savingBytes == 0 && (verdict.NeedsCheckpoint || n.UnsavedBytes >= 64*mebibyte) {
		n.savingBytes = n.UnsavedBytes
	}
	if n.savingBytes > 0 {
		if n.savedPartBytes += bandwidthBytes / 2; n.savedPartBytes >= n.savingBytes {
			n.SavedKeyBytes, n.UnsavedBytes = n.SavedKeyBytes+n.savingBytes, n.UnsavedBytes-n.savingBytes
			n.savingBytes, n.savedPartBytes = 0, 0
		}
	}
	if n.obsoleteBytes == 0 && verdict.Level >= Elevated {
		n.HeldBytes, n.obsoleteBytes = n.LiveBytes+n.UnsavedBytes, n.SavedKeyBytes-n.LiveBytes
	}
	if n.obsoleteBytes > 0 {
		if n.NextBaseBytes += bandwidthBytes / 2; n.NextBaseBytes >= n.LiveBytes {
			n.SavedKeyBytes, n.obsoleteBytes, n.NextBaseBytes = n.SavedKeyBytes-n.obsoleteBytes, 0, 0
		}
	}
}

func TestUnlimitedOverwritesStayWithinMemoryAndDiskAndContinue(t *testing.T) {
	const limitBytes, stepCount = 1024 * mebibyte, 20_000
	for _, diskBytes := range []int64{limitBytes * 9 / 4, 4 * limitBytes, 100 * limitBytes} {
		for _, liveBytes := range []int64{mebibyte, limitBytes / 2, limitBytes * 9 / 10} {
			for _, bandwidthBytes := range []int64{mebibyte, 50 * mebibyte} {
				name := fmt.Sprintf("disk %d, keys %d, bandwidth %d", diskBytes, liveBytes, bandwidthBytes)
				n := modelNode{Usage: Usage{
					LimitBytes: limitBytes, DatabaseBytes: liveBytes, LiveBytes: liveBytes, HeldBytes: liveBytes,
					DiskBytes: diskBytes, SavedKeyBytes: liveBytes,
				}}
				// The writes use the room of two steps before.
				var rooms [2]int64
				var lateBytes int64
				for step := range stepCount {
					n.FreeDiskBytes, n.IsTrimBlocked = diskBytes-n.getDiskUsage(), n.UnsavedBytes > 0
					if n.FreeDiskBytes < 0 {
						t.Errorf("at step %d with %s the disk overflows by %d bytes", step, name, -n.FreeDiskBytes)
						break
					}
					if memoryBytes := n.HeldBytes + n.UnsavedBytes; memoryBytes > 2*limitBytes {
						t.Errorf("at step %d with %s the memory overflows with %d bytes", step, name, memoryBytes)
						break
					}
					verdict := Assess(n.Usage)
					putBytes := min(max(0, rooms[step%2]/2), 100*mebibyte)
					rooms[step%2], n.HeldBytes, n.UnsavedBytes = verdict.RoomBytes, n.HeldBytes+putBytes,
						n.UnsavedBytes+putBytes
					if step >= stepCount/2 {
						lateBytes += putBytes
					}
					n.freeSpace(verdict, bandwidthBytes)
				}
				if lateBytes < bandwidthBytes*stepCount/100 {
					t.Errorf("at the end with %s the puts starve: the second half accepted %d bytes", name, lateBytes)
				}
			}
		}
	}
}

func TestHistoryThatFitsInNoCheckpointIsSkipped(t *testing.T) {
	usage := Usage{
		LimitBytes: 256 * mebibyte, DatabaseBytes: 10 * mebibyte, LiveBytes: 10 * mebibyte, HeldBytes: 200 * mebibyte,
		UnsavedBytes: 190 * mebibyte, DiskBytes: 1 << 30, FreeDiskBytes: 150 * mebibyte, IsTrimBlocked: true,
	}
	if !Assess(usage).SkipsHistory {
		t.Error("the next checkpoint must hold 190 MiB of compacted history, with 150 MiB free")
	}
	if usage.RetainedBytes = usage.UnsavedBytes; Assess(usage).SkipsHistory {
		t.Error("a whole image is written although it must hold the same history for the standby")
	}
}

// The keys that the compaction revision has deleted stay in memory until the next compaction.
func TestOnlyAQuorumThatIsShortOfSpaceCompactsEarly(t *testing.T) {
	const limitBytes = 1 << 30
	verdict := Assess(Usage{LimitBytes: limitBytes, DatabaseBytes: limitBytes / 3, HeldBytes: limitBytes * 4 / 3})
	if verdict.RoomBytes <= 0 || !verdict.NeedsCompaction(verdict.RoomBytes) || verdict.NeedsCompaction(limitBytes/2) {
		t.Errorf("the verdict is %+v, expected a compaction before any refusal, unless the peers have room", verdict)
	}
}

func TestPutWithoutRoomIsAdmittedOnlyToFreeWhatIsMissing(t *testing.T) {
	usage := Usage{DatabaseBytes: mebibyte, HeldBytes: 100 * mebibyte}
	isAdmittedBeforeTheTrim := usage.NeedsRevision(-mebibyte)
	usage.IsFullyTrimmed = true
	if isAdmittedBeforeTheTrim || !usage.NeedsRevision(-mebibyte) || usage.NeedsRevision(-100*mebibyte) {
		t.Error("expected a put only after the trim, and only if a compaction would then free enough")
	}
}
