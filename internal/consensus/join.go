package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 100 * time.Millisecond
	// proofTimeout is how long a node that could join waits for a peer that may prove more entries committed.
	proofTimeout = time.Second
	// waitLogInterval separates the log lines of a node that cannot join.
	waitLogInterval = 5 * time.Second
)

// joinCluster waits until the peers' reports allow this node to take part,
// restores its checkpoint, and makes the decision durable.
func (n *Node) joinCluster(ctx context.Context) (joinDecision, error) {
	decision, err := n.waitForDecision(ctx)
	if err != nil {
		return joinDecision{}, err
	}
	if current := n.checkpoints.current.Load(); current.id.Index > 0 {
		if err := n.machine.Restore(current.root); errors.Is(err, disk.ErrCorrupt) {
			n.corruption = err
		} else if err != nil {
			return joinDecision{}, fmt.Errorf("restore the checkpoint at index %d: %w", current.id.Index, err)
		}
	}
	if n.corruption != nil {
		if decision, err = n.discardCorruptState(ctx, decision.identity.Instance); err != nil {
			return joinDecision{}, err
		}
	}
	if command := decision.identity.InitialCommand; command != "" && n.checkpoints.getID().Index == 0 {
		if err := n.machine.Apply(0, [][]byte{[]byte(command)}); err != nil {
			return joinDecision{}, fmt.Errorf("apply the initial command: %w", err)
		}
	}
	if decision.identity.Instance == 0 {
		decision.identity.Instance = instanceID(generateID())
		n.logger.Info("creating the cluster", "instance", decision.identity.Instance)
	}
	n.reporter.canVouch.Store(decision.isCreation)
	if decision.isUnproven {
		n.recovery.beginRestart()
		n.reporter.committedIndex.Store(decision.committed.Index)
	}
	if err := n.prepareDisk(decision.identity); err != nil {
		return joinDecision{}, err
	}
	if decision.term > 0 {
		// A vote for itself keeps the node from voting again in this term.
		state := &raftpb.HardState{Term: new(decision.term), Vote: new(uint64(n.members.self))}
		if err := n.saveHardState(state); err != nil {
			return joinDecision{}, fmt.Errorf("save term %d: %w", decision.term, err)
		}
		n.storage.setVote(state.GetTerm(), state.GetVote())
	}
	return decision, nil
}

// saveHardState makes getStateToWrite(changed) durable. The appender must not be running.
func (n *Node) saveHardState(changed *raftpb.HardState) error {
	return n.disk.AppendLog(n.getStateToWrite(changed), nil, true)
}

// prepareDisk saves joined, and leaves a log that can be extended.
func (n *Node) prepareDisk(joined identity) error {
	if n.lacksLog {
		// The log exists before the identity does, so a complete disk without one is corrupt.
		if err := n.disk.ResetLog(); err != nil {
			return err
		}
	}
	if joined.Owner != 0 && joined.Owner != n.members.self {
		// Until now Owner has shown that the entries are a copy.
		_, joined.CopiedEnd = n.storage.getPosition()
		joined.Owner = n.members.self
	}
	// This precedes any new segment, which hides a damaged end of the log.
	if err := n.updateIdentity(joined); err != nil {
		return err
	}
	// From here on only identity.IsCopy shows that the directory is a copy.
	if err := n.disk.RecordIdentities(); err != nil || !n.hasObsoleteLog {
		return err
	}
	return n.disk.ResetLog()
}

// discardCorruptState drops the log and the checkpoint, but only after a poll
// has shown that the cluster does not depend on them.
func (n *Node) discardCorruptState(ctx context.Context, instance instanceID) (joinDecision, error) {
	damaged := identity{Instance: instance, IsDamaged: true}
	n.reporter.setIdentity(damaged)
	decision, err := n.waitForDecision(ctx)
	if err != nil {
		return joinDecision{}, err
	}
	n.logger.Error("the stored state is corrupt; the node will catch up from its peers", "error", n.corruption)
	if err := n.updateIdentity(damaged); err != nil {
		return joinDecision{}, err
	}
	if err := n.disk.ResetLog(); err != nil {
		return joinDecision{}, err
	}
	n.storage.dropAll()
	n.storedCommitIndex = 0
	return decision, n.checkpoints.drop()
}

// updateIdentity saves value before any peer can learn of it.
func (n *Node) updateIdentity(value identity) error {
	if value == n.savedIdentity {
		return nil
	}
	if err := saveIdentity(n.disk, value, n.group); err != nil {
		return err
	}
	n.savedIdentity = value
	n.reporter.setIdentity(value)
	return nil
}

func (n *Node) waitForDecision(ctx context.Context) (joinDecision, error) {
	defer n.wait.Store(new(JoinWait))
	logTime := time.Now()
	var proofDeadline time.Time
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		decision, err := n.pollPeers(ctx)
		if isRaised, supersededError := n.incarnations.raiseIfSuperseded(time.Now()); supersededError != nil {
			return joinDecision{}, supersededError
		} else if isRaised {
			err = fmt.Errorf("%w: a peer knows of a newer process under this node's name", errTooFewReports)
		}
		if err == nil && decision.isProofIncomplete {
			// The nodes of a cluster start at about the same time, and the last one may prove the log's tail.
			if proofDeadline = cmp.Or(proofDeadline, time.Now().Add(proofTimeout)); time.Now().Before(proofDeadline) {
				err = errTooFewReports
			}
		}
		if !errors.Is(err, errTooFewReports) {
			if err != nil {
				err = errors.Join(err, n.corruption)
			}
			return decision, err
		}
		wait := JoinWait{NeedsRestore: errors.Is(err, errNeedsRestore)}
		if previous := n.wait.Swap(&wait); time.Since(logTime) > waitLogInterval || wait != *previous {
			logTime = time.Now()
			n.logger.Warn("waiting to join the cluster", "reason", err)
		}
		if !wakeup.Sleep(ctx, interval) {
			return joinDecision{}, ctx.Err()
		}
	}
}

