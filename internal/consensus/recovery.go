package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// instanceID names one life of a cluster, from its bootstrap on empty disks.
type instanceID uint64

// identity is what a node durably knows about its own disk.
type identity struct {
	// Instance is zero on a disk that has not joined a cluster.
	Instance instanceID `field:"1"`
	// IsComplete is set once the log has caught up after the disk was empty.
	IsComplete bool `field:"2"`
	// IsDamaged is set from when corruption is found until the node IsComplete again.
	IsDamaged bool `field:"3"`
	// InitialCommand is the instance's Config.InitialCommand.
	InitialCommand string `field:"4"`
	// Owner is the node that last caught up on this disk, or 0. Copies of one directory have the same.
	Owner nodeID `field:"5"`
	// CopiedEnd is the end of the log when the disk last changed its Owner. This node has not accepted the entries up to it.
	CopiedEnd entryID `field:"6"`
	// IsLogEndDamaged is set from when disk.Log.IsEndDamaged is found until the log has caught up.
	IsLogEndDamaged bool `field:"7"`
	// IsCopy is set from when disk.Store.IsCopy is found until the node has passed a read barrier.
	IsCopy bool `field:"8"`
}

// report is a node's answer to a poll.
type report struct {
	Identity identity `field:"1"`
	Term     uint64   `field:"2"`
	Last     entryID  `field:"3"`
	Boot     bootID   `field:"5"`
	// CanVouch means that this process is proven, and that its log has reached the floor.
	// The disk then holds everything that the node has ever acknowledged.
	CanVouch bool `field:"6"`
	// CommittedIndex is that of joinDecision.committed on a node that has joined and is still unproven, or 0.
	// A build of feature version 2 takes it in place of its own proof.
	CommittedIndex uint64 `field:"7"`
	// Accepted lists the last accepted entry of each recent term; see recordAcceptance.
	Accepted []entryID `field:"8"`
	// HasAcceptedField is false in a report of feature version 2.
	HasAcceptedField bool `field:"9"`
	// Checkpoint is the last entry of the node's checkpoint.
	Checkpoint entryID `field:"10"`
}

// joinDecision is how a restarted node may take part.
type joinDecision struct {
	// identity has a zero Instance if this node must create the cluster.
	identity identity
	// term is the highest reported term. The node must not vote in it.
	term uint64
	// floor is the most current reported log.
	floor entryID
	// isCreation means that no disk of the cluster has ever held an entry.
	isCreation bool
	// isUnproven means that too few peers can vouch, so that floor may lack committed entries.
	isUnproven bool
	// isFromCopies is Restart.IsFromCopies.
	isFromCopies bool
	// boots lists the processes that answered.
	boots []bootID
	// committed is the last entry that the reports prove to be committed.
	committed entryID
	// isProofIncomplete means that the peers that did not answer might prove a later one.
	isProofIncomplete bool
}

var (
	// errTooFewReports means that the node must poll again.
	errTooFewReports = errors.New("too few peers have answered with an intact disk")
	// errNeedsRestore is an errTooFewReports that no further answer can end.
	errNeedsRestore = fmt.Errorf("%w: a majority of the data directories is copied, empty or corrupt, so acknowledged "+
		"writes may be missing; bring back the original directories, or accept the loss with "+
		"`cutover restore --from-data-dir DIR`", errTooFewReports)
	errOtherInstance = errors.New("the data directory belongs to an earlier instance of this cluster, " +
		"which has since been created again on empty disks; move the directory away to join the new one")
	errOnlyCopyDamaged = errors.New("the data of this one-node cluster is corrupt and no peer has a copy; " +
		"use `cutover restore`, or remove the data directory to start an empty cluster")
)

