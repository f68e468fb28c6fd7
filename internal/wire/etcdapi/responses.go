package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/kv"
)

func convertKeyValue(pair kv.KeyValue) *mvccpb.KeyValue {
	return setKeyValue(new(mvccpb.KeyValue), &pair)
}

// setKeyValue returns destination.
func setKeyValue(destination *mvccpb.KeyValue, pair *kv.KeyValue) *mvccpb.KeyValue {
	*destination = mvccpb.KeyValue{
		Key: pair.Key, Value: pair.Value, Version: pair.Version, Lease: int64(pair.Lease),
		CreateRevision: int64(pair.CreateRevision), ModRevision: int64(pair.ModRevision),
	}
	return destination
}

func convertPrevious(previous *kv.KeyValue) *mvccpb.KeyValue {
	if previous == nil {
		return nil
	}
	return convertKeyValue(*previous)
}

// EncodeEvent is the inverse of DecodeEvent.
func EncodeEvent(event kv.Event) *mvccpb.Event { return new(eventConverter).convertEvent(event) }

// eventConverter converts one event after another into the same structs.
type eventConverter struct {
	event    mvccpb.Event
	pair     mvccpb.KeyValue
	previous *mvccpb.KeyValue
}

func (c *eventConverter) convertEvent(event kv.Event) *mvccpb.Event {
	c.event = mvccpb.Event{Type: mvccpb.Event_PUT, Kv: setKeyValue(&c.pair, &event.KV)}
	if event.Type == kv.EventDelete {
		c.event.Type = mvccpb.Event_DELETE
	}
	if event.Previous != nil {
		if c.previous == nil {
			c.previous = new(mvccpb.KeyValue)
		}
		c.event.PrevKv = setKeyValue(c.previous, event.Previous)
	}
	return &c.event
}

func convertRangeResponse(header *pb.ResponseHeader, response *kv.RangeResponse) *pb.RangeResponse {
	return &pb.RangeResponse{
		Header: header, Kvs: convertSlice(response.KVs, convertKeyValue), More: response.More, Count: response.Count,
	}
}

func convertPutResponse(header *pb.ResponseHeader, response *kv.PutResponse) *pb.PutResponse {
	return &pb.PutResponse{Header: header, PrevKv: convertPrevious(response.Previous)}
}

func convertDeleteResponse(header *pb.ResponseHeader, response *kv.DeleteResponse) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{
		Header: header, Deleted: response.DeletedCount, PrevKvs: convertSlice(response.Previous, convertKeyValue),
	}
}

func convertTxnResponse(header *pb.ResponseHeader, response *kv.TxnResponse) *pb.TxnResponse {
	return &pb.TxnResponse{
		Header: header, Succeeded: response.Succeeded, Responses: convertSlice(response.Results, convertOpResult),
	}
}

// convertOpResult gives the result a header that holds only a revision, as etcd does inside a transaction.
func convertOpResult(result kv.OpResult) *pb.ResponseOp {
	header, converted := &pb.ResponseHeader{Revision: int64(result.Revision)}, &pb.ResponseOp{}
	switch {
	case result.Range != nil:
		converted.Response = &pb.ResponseOp_ResponseRange{ResponseRange: convertRangeResponse(header, result.Range)}
	case result.Put != nil:
		converted.Response = &pb.ResponseOp_ResponsePut{ResponsePut: convertPutResponse(header, result.Put)}
	case result.Delete != nil:
		converted.Response = &pb.ResponseOp_ResponseDeleteRange{
			ResponseDeleteRange: convertDeleteResponse(header, result.Delete),
		}
	case result.Txn != nil:
		converted.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: convertTxnResponse(header, result.Txn)}
	}
	return converted
}
