package access

import (
	"bytes"
	"context"
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var reservedKeys = kv.KeyRange{Key: []byte("z"), End: []byte{0}}

func TestMigrationPolicyPermitsNoClientKey(t *testing.T) {
	newRange := func(read kv.RangeRequest) kv.Op { return kv.Op{Range: &read} }
	newTxn := func(txn kv.TxnRequest) kv.Op { return kv.Op{Txn: &txn} }
	client, own := kv.SingleKey("key"), kv.SingleKey("z/epoch")
	for name, test := range map[string]struct {
		request                   kv.Request
		isForDirector, isForOther bool
	}{
		"reserved read": {kv.Request{Op: newRange(kv.RangeRequest{Keys: own})}, true, true},
		"count":         {kv.Request{Op: newRange(kv.RangeRequest{Keys: kv.Prefix(""), CountOnly: true})}, true, true},
		"lease list":    {kv.Request{ListLeases: &kv.ListLeasesRequest{}}, true, true},
		"reserved put":  {kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: own.Key, Lease: 1}}}, true, false},
		"renewal":       {kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}}, true, false},
		"digests":       {kv.Request{Op: newRange(kv.RangeRequest{Keys: client})}, true, false},
		"sort by value": {request: kv.Request{Op: newRange(kv.RangeRequest{Keys: client, SortBy: kv.FieldValue})}},
		"nested read": {
			request: kv.Request{Op: newTxn(kv.TxnRequest{Else: []kv.Op{newRange(kv.RangeRequest{Keys: client})}})},
		},
		"compare":    {request: kv.Request{Op: newTxn(kv.TxnRequest{If: []kv.Compare{{Keys: client}}})}},
		"put":        {request: kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: client.Key}}}},
		"delete":     {request: kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("")}}}},
		"revocation": {request: kv.Request{Revoke: &kv.RevokeRequest{ID: 1}}},
		"compaction": {request: kv.Request{Compact: &kv.CompactRequest{Revision: 1}}},
	} {
		for isDirector, expected := range map[bool]bool{true: test.isForDirector, false: test.isForOther} {
			err := NewMigrationPolicy("name", reservedKeys, isDirector).Check(&test.request)
			if (err == nil) != expected {
				t.Errorf("%s with isDirector %t gives %v, expected permission: %t", name, isDirector, err, expected)
			}
		}
	}
}

func TestMigrationPolicyHidesClientValuesWithoutModifyingThem(t *testing.T) {
	policy, value := NewMigrationPolicy("name", reservedKeys, true), []byte("secret")
	stored := []kv.KeyValue{{Key: []byte("key"), Value: value}, {Key: []byte("z/epoch"), Value: value}}
	response, err := policy.Do(t.Context(), &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix("")}}},
		func(context.Context, *kv.Request) (*kv.Response, error) {
			return &kv.Response{Result: kv.OpResult{Range: &kv.RangeResponse{KVs: stored}}}, nil
		})
	testsupport.RequireNoError(t, err)
	pairs := response.Result.Range.KVs
	if digest := pairs[0].Value; bytes.Contains(digest, value) || GetDigestedSize(digest) != len(value) ||
		!bytes.Equal(DigestValue(digest), DigestValue(value)) || !bytes.Equal(pairs[1].Value, value) {
		t.Errorf("the range has %q and %q, expected the digest of %q and that value", digest, pairs[1].Value, value)
	}
	shared := []kv.Event{{KV: stored[0], Previous: &stored[0]}, {KV: stored[1]}}
	update := &kv.Update{Watches: []kv.WatchEvents{{Events: shared}}}
	policy.HideValues(update)
	if events := update.Watches[0].Events; events[0].KV.Value != nil || events[0].Previous != nil ||
		events[1].KV.Value == nil {
		t.Errorf("the watch has %+v, expected only the reserved key's value", events)
	}
	if !bytes.Equal(stored[0].Value, value) || !bytes.Equal(shared[0].KV.Value, value) {
		t.Error("the policy modified a value that other clients share")
	}
}
