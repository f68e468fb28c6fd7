package etcdgateway

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/kv"
)

const (
	// readWorkerCount bounds the concurrent transactions of keyReader. Further reads share the next one.
	readWorkerCount = 2
	// maxSharedReadCount is below etcd's default limit of 128 operations.
	maxSharedReadCount = 100
)

type executeTxnFunc func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)

// keyReader merges concurrent reads of single keys into one transaction, because a call costs etcd far more than a key.
type keyReader struct {
	executeTxn executeTxnFunc
	batcher    *etcd.Batcher[*pb.RequestOp, []*pb.TxnResponse]
}

// newKeyReader returns a keyReader whose shared transactions end with ctx.
func newKeyReader(ctx context.Context, executeTxn executeTxnFunc) *keyReader {
	readKeys := func(reads []*pb.RequestOp) (responses []*pb.TxnResponse, _ error) {
		ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		for chunk := range slices.Chunk(reads, maxSharedReadCount) {
			shared, err := executeTxn(ctx, &pb.TxnRequest{Success: chunk})
			if err != nil {
				return nil, err
			}
			for index := range chunk {
				responses = append(responses,
					&pb.TxnResponse{Header: shared.Header, Responses: shared.Responses[index:][:1]})
			}
		}
		return responses, nil
	}
	return &keyReader{executeTxn: executeTxn, batcher: etcd.NewBatcher(readWorkerCount, readKeys)}
}

// isSharedRead reports whether op reads one key, in a way that etcd cannot refuse.
func isSharedRead(op kv.Op) bool {
	read := op.Range
	return read != nil && len(read.Keys.End) == 0 && read.Revision <= 0 && !protocol.IsReserved(read.Keys.Key)
}

// executeOp returns the response to etcdapi.EncodeOp's transaction.
func (r *keyReader) executeOp(ctx context.Context, op kv.Op) (*pb.TxnResponse, error) {
	request := etcdapi.EncodeOp(op)
	if isSharedRead(op) {
		// The transaction may have exceeded a limit, so each then repeats its own.
		if responses, index, err := r.batcher.Submit(ctx, request.Success[0]); err == nil {
			return responses[index], nil
		}
	}
	return r.executeTxn(ctx, request)
}