// decideJoin decides from the answers to one poll whether node self, which has
// the report own, can join its cluster of size members.
//
// No disk is trusted to be current. Every vote or acknowledgement that mattered
// was shared with a quorum, so the node needs answers from enough peers to
// intersect every quorum. A peer that knows its disk to be incomplete does not count.
func decideJoin(self nodeID, size int, own report, reports []report) (joinDecision, error) {
	if size == 1 && own.Identity.IsDamaged {
		return joinDecision{}, errOnlyCopyDamaged
	}
	quorumSize := getQuorumSize(size)
	instance, isUnused := own.Identity.Instance, own.isUnused()
	for _, other := range reports {
		isUnused = isUnused && other.isUnused()
		candidate := other.Identity.Instance
		count := countComplete(reports, candidate)
		if candidate != own.Identity.Instance && count >= quorumSize && own.Last.Index > 0 {
			return joinDecision{}, errOtherInstance
		}
		if count >= quorumSize || instance == 0 || own.Identity.Instance == 0 && count > countComplete(reports, instance) {
			instance = candidate
		}
	}
	decision := joinDecision{identity: own.Identity, term: own.Term}
	if instance != own.Identity.Instance {
		decision.identity = identity{Instance: instance, IsDamaged: own.Identity.IsDamaged}
	}
	voucherCount := 0
	var logs []report
	if own.Identity.Instance == instance {
		logs = append(logs, own)
	}
	for _, other := range reports {
		if other.Identity.Instance == instance {
			if other.CanVouch && other.Identity.IsComplete {
				voucherCount++
			}
			decision.boots, logs = append(decision.boots, other.Boot), append(logs, other)
			decision.identity.InitialCommand = cmp.Or(decision.identity.InitialCommand, other.Identity.InitialCommand)
			decision.term = max(decision.term, other.Term)
			if decision.floor.isBefore(other.Last) {
				decision.floor = other.Last
			}
		}
	}
	completeCount := countComplete(reports, instance)
	requiredCount := size - quorumSize + 1
	decision.isCreation = isUnused && len(reports) == size-1
	decision.isUnproven = voucherCount < requiredCount && !decision.isCreation
	decision.isFromCopies = decision.isUnproven && countOriginals(logs) < requiredCount &&
		slices.ContainsFunc(logs, func(log report) bool { return log.Identity.IsCopy })
	decision.committed = findCommittedEntry(size, logs, 0)
	decision.isProofIncomplete = decision.isUnproven && decision.committed.isBefore(findCommittedEntry(size, logs, size-1-len(reports)))
	decision.committed = adoptEarlierProof(decision.committed, logs)
	if completeCount >= requiredCount {
		if count := countUndamaged(logs); count < requiredCount && len(reports) < size-1 {
			// A peer that has not answered may hold the only copy of a committed entry.
			return joinDecision{}, fmt.Errorf("%w: %d of %d answered; with this node's, %d logs have an undamaged end, and joining needs %d of those or every node",
				errTooFewReports, len(reports), size-1, count, requiredCount)
		}
		return decision, nil
	}
	if len(reports) == size-1 {
		// Every disk is accounted for. One of them holds each committed entry
		// unless a whole quorum is incomplete.
		if decision.identity.IsComplete && completeCount+1 >= requiredCount {
			return decision, nil
		}
		// No disk holds any entry. The first node draws the instance id.
		if isUnused && (instance != 0 || self == 1) {
			decision.identity.IsComplete = true
			return decision, nil
		}
	}
	if !isUnused && countComplete(logs, instance)+size-1-len(reports) < requiredCount {
		return joinDecision{}, errNeedsRestore
	}
	return joinDecision{}, fmt.Errorf("%w: %d of %d answered, %d of them intact; joining needs %d intact, and creating the cluster needs every node",
		errTooFewReports, len(reports), size-1, completeCount, min(requiredCount, size-1))
}

// isUnused reports whether the node is not known ever to have held an entry.
func (r report) isUnused() bool {
	isCatchingUp := r.Identity.Instance != 0 && !r.Identity.IsComplete
	return r.Last.Index == 0 && !r.Identity.IsDamaged && !isCatchingUp
}

func countComplete(reports []report, instance instanceID) int {
	count := 0
	for _, other := range reports {
		if other.Identity.IsComplete && other.Identity.Instance == instance {
			count++
		}
	}
	return count
}

// countOriginals returns the number of reports whose disks are complete and not copies.
func countOriginals(reports []report) int {
	count := 0
	for _, other := range reports {
		if other.Identity.IsComplete && !other.Identity.IsCopy {
			count++
		}
	}
	return count
}

// countUndamaged returns the number of reports whose disks show no sign of lost entries.
func countUndamaged(reports []report) int {
	count := 0
	for _, other := range reports {
		if other.Identity.IsComplete && !other.Identity.IsLogEndDamaged {
			count++
		}
	}
	return count
}

// reporter answers polls, at any time and without the loop.
type reporter struct {
	boot    bootID
	storage *logStorage
	// pollCount is stamp.PollCount.
	pollCount atomic.Uint64
	// canVouch is report.CanVouch.
	canVouch atomic.Bool
	// committedIndex is report.CommittedIndex.
	committedIndex atomic.Uint64

	mutex    sync.Mutex
	identity identity
	// pollers holds the process of each peer that polled last.
	pollers map[nodeID]bootID
}

func newReporter(boot bootID, stored identity, storage *logStorage) *reporter {
	return &reporter{boot: boot, storage: storage, identity: stored, pollers: map[nodeID]bootID{}}
}

// answerPoll raises pollCount before it reads the log, so whatever this node
// acknowledges is either in the report or stamped with the new count.
func (r *reporter) answerPoll(peer nodeID, boot bootID) report {
	r.mutex.Lock()
	if r.pollers[peer] != boot {
		r.pollers[peer] = boot
		r.pollCount.Add(1)
	}
	r.mutex.Unlock()
	return r.getReport()
}

func (r *reporter) getReport() report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	canVouch := r.canVouch.Load() // before the log is read, so that the log has reached the floor
	term, last := r.storage.getPosition()
	return report{
		Identity: r.identity, Term: term, Last: last, Boot: r.boot, CanVouch: canVouch, CommittedIndex: r.committedIndex.Load(),
		Accepted: r.storage.listAccepted(), HasAcceptedField: true, Checkpoint: r.storage.getCheckpointID(),
	}
}

// listPollers returns the process of each peer that polled last.
func (r *reporter) listPollers() []bootID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.pollers))
}

func (r *reporter) setIdentity(value identity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.identity = value
}
