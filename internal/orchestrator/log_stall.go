package orchestrator

import (
	"context"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const (
	// logStallTimeout outlasts an election.
	logStallTimeout = 2 * time.Second
	// logProbeInterval is how long a proposal may have no effect before an empty entry tests whether it was only lost.
	logProbeInterval = 500 * time.Millisecond
	// minFreeDiskBytes exceeds the free space that a file system still reports when it refuses writes.
	minFreeDiskBytes = 1 << 20
)

// proposalTracker measures for how long nothing has been applied since a proposal.
// Replicas whose disks are full or hung keep their leader and pass its read barriers, so nothing else shows that.
type proposalTracker struct {
	mutex sync.Mutex
	// proposedAt is the time of the first proposal at appliedIndex.
	proposedAt   time.Time
	appliedIndex uint64
}

func (p *proposalTracker) recordProposal(now time.Time, appliedIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proposedAt.IsZero() || appliedIndex > p.appliedIndex {
		p.proposedAt, p.appliedIndex = now, appliedIndex
	}
}

// getPendingAge returns 0 unless a proposal is pending.
func (p *proposalTracker) getPendingAge(now time.Time, appliedIndex uint64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proposedAt.IsZero() || appliedIndex > p.appliedIndex {
		return 0
	}
	return now.Sub(p.proposedAt)
}

func (s *server) probeLog(ctx context.Context) {
	if raft := s.node.GetState(); raft.Leader != "" &&
		s.proposals.getPendingAge(time.Now(), raft.AppliedIndex) > logProbeInterval {
		s.proposeEntry(ctx, logEntry{})
	}
}

// findLogStall returns nil unless a proposal or a log write of this replica is overdue.
func (s *server) findLogStall() *core.LogStall {
	age := max(s.proposals.getPendingAge(time.Now(), s.node.GetState().AppliedIndex), s.node.GetLogWriteAge())
	if age < logStallTimeout {
		return nil
	}
	return &core.LogStall{Replica: s.config.Name, Age: age}
}

// diskSpace is the part of disk.Store that reports space.
type diskSpace interface {
	IsFull() bool
	GetFreeBytes() int64
	HasLogReserve() bool
}

// isDiskFull does not wait for a refused write, because an idle log makes none.
func isDiskFull(space diskSpace) bool {
	return space.IsFull() || space.GetFreeBytes() < minFreeDiskBytes
}

// describeOwnLog returns the view of this replica, which does not know the others' disks.
func (s *server) describeOwnLog() core.OrchestratorView {
	peers, _ := s.node.GetPeers()
	view := core.OrchestratorView{
		LogStall: s.findLogStall(), LostReplicaCount: len(peers) - 1 - len(s.node.ListConnectedPeers()),
	}
	if isDiskFull(s.space) {
		view.FullDiskReplicas = []string{s.config.Name}
		view.LacksLogSpace = s.node.GetState().IsLeader && !s.space.HasLogReserve()
	}
	return view
}

// lacksLogSpace reports whether full disks leave no quorum of replicas. One that has not answered is zero.
func lacksLogSpace(replicas []Replica) bool {
	var exhaustedCount, writableCount int
	for _, replica := range replicas {
		if replica.IsDiskFull && !replica.HasLogReserve {
			exhaustedCount++
		} else if replica.Name != "" {
			writableCount++
		}
	}
	return exhaustedCount > 0 && writableCount <= len(replicas)/2
}
