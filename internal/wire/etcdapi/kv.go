package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/kv"
)

func (s *server) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.execute(ctx, &kv.Request{Op: kv.Op{Range: convertRangeRequest(request)}})
	if err != nil {
		return nil, err
	}
	return convertRangeResponse(s.newHeader(response.Revision), response.Result.Range), nil
}

func (s *server) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	response, err := s.execute(ctx, &kv.Request{Op: kv.Op{Put: convertPutRequest(request)}})
	if err != nil {
		return nil, err
	}
	return convertPutResponse(s.newHeader(response.Revision), response.Result.Put), nil
}

func (s *server) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.execute(ctx, &kv.Request{Op: kv.Op{Delete: convertDeleteRequest(request)}})
	if err != nil {
		return nil, err
	}
	return convertDeleteResponse(s.newHeader(response.Revision), response.Result.Delete), nil
}

func (s *server) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, err := s.execute(ctx, &kv.Request{Op: kv.Op{Txn: convertTxnRequest(request)}})
	if err != nil {
		return nil, err
	}
	return convertTxnResponse(s.newHeader(response.Revision), response.Result.Txn), nil
}

// Compact ignores request.Physical: compaction is visible at once, and memory is freed later.
func (s *server) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	response, err := s.execute(ctx,
		&kv.Request{Compact: &kv.CompactRequest{Revision: kv.Revision(request.GetRevision())}})
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.newHeader(response.Revision)}, nil
}
