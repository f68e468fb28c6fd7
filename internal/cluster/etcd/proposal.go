package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// proposalID is the request id of every proposed entry. A member's own ids hold a timestamp, so none equals it.
const proposalID = 1

// ProposalTransport sends a batch as one Raft proposal to the leader's peer address, which keeps the replays in order.
// That is not a public interface of etcd. It checks nothing, and reports no error of an entry.
//
// Each proposal names a term, so Raft drops it in a later one. Only the leader of that term may get it, because a
// follower panics when it forwards a proposal with a term. A member that has led in a term never follows in it.
type ProposalTransport struct {
	members *Client
	// verifiedID is the last member that was found to advertise its planned peer address.
	verifiedID atomic.Uint64
}

// NewProposalTransport returns the transport to side. It reads the plan's peer_tls files.
func (c *Connections) NewProposalTransport(side protocol.Side) (*ProposalTransport, error) {
	planned := c.planned[side]
	if _, err := planned.PeerTLS.LoadClientConfig(); err != nil {
		return nil, fmt.Errorf("peer_tls of cluster %s: %w", planned.Name, err)
	}
	return &ProposalTransport{members: c.Clients[side]}, nil
}

// Send returns once the leader's Raft node has taken the proposal.
func (t *ProposalTransport) Send(ctx context.Context, term uint64, batch []protocol.Replay) error {
	var requests []*pb.InternalRaftRequest
	for _, replay := range batch {
		for _, lease := range replay.Grants {
			requests = append(requests,
				&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: lease.ID, TTL: lease.TTL}})
		}
		requests = append(requests, &pb.InternalRaftRequest{Txn: replay.Transaction})
	}
	if err := t.proposeRequests(ctx, term, requests); err != nil {
		return fmt.Errorf("propose revisions from %d: %w", batch[0].Cursor.Revision, err)
	}
	return nil
}

// Revoke implements Transport.
func (t *ProposalTransport) Revoke(ctx context.Context, term uint64, leaseIDs []int64) error {
	var requests []*pb.InternalRaftRequest
	for _, leaseID := range leaseIDs {
		requests = append(requests, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: leaseID}})
	}
	return t.proposeRequests(ctx, term, requests)
}

// RaiseTerm makes the leader of term campaign at once, as after a transfer of the leadership. It has the longest log,
// so it wins in one round trip and no write is dropped. That works for a single member too.
func (t *ProposalTransport) RaiseTerm(ctx context.Context, term uint64) error {
	return t.sendToLeader(ctx, term, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(term + 1)})
}

func (t *ProposalTransport) proposeRequests(
	ctx context.Context, term uint64, requests []*pb.InternalRaftRequest,
) error {
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: &term}
	for _, request := range requests {
		request.Header = &pb.RequestHeader{ID: proposalID}
		data, err := proto.Marshal(request)
		if err != nil {
			return err
		}
		message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
	}
	return t.sendToLeader(ctx, term, message)
}

func (t *ProposalTransport) sendToLeader(ctx context.Context, term uint64, message *raftpb.Message) error {
	return t.members.callSelected(ctx, t.members.selectLeader, func(ctx context.Context, selected *member) error {
		t.members.mutex.Lock()
		header := selected.leaderHeader
		t.members.mutex.Unlock()
		if term == 0 || header.GetRaftTerm() != term {
			return fmt.Errorf("the leader of term %d does not answer", term)
		}
		index := slices.Index(t.members.members, selected)
		if t.verifiedID.Load() != header.MemberId {
			if err := verifyPeer(ctx, selected, header.MemberId, t.members.peers[index]); err != nil {
				return err
			}
			t.verifiedID.Store(header.MemberId)
		}
		message.To = &header.MemberId
		body, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		return t.postMessage(ctx, index, header.ClusterId, body)
	})
}

// errWrongPeer means that the plan's peer address of a member may be that of another.
var errWrongPeer = errors.New("the plan's peers must be the advertised addresses, in the order of its endpoints")

// verifyPeer returns nil if the member advertises its planned peer address. etcd 3.4 ignores a message's recipient.
func verifyPeer(ctx context.Context, selected *member, memberID uint64, planned string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	list, err := pb.NewClusterClient(selected).MemberList(ctx, &pb.MemberListRequest{})
	if err != nil {
		return err
	}
	var advertised []string
	for _, listed := range list.Members {
		if listed.ID == memberID {
			advertised = listed.PeerURLs
		}
	}
	if !isAdvertised(advertised, planned) {
		return fmt.Errorf("%w: %s advertises %q, expected %s", errWrongPeer, selected.address, advertised, planned)
	}
	return nil
}

// probe sends the member a message that passes the same checks as a proposal, and that Raft ignores.
func (t *ProposalTransport) probe(ctx context.Context, memberIndex int, header *pb.ResponseHeader) error {
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: &header.MemberId})
	if err != nil {
		return err
	}
	return t.postMessage(ctx, memberIndex, header.ClusterId, body)
}

func (t *ProposalTransport) postMessage(ctx context.Context, memberIndex int, clusterID uint64, body []byte) error {
	client, address := t.members.peerClient, t.members.peers[memberIndex]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, client.scheme+address+"/raft",
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(clusterID, 16))
	// A member accepts a peer whose version is at least its own minimum, and whose minimum is at most its own version.
	request.Header.Set("X-Server-Version", "3.4.0")
	request.Header.Set("X-Min-Cluster-Version", "3.0.0")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return fmt.Errorf("%s answered %s: %q", request.URL, response.Status, reason)
	}
	return nil
}
