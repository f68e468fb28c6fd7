package store_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const transparentMode, asyncMode, syncMode = 0, 4, 5

func newEtcdEpochPut(mode byte) *kv.Request {
	return newPut(replication.EtcdEpochKey, strings.Repeat("\x00", 9)+string(mode))
}

// receiveWatchEvents watches all keys from the first revision, and returns nil once events arrive.
func (c *testCluster) receiveWatchEvents(session *wire.Connection) error {
	err := session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{{ID: 1, Keys: kv.Prefix(""), StartRevision: 1}}})
	for err == nil {
		var update *kv.Update
		if update, err = session.Receive(c.newContext()); err == nil && len(update.Watches) > 0 {
			break
		}
	}
	return err
}

func (c *testCluster) dialV2Session(hello kv.Hello) *wire.Connection {
	session, err := wire.DialSession(c.newContext(), codec.V2, c.address.Endpoints[0], hello, nil)
	testsupport.RequireNoError(c.t, err)
	c.t.Cleanup(session.Close)
	return session
}

func TestOnlyTheMigrationUsesAClusterThatEtcdMigratesTo(t *testing.T) {
	c := startCluster(t, "target", codec.V2, false)
	dialSession := c.dialV2Session
	leaseID := c.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}}).Leases[0].ID
	monotonicGet := newGet("key")
	monotonicGet.Monotonic = true
	requests := map[string]*kv.Request{
		"put": newPut("key", "value"), "get": newGet("key"), "monotonic get": monotonicGet,
		"grant":   {Grant: &kv.GrantRequest{TTLSeconds: 600}},
		"renewal": {Renew: &kv.RenewRequest{IDs: []kv.LeaseID{leaseID}}},
	}
	requireRefusals := func(name string, session *wire.Connection, isRefused bool) {
		t.Helper()
		errs := map[string]error{}
		for kind, request := range requests {
			_, errs[kind] = session.Do(c.newContext(), request)
		}
		errs["watch"] = c.receiveWatchEvents(session)
		for kind, err := range errs {
			if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "migration from etcd") {
				t.Errorf("the %s of %s returned %v, expected a refusal: %t", kind, name, err, isRefused)
			}
		}
	}
	// These sessions precede the epoch key, as those of a client that connects before the import do.
	library, pool := dialSession(kv.Hello{Client: 1}), dialSession(kv.Hello{Client: 2, Unmanaged: true, IsPool: true})
	c.do(newEtcdEpochPut(asyncMode))
	requireRefusals("a library client", library, true)
	requireRefusals("a pool", pool, true)
	migration := dialSession(kv.Hello{Client: 3, Unmanaged: true})
	requireRefusals("the migration", migration, false)

	_, err := migration.Do(c.newContext(), newEtcdEpochPut(transparentMode))
	testsupport.RequireNoError(t, err)
	requireRefusals("a library client after the retire", dialSession(kv.Hello{Client: 4}), false)

	c.do(newEtcdEpochPut(asyncMode))
	library = dialSession(kv.Hello{Client: 5})
	if _, err := library.Do(c.newContext(),
		&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("")}}}); err == nil {
		t.Error("a delete of all keys succeeded, expected a refusal")
	}
	_, err = library.Do(c.newContext(),
		&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix(replication.EtcdReservedStart)}}})
	testsupport.RequireNoError(t, err)
	requireRefusals("a library client of a released copy", library, false)
}

func TestFullDatabaseAcceptsOnlyTheStepsOfAMigrationFromEtcd(t *testing.T) {
	c := startCluster(t, "target", codec.V2, false)
	c.restartWithSpace(store.Space{MaxDatabaseBytes: 100 << 10})
	c.do(newPut("key", strings.Repeat("v", 100<<10)))
	sendTxn := func(session *wire.Connection, then, otherwise *kv.Request) error {
		nested := kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{then.Op}}}
		_, err := session.Do(c.newContext(),
			&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{nested}, Else: []kv.Op{otherwise.Op}}}})
		return err
	}
	library, migration := c.dialV2Session(kv.Hello{Client: 1}), c.dialV2Session(kv.Hello{Client: 2, Unmanaged: true})
	step := newEtcdEpochPut(asyncMode)
	if err := sendTxn(library, step, step); !errors.Is(err, errNoSpace) {
		t.Errorf("a client's put of the epoch key returned %v, expected %v", err, errNoSpace)
	}
	if err := sendTxn(migration, newPut("key", "value"), step); !errors.Is(err, errNoSpace) {
		t.Errorf("a gateway's put of a client's key returned %v, expected %v", err, errNoSpace)
	}
	testsupport.RequireNoError(t, sendTxn(migration, step, step))
}

func TestSpacePressureKeepsTheHistoryOfADetachedEtcd(t *testing.T) {
	const valueBytes = 100 << 10
	c := startCluster(t, "target", codec.V2, false)
	c.restartWithSpace(store.Space{MaxDatabaseBytes: 10 * valueBytes, MinHistory: time.Millisecond})
	migration := c.dialV2Session(kv.Hello{Client: 1, Unmanaged: true})
	send := func(request *kv.Request) *kv.Response {
		response, err := migration.Do(c.newContext(), request)
		testsupport.RequireNoError(t, err)
		return response
	}
	oldRead := newGet("key")
	oldRead.Op.Range.Revision = send(newEtcdEpochPut(asyncMode)).Revision
	for index := range 8 {
		send(newPut(fmt.Sprint("key", index), strings.Repeat("v", valueBytes)))
	}
	time.Sleep(2500 * time.Millisecond) // A node considers a compaction each second.
	send(oldRead)

	send(newEtcdEpochPut(syncMode))
	testsupport.WaitUntil(t, testTimeout, "the history is compacted in sync mode", func() bool {
		_, err := migration.Do(c.newContext(), oldRead)
		return errors.Is(err, kv.ErrCompacted)
	})
}
