package etcd

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// A full etcd refuses every put twice: the member that gets the call compares its size with the quota, and the NOSPACE
// alarm fails the entry. A Raft proposal skips the first check, and its entries are adjacent in the log, so it can lift
// the alarm for exactly one transaction. See journal/etcd-full-clusters.md.

// ProposePastQuota implements Cluster.
func (c *Client) ProposePastQuota(ctx context.Context, request *pb.TxnRequest) error {
	if c.peers == nil {
		return errors.New("the cluster has no peer addresses")
	}
	var members pb.MemberListResponse
	alarms, err := c.listAlarms(ctx)
	if err == nil {
		err = c.invoke(ctx, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{}, &members)
	}
	if err != nil {
		return err
	}
	entries, err := listPastQuotaEntries(request, alarms.Alarms, members.Members)
	if err != nil {
		return err
	}
	transport := &ProposalTransport{members: c}
	if err := transport.proposeRequests(ctx, members.Header.RaftTerm, entries); err != nil {
		return fmt.Errorf("propose at the leader's peer address: %w", err)
	}
	_, err = c.listAlarms(ctx) // Its entry follows the proposal's.
	return err
}

// listAlarms takes an entry of the log.
func (c *Client) listAlarms(ctx context.Context) (*pb.AlarmResponse, error) {
	var response pb.AlarmResponse
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_GET}
	return &response, c.invoke(ctx, pb.Maintenance_Alarm_FullMethodName, request, &response)
}

// listPastQuotaEntries returns the entries that lift the NOSPACE alarms, apply request, and restore those alarms. Each
// of members may raise its own meanwhile, and raises it again if request leaves it over its quota.
func listPastQuotaEntries(request *pb.TxnRequest, alarms []*pb.AlarmMember, members []*pb.Member,
) ([]*pb.InternalRaftRequest, error) {
	newEntry := func(action pb.AlarmRequest_AlarmAction, memberID uint64) *pb.InternalRaftRequest {
		return &pb.InternalRaftRequest{
			Alarm: &pb.AlarmRequest{Action: action, MemberID: memberID, Alarm: pb.AlarmType_NOSPACE},
		}
	}
	var entries, activations []*pb.InternalRaftRequest
	for _, listed := range members {
		entries = append(entries, newEntry(pb.AlarmRequest_DEACTIVATE, listed.ID))
	}
	for _, alarm := range alarms {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			return nil, rpctypes.ErrGRPCCorrupt // Before 3.6, the end of either kind of alarm ends the other's effect.
		}
		entries = append(entries, newEntry(pb.AlarmRequest_DEACTIVATE, alarm.MemberID))
		activations = append(activations, newEntry(pb.AlarmRequest_ACTIVATE, alarm.MemberID))
	}
	return append(append(entries, &pb.InternalRaftRequest{Txn: request}), activations...), nil
}
