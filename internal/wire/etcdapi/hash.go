package etcdapi

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/kv"
)

// A page has up to maxHashPageKeyCount keys, and fewer if its values take over hashPageBytes.
const (
	maxHashPageKeyCount = 4096
	hashPageBytes       = 8 << 20
)

// HashKV hashes the keys that exist at a revision. Unlike etcd's, it excludes their history, so the result is the same
// on every node and gateway of both clusters, however far each has compacted.
func (s *server) HashKV(ctx context.Context, request *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	hash := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	page := kv.RangeRequest{
		Keys: kv.KeyRange{Key: []byte{0}, End: []byte{0}}, Limit: maxHashPageKeyCount, SkipCount: true,
		Revision: kv.Revision(request.GetRevision()),
	}
	var encoded []byte
	for {
		response, err := s.readHashPage(ctx, &page)
		if err != nil {
			return nil, err
		}
		if page.Revision <= 0 {
			page.Revision = response.Revision
		}
		pairs := response.Result.Range.KVs
		for _, pair := range pairs {
			encoded, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend(encoded[:0], convertKeyValue(pair))
			if err != nil {
				return nil, err
			}
			hash.Write(encoded)
		}
		if !response.Result.Range.More {
			header := s.newHeader(response.Revision)
			return &pb.HashKVResponse{Header: header, Hash: hash.Sum32(), HashRevision: int64(page.Revision)}, nil
		}
		page.Keys.Key = slices.Concat(pairs[len(pairs)-1].Key, []byte{0})
		page.Limit = min(page.Limit+page.Limit/4+1, maxHashPageKeyCount)
	}
}

// readHashPage lowers page.Limit until the reply fits in hashPageBytes.
func (s *server) readHashPage(ctx context.Context, page *kv.RangeRequest) (*kv.Response, error) {
	for {
		response, err := s.execute(ctx, &kv.Request{Op: kv.Op{Range: new(*page)}, MaxReplyBytes: hashPageBytes})
		isTooLarge := status.Code(err) == codes.ResourceExhausted &&
			!errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
		if !isTooLarge || page.Limit == 1 {
			return response, err
		}
		page.Limit /= 2
	}
}
