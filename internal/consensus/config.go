// Package consensus runs one node of a Raft group. It
// replicates opaque commands, orders reads, checkpoints the state machine, changes the membership, and
// recovers a node whose disk is empty, old or corrupt.
//
// One goroutine, the loop, owns the Raft state and never waits for a disk, a
// socket or the state machine. The appender, the applier and the peer
// connections do, and exchange work with the loop through mailboxes.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network"
)

// MaxCommandBytes is the size of the largest command that Propose accepts.
const MaxCommandBytes = 128 << 20

var (
	// ErrCheckpointRequired is returned by StateMachine.Apply when the entry
	// depends on data that this node lacks. The node then restores a peer's
	// checkpoint at or past that entry.
	ErrCheckpointRequired = errors.New("the entry can only be applied by restoring a peer's checkpoint")
	// ErrStopped is returned by calls on a node whose Run has returned.
	ErrStopped = errors.New("the consensus node has stopped")
)

// Config describes one node.
type Config struct {
	Cluster string
	Node    string
	// Peers lists every member, this node included, in any order. Once the membership has changed, the log says who
	// the members are. Peers then overrides their addresses, and a restart of a quorum also waits for any unknown name
	// in it.
	Peers []Peer
	// Listener accepts the peers' connections. Run closes it.
	Listener net.Listener
	Dial     network.DialFunc
	// Disk comes from OpenDisk. The caller closes it after Run has returned.
	Disk    *disk.Store
	Machine StateMachine
	// InitialCommand is applied before the log of a cluster that release v0.1.0 created, which did not log its initial
	// state. It counts only for a directory of that release. A node with any other learns the command from its peers.
	InitialCommand []byte
	// NewRestartCommand returns the command that records a restart after which no running members could verify the log,
	// so that the disks may be old. A leader that hears from such a node appends it before any further command,
	// and passes no read barrier until it is committed. One restart may yield several.
	// The function runs on the loop and must not block. If it is nil, restarts are not recorded.
	NewRestartCommand func(Restart) []byte
	// AcceptsCopies lets a quorum restart from copied directories, which Restart.IsFromCopies then reports.
	// Otherwise a copy counts as an empty disk, so a quorum of copies waits with JoinWait.NeedsRestore.
	AcceptsCopies bool
	// OnRecovered, if not nil, is called after State.Recovering has become false.
	OnRecovered func()
	// OnLeaving, if not nil, is called on the loop when this node has RoleLeaving. Its removal waits until it stops.
	OnLeaving func()
	// MemoryBytes is the memory that the process may use, or 0 if that is unknown. It bounds the log that is retained
	// for other members.
	MemoryBytes int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// tuning replaces defaultTuning in tests and benchmarks.
	tuning *tuning
}

// Restart describes the restart of a quorum to Config.NewRestartCommand.
type Restart struct {
	// The entries after VerifiedIndex may never have been committed before the restart, so a history that the disks
	// have lost may have others there. This node has applied them while Recovering, unless it lacks a required
	// checkpoint.
	VerifiedIndex uint64
	// IsFromCopies means that the quorum could start only because of Config.AcceptsCopies.
	IsFromCopies bool
	// Time is Node.GetMedianTime.
	Time time.Time
}

// StateMachine is the replicated state. Its methods are never called concurrently.
type StateMachine interface {
	// Apply executes the commands of the committed entry at index. Entries
	// without commands are skipped. The commands alias the log and must not be
	// modified. An error other than ErrCheckpointRequired stops the node.
	Apply(index uint64, commands [][]byte) error
	// Checkpoint captures the state after the last Apply. The result is called
	// exactly once, on another goroutine, one at a time, and is cancelled and
	// awaited before any Restore. previous is the root that it last returned or
	// that Restore received, or zero. The returned root holds one reference to
	// each of its chunks, which the node releases. Root.Data must refer to
	// chunks by position only, because a peer stores them under other ids.
	Checkpoint() func(ctx context.Context, previous disk.Root) (disk.Root, error)
	// Restore replaces the state with a checkpoint, whose chunks it reads
	// through Config.Disk. If it fails it must leave the state unchanged: after
	// an error that matches disk.ErrCorrupt, a starting node rejoins as empty.
	Restore(root disk.Root) error
}

// State is a node's view of its cluster.
type State struct {
	// Leader is the leader's name, or empty if none is known.
	Leader   string
	IsLeader bool
	// Recovering is true from the start until the node has applied everything
	// that was committed before it started. It must not answer clients until then.
	// That includes a restart command, if the node is unverified. A running node is Recovering again from before it
	// applies an entry that an unverified one may have helped to commit, until a later read barrier has passed.
	Recovering bool
	Wait       JoinWait
	// IsLagging is true from when the log lacks an entry that was committed a second ago, as after a
	// partition, until the node has applied all such entries. It is also true while the node has not applied
	// an entry that a quorum had applied a second ago. Its reads and writes wait meanwhile.
	IsLagging bool
	// IsDiskStalled means that a log write is stalled while a quorum has fast disks. The node will soon stop applying.
	IsDiskStalled bool
	// IsDegraded means that data between this node and a quorum, or its leader, is late, and that a quorum of other
	// nodes has no such fault.
	IsDegraded bool
	// SharedSlowness is the second highest of the connected members' SetDelay, as the leader last reported it.
	SharedSlowness  time.Duration
	Term            uint64
	AppliedIndex    uint64
	CommitIndex     uint64
	CheckpointIndex uint64
	// LeaderChanged is closed when Leader or Term changes.
	LeaderChanged <-chan struct{}
}

// tuning holds the sizes and intervals that tests and benchmarks vary.
type tuning struct {
	// checkpointBytes of applied log trigger a checkpoint.
	checkpointBytes int
	// checkpointInterval triggers a checkpoint if any command was applied.
	checkpointInterval time.Duration
	// tailBytes of applied log stay in memory for lagging followers.
	tailBytes int64
	// compactionTicks is the number of ticks between trims of that tail.
	compactionTicks uint64
	// beforeAppend, if set, is called before each write to the log.
	beforeAppend func()
	getFreeBytes func(*disk.Store) int64
	// readClock returns the wall clock that the node reports to its peers.
	readClock func() time.Time
}

var defaultTuning = tuning{
	checkpointBytes:    64 << 20,
	checkpointInterval: 30 * time.Second,
	tailBytes:          96 << 20,
	compactionTicks:    200,
	readClock:          time.Now,
	getFreeBytes:       (*disk.Store).GetFreeBytes,
}
