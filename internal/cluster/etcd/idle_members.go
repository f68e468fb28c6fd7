package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// A leader that resumes from a pause queues a revocation for each lease that has expired in its memory, and forwards
// them to any later leader for minutes. Only a leader fills that queue. So once every member has been idle during a
// term, only the expiries of that term's leader remain, which no renewal has passed.

// memberCheckInterval separates two attempts to find the members of a cluster idle.
const memberCheckInterval = 250 * time.Millisecond

// ErrMemberStopped means that no process listens at a member's address.
var ErrMemberStopped = errors.New("the member refuses connections")

// raftTerm names one term. A restore starts the numbers again.
type raftTerm struct{ migration, clusterID, seed, number uint64 }

func getRaftTerm(state protocol.State) raftTerm {
	return raftTerm{uint64(state.Migration), state.ClusterID, uint64(state.Epoch.Seed), state.Term}
}

// processIdleTerms is the Director.sharedIdleTerms of every Adapter. An orchestrator that becomes the leader thus has
// the proofs that it has collected as a follower.
var processIdleTerms sync.Map

// idleMembers is what a director knows about the members of one cluster.
type idleMembers struct {
	mutex sync.Mutex
	// provenTerm is the latest during which all were idle.
	provenTerm raftTerm
	// obstacle is the last result of CheckMembers.
	obstacle string
}

// CheckMembers proves the members of side idle in each term, until ctx ends. A member that stops answering later in
// that term then delays no handover.
func (d *Director) CheckMembers(ctx context.Context, side protocol.Side) {
	for known := &d.idleMembers[side]; ; {
		obstacle := ""
		switch state, err := d.readIdleState(ctx, side); {
		case err != nil:
			obstacle = err.Error()
		case state.HasStrayRevision():
			obstacle = fmt.Sprintf("the %s has revisions of its own", side)
		}
		known.mutex.Lock()
		known.obstacle = obstacle
		known.mutex.Unlock()
		if d.Clock.Sleep(ctx, memberCheckInterval) != nil {
			return
		}
	}
}

// GetObstacle returns what would delay side from becoming the primary, as CheckMembers last saw it, or "".
func (d *Director) GetObstacle(side protocol.Side) string {
	known := &d.idleMembers[side]
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return known.obstacle
}

// readIdleState returns a state of side that was read after every member had been idle during its term.
func (d *Director) readIdleState(ctx context.Context, side protocol.Side) (protocol.State, error) {
	known := &d.idleMembers[side]
	for {
		known.mutex.Lock()
		provenTerm := known.provenTerm
		known.mutex.Unlock()
		state, err := d.ReadState(ctx, side, 0)
		if err != nil || getRaftTerm(state) == provenTerm || state.Term >= protocol.UnfencedTerm {
			return state, err // v2 has no such queue.
		}
		if err := d.proveMembersIdle(ctx, side, getRaftTerm(state)); err != nil {
			return state, err
		}
		known.mutex.Lock()
		known.provenTerm = getRaftTerm(state)
		known.mutex.Unlock()
	}
}

// proveMembersIdle checks the members that have not been idle since side was seen in term.
func (d *Director) proveMembersIdle(ctx context.Context, side protocol.Side, term raftTerm) (failure error) {
	addresses, err := d.Clusters[side].ListMembers(ctx)
	if err != nil {
		return fmt.Errorf("list the members of the %s: %w", side, err)
	}
	idleTerms := cmp.Or(d.sharedIdleTerms, &d.idleTerms)
	for _, address := range addresses {
		if known, _ := idleTerms.Load(address); known == term {
			continue
		}
		if err := checkIdle(ctx, d.Clusters[side], address); err != nil {
			failure = fmt.Errorf("member %s of the %s may revoke live leases (%w); wait for it, stop its process, or "+
				"remove it with etcdctl member remove", address, side, err)
			continue
		}
		idleTerms.Store(address, term)
	}
	return failure
}

func checkIdle(ctx context.Context, cluster Cluster, address string) error {
	before, err := cluster.CountProposals(ctx, address)
	after := before
	if err == nil && before.Pending == 0 {
		after, err = cluster.CountProposals(ctx, address)
	}
	switch {
	case errors.Is(err, ErrMemberStopped):
		return nil
	case err == nil && !protocol.IsIdle(before, after):
		return fmt.Errorf("it is making proposals, of which %d are pending", after.Pending)
	}
	return err
}
