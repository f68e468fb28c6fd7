package etcd

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// readWitness returns the witness of standby, with an event of its last replay unless that has been compacted, or is
// too large to arrive in time.
func (s Site) readWitness(ctx context.Context, standby protocol.State) (protocol.Witness, error) {
	witness := standby.GetWitness()
	if witness.Revision == 0 || standby.IsPrimary() {
		return witness, nil
	}
	reader := s.Clusters[standby.Side].OpenReader(ctx, witness.Revision-1)
	defer reader.Close()
	switch revisions, err := reader.Read(ctx, callTimeout); {
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
	case err != nil:
		return witness, err
	case len(revisions) > 0 && revisions[0].Number == witness.Revision:
		witness.Event = revisions[0].GetLastEvent()
	}
	return witness, nil
}

// verifyHistory returns the state of side. If one of witnesses proves that cluster reverted, it marks it, and returns
// protocol.ErrReverted.
func (s Site) verifyHistory(ctx context.Context, side protocol.Side, witnesses ...protocol.Witness,
) (protocol.State, error) {
	state, proof, err := s.findContradictedWitness(ctx, side, witnesses)
	if proof != nil {
		state, proof, err = s.withLoggedReads(side).findContradictedWitness(ctx, side, witnesses)
	}
	if proof == nil {
		return state, err
	}
	_, err = s.Clusters[side].Txn(ctx, state.NewRevertedRequest())
	if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		err = s.Clusters[side].ProposePastQuota(ctx, state.NewRevertedRequest())
	}
	return state, errors.Join(fmt.Errorf("%w: the %s had reached revision %d and epoch %d",
		protocol.ErrReverted, side, proof.Revision, proof.Epoch.GetDecidedEpoch()), err)
}

// readStateAfter is ReadState for a process that has read previous from the same cluster. It marks a primary that has
// gone back since, and then returns protocol.ErrReverted.
func (s Site) readStateAfter(ctx context.Context, side protocol.Side, previous protocol.State) (protocol.State, error) {
	state, err := s.ReadState(ctx, side, 0)
	if witness := previous.GetOwnWitness(); err == nil && state.IsBehind(witness) {
		return s.verifyHistory(ctx, side, witness)
	}
	return state, err
}

// findContradictedWitness returns the state of side, and the first of witnesses that its history lacks, or nil.
func (s Site) findContradictedWitness(ctx context.Context, side protocol.Side, witnesses []protocol.Witness,
) (protocol.State, *protocol.Witness, error) {
	state, err := s.ReadState(ctx, side, 0)
	for _, witness := range witnesses {
		isReverted := state.IsBehind(witness)
		if err == nil && !isReverted && state.MustHold(witness) {
			isReverted, err = s.hasOtherHistory(ctx, side, witness)
		}
		if err == nil && isReverted {
			return state, &witness, nil
		}
	}
	return state, nil, err
}

// withLoggedReads returns s with the reads of side in that cluster's log. A verdict that lasts needs those, because an
// etcd member that resumes from a pause can answer a linearizable read from an earlier revision.
func (s Site) withLoggedReads(side protocol.Side) Site {
	s.Clusters[side] = loggedReadCluster{s.Clusters[side]}
	return s
}

// loggedReadCluster takes only unconditional reads.
type loggedReadCluster struct{ Cluster }

func (c loggedReadCluster) Txn(ctx context.Context, read *pb.TxnRequest) (*pb.TxnResponse, error) {
	return c.Cluster.Txn(ctx, protocol.NewLoggedRead(read))
}

// hasOtherHistory reports whether side, whose revision has passed that of witness, has done so on another history.
func (s Site) hasOtherHistory(ctx context.Context, side protocol.Side, witness protocol.Witness) (bool, error) {
	cluster := s.Clusters[side]
	if isSkipped, err := cluster.HasSkipped(ctx, witness.Revision); isSkipped || err != nil || witness.Event == nil {
		return isSkipped, err
	}
	for _, revision := range witness.ListRevisions() {
		response, err := cluster.Txn(ctx, witness.NewKeyRequest(revision))
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			revision = 0
			response, err = cluster.Txn(ctx, witness.NewKeyRequest(revision))
		}
		if errors.Is(err, rpctypes.ErrGRPCFutureRev) {
			return true, nil
		}
		if err != nil || witness.IsContradicted(response, revision) {
			return err == nil, err
		}
	}
	return false, nil
}

// HasSkipped implements Cluster. etcd keeps no record of a revision bump.
func (c *Client) HasSkipped(ctx context.Context, revision int64) (isSkipped bool, err error) {
	if c.v2Nodes == nil {
		return false, nil
	}
	err = c.callMember(ctx, func(ctx context.Context, selected *member) error {
		if _, err := selected.readHeader(ctx); err != nil {
			return err
		}
		status, err := c.v2Nodes[selected.address].readStatus(ctx)
		isSkipped = err == nil && isInGap(status, kv.Revision(revision))
		return err
	})
	return isSkipped, err
}

// isInGap reports whether a branch of a v2 cluster has begun with a bump over revision. A bump continues at the clock,
// which is also the branch's id. The branch of an import has no bump, so its revisions stay below its id.
func isInGap(status *replication.Status, revision kv.Revision) bool {
	lineage := status.Control.Lineage
	for index, branch := range lineage {
		last, start := status.Position.Revision, kv.Revision(branch.ID)
		if index+1 < len(lineage) {
			last = lineage[index+1].Base.Revision
		}
		if branch.Base.Revision < revision && revision < start && start <= last {
			return true
		}
	}
	return false
}
