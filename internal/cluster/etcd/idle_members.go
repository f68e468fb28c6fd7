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

var errMemberNotIdle = errors.New("may revoke live leases")

// raftTerm names one term. A restore starts the numbers again.
type raftTerm struct{ migration, clusterID, seed, number uint64 }

func getRaftTerm(state protocol.State) raftTerm {
	return raftTerm{uint64(state.Migration), state.ClusterID, uint64(state.Epoch.Seed), state.Term}
}

// idleProof says that every member has been idle during term, before revision was read. Each later revocation in that
// term is a client's, or follows the lease's last deadline.
type idleProof struct {
	term     raftTerm
	revision int64
}

type clusterKey struct {
	side protocol.Side
	id   uint64
}

// idleProofs is what is known about the members.
type idleProofs struct {
	// members holds by address the latest raftTerm during which a member was idle, and clusters holds by clusterKey the
	// latest idleProof.
	members, clusters sync.Map
}

// processProofs is the Director.sharedProofs of every Adapter. An orchestrator that becomes the leader thus has the
// proofs that it has collected as a follower.
var processProofs idleProofs

// CheckMembers proves the members of side idle in each term, until ctx ends. A member that stops answering later in
// that term then delays no handover.
func (d *Director) CheckMembers(ctx context.Context, side protocol.Side) {
	for {
		d.obstacles[side].Store(d.findObstacle(ctx, side))
		if d.Clock.Sleep(ctx, memberCheckInterval) != nil {
			return
		}
	}
}

// obstacle holds the values of replication.AdapterStatus.Obstacle and BlocksTakeover.
type obstacle struct {
	description    string
	blocksTakeover bool
}

func (d *Director) findObstacle(ctx context.Context, side protocol.Side) obstacle {
	state, proof, err := d.readIdleState(ctx, side)
	if err == nil && side == protocol.Source && state.HasStrayRevision() {
		err = d.checkSuspectsReadable(ctx, state.GetLastCommonRevision(), state, proof)
	}
	switch {
	case err != nil:
		isBlocking := errors.Is(err, errMemberNotIdle) || errors.Is(err, errSuspectsCompacted)
		return obstacle{err.Error(), isBlocking && !state.IsPrimary()}
	case state.HasStrayRevision():
		return obstacle{description: fmt.Sprintf("the %s has revisions of its own", side)}
	}
	return obstacle{}
}

// GetObstacle returns what would delay side from becoming the primary, as CheckMembers last saw it, or "".
// blocksTakeover is true if a takeover cannot even begin its wait.
func (d *Director) GetObstacle(side protocol.Side) (description string, blocksTakeover bool) {
	last, _ := d.obstacles[side].Load().(obstacle)
	return last.description, last.blocksTakeover
}

// readIdleState returns a state of side that has every revocation which its members had queued, and the proof of that.
func (d *Director) readIdleState(ctx context.Context, side protocol.Side) (protocol.State, idleProof, error) {
	proofs := cmp.Or(d.sharedProofs, &d.ownProofs)
	for provenTerm := (raftTerm{}); ; {
		state, err := d.ReadState(ctx, side, 0)
		if err != nil || state.Term >= protocol.UnfencedTerm {
			return state, idleProof{}, err // v2 has no such queue.
		}
		key, term := clusterKey{side, state.ClusterID}, getRaftTerm(state)
		stored, _ := proofs.clusters.Load(key)
		if proof, _ := stored.(idleProof); proof.term == term && proof.revision <= state.Revision {
			return state, proof, nil
		}
		if proof := (idleProof{term, state.Revision}); term == provenTerm {
			proofs.clusters.Store(key, proof)
			return state, proof, nil
		}
		if err := d.proveMembersIdle(ctx, proofs, side, term); err != nil {
			return state, idleProof{}, err
		}
		provenTerm = term
	}
}

// proveMembersIdle checks the members that have not been idle since side was seen in term.
func (d *Director) proveMembersIdle(ctx context.Context, proofs *idleProofs, side protocol.Side, term raftTerm,
) (failure error) {
	addresses, err := d.Clusters[side].ListMembers(ctx)
	if err != nil {
		return fmt.Errorf("list the members of the %s: %w", side, err)
	}
	for _, address := range addresses {
		if known, _ := proofs.members.Load(address); known == term {
			continue
		}
		if err := checkIdle(ctx, d.Clusters[side], address); err != nil {
			failure = fmt.Errorf("member %s of the %s %w (%w); wait for it, stop its process, or "+
				"remove it with etcdctl member remove", address, side, errMemberNotIdle, err)
			continue
		}
		proofs.members.Store(address, term)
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
