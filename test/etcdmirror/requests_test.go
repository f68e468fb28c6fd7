package etcdmirror

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// allKeys, as the start and the end of a range, selects the whole keyspace.
const allKeys = "\x00"

func newTxn(operations ...*pb.RequestOp) *pb.TxnRequest { return &pb.TxnRequest{Success: operations} }

func newRange(key, end string) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func newPut(key, value string, leaseID int64) *pb.RequestOp {
	request := &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: leaseID}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newDelete(key, end string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func newNested(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// newCreate puts key only if it is absent.
func newCreate(key, value string, leaseID int64) *pb.TxnRequest {
	isAbsent := &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{}}
	return &pb.TxnRequest{Compare: []*pb.Compare{isAbsent}, Success: []*pb.RequestOp{newPut(key, value, leaseID)}}
}
