package store

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/compaction"
	"github.com/zorvanne/cutover/kv"
)

const (
	// A node's memory is at least this many times its database; see journal/database-limit.md.
	memoryPerDatabaseByte = 4
	// Its memory and its disk are each at least this many times its retained changes.
	spacePerRetainedByte = 8
	// Its disk holds a checkpoint that is up to a third garbage, the rewrite of that, and the log.
	diskPerDatabaseByte = 4

	compactionInterval = time.Second
	compactionTimeout  = 5 * time.Second
)

// Space describes how much a node may store, and for how long.
type Space struct {
	// MemoryBytes is the memory that the process may use, or 0 if that is unknown.
	MemoryBytes int64
	// DiskBytes is the size of the data directory's file system, or 0 if that is unknown.
	DiskBytes int64
	// MaxDatabaseBytes is the size at which puts and grants are refused. If it is 0,
	// that size follows from MemoryBytes, DiskBytes and the other cluster's limit.
	MaxDatabaseBytes int64
	// MinHistory and MaxHistory are those of compaction.Policy. A MinHistory of 0 means the default.
	MinHistory, MaxHistory time.Duration
}

// getOwnLimit returns the size of the largest database that this node can hold.
func (s *Space) getOwnLimit() int64 {
	const maxBytes = state.DefaultMaxDatabaseBytes
	return cmp.Or(s.MaxDatabaseBytes, min(cmp.Or(s.MemoryBytes/memoryPerDatabaseByte, maxBytes),
		cmp.Or(s.DiskBytes/diskPerDatabaseByte, maxBytes), maxBytes))
}

// getDatabaseLimit returns the limit for the writes that this node proposes. The other cluster must hold them too.
func (s *Space) getDatabaseLimit(v *state.View) int64 {
	link, peer := &v.Control.Link, &v.Peer.Confirmation
	if s.MaxDatabaseBytes == 0 && link.IsRetaining() && peer.SeedID == link.SeedID && peer.MaxDatabaseBytes > 0 {
		return min(s.getOwnLimit(), peer.MaxDatabaseBytes)
	}
	return s.getOwnLimit()
}

// getRetentionLimit returns state.Command.MaxRetainedBytes.
func (s *Space) getRetentionLimit() int64 {
	return min(cmp.Or(s.MemoryBytes, s.DiskBytes), cmp.Or(s.DiskBytes, s.MemoryBytes)) / spacePerRetainedByte
}

func (n *Node) newWriteCommand(v *state.View, request *kv.Request) state.Command {
	space := &n.config.Space
	command := state.Command{
		Request: request, MaxDatabaseBytes: n.space.budget.Load().lowerLimit(v, space.getDatabaseLimit(v)),
		MaxRetainedBytes: space.getRetentionLimit(),
	}
	if blocking := n.compactor.blockingAcknowledgement.Load(); blocking != nil && *blocking == v.Local.Acknowledged {
		command.MaxRetainedBytes = 1 // This breaks an async link.
	}
	return command
}

func (n *Node) fillSpaceStatus(v *state.View, status *replication.Status) {
	s := &n.config.Space
	status.DatabaseBytes, status.MaxDatabaseBytes = v.DatabaseBytes, s.getDatabaseLimit(v)
	if v.IsPrimary() && n.space.budget.Load().isExhausted(v) {
		status.MaxDatabaseBytes = min(status.MaxDatabaseBytes, max(1, v.DatabaseBytes))
	}
	status.FreeDiskBytes = n.config.Disk.GetFreeBytes()
	status.IsDiskFull = n.config.Disk.IsFull() || n.space.isDiskExhausted.Load()
	if !v.Control.ClaimsAuthority(v.Name) {
		// A standby proposes no writes, and a seed must fit its own limit, whatever that of an earlier primary was.
		status.MaxDatabaseBytes = s.getOwnLimit()
	}
	status.MaxRetainedBytes = min(v.Control.Link.RetentionBytes,
		cmp.Or(s.getRetentionLimit(), v.Control.Link.RetentionBytes))
}

// compactor guards the node's compaction.Policy.
type compactor struct {
	mutex  sync.Mutex
	policy compaction.Policy
	// blockingAcknowledgement is the standby's position while Policy.IsBlockedByStandby holds, or else nil.
	blockingAcknowledgement atomic.Pointer[replication.Position]
}

// recordHolds notes the verifications that applied commands announce.
func (c *compactor) recordHolds(commands []state.Command) {
	for index := range commands {
		if revision := commands[index].HoldHistory; revision != 0 {
			c.mutex.Lock()
			c.policy.Hold(time.Now(), revision)
			c.mutex.Unlock()
		}
	}
}

// runCompaction follows the revision on every node, and compacts while this one leads the primary.
func (n *Node) runCompaction(ctx context.Context) {
	space, c := &n.config.Space, &n.compactor
	c.mutex.Lock()
	c.policy.MinHistory, c.policy.MaxHistory = cmp.Or(space.MinHistory, compaction.DefaultMinHistory), space.MaxHistory
	c.mutex.Unlock()
	wakeup.RunEvery(ctx, compactionInterval, func() {
		v := n.current.Load()
		usage := compaction.Usage{
			Revision: v.GetVisible().Revision, Compaction: v.GetCompaction(), Limit: v.GetCompactionLimit(),
			SizeBytes: v.DatabaseBytes, MaxBytes: space.getDatabaseLimit(v.View), RetainedBytes: v.RetainedBytes,
			HasAsyncEtcdLink: v.hasAsyncEtcdLink(),
		}
		if n.space.needsCompaction.Load() {
			// The history of the compaction revision itself, and all after it, is freed only by another compaction.
			usage.MaxBytes = min(usage.MaxBytes, usage.SizeBytes)
		}
		if link, peer := &v.Control.Link, &v.Peer.Confirmation; link.State == replication.LinkSeeding &&
			peer.SeedID == link.SeedID {
			usage.StagedChunkCount = peer.StagedChunkCount
		}
		c.mutex.Lock()
		revision, isBlocked := c.policy.ChooseRevision(time.Now(), usage),
			c.policy.IsBlockedByStandby(time.Now(), usage)
		c.mutex.Unlock()
		var blocking *replication.Position
		if isBlocked {
			blocking = new(v.Local.Acknowledged)
		}
		c.blockingAcknowledgement.Store(blocking)
		if revision == 0 || !v.IsPrimary() || !n.raft.GetState().IsLeader {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
		defer cancel()
		if result, err := n.commit(ctx, state.Command{Compact: revision}, v.role.Done()); err == nil &&
			result.Error == nil {
			n.config.Logger.Info("compacted the history", "revision", revision,
				"database_bytes", n.current.Load().DatabaseBytes, "max_database_bytes", space.getDatabaseLimit(v.View))
		}
	})
}

// holdHistory keeps the primary from compacting past revision by itself, until release is called and for a while after.
func (n *Node) holdHistory(ctx context.Context, revision kv.Revision) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	var holder sync.WaitGroup
	holder.Go(func() {
		for n.current.Load().IsPrimary() {
			// A lost proposal is replaced by the next one, and the minimum history covers the time between them.
			_ = n.raft.Propose(ctx, state.EncodeCommand(n.format, state.Command{HoldHistory: revision}))
			if !wakeup.Sleep(ctx, compaction.HoldDuration/6) {
				return
			}
		}
	})
	return func() {
		cancel()
		holder.Wait()
	}
}
