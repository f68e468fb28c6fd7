package consensus

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// reporter answers polls, at any time and without the loop.
type reporter struct {
	boot bootID
	// startTime is report.StartTime.
	startTime uint64
	storage   *logStorage
	members   *memberTable
	// pollCount is peerHeader.PollCount.
	pollCount atomic.Uint64
	// canVerify is report.CanVerify.
	canVerify atomic.Bool
	// declarations is report.Declarations. It changes only under mutex.
	declarations atomic.Pointer[declarationTable]

	mutex    sync.Mutex
	identity identity
	disks    diskTable
	// pollers holds the process of each peer that polled last.
	pollers map[nodeID]bootID
}

func newReporter(boot bootID, stored identity, storage *logStorage, members *memberTable) *reporter {
	r := &reporter{boot: boot, storage: storage, members: members, identity: stored, pollers: map[nodeID]bootID{}}
	r.declarations.Store(new(declarationTable))
	return r
}

// answerPoll raises pollCount before it reads the log, so whatever this node
// acknowledges is either in the report or sent with the new count.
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
	canVerify := r.canVerify.Load() // before the log is read, so that the log has reached the lower bound
	term, last := r.storage.getPosition()
	return report{
		Identity: r.identity, Term: term, Last: last, Boot: r.boot, CanVerify: canVerify,
		Declarations: r.getDeclarations(),
		Accepted:     r.storage.listAccepted(), HasAcceptedField: true, Checkpoint: r.storage.getCheckpointID(),
		MembersEntry: r.members.current.Load().Entry, StartTime: r.startTime, Disks: r.disks,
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

func (r *reporter) getDeclarations() declarationTable { return *r.declarations.Load() }

func (r *reporter) addDeclarations(received declarationTable) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.declarations.Store(new(r.getDeclarations().merge(received)))
}

func (r *reporter) addDisks(received diskTable) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disks = r.disks.merge(received)
}
