package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	// CopiedEnd is the end of the log when the disk last changed its Owner. This node has not accepted the entries up
	// to it.
	CopiedEnd entryID `field:"6"`
	// IsCopy is set from when disk.Store.IsCopy is found until the node has passed a read barrier.
	IsCopy bool `field:"8"`
	// UnpolledEnd is the end of the log of a disk that has returned after a restart with another disk in its place.
	// It is set until the node has passed a read barrier; see diskTable.
	UnpolledEnd entryID `field:"9"`
}

// report is a node's answer to a poll.
type report struct {
	Identity identity `field:"1"`
	Term     uint64   `field:"2"`
	Last     entryID  `field:"3"`
	Boot     bootID   `field:"5"`
	// CanVerify means that this process is verified, and that its log has reached the lower bound.
	// The disk then holds everything that the node has ever acknowledged.
	CanVerify bool `field:"6"`
	// Accepted lists the last accepted entry of each recent term; see recordAcceptance.
	Accepted []entryID `field:"8"`
	// HasAcceptedField is always true. A build of feature version 3 ignores Accepted without it.
	HasAcceptedField bool `field:"9"`
	// Checkpoint is the last entry of the node's checkpoint.
	Checkpoint   entryID          `field:"10"`
	Declarations declarationTable `field:"11"`
	// MembersEntry is memberRecord.Entry of the node's membership.
	MembersEntry entryID `field:"12"`
	// StartTime is when this process started, in Unix microseconds.
	StartTime uint64    `field:"13"`
	Disks     diskTable `field:"14"`
}

// joinDecision is how a restarted node may take part.
type joinDecision struct {
	// identity has a zero Instance if this node must create the cluster.
	identity identity
	// term is the highest reported term. The node must not vote in it.
	term uint64
	// lowerBound is the most current reported log.
	lowerBound entryID
	// isCreation means that no disk of the cluster has ever held an entry.
	isCreation bool
	// isUnverified means that too few peers can verify the log, so that lowerBound lacks any committed entry that every
	// disk has lost.
	isUnverified bool
	// isFromCopies is Restart.IsFromCopies.
	isFromCopies bool
	// boots lists the processes that answered.
	boots []bootID
	// committed is the last entry that the reports prove to be committed.
	committed entryID
	// declarations includes those that the peers know, and this poll's own.
	declarations declarationTable
	// disks is the same for the disks that polls have counted.
	disks diskTable
}

// The commands with which an operator ends a JoinWait.
const (
	RestoreCommand = "cutover restore --from-data-dir"
	AddCommand     = "cutover member add"
	DeclareCommand = "cutover member declare-destroyed"
)

var (
	// errTooFewReports means that the node must poll again. The next three errors wrap it.
	errTooFewReports  = errors.New("too few peers have answered with an intact disk")
	errMembersChanged = fmt.Errorf("%w: the membership has changed during the poll", errTooFewReports)
	errMembersMissing = fmt.Errorf("%w: a missing member may hold the only copy of an acknowledged write; "+
		"start it, or if its disk is lost run `%s`", errTooFewReports, DeclareCommand)
	errNeedsRestore = fmt.Errorf("%w: a majority of the data directories is copied, empty or corrupt, "+
		"so acknowledged writes may be missing", errTooFewReports)
	errOtherInstance = errors.New("the data directory belongs to an earlier instance of this cluster, " +
		"which has since been created again on empty disks; move the directory away to join the new one")
	errOnlyCopyDamaged = errors.New("the data of this one-node cluster is corrupt and no peer has a copy; " +
		"use `cutover restore`, or remove the data directory to start an empty cluster")
)

