package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// Node is one member of a Raft group. Its methods are safe for concurrent use.
type Node struct {
	format  codec.Format
	members *memberTable
	// configured is Config.Peers.
	configured *Membership
	group      raftGroup
	tuning     tuning
	logger     *slog.Logger
	disk       *disk.Store
	machine    StateMachine
	// newRestartCommand is Config.NewRestartCommand.
	newRestartCommand func(Restart) []byte
	// acceptsCopies is Config.AcceptsCopies.
	acceptsCopies bool
	// onRecovered and onLeaving are those of Config.
	onRecovered, onLeaving func()
	// groupMismatch is why the disk does not fit configured, or nil. Only a changed membership can explain it.
	groupMismatch error
	// savedMembersEntry is memberRecord.Entry on disk.
	savedMembersEntry entryID
	saveMembersMutex  sync.Mutex
	// retentionLimit is logRetention.maxBytes.
	retentionLimit int64
	// corruption is why the stored state is unusable, or nil.
	corruption error
	// hasObsoleteLog, lacksLog and storedCommitIndex are those of storedState.
	hasObsoleteLog, lacksLog bool
	storedCommitIndex        uint64
	// savedIdentity is the identity on disk, or zero if that is unknown or its record lacks group.
	savedIdentity     identity
	savedDeclarations declarationTable
	savedDisks        diskTable
	// changeReply is the latest answer to ChangeMember.
	changeReply atomic.Pointer[changeMessage]
	// declarations passes an operator's declaration to the goroutine that polls, until pollsEnded is closed.
	declarations chan declaration
	pollsEnded   chan struct{}

	storage      *logStorage
	checkpoints  *checkpointStore
	reporter     *reporter
	incarnations *incarnationTable
	clocks       *clockTable
	transport    *transport
	proposals    *proposalQueue
	reads        *readQueue
	// lastTransfer is nil until a checkpoint has been fetched.
	lastTransfer atomic.Pointer[completedTransfer]
	outgoing     outgoingTransfers
	// inbox carries everything else that the loop must act on.
	inbox *mailbox[event]

	leadership  atomic.Pointer[leadership]
	commitIndex atomic.Uint64
	// acceptedCommitIndex follows commitIndex once storage no longer has the entries that the committed ones replace.
	acceptedCommitIndex atomic.Uint64
	recovery            *recoveryState
	wait                atomic.Pointer[JoinWait]
	isDiskStalled       atomic.Bool
	isDegraded          atomic.Bool
	// space is the argument of SetSpace, and quorumSpace the result of GetQuorumSpace.
	space, quorumSpace atomic.Pointer[SpaceReport]
	// delay and machineDelay are the arguments of SetDelay, and sharedSlowness is State.SharedSlowness.
	delay, machineDelay, sharedSlowness atomic.Int64
	// A node is lagging until it has applied lagIndex, which follows a short log, and quorumLagIndex, which is
	// progressVerdict.lagIndex.
	lagIndex, quorumLagIndex atomic.Uint64
	// logWriteStart is when the log write in progress began, or nil.
	logWriteStart atomic.Pointer[time.Time]
	// logWriteDuration is the time.Duration of the last log write.
	logWriteDuration atomic.Int64
	// observeLogSync may be nil.
	observeLogSync func(time.Duration)
	// lateCheckCount counts the calls of sendKeepalives since the loop's last tick.
	lateCheckCount atomic.Int64
	stopped        chan struct{}
}

// leadership is immutable; changed is closed when it has been replaced.
type leadership struct {
	leader  nodeID
	term    uint64
	changed chan struct{}
}

