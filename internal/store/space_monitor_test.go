package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// getDiskUsage omits the reserve, whose size follows the real file system.
func (n *testNode) getDiskUsage() (byteCount int64) {
	// A file that is deleted during the walk takes no space.
	_ = filepath.Walk(n.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Name() != disk.ReserveName {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return byteCount
}

func (c *testCluster) holdsForQuorum(condition func(index int) bool) bool {
	count := 0
	for index := range c.nodes {
		if condition(index) {
			count++
		}
	}
	return count > len(c.nodes)/2
}

// overwriteAndCompact puts a value of 1 MiB count times, and calls check after each attempt.
func (c *testCluster) overwriteAndCompact(count int, check func()) {
	c.t.Helper()
	c.do(newPut("key", strings.Repeat("v", 1<<20)))
	for range count {
		testsupport.WaitUntil(c.t, testTimeout, "the put has space", func() bool {
			response, err := c.nodes[0].Do(c.newContext(),
				&kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key"), KeepValue: true}}})
			if check(); errors.Is(err, &kv.Error{Code: kv.CodeNoSpace}) {
				return false
			}
			testsupport.RequireNoError(c.t, err)
			c.do(&kv.Request{Compact: &kv.CompactRequest{Revision: response.Revision}})
			return true
		})
	}
}

func TestCompactedHistoryAndAStalledBackupFillNoDisk(t *testing.T) {
	const diskBytes = 64 << 20
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		t.Run(format.String(), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "source", format, false)
			c.restartWithSpace(store.Space{DiskBytes: diskBytes})
			for _, node := range c.nodes {
				node.SetFreeDiskBytes(func() int64 { return diskBytes - node.getDiskUsage() })
			}
			c.do(newPut("other", strings.Repeat("v", 1<<20)))
			request := &replication.ReadBackupRequest{ID: 1}
			block, err := c.nodes[0].ReadBackup(c.newContext(), request)
			testsupport.RequireNoError(t, err)
			c.overwriteAndCompact(diskBytes>>20+16, func() {
				if c.holdsForQuorum(func(index int) bool { return c.nodes[index].getDiskUsage() > diskBytes }) {
					t.Fatalf("a quorum uses more than its disks of %d bytes", diskBytes)
				}
			})
			request.Offset = int64(len(block.Data))
			if _, err := c.nodes[0].ReadBackup(c.newContext(), request); err == nil ||
				!strings.Contains(err.Error(), "short of memory or disk") {
				t.Fatalf("the backup got %v, expected its end for a lack of space", err)
			}
		})
	}
}

func TestCompactedHistoryStaysWithinItsAllowanceOfMemory(t *testing.T) {
	const limitBytes, maxHeldBytes = 8 << 20, 320 << 20
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	c.restartWithSpace(store.Space{MaxDatabaseBytes: limitBytes})
	c.overwriteAndCompact(maxHeldBytes>>20+8, func() {
		if c.holdsForQuorum(func(index int) bool { return c.getStatus(index).DataBytes > maxHeldBytes }) {
			t.Fatalf("a quorum holds over %d bytes with a limit of %d", maxHeldBytes, limitBytes)
		}
	})
}

func TestOnlyAQuorumWithoutRoomRefusesPutsAndNothingElse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	c.restartWithSpace(store.Space{DiskBytes: 1 << 30})
	leaseID := c.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}}).Leases[0].ID
	executed := newPut("key", "value")
	executed.ID, executed.OldestPending = kv.RequestID{Writer: 7, Sequence: 1}, 1
	revision := c.do(executed).Revision
	fillDisk := func(index int) {
		c.nodes[index].SetFreeDiskBytes(func() int64 { return 60 << 20 })
		testsupport.WaitUntil(t, testTimeout, "the disk is full", func() bool { return c.getStatus(index).IsDiskFull })
	}
	fillDisk(0)
	c.do(newPut("other", "value"))

	fillDisk(1)
	testsupport.WaitUntil(t, testTimeout, "puts are refused", func() bool { return c.getStatus(0).IsDatabaseFull() })
	usage, large := c.nodes[0].getDiskUsage(), newPut("key", strings.Repeat("v", 1<<20))
	transaction := &kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{large.Op}}}}
	for _, request := range []*kv.Request{large, transaction, {Grant: &kv.GrantRequest{TTLSeconds: 600}}} {
		if _, err := c.nodes[0].Do(c.newContext(), request); !errors.Is(err, &kv.Error{Code: kv.CodeNoSpace}) ||
			!strings.Contains(err.Error(), "no memory or disk") {
			t.Fatalf("the write got %v, expected a refusal that names the lack of memory or disk", err)
		}
	}
	if addedBytes := c.nodes[0].getDiskUsage() - usage; addedBytes >= 1<<20 || len(large.Op.Put.Value) != 1<<20 {
		t.Fatalf("the refused puts took %d bytes of disk, and left a value of %d", addedBytes, len(large.Op.Put.Value))
	}
	if actual := c.do(executed).Revision; actual != revision {
		t.Fatalf("the retry got revision %d, expected %d", actual, revision)
	}
	c.requireValue("key", "value", revision)
	renewed := c.do(&kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{leaseID}}})
	if renewed.Leases[0].TTLSeconds == 0 {
		t.Fatal("the lease was not renewed")
	}
	deleted := c.do(&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{
		Then: []kv.Op{{Delete: &kv.DeleteRequest{Keys: kv.SingleKey("other")}}}, Else: []kv.Op{large.Op},
	}}})
	c.do(&kv.Request{Compact: &kv.CompactRequest{Revision: deleted.Revision}})

	c.nodes[1].SetFreeDiskBytes(func() int64 { return 1 << 30 })
	testsupport.WaitUntil(t, testTimeout, "a put succeeds", func() bool {
		_, err := c.nodes[0].Do(c.newContext(), large)
		return err == nil
	})
}

func TestDeleteAndCompactionAtItsRevisionEndALackOfRoom(t *testing.T) {
	const diskBytes, keyCount = 256 << 20, 24
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	c.restartWithSpace(store.Space{DiskBytes: diskBytes, MinHistory: time.Second})
	for index := range keyCount {
		c.do(newPut(fmt.Sprint("key", index), strings.Repeat("v", 1<<20)))
	}
	// Other files leave 15 MiB beside the keys, and the margin is 16 MiB.
	for _, node := range c.nodes {
		keys := node.GetView().Keys
		node.SetFreeDiskBytes(func() int64 {
			return (15+keyCount)<<20 - keys.GetStats().LiveBytes - keys.GetStats().HistoryBytes
		})
	}
	testsupport.WaitUntil(t, testTimeout, "puts are refused", func() bool { return c.getStatus(0).IsDatabaseFull() })
	deleted := c.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("key")}}})
	c.do(&kv.Request{Compact: &kv.CompactRequest{Revision: deleted.Revision}})
	acceptedCount := 0
	testsupport.WaitUntil(t, testTimeout, "the keys are freed and puts succeed", func() bool {
		if _, err := c.nodes[0].Do(c.newContext(), newPut("other", "value")); err == nil {
			acceptedCount++
		}
		return acceptedCount >= 5 && c.getStatus(0).DataBytes < 1<<20
	})
}
