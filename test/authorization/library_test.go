package authorization

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const secretKey, secretValue = "/secrets/password", "hunter2"

func (s *site) connectLibrary(t *testing.T, config client.Config, name string) *client.Client {
	config.Credentials = s.loadCredentials(t, name)
	connected, err := client.New(newContext(t), config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func requireDenial(t *testing.T, action string, err error) {
	t.Helper()
	if !errors.Is(err, &kv.Error{Code: kv.CodePermissionDenied}) {
		t.Errorf("%s returned %v; expected a denial", action, err)
	}
}

func (s *site) checkLibraryPath(t *testing.T, config client.Config) {
	ctx := newContext(t)
	owner, writer := s.connectLibrary(t, config, ownerName), s.connectLibrary(t, config, writerName)
	neighbor, reader := s.connectLibrary(t, config, neighborName), s.connectLibrary(t, config, readerName)
	// The owner's watch makes a gateway's subscription to these keys exist already.
	secretWatch, err := owner.Watch(ctx, kv.Prefix("/secrets/"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	defer secretWatch.Close()
	ownWatch, err := writer.Watch(ctx, kv.Prefix("/billing/"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	foreignLease, err := neighbor.Grant(ctx, time.Minute)
	testsupport.RequireNoError(t, err)
	secretRevision, err := owner.Put(ctx, secretKey, []byte(secretValue))
	testsupport.RequireNoError(t, err)

	secret, foreignID := kv.SingleKey(secretKey), foreignLease.GetID()
	ownPut := kv.Op{Put: &kv.PutRequest{Key: []byte("/billing/a")}}
	denied := map[string]*kv.Request{
		"get": {Op: kv.Op{Range: &kv.RangeRequest{Keys: secret}}},
		"range end": {
			Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.KeyRange{Key: []byte("/billing/"), End: []byte{0}}}},
		},
		"put":         {Op: kv.Op{Put: &kv.PutRequest{Key: secret.Key, ReturnPrevious: true}}},
		"read prefix": {Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("/config/")}}},
		"compare": {Op: kv.Op{Txn: &kv.TxnRequest{
			If: []kv.Compare{{Keys: secret, Field: kv.FieldValue, Value: []byte(secretValue)}}, Then: []kv.Op{ownPut},
		}}},
		"attach":  {Op: kv.Op{Put: &kv.PutRequest{Key: []byte("/billing/a"), Lease: foreignID}}},
		"revoke":  {Revoke: &kv.RevokeRequest{ID: foreignID}},
		"renew":   {Renew: &kv.RenewRequest{IDs: []kv.LeaseID{foreignID}}},
		"inspect": {InspectLease: &kv.InspectLeaseRequest{ID: foreignID, WithKeys: true}},
		"list":    {ListLeases: &kv.ListLeasesRequest{}},
		"compact": {Compact: &kv.CompactRequest{Revision: secretRevision}},
	}
	// Concurrent requests from a gateway can share a batch.
	var callers sync.WaitGroup
	for range 8 {
		for name, request := range denied {
			callers.Go(func() {
				_, err := writer.Do(ctx, request)
				requireDenial(t, name, err)
			})
		}
	}
	callers.Wait()
	deniedWatch, err := writer.Watch(ctx, kv.Prefix("/secrets/"), client.WatchOptions{StartRevision: secretRevision})
	if err == nil {
		_, err = deniedWatch.Next(ctx)
	}
	requireDenial(t, "watch", err)
	_, err = reader.Put(ctx, secretKey, nil)
	requireDenial(t, "the reader's put", err)
	if stored, revision, err := reader.Get(ctx, secretKey); err != nil || string(stored.Value) != secretValue ||
		revision != secretRevision {
		t.Errorf("the reader got %v at revision %d, and %v; expected no change since revision %d", stored, revision,
			err, secretRevision)
	}

	lease, err := writer.Grant(ctx, time.Minute)
	testsupport.RequireNoError(t, err)
	lock, err := concurrency.NewLock(lease, "/billing/lock").Acquire(ctx)
	testsupport.RequireNoError(t, err)
	if events, err := ownWatch.Next(ctx); err != nil || events[0].KV.Lease != lease.GetID() {
		t.Errorf("the permitted watch got %v and %v; expected the key of the lock", events, err)
	}
	renewed, err := writer.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{lease.GetID()}}})
	if err != nil || renewed.Leases[0].TTLSeconds == 0 {
		t.Errorf("the renewal of the client's own lease returned %v and %v", renewed, err)
	}
	testsupport.RequireNoError(t, getError(lock.Release(ctx)))
	_, err = lease.Revoke(ctx)
	testsupport.RequireNoError(t, err)
	_, err = foreignLease.Revoke(ctx)
	testsupport.RequireNoError(t, err)
}

// checkRecordedReplies sends writes with the ID of another client's, whose recorded reply holds the secret.
func (s *site) checkRecordedReplies(t *testing.T, config client.Config) {
	ctx, id := newContext(t), kv.RequestID{Writer: kv.WriterID(rand.Uint64() | 1), Sequence: 1}
	sendPut := func(name, key string) *kv.Response {
		put := &kv.PutRequest{Key: []byte(key), Value: []byte(secretValue), ReturnPrevious: true}
		response, err := s.connectLibrary(t, config, name).Relay(ctx,
			&kv.Request{Op: kv.Op{Put: put}, ID: id, OldestPending: 1})
		testsupport.RequireNoError(t, err)
		return response
	}
	if sendPut(ownerName, secretKey).Result.Put.Previous == nil {
		t.Fatal("the owner's reply lacks the secret")
	}
	first, repeated := sendPut(writerName, "/billing/new"), sendPut(writerName, "/billing/new")
	if first.Result.Put.Previous != nil || repeated.Revision != first.Revision {
		t.Errorf("the put returned %+v at revision %d, and its retry revision %d; expected no previous value, and "+
			"one revision",
			first.Result.Put.Previous, first.Revision, repeated.Revision)
	}
}
