package etcdlock

import (
	"bytes"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"github.com/zorvanne/cutover/internal/wire/grpcserver"
)

// errMissingLeader has etcd's text. Like the errors of package concurrency, it gets the code Unknown.
var errMissingLeader = errors.New(`"leader" field must be provided`)

// Each unary method releases its slot, because the calls that it makes need slots too.
type lockServer struct {
	v3lockpb.UnsafeLockServer
	calls *callTable
}

func (s lockServer) Lock(ctx context.Context, request *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	holder, _, header, err := acquire(ctx, s.calls, request.Name, request.Lease, nil)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: header, Key: holder.key}, nil
}

func (lockServer) Unlock(ctx context.Context, request *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	response, err := keys.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: request.Key})
	if err != nil {
		return nil, err
	}
	return &v3lockpb.UnlockResponse{Header: response.Header}, nil
}

type electionServer struct {
	v3electionpb.UnsafeElectionServer
	calls *callTable
}

func (s electionServer) Campaign(ctx context.Context, request *v3electionpb.CampaignRequest,
) (*v3electionpb.CampaignResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	leader, storedValue, header, err := acquire(ctx, s.calls, request.Name, request.Lease, request.Value)
	if err == nil && !bytes.Equal(storedValue, request.Value) {
		header, err = leader.proclaimValue(ctx, repeatingKeys, request.Value)
	}
	if err != nil {
		return nil, err
	}
	key := &v3electionpb.LeaderKey{Name: request.Name, Key: leader.key, Rev: leader.createRevision, Lease: leader.lease}
	return &v3electionpb.CampaignResponse{Header: header, Leader: key}, nil
}

func convertLeaderKey(leader *v3electionpb.LeaderKey) (*contender, error) {
	if leader == nil {
		return nil, errMissingLeader
	}
	return &contender{key: leader.Key, lease: leader.Lease, createRevision: leader.Rev}, nil
}

func (c *contender) proclaimValue(ctx context.Context, client pb.KVClient, value []byte) (*pb.ResponseHeader, error) {
	// A key that does not exist has create revision 0.
	if c.createRevision == 0 {
		return nil, concurrency.ErrElectionNotLeader
	}
	put := c.newPutOp(value)
	put.GetRequestPut().IgnoreLease = c.lease == 0
	response, err := client.Txn(ctx, c.newTxn(put))
	if err == nil && !response.Succeeded {
		err = concurrency.ErrElectionNotLeader
	}
	return response.GetHeader(), err
}

func (electionServer) Proclaim(ctx context.Context, request *v3electionpb.ProclaimRequest,
) (*v3electionpb.ProclaimResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	leader, err := convertLeaderKey(request.Leader)
	if err != nil {
		return nil, err
	}
	header, err := leader.proclaimValue(ctx, keys, request.Value)
	return &v3electionpb.ProclaimResponse{Header: header}, err
}

func (electionServer) Resign(ctx context.Context, request *v3electionpb.ResignRequest,
) (*v3electionpb.ResignResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	leader, err := convertLeaderKey(request.Leader)
	if err != nil {
		return nil, err
	}
	response, err := keys.Txn(ctx, leader.newTxn(leader.newDeleteOp()))
	return &v3electionpb.ResignResponse{Header: response.GetHeader()}, err
}

func (electionServer) Leader(ctx context.Context, request *v3electionpb.LeaderRequest,
) (*v3electionpb.LeaderResponse, error) {
	defer grpcserver.ReleaseSlot(ctx)()
	response, err := keys.Range(ctx, newQueue(request.Name).selectHolder())
	switch {
	case err != nil:
		return nil, err
	case len(response.Kvs) == 0:
		return nil, concurrency.ErrElectionNoLeader
	}
	return &v3electionpb.LeaderResponse{Header: response.Header, Kv: response.Kvs[0]}, nil
}

// Observe sends the leader's key, and each later value of it. It omits a leader that lasts only between two reads.
func (electionServer) Observe(request *v3electionpb.LeaderRequest, stream v3electionpb.Election_ObserveServer) error {
	ctx, contenders := stream.Context(), newQueue(request.Name)
	var sentRevision int64
	var sentKey []byte
	sendLeader := func(header *pb.ResponseHeader, leader *mvccpb.KeyValue) error {
		if leader.ModRevision == sentRevision && bytes.Equal(leader.Key, sentKey) {
			return nil
		}
		sentRevision, sentKey = leader.ModRevision, leader.Key
		return stream.Send(&v3electionpb.LeaderResponse{Header: header, Kv: leader})
	}
	for {
		response, err := keys.Range(ctx, contenders.selectHolder())
		if err != nil {
			return err
		}
		start := response.Header.Revision + 1
		create := &pb.WatchCreateRequest{Key: contenders.start, RangeEnd: contenders.end, StartRevision: start}
		if len(response.Kvs) > 0 {
			create.Key, create.RangeEnd = response.Kvs[0].Key, nil
			if err := sendLeader(response.Header, response.Kvs[0]); err != nil {
				return err
			}
		}
		// Without a leader, the first put makes one. A failed Send also ends ctx.
		err = followEvents(ctx, func(header *pb.ResponseHeader, event *mvccpb.Event) bool {
			return event.Type == mvccpb.Event_PUT && sendLeader(header, event.Kv) == nil && create.RangeEnd == nil
		}, create)
		if err != nil {
			return err
		}
	}
}