// Open reads the node's log from config.Disk. Nothing is served until Run.
func Open(config Config) (*Node, error) {
	if config.Listener == nil || config.Dial == nil || config.Disk == nil || config.Machine == nil {
		return nil, errors.New("consensus.Config needs a Listener, Dial, Disk and Machine")
	}
	members, err := newMembership(config.Node, config.Peers)
	if err != nil {
		return nil, err
	}
	n := &Node{
		format:     config.Disk.Format(),
		group:      raftGroup{Cluster: config.Cluster, MemberCount: uint32(len(members.Peers))},
		configured: members,
		tuning:     defaultTuning,
		logger:     config.Logger,
		disk:       config.Disk,
		machine:    config.Machine,
		inbox:      newMailbox[event](),
		stopped:    make(chan struct{}),

		newRestartCommand: config.NewRestartCommand,
		acceptsCopies:     config.AcceptsCopies,
		onRecovered:       config.OnRecovered,
		onLeaving:         config.OnLeaving,
		declarations:      make(chan declaration),
		pollsEnded:        make(chan struct{}),
		retentionLimit:    getRetentionLimit(config.MemoryBytes),
		recovery:          newRecoveryState(),
	}
	if config.tuning != nil {
		n.tuning = *config.tuning
	}
	if n.logger == nil {
		n.logger = slog.Default()
	}
	stored, err := loadStoredState(n.disk)
	if errors.Is(err, disk.ErrCorrupt) {
		n.corruption, stored = err, storedState{identity: identity{IsDamaged: true}}
	} else if err != nil {
		return nil, fmt.Errorf("load the state of node %s: %w", config.Node, err)
	}
	if err := n.loadMembers(stored); err != nil {
		return nil, fmt.Errorf("open node %s: %w", config.Node, err)
	}
	if stored.group == n.group {
		n.savedIdentity, n.savedDeclarations, n.savedDisks = stored.identity, stored.declarations, stored.disks
	}
	if stored.lacksInitialCommand {
		stored.identity.InitialCommand = string(config.InitialCommand)
	}
	if n.disk.IsCopy() && stored.identity.Instance != 0 {
		n.logger.Warn("the data directory is a copy, and may be old")
		stored.identity.IsCopy = true
		stored.identity.IsComplete = stored.identity.IsComplete && config.AcceptsCopies
	}
	n.hasObsoleteLog, n.lacksLog, n.storedCommitIndex = stored.hasObsoleteLog, stored.lacksLog, stored.commitIndex
	n.checkpoints = newCheckpointStore(n.disk, stored.checkpoint, n.saveMembers)
	n.storage = newLogStorage(n.checkpoints.getID)
	if err := n.storage.load(stored); err != nil {
		return nil, fmt.Errorf("load the log of node %s: %w", config.Node, err)
	}
	n.reporter = newReporter(bootID(generateID()), stored.identity, n.storage, n.members)
	n.reporter.addDeclarations(stored.declarations)
	n.reporter.addDisks(stored.disks)
	n.reporter.startTime = uint64(max(0, time.Now().UnixMicro()))
	n.clocks = newClockTable(n.tuning.readClock)
	n.incarnations = newIncarnationTable(n.getMembers(), time.Now())
	n.transport = newTransport(n, config)
	n.proposals = newProposalQueue(n.inbox.wake)
	n.reads = newReadQueue(n.inbox.wake)
	n.wait.Store(new(JoinWait))
	n.space.Store(new(SpaceReport))
	n.quorumSpace.Store(new(SpaceReport))
	n.leadership.Store(&leadership{changed: make(chan struct{})})
	return n, nil
}

// loadMembers sets n.members from the disk, or else from n.configured.
func (n *Node) loadMembers(stored storedState) (err error) {
	members := n.configured
	n.groupMismatch = stored.group.checkConfigured(n.group)
	if n.groupMismatch != nil && stored.group.Cluster != n.group.Cluster {
		return n.groupMismatch
	}
	if highestID := max(stored.identity.Owner, nodeID(stored.vote)); stored.group == (raftGroup{}) &&
		int(highestID) > members.getTableSize() {
		// A release before v0.2.0 recorded no group.
		n.groupMismatch = fmt.Errorf("%w: its cluster has at least %d members, but the configuration has %d",
			errOtherGroup, highestID, len(members.Peers))
	}
	n.savedMembersEntry = stored.members.Entry
	if len(stored.members.Peers) > 0 {
		if members, err = parseMembership(members.getPeer(members.self).Name, stored.members); err != nil {
			return fmt.Errorf("%w: %w", errOtherGroup, err)
		}
	} else if n.groupMismatch != nil && len(members.Peers) == 1 {
		return n.groupMismatch
	}
	n.members = newMemberTable(members, n.format, stored.checkpoint.id, func() {
		if n.incarnations.renumber(n.getMembers()) {
			n.clocks.clearSamples()
		}
		wakeup.SendSignal(n.inbox.wake)
	})
	return nil
}

// generateID returns a random non-zero number that leaves room for increments.
func generateID() uint64 { return rand.Uint64()>>2 + 1 }

