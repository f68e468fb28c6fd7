package store

import (
	"context"
	"errors"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// declareDestroyed executes replication.Command.Declaration.
func (n *Node) declareDestroyed(
	ctx context.Context, declaration *replication.Declaration,
) (*replication.Status, error) {
	if err := n.raft.DeclareDestroyed(ctx, consensus.Declaration(*declaration)); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, kv.NewError(kv.CodeRefused, "%v", err)
	}
	return n.GetStatus(ctx, nil)
}

// changeMembers executes replication.Command.Members.
func (n *Node) changeMembers(ctx context.Context, command *replication.MemberCommand) (*replication.Status, error) {
	if err := n.raft.ReadBarrier(ctx); err != nil {
		return nil, kv.NewError(kv.CodeUnavailable, "node %s reaches no quorum: %v", n.config.Name, err)
	}
	member, v := command.Member, n.current.Load()
	membership := n.GetMembership()
	var err error
	if _, membership.HasEtcdEpochKey, err = v.readEtcdEpoch(); err != nil {
		return nil, err
	}
	// A change that a migration has interrupted can still be undone.
	isVoterKept := command.Topology == nil &&
		(member == nil || member.Role >= replication.NodeLeaving &&
			membership.FindMember(member.Name).Role != replication.NodeVoter)
	if err := v.Control.CheckVotersMayChange(v.Name, membership); err != nil && !isVoterKept {
		return nil, kv.NewError(kv.CodeRefused, "cluster %s cannot change its members: %v", v.Name, err)
	}
	if member != nil {
		err := n.raft.ChangeMember(ctx,
			consensus.Peer{Name: member.Name, Address: member.PeerAddress, Role: consensus.Role(member.Role)})
		if errors.Is(err, consensus.ErrChangeNotReady) {
			return nil, kv.NewError(kv.CodeUnavailable, "%v", err)
		} else if err != nil {
			return nil, kv.NewError(kv.CodeRefused, "%v", err)
		}
	}
	if command.Topology != nil {
		return n.Execute(ctx, &replication.Command{Topology: command.Topology})
	}
	return n.GetStatus(ctx, nil)
}

// GetMembership returns the newest membership that the node knows.
func (n *Node) GetMembership() replication.Membership {
	peers, isChanged := n.raft.GetPeers()
	membership := replication.Membership{IsChanged: isChanged, Members: make([]replication.RaftMember, len(peers))}
	for index, peer := range peers {
		membership.Members[index] = replication.RaftMember{
			Name: peer.Name, PeerAddress: peer.Address, Role: replication.NodeRole(peer.Role),
		}
	}
	return membership
}
