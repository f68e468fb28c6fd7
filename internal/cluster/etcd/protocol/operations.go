package protocol

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

func newRange(key, end string) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func newPut(key string, value []byte, leaseID int64) *pb.RequestOp {
	request := &pb.PutRequest{Key: []byte(key), Value: value, Lease: leaseID}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newDelete(key, end string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func newNested(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

func compareValue(key string, result pb.Compare_CompareResult, value any) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Result: result, Target: pb.Compare_VALUE,
		TargetUnion: &pb.Compare_Value{Value: encodeValue(value)}}
}

// compareModRevision tests for equality. It takes revision 0 for an absent key.
func compareModRevision(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Result: pb.Compare_EQUAL, Target: pb.Compare_MOD,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}
