package etcd

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// proposalID is the request id of every proposed entry. A member's own ids hold a timestamp, so none equals it.
const proposalID = 1

// ProposalTransport sends a batch as one Raft proposal to a member's peer address, which keeps the replays in order.
// That is not a public interface of etcd. It checks nothing, and reports no error of an entry.
type ProposalTransport struct {
	members *Client
	// peers holds the peer address of each member.
	peers  []string
	client httpClient
}

// NewProposalTransport returns the transport to side. It reads the plan's peer_tls files.
func (c *Connections) NewProposalTransport(side protocol.Side) (*ProposalTransport, error) {
	planned := c.planned[side]
	config, err := planned.PeerTLS.LoadClientConfig()
	if err != nil {
		return nil, fmt.Errorf("peer_tls of cluster %s: %w", planned.Name, err)
	}
	client := newHTTPClient(config, c.dial)
	return &ProposalTransport{members: c.Clients[side], peers: planned.Peers, client: client}, nil
}

// Send returns once the member's Raft node has taken the proposal. A follower forwards it to its leader.
func (t *ProposalTransport) Send(ctx context.Context, batch []protocol.Replay) error {
	err := t.members.callMember(ctx, func(ctx context.Context, selected *member) error {
		t.members.mutex.Lock()
		header := selected.status.Header
		t.members.mutex.Unlock()
		body, err := encodeProposal(header.MemberId, batch)
		if err != nil {
			return err
		}
		return t.postMessage(ctx, slices.Index(t.members.members, selected), header.ClusterId, body)
	})
	if err != nil {
		return fmt.Errorf("propose revisions from %d: %w", batch[0].Cursor.Revision, err)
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
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.client.scheme+t.peers[memberIndex]+"/raft",
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(clusterID, 16))
	// A member accepts a peer whose version is at least its own minimum, and whose minimum is at most its own version.
	request.Header.Set("X-Server-Version", "3.4.0")
	request.Header.Set("X-Min-Cluster-Version", "3.0.0")
	response, err := t.client.Do(request)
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

func encodeProposal(memberID uint64, batch []protocol.Replay) ([]byte, error) {
	var requests []*pb.InternalRaftRequest
	for _, replay := range batch {
		for _, lease := range replay.Grants {
			requests = append(requests,
				&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: lease.ID, TTL: lease.TTL}})
		}
		requests = append(requests, &pb.InternalRaftRequest{Txn: replay.Transaction})
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), To: &memberID}
	for _, request := range requests {
		request.Header = &pb.RequestHeader{ID: proposalID}
		data, err := proto.Marshal(request)
		if err != nil {
			return nil, err
		}
		message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
	}
	return proto.Marshal(message)
}
