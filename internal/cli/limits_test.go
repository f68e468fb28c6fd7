package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestFullDatabaseRefusesOnlyGrowth(t *testing.T) {
	f := startKVFixture(t, "v1", "--max-database-bytes", "10000")
	stock, err := clientv3.New(clientv3.Config{Endpoints: f.flags[1:2]})
	requireResult := func(name string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("%s returned %v; expected %v", name, err, expected)
		}
	}
	requireResult("New", err, nil)
	defer stock.Close()
	lease, err := stock.Grant(f.ctx, 600)
	requireResult("a grant", err, nil)
	for range 3 {
		_, err = stock.Put(f.ctx, "key", strings.Repeat("v", 4000))
		requireResult("a put below the limit", err, nil)
	}

	_, err = stock.Put(f.ctx, "other", "")
	requireResult("a put", err, rpctypes.ErrNoSpace)
	_, err = stock.Txn(f.ctx).Then(clientv3.OpDelete("key"), clientv3.OpPut("other", "")).Commit()
	requireResult("a transaction that puts", err, rpctypes.ErrNoSpace)
	_, err = stock.Grant(f.ctx, 600)
	requireResult("a grant", err, rpctypes.ErrNoSpace)
	if _, err = f.runCommand("", "put", "other", "value"); err == nil ||
		!strings.Contains(err.Error(), "limit of 10000 bytes") {
		t.Fatalf("kv put returned %v; expected it to name the limit", err)
	}

	_, err = stock.KeepAliveOnce(f.ctx, lease.ID)
	requireResult("a renewal", err, nil)
	_, err = stock.Revoke(f.ctx, lease.ID)
	requireResult("a revocation", err, nil)
	deleted, err := stock.Txn(f.ctx).Then(clientv3.OpDelete("key")).Else(clientv3.OpPut("other", "")).Commit()
	requireResult("a transaction that deletes", err, nil)
	if count := deleted.Responses[0].GetResponseDeleteRange().Deleted; count != 1 {
		t.Fatalf("%d keys were deleted; expected the refused transaction to have left 1", count)
	}
	_, err = stock.Put(f.ctx, "other", "")
	requireResult("a put before the compaction", err, rpctypes.ErrNoSpace)
	_, err = stock.Compact(f.ctx, deleted.Header.Revision)
	requireResult("a compaction", err, nil)
	_, err = stock.Put(f.ctx, "other", "")
	requireResult("a put after the compaction", err, nil)
}

func TestWriteWithOversizedReplyIsRefusedThroughEtcdAPI(t *testing.T) {
	f := startKVFixture(t, "v1")
	stock, err := clientv3.New(clientv3.Config{Endpoints: f.flags[1:2]})
	testsupport.RequireNoError(t, err)
	defer stock.Close()
	put, err := stock.Put(f.ctx, "key", strings.Repeat("v", 1<<20))
	testsupport.RequireNoError(t, err)
	ops := append(slices.Repeat([]clientv3.Op{clientv3.OpGet("key")}, 40), clientv3.OpPut("other", ""))
	_, err = stock.Txn(f.ctx).Then(ops...).Commit()
	if status.Code(err) != codes.ResourceExhausted ||
		!strings.Contains(err.Error(), "not executed: its reply would exceed the limit of 33554432 bytes") {
		t.Fatalf("the transaction returned %v; expected it to name the limit on its reply", err)
	}
	read, err := stock.Get(f.ctx, "other")
	testsupport.RequireNoError(t, err)
	if read.Header.Revision != put.Header.Revision {
		t.Fatalf("the refused transaction moved the revision from %d to %d", put.Header.Revision, read.Header.Revision)
	}
}

func TestFullDatabaseIsCompactedWithoutAClient(t *testing.T) {
	f := startKVFixture(t, "v2", "--max-database-bytes", "10000", "--min-history", "100ms")
	for range 5 {
		testsupport.WaitUntil(t, 30*time.Second, "a put succeeds", func() bool {
			_, err := f.runCommand("", "put", "key", strings.Repeat("v", 4000))
			return err == nil
		})
	}
}