// pollPeers decides from one poll of the peers.
//
// A poll supersedes this node's earlier process, and a node without an instance cannot tell a peer of another cluster from its own.
// So such a node probes first, and polls only if that would let it join, and no peer of another instance. Only the poll proves anything.
func (n *Node) pollPeers(ctx context.Context) (joinDecision, error) {
	peers, own := listOthers(n.members.self, len(n.members.peers)), n.reporter.getReport()
	if own.Identity.Instance != 0 {
		return n.decideFromReports(n.collectReports(ctx, peers, false))
	}
	reports := n.collectReports(ctx, peers, true)
	probed, err := n.decideFromReports(reports)
	if err != nil {
		return probed, err
	}
	peers = nil
	for peer, other := range reports {
		if instance := other.Identity.Instance; instance == 0 || instance == probed.identity.Instance {
			peers = append(peers, peer)
			delete(reports, peer)
		}
	}
	hasOtherInstance := len(reports) > 0
	maps.Copy(reports, n.collectReports(ctx, peers, false))
	decision, err := n.decideFromReports(reports)
	if err == nil && hasOtherInstance && decision.identity.Instance != probed.identity.Instance {
		return joinDecision{}, fmt.Errorf("%w: the peers' instance has changed during the poll", errTooFewReports)
	}
	return decision, err
}

// collectReports waits for every peer's answer or timeout, not only for the required
// number, so that several old disks cannot outvote a reachable current one.
func (n *Node) collectReports(ctx context.Context, peers []nodeID, isProbe bool) map[nodeID]report {
	var (
		group   sync.WaitGroup
		mutex   sync.Mutex
		reports = map[nodeID]report{}
	)
	for _, peer := range peers {
		group.Go(func() {
			connection, answer, err := n.transport.connect(ctx, peer, hello{Purpose: purposePoll, IsProbe: isProbe})
			if err != nil {
				return
			}
			connection.close()
			mutex.Lock()
			defer mutex.Unlock()
			reports[peer] = answer.Report
		})
	}
	group.Wait()
	return reports
}

func (n *Node) decideFromReports(reports map[nodeID]report) (joinDecision, error) {
	var ordered []report
	for _, peer := range slices.Sorted(maps.Keys(reports)) {
		ordered = append(ordered, reports[peer])
	}
	decision, err := decideJoin(n.members.self, len(n.members.peers), n.reporter.getReport(), ordered)
	decision.isUnproven = decision.isUnproven && n.newRestartCommand != nil
	return decision, err
}

// recoveryState counts the events that each make a node Recovering until a later read barrier has passed.
type recoveryState struct {
	begunCount, finishedCount atomic.Uint64
	// restartCount is begunCount after the latest beginRestart.
	restartCount    atomic.Uint64
	begun, finished chan struct{}
}

func newRecoveryState() *recoveryState {
	state := &recoveryState{begun: make(chan struct{}, 1), finished: make(chan struct{}, 1)}
	state.begin()
	return state
}

func (s *recoveryState) begin() {
	s.begunCount.Add(1)
	wakeup.SendSignal(s.begun)
}

// beginRestart begins a recovery that may end with a restart command. Calls are not concurrent.
func (s *recoveryState) beginRestart() {
	s.restartCount.Store(s.begunCount.Load() + 1)
	s.begin()
}

// isRestartPending reports whether the node may have applied entries that a restart command is still to call uncertain.
func (s *recoveryState) isRestartPending() bool {
	return s.finishedCount.Load() < s.restartCount.Load()
}

func (s *recoveryState) isActive() bool { return s.finishedCount.Load() != s.begunCount.Load() }

// runRecovery clears State.Recovering whenever the state machine has caught up, from when the log has reached the floor.
func (n *Node) runRecovery(ctx context.Context, floorReached <-chan struct{}) error {
	if err := n.waitForFloor(ctx, floorReached); err != nil {
		return err
	}
	complete := n.reporter.getReport().Identity
	complete.IsComplete, complete.IsDamaged, complete.IsLogEndDamaged, complete.Owner = true, false, false, n.members.self
	if err := n.updateIdentity(complete); err != nil {
		return err
	}
	for {
		select {
		case <-n.recovery.begun:
		case <-ctx.Done():
			return ctx.Err()
		}
		begunCount := n.recovery.begunCount.Load()
		if err := n.ReadBarrier(ctx); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		complete.IsCopy = false
		if err := n.updateIdentity(complete); err != nil {
			return err
		}
		n.inbox.push(event{isProven: true})
		n.reporter.committedIndex.Store(0)
		n.reporter.canVouch.Store(true)
		n.recovery.finishedCount.Store(begunCount)
		wakeup.SendSignal(n.recovery.finished)
		if n.onRecovered != nil {
			n.onRecovered()
		}
		n.logger.Info("caught up with the cluster", "applied_index", n.reads.appliedIndex.Load())
	}
}

// waitForFloor polls again while there is no leader, because the floor may be an
// uncommitted entry whose only holder has gone.
func (n *Node) waitForFloor(ctx context.Context, floorReached <-chan struct{}) error {
	for {
		select {
		case <-floorReached:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(maxPollInterval):
		}
		if n.leadership.Load().leader != 0 {
			continue
		}
		decision, err := n.pollPeers(ctx)
		if err == nil && decision.identity.Instance == n.reporter.getReport().Identity.Instance {
			n.inbox.push(event{repoll: &decision})
		}
	}
}
