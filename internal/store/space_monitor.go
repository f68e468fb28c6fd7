package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
	"github.com/zorvanne/cutover/internal/store/pressure"
	"github.com/zorvanne/cutover/kv"
)

const (
	spaceInterval = 100 * time.Millisecond
	// minCheckpointInterval separates the checkpoints that a lack of space requests.
	minCheckpointInterval = 500 * time.Millisecond
	// refusalWarningInterval separates the warnings about a lack of room.
	refusalWarningInterval = 10 * time.Second
)

// spaceState is what the goroutines that measure, free and use space share. See journal/unfreed-space.md.
type spaceState struct {
	saved      atomic.Pointer[savedState]
	budget     atomic.Pointer[putBudget]
	trimTarget atomic.Pointer[trimTarget]
	trimDue    chan struct{}
	rebaser    checkpoint.Rebaser
	readers    historyReaders
	// getFreeDiskBytes reads the file system, or in a test a smaller one.
	getFreeDiskBytes atomic.Pointer[func() int64]
	// needsCompaction, isDiskExhausted and keepsBase follow the last pressure.Verdict.
	needsCompaction, isDiskExhausted, keepsBase atomic.Bool
	isSaving, isTrimming                        atomic.Bool
}

// savedState describes the last checkpoint that was written or restored.
type savedState struct {
	keys *mvcc.Store
	// revision holds back trimming, so that the next checkpoint can be incremental.
	revision kv.Revision
	putBytes int64
	size     checkpoint.Size
}

func (s *spaceState) initialize(store *disk.Store) {
	s.getFreeDiskBytes.Store(new(store.GetFreeBytes))
	s.trimDue = make(chan struct{}, 1)
	s.saved.Store(&savedState{})
	s.budget.Store(&putBudget{})
}

// recordCheckpoint notes that root holds the state of v.
func (n *Node) recordCheckpoint(v *state.View, root disk.Root) {
	size, _ := checkpoint.ReadSize(n.config.Disk, root) // The manifest has just been encoded or decoded.
	n.space.saved.Store(&savedState{keys: v.Keys, revision: v.Position.Revision, putBytes: v.PutBytes, size: size})
}

// runSpaceMonitor measures what the node holds, and acts on the verdict. It waits for no write to the disk.
func (n *Node) runSpaceMonitor(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { n.runTrimming(ctx) })
	workers.Go(func() {
		wakeup.RunEvery(ctx, spaceInterval, func() {
			if n.space.rebaser.IsDiskShort.Load() {
				n.config.Disk.Reclaim()
			}
		})
	})
	monitor := spaceMonitor{node: n, trimDelay: newTrimDelay()}
	defer monitor.setUnpaced(false)
	wakeup.RunEvery(ctx, spaceInterval, func() { monitor.checkSpace(time.Now()) })
}

type spaceMonitor struct {
	node      *Node
	trimDelay *trimDelay
	// resumePacing is nil while the disk is paced.
	resumePacing                    func()
	checkpointRequestedAt, warnedAt time.Time
}

