package etcd

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// proposalID is the request id of every proposed entry. A member's own ids hold a timestamp, so none equals it.
const proposalID = 1

// ProposalTransport sends a batch as one Raft proposal to a member's peer URL, which keeps the replays in order.
// That is not a public interface of etcd. It checks nothing, and reports no error of an entry. It is for one task.
type ProposalTransport struct {
	Client *Client
	// HTTPClient needs a peer certificate if the members check those.
	HTTPClient *http.Client

	// member is nil before the first batch and after a failure.
	member    *pb.Member
	clusterID uint64
}

// Send returns once the member's Raft node has taken the proposal. A follower forwards it to its leader.
func (t *ProposalTransport) Send(ctx context.Context, batch []protocol.Replay) error {
	if t.member == nil {
		if err := t.findMember(ctx); err != nil {
			return err
		}
	}
	body, err := encodeProposal(t.member.ID, batch)
	if err != nil {
		return err
	}
	if err := t.postProposal(ctx, body); err != nil {
		t.member = nil
		return fmt.Errorf("propose revisions from %d: %w", batch[0].Cursor.Revision, err)
	}
	return nil
}

// findMember selects the member that answers the client's calls.
func (t *ProposalTransport) findMember(ctx context.Context) error {
	var response pb.MemberListResponse
	err := t.Client.invoke(ctx, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{}, &response)
	if err != nil {
		return err
	}
	for _, member := range response.Members {
		if member.ID == response.Header.MemberId && len(member.PeerURLs) > 0 {
			t.member, t.clusterID = member, response.Header.ClusterId
			return nil
		}
	}
	return fmt.Errorf("member %x lists no peer URL for itself", response.Header.MemberId)
}

func (t *ProposalTransport) postProposal(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.member.PeerURLs[0]+"/raft",
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-Etcd-Cluster-ID", strconv.FormatUint(t.clusterID, 16))
	// A member accepts a peer whose version is at least its own minimum, and whose minimum is at most its own version.
	request.Header.Set("X-Server-Version", "3.4.0")
	request.Header.Set("X-Min-Cluster-Version", "3.0.0")
	response, err := t.HTTPClient.Do(request)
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
