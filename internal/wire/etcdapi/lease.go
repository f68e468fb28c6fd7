package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/kv"
)

func (s *server) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	response, err := s.execute(ctx,
		&kv.Request{Grant: &kv.GrantRequest{ID: kv.LeaseID(request.GetID()), TTLSeconds: request.GetTTL()}})
	if err != nil {
		return nil, err
	}
	lease := response.Leases[0]
	return &pb.LeaseGrantResponse{Header: s.newHeader(response.Revision), ID: int64(lease.ID), TTL: lease.TTLSeconds},
		nil
}

func (s *server) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	response, err := s.execute(ctx, &kv.Request{Revoke: &kv.RevokeRequest{ID: kv.LeaseID(request.GetID())}})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(response.Revision)}, nil
}

// LeaseTimeToLive answers TTL -1, without an error, for a lease that does not exist.
func (s *server) LeaseTimeToLive(
	ctx context.Context, request *pb.LeaseTimeToLiveRequest,
) (*pb.LeaseTimeToLiveResponse, error) {
	response, err := s.execute(ctx, &kv.Request{
		InspectLease: &kv.InspectLeaseRequest{ID: kv.LeaseID(request.GetID()), WithKeys: request.GetKeys()},
	})
	if err != nil {
		return nil, err
	}
	converted := &pb.LeaseTimeToLiveResponse{Header: s.newHeader(response.Revision), ID: request.GetID(), TTL: -1}
	if lease := response.Leases[0]; lease.TTLSeconds > 0 {
		converted.TTL, converted.GrantedTTL, converted.Keys = lease.RemainingSeconds, lease.TTLSeconds, lease.Keys
	}
	return converted, nil
}

func (s *server) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	response, err := s.execute(ctx, &kv.Request{ListLeases: &kv.ListLeasesRequest{}})
	if err != nil {
		return nil, err
	}
	leases := convertSlice(response.Leases, func(lease kv.Lease) *pb.LeaseStatus {
		return &pb.LeaseStatus{ID: int64(lease.ID)}
	})
	return &pb.LeaseLeasesResponse{Header: s.newHeader(response.Revision), Leases: leases}, nil
}