func (m *spaceMonitor) checkSpace(now time.Time) {
	n, s := m.node, &m.node.space
	// A checkpoint that is loaded first is not ahead of the view.
	saved, v := s.saved.Load(), n.GetView()
	usage := n.measureUsage(v, saved)
	verdict := pressure.Assess(usage)

	s.isDiskExhausted.Store(verdict.IsDiskExhausted)
	s.keepsBase.Store(verdict.KeepsBase)
	s.rebaser.IsUrgent.Store(verdict.Level >= pressure.Elevated)
	s.rebaser.IsDiskShort.Store(verdict.IsDiskShort)
	m.setUnpaced(verdict.IsUnpaced)
	if verdict.NeedsCheckpoint && !verdict.SkipsHistory && !s.isSaving.Load() &&
		now.Sub(m.checkpointRequestedAt) >= minCheckpointInterval {
		m.checkpointRequestedAt = now
		n.raft.RequestCheckpoint()
	}
	trimLimit, isTrimDue := m.trimDelay.advance(now, v)
	if verdict.Level >= pressure.Elevated {
		trimLimit, isTrimDue = v.GetTrimLimit(), true
	}
	if verdict.EndsReaders {
		if count := s.readers.cancelBelow(trimLimit); count > 0 {
			n.config.Logger.Warn("ended backups or verifications that held compacted history", "count", count,
				"held_bytes", usage.HeldBytes, "database_bytes", usage.DatabaseBytes, "free_disk_bytes",
				usage.FreeDiskBytes)
		}
	}
	if isTrimDue {
		if !verdict.SkipsHistory {
			trimLimit = min(trimLimit, saved.revision)
		}
		s.trimTarget.Store(&trimTarget{keys: v.Keys, revision: trimLimit, needsCheckpoint: verdict.SkipsHistory})
		wakeup.SendSignal(s.trimDue)
	}

	isFreeing := s.isSaving.Load() || s.isTrimming.Load() || s.rebaser.IsRunning.Load() || verdict.NeedsCheckpoint &&
		!n.config.Disk.IsFull()
	n.raft.SetSpace(consensus.SpaceReport{
		IsMeasured: true, RoomBytes: verdict.RoomBytes, IsFull: verdict.Level == pressure.Critical && isFreeing,
	})
	roomBytes := n.raft.GetQuorumSpace().GetRoomBytes()
	s.budget.Store(newPutBudget(v, roomBytes, usage.NeedsRevision(roomBytes)))
	s.needsCompaction.Store(verdict.NeedsCompaction(roomBytes))
	if roomBytes <= 0 && v.IsPrimary() && now.Sub(m.warnedAt) >= refusalWarningInterval {
		m.warnedAt = now
		n.config.Logger.Warn("refusing puts and lease grants until a quorum has freed memory or disk", "own_room_bytes",
			verdict.RoomBytes, "held_bytes", usage.HeldBytes, "database_bytes", usage.DatabaseBytes, "free_disk_bytes",
			usage.FreeDiskBytes)
	}
}

func (n *Node) measureUsage(v *state.View, saved *savedState) pressure.Usage {
	// This precedes the sizes, which a trim lowers only at its end.
	isFullyTrimmed := v.Position.Revision <= v.GetCompaction() &&
		v.Keys.GetHistoryLowerBound() >= v.GetCompaction()-1 && !n.space.isTrimming.Load()
	stats, space := v.Keys.GetStats(), &n.config.Space
	usage := pressure.Usage{
		LimitBytes: space.getOwnLimit(), DatabaseBytes: v.DatabaseBytes, LiveBytes: stats.LiveBytes,
		HeldBytes: stats.LiveBytes + stats.HistoryBytes, RetainedBytes: v.RetainedBytes, UnsavedBytes: v.PutBytes,
		DiskBytes: space.DiskBytes, SavedKeyBytes: saved.size.KeyBytes, SavedTableBytes: saved.size.TableBytes,
		NextBaseBytes: n.space.rebaser.WrittenBytes.Load(), RebaseGrowthBytes: n.space.rebaser.GrownBytes.Load(),
		HasNextBase: checkpoint.HasNextBase(n.config.Disk), IsTrimBlocked: v.GetTrimLimit() > saved.revision,
		IsSendingCheckpoints: n.raft.IsSendingCheckpoints(),
		IsFullyTrimmed:       isFullyTrimmed,
	}
	if saved.keys == v.Keys {
		usage.UnsavedBytes -= saved.putBytes
	}
	if space.DiskBytes > 0 {
		usage.FreeDiskBytes = (*n.space.getFreeDiskBytes.Load())()
	}
	return usage
}

func (m *spaceMonitor) setUnpaced(isUnpaced bool) {
	if isUnpaced && m.resumePacing == nil {
		m.resumePacing = m.node.config.Disk.SuspendPacing()
	} else if !isUnpaced && m.resumePacing != nil {
		m.resumePacing()
		m.resumePacing = nil
	}
}