// Run recovers the node and serves until ctx ends, when it returns nil, or
// until the disk or the state machine fails or a newer process has its name. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	defer close(n.stopped)
	group, groupContext := errgroup.WithContext(ctx)
	n.disk.WaitForSpace(groupContext, n.logger)
	group.Go(func() error { return n.transport.acceptConnections(groupContext, group) })
	group.Go(func() error { return n.serve(groupContext, group) })
	err := group.Wait()
	if errors.Is(err, errAbandonedHistory) {
		// The stored commit index may lag by one write, and the next process must refuse too.
		return errors.Join(err, n.saveHardState(nil))
	}
	if errors.Is(err, ErrRemoved) {
		// The disk no longer waits for space. Without the record, the next process learns it from its peers.
		if err := n.saveMembers(); err != nil {
			n.logger.Warn("the removal of this node was not stored", "error", err)
		}
	}
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		if n.commitIndex.Load() > max(n.storedCommitIndex, n.checkpoints.getID().Index) {
			// A failure, as on a full disk, leaves the same state as a crash.
			if err := n.saveHardState(nil); err != nil {
				n.logger.Warn("the commit index was not stored at the shutdown", "error", err)
			}
		}
		return nil
	}
	return err
}

// serve joins the cluster, starts the other goroutines in group and runs the loop.
func (n *Node) serve(ctx context.Context, group *errgroup.Group) error {
	decision, err := n.joinCluster(ctx)
	if err != nil {
		return err
	}
	applier := newApplier(n)
	appender := newAppender(n, applier)
	loop, err := newLoop(n, decision, appender, applier)
	if err != nil {
		return err
	}
	n.transport.startLinks(ctx, group, loop.replica.members)
	group.Go(func() error { return n.incarnations.waitUntilSuperseded(ctx) })
	group.Go(func() error { return appender.run(ctx) })
	group.Go(func() error { return applier.run(ctx) })
	group.Go(func() error { return n.runRecovery(ctx, loop.lowerBoundReached) })
	group.Go(func() error { return n.fetchSnapshots(ctx, loop.fetchRequests) })
	return loop.run(ctx)
}

// Propose queues command for the log, on any node. Commands from one node keep
// their order while the leader stays the same. Propose blocks only while the
// queue is full. A command may be lost, most likely when State.LeaderChanged
// closes, so callers retry. The caller must not modify command afterwards.
func (n *Node) Propose(ctx context.Context, command []byte) error {
	if len(command) > MaxCommandBytes {
		return fmt.Errorf("a command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes)
	}
	return n.proposals.push(ctx, n.stopped, command)
}

// ReadBarrier returns once this node has applied every entry that was committed
// before the call. It waits through elections.
func (n *Node) ReadBarrier(ctx context.Context) error {
	select {
	case <-n.reads.join():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-n.stopped:
		return ErrStopped
	}
}

// GetState returns the node's current state. It takes no lock.
func (n *Node) GetState() State {
	current := n.leadership.Load()
	state := State{
		IsLeader:        current.leader == n.getMembers().self,
		Recovering:      n.recovery.isActive(),
		Wait:            *n.wait.Load(),
		IsLagging:       n.isLagging(),
		IsDiskStalled:   n.isDiskStalled.Load(),
		IsDegraded:      n.isDegraded.Load(),
		SharedSlowness:  time.Duration(n.sharedSlowness.Load()),
		Term:            current.term,
		AppliedIndex:    n.reads.appliedIndex.Load(),
		CommitIndex:     n.commitIndex.Load(),
		CheckpointIndex: n.checkpoints.getID().Index,
		LeaderChanged:   current.changed,
	}
	if current.leader != 0 {
		state.Leader = n.getMembers().getPeer(current.leader).Name
	}
	return state
}

// ListConnectedPeers returns the sorted names of the peers that have sent something on an open connection within a
// second.
func (n *Node) ListConnectedPeers() []string {
	var names []string
	for _, peer := range n.getMembers().listOthers() {
		if n.transport.isConnected(peer) {
			names = append(names, n.getMembers().getPeer(peer).Name)
		}
	}
	slices.Sort(names)
	return names
}

// RequestCheckpoint asks for a checkpoint of at least the entries applied so
// far. It never blocks.
func (n *Node) RequestCheckpoint() { wakeup.SendSignal(n.checkpoints.requested) }
