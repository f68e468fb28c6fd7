package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

// ErrRemoved ends a node that has left its cluster.
var ErrRemoved = errors.New(
	"this node has been removed from its cluster, and cannot rejoin under its name; stop it for good")

// changeMessage asks the leader for a change, or with IsReply answers.
type changeMessage struct {
	ID      uint64 `field:"1"`
	Change  Peer   `field:"2"`
	IsReply bool   `field:"3"`
	// Obstacle is empty if the leader has proposed a record, or needs none.
	Obstacle string `field:"4"`
}

func (n *Node) getMembers() *Membership { return n.members.current.Load() }

// GetPeers returns the present and former members in the order of their ids, and whether they have ever changed.
// The caller must not modify them.
func (n *Node) GetPeers() (_ []Peer, isChanged bool) {
	members := n.getMembers()
	return members.Peers, members.isChanged()
}

// ChangeMember has the leader apply ChangePeers, and returns once this node has stored the committed result.
// It returns ErrChangeNotReady while a learner lags, a leaving member is connected, or no quorum of the new voters is.
// A leader that is to leave hands over, and causes that too. After it the change may still take effect.
func (n *Node) ChangeMember(ctx context.Context, change Peer) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	// An outdated membership could refuse a valid change.
	if err := n.ReadBarrier(ctx); err != nil {
		return fmt.Errorf("%w: this node reaches no quorum: %w", ErrChangeNotReady, err)
	}
	var request *changeMessage
	for base := (*Membership)(nil); ; {
		members := n.getMembers()
		peers, err := ChangePeers(members.Peers, change)
		if err != nil {
			return err
		}
		if slices.Equal(peers, members.Peers) {
			return n.saveMembers()
		}
		if members != base {
			base, request = members, &changeMessage{ID: generateID(), Change: change}
			n.inbox.push(event{change: request})
		}
		if reply := n.changeReply.Load(); reply != nil && reply.ID == request.ID && reply.Obstacle != "" {
			return fmt.Errorf("%w: %s", ErrChangeNotReady, reply.Obstacle)
		}
		if !wakeup.Sleep(ctx, minPollInterval) {
			return fmt.Errorf("%w: no leader has committed it", ErrChangeNotReady)
		}
	}
}

// handleChange takes a message from this node or a peer.
func (l *loop) handleChange(from nodeID, message *changeMessage) {
	switch {
	case message.IsReply:
		l.node.changeReply.Store(message)
	case from == l.replica.self && l.leader != 0 && !l.isLeader():
		l.send(l.leader, purposeControl, envelope{Change: message})
	default:
		reply := &changeMessage{ID: message.ID, IsReply: true}
		if err := l.proposeChange(message.Change); err != nil {
			reply.Obstacle = err.Error()
		}
		if from == l.replica.self {
			l.node.changeReply.Store(reply)
		} else {
			l.send(from, purposeControl, envelope{Change: reply})
		}
	}
}

// proposeChange returns nil if a record has been proposed, or none is needed.
func (l *loop) proposeChange(change Peer) error {
	members := l.replica.members
	peers, err := ChangePeers(members.Peers, change)
	if err != nil || slices.Equal(peers, members.Peers) {
		return err
	}
	if obstacle := l.findObstacle(change, peers); obstacle != "" {
		return errors.New(obstacle)
	}
	if id, _ := members.findID(change.Name); id == l.replica.self {
		l.transferLeadership(0)
		return fmt.Errorf("%s is handing over the leadership", change.Name)
	}
	return l.replica.proposeMembers(instanceID(l.node.GetInstance()), peers)
}

// findObstacle says why change, which results in peers, would harm availability now, or returns "".
func (l *loop) findObstacle(change Peer, peers []Peer) string {
	if !l.isLeader() {
		return "no leader is known"
	}
	current := map[nodeID]bool{l.replica.self: true}
	l.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := nodeID(id)
		current[peer] = current[peer] || l.node.transport.isConnected(peer) && !l.replica.seen[peer].IsRecovering &&
			progress.Match >= max(l.throttle.getLagIndex(), 1)
	})
	id, _ := l.replica.members.findID(change.Name)
	switch isConnected := l.node.transport.isConnected(id); {
	case change.Role == RoleRemoved && isConnected:
		return change.Name + " is finishing its clients' requests"
	case change.Role == RoleVoter && !isConnected:
		return fmt.Sprintf("%s is not connected; start it with the peer address %s, or read its log", change.Name,
			l.replica.members.getPeer(id).Address)
	case change.Role == RoleVoter && !current[id]:
		return change.Name + " is catching up"
	}
	var voterCount int
	var lagging []string
	for _, peer := range peers {
		if peer.Role == RoleVoter {
			voterCount++
			if !current[nodeID(peer.ID)] {
				lagging = append(lagging, peer.Name)
			}
		}
	}
	if voterCount-len(lagging) < getQuorumSize(voterCount) {
		return fmt.Sprintf("the %d voters would have no quorum, because %q are down or behind", voterCount, lagging)
	}
	return ""
}

// updateMembers acts on a change of Node.members. It precedes any use of received, which may be nil.
func (l *loop) updateMembers(received *envelope) error {
	if received != nil {
		l.node.members.adopt(received.Members)
	}
	if !l.replica.hasOldMembers() {
		return nil
	}
	l.flush()
	l.replica.updateMembers()
	members := l.replica.members
	size := members.getTableSize()
	l.sent, l.throttle.followers = growTable(l.sent, size+1), growTable(l.throttle.followers, size+1)
	l.retention.resumeIndexes = growTable(l.retention.resumeIndexes, size)
	l.node.transport.updateLinks(members)
	l.startGeneration()
	l.node.logger.Info("the membership has changed", "members", describeRoles(members), "index", members.Entry.Index)
	return l.actOnOwnRole()
}

func (l *loop) actOnOwnRole() error {
	members := l.replica.members
	role := members.getPeer(members.self).Role
	if role == RoleRemoved || members.self != l.replica.self {
		return ErrRemoved
	}
	if role == RoleLeaving && l.node.onLeaving != nil {
		l.node.onLeaving()
	}
	return nil
}

func describeRoles(members *Membership) (descriptions []string) {
	for _, id := range members.listIDs() {
		descriptions = append(descriptions, fmt.Sprintf("%s:%v", members.getPeer(id).Name, members.getPeer(id).Role))
	}
	return descriptions
}

// saveMembers makes the newest membership durable. It precedes every write of a vote, an entry or a checkpoint.
func (n *Node) saveMembers() error {
	n.saveMembersMutex.Lock()
	defer n.saveMembersMutex.Unlock()
	members := n.getMembers()
	if members.Entry == n.savedMembersEntry {
		return nil
	}
	if err := saveMemberRecord(n.disk, members.memberRecord); err != nil {
		return err
	}
	n.savedMembersEntry = members.Entry
	return nil
}
