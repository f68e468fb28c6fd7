package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// ListMembers implements Cluster. It fails for a member whose peer address is not in the plan.
func (c *Client) ListMembers(ctx context.Context) (addresses []string, err error) {
	var list *pb.MemberListResponse
	err = c.callMember(ctx, func(ctx context.Context, selected *member) (err error) {
		if _, err = selected.readHeader(ctx); err == nil {
			list, err = pb.NewClusterClient(selected).MemberList(ctx, &pb.MemberListRequest{})
		}
		return err
	})
	for _, listed := range list.GetMembers() {
		index := slices.IndexFunc(c.peers, func(peer string) bool { return isAdvertised(listed.PeerURLs, peer) })
		if index < 0 {
			return nil, fmt.Errorf("%w: member %x advertises %q", errWrongPeer, listed.ID, listed.PeerURLs)
		}
		addresses = append(addresses, c.members[index].address)
	}
	return addresses, err
}

func isAdvertised(urls []string, address string) bool {
	return slices.ContainsFunc(urls, func(url string) bool { return strings.HasSuffix(url, "://"+address) })
}

// CountProposals implements Cluster. A proposal counts as pending only once its member has a leader, and the read shows
// that it has one.
func (c *Client) CountProposals(ctx context.Context, address string) (protocol.ProposalCounts, error) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	index := slices.IndexFunc(c.members, func(candidate *member) bool { return candidate.address == address })
	_, readErr := c.members[index].readHeader(ctx)
	// Only the HTTP client's error tells a refused connection from other failures.
	counts, err := c.httpClient.readProposalCounts(ctx, address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return counts, c.httpClient.checkPeerAddress(ctx, c.peers[index])
	}
	return counts, cmp.Or(readErr, err)
}

// checkPeerAddress returns ErrMemberStopped if address refuses connections too, and otherwise another error. A load
// balancer or a firewall may refuse the clients of a member that is only paused.
func (c httpClient) checkPeerAddress(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stallTimeout)
	defer cancel()
	connection, err := c.dial(ctx, address)
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return ErrMemberStopped
	case err != nil:
		return fmt.Errorf("it refuses clients, but its peer address %s is unreachable: %w", address, err)
	}
	connection.Close()
	return fmt.Errorf("it refuses clients, but its peer address %s is open", address)
}

func (c httpClient) readProposalCounts(ctx context.Context, address string) (protocol.ProposalCounts, error) {
	counts := protocol.ProposalCounts{Pending: -1, Failed: -1}
	err := c.readMetrics(ctx, address, map[string]*int64{
		"etcd_server_proposals_pending": &counts.Pending, "etcd_server_proposals_failed_total": &counts.Failed,
	})
	if err == nil && min(counts.Pending, counts.Failed) < 0 {
		return counts, errors.New("its /metrics do not count the proposals")
	}
	return counts, err
}
