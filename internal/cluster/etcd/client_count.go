package etcd

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// countClientKeys prefers a follower, because etcd applies no write while it walks its index for a count.
func (c *Client) countClientKeys(ctx context.Context) (int64, error) {
	start, end := []byte{0}, []byte(protocol.ReservedStart)
	follower := c.findUsableFollower()
	if follower == nil || c.v2Nodes != nil {
		return newKeyCounter(ctx, c)(start, end, 0)
	}
	ctx, cancel := context.WithTimeout(ctx, maxScanDuration)
	defer cancel()
	response, err := pb.NewKVClient(follower).Range(ctx, &pb.RangeRequest{Key: start, RangeEnd: end, CountOnly: true})
	return response.GetCount(), err
}

// findUsableFollower returns nil if there is none.
func (s *memberSet) findUsableFollower() *member {
	candidates := s.listOtherMembers(nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range candidates {
		if candidate.isUsable(time.Now()) && candidate.status.Leader != candidate.status.Header.MemberId {
			return candidate
		}
	}
	return nil
}