// decideJoin decides from the answers to one poll whether the node with the report own can join the cluster
// of members. missingCount is the number of peers that were asked, and have neither answered nor been declared.
//
// No disk is trusted to be current, and a committed entry must survive while one disk holds it. So the lower bound must
// cover either every voter's disk, or enough peers that can verify the log to intersect every quorum. Nothing less
// suffices: the members that cannot verify the log are then a quorum, which may have committed an entry that only an
// unresponsive one of them still holds.
func decideJoin(
	members *Membership, own report, answers map[nodeID]report, missingCount int, declared declaration,
) (joinDecision, error) {
	self, size := members.self, len(members.voters)
	if members.getPeer(self).Role >= RoleLeaving {
		return joinDecision{}, ErrRemoved
	}
	for _, other := range answers {
		if other.MembersEntry != members.Entry {
			return joinDecision{}, errMembersChanged
		}
	}
	if size == 1 && members.isVoter(self) && own.Identity.IsDamaged {
		return joinDecision{}, errOnlyCopyDamaged
	}
	instance, err := chooseInstance(size, own, answers)
	if err != nil {
		return joinDecision{}, err
	}
	decision := joinDecision{identity: own.Identity, term: own.Term}
	// logs holds the voters' disks that count. The others are as good as empty.
	var logs []report
	if own.Identity.Instance == instance {
		decision.declarations, decision.disks = own.Declarations, own.Disks
		if members.isVoter(self) {
			logs = append(logs, own)
		}
	} else {
		decision.identity = identity{Instance: instance, IsDamaged: own.Identity.IsDamaged}
	}
	isUnused := own.isUnused() && len(declared.members) == 0 && !members.isChanged()
	for _, other := range answers {
		isUnused = isUnused && other.isUnused()
		if other.Identity.Instance == instance {
			decision.declarations = decision.declarations.merge(other.Declarations)
			decision.disks = decision.disks.merge(other.Disks)
		}
	}
	if own.Last.Index > 0 && decision.declarations.isMissedBy(self, own.Declarations) {
		return joinDecision{}, errDeclaredDestroyed
	}
	verifierCount := 0
	for _, peer := range slices.Sorted(maps.Keys(answers)) {
		other := answers[peer]
		if other.Identity.Instance != instance || decision.declarations.isMissedBy(peer, other.Declarations) {
			continue
		}
		decision.boots, decision.term = append(decision.boots, other.Boot), max(decision.term, other.Term)
		if !members.isVoter(peer) {
			continue // It cannot lead, so the voters could never reach an entry that only it holds.
		}
		if other.CanVerify && other.Identity.IsComplete {
			verifierCount++
		}
		decision.identity.InitialCommand = cmp.Or(decision.identity.InitialCommand, other.Identity.InitialCommand)
		logs, decision.lowerBound = append(logs, other), getLaterEntry(decision.lowerBound, other.Last)
	}
	requiredCount := getRequiredCount(members)
	decision.isCreation = isUnused && missingCount == 0
	decision.isUnverified = verifierCount < requiredCount && !decision.isCreation
	decision.isFromCopies = decision.isUnverified && countOriginals(logs) < requiredCount
	decision.committed = findCommittedEntry(size, members.Entry, logs)
	decision.declarations = decision.declarations.withDeclaration(declared)
	decision.recordDisks(self, own, answers)
	switch completeCount := countComplete(logs, instance); {
	case verifierCount >= requiredCount, missingCount == 0 && completeCount >= requiredCount:
		// The complete disks intersect every quorum, so no committed entry is known to be lost.
		return decision, nil
	case decision.isCreation && (instance != 0 || self == members.voters[0]):
		// No disk holds any entry. The first node draws the instance id.
		decision.identity.IsComplete = true
		return decision, nil
	case isUnused:
		return joinDecision{}, fmt.Errorf("%w: creating the cluster needs every node", errTooFewReports)
	case completeCount+missingCount < requiredCount:
		return joinDecision{}, errNeedsRestore
	}
	return joinDecision{}, errMembersMissing
}

// getRequiredCount returns how many voters of members must verify a starting node, or else have complete disks.
//
// The node may have answered under the previous membership, or under a next one of which no verifier knows yet. A
// majority intersects the quorums of both, because each differs in one voter; it also shows that no later one is
// committed. Half of an even number suffices before any change, because the first record keeps the voters.
func getRequiredCount(members *Membership) int {
	if members.isChanged() {
		return members.getQuorumSize()
	}
	return len(members.voters) - members.getQuorumSize() + 1
}

// chooseInstance returns the instance that the node with the report own must join, or 0 if no disk has one.
func chooseInstance(size int, own report, answers map[nodeID]report) (instanceID, error) {
	instance, reports := own.Identity.Instance, slices.Collect(maps.Values(answers))
	for _, peer := range slices.Sorted(maps.Keys(answers)) {
		candidate := answers[peer].Identity.Instance
		count := countComplete(reports, candidate)
		hasQuorum := count >= getQuorumSize(size)
		if hasQuorum && candidate != own.Identity.Instance && own.Last.Index > 0 {
			return 0, errOtherInstance
		}
		if hasQuorum || instance == 0 || own.Identity.Instance == 0 && count > countComplete(reports, instance) {
			instance = candidate
		}
	}
	return instance, nil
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
