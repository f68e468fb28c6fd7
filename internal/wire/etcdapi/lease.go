package etcdapi

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/kv"
)

func (s *server) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	start := time.Now()
	response, err := s.execute(ctx,
		&kv.Request{Grant: &kv.GrantRequest{ID: kv.LeaseID(request.GetID()), TTLSeconds: request.GetTTL()}})
	if err != nil {
		return nil, err
	}
	lease, err := s.renewLateGrant(ctx, &renewal{start: start, response: response})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: s.newHeader(response.Revision), ID: int64(lease.ID), TTL: lease.TTLSeconds},
		nil
}

// renewLateGrant returns the granted lease with the seconds that it has left. It renews one that has lost a whole
// second, because many clients assume the TTL that they have requested.
func (s *server) renewLateGrant(ctx context.Context, latest *renewal) (kv.Lease, error) {
	if latest.getDelaySeconds() > 0 {
		var group sync.WaitGroup
		next := s.startRenewal(ctx, &group, newRenewalSequencer(), []kv.LeaseID{latest.response.Leases[0].ID})
		if group.Wait(); next.err == nil {
			latest = next
		}
	}
	lease := latest.response.Leases[0]
	if lease.TTLSeconds == 0 {
		return lease, rpctypes.ErrGRPCLeaseNotFound
	}
	if latest.isOutdated() {
		return lease, convertError(kv.NewError(kv.CodeUnknownOutcome, "the grant took longer than its TTL of %d s",
			lease.TTLSeconds))
	}
	lease.TTLSeconds = latest.getRemainingSeconds(lease)
	return lease, nil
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
