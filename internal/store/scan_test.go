package store_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestScanInPartsCoversEachKeyOnceInOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V2, false)
	c.putKeys(20_000, 20)
	request := &replication.ScanRequest{Revision: c.do(newPut("last", "value")).Revision}
	for bucket := range uint32(replication.ScanBucketCount) {
		request.ListBuckets = append(request.ListBuckets, bucket)
	}
	expected := c.listKeys(request.Revision)
	c.do(newPut("later", "value"))
	result, err := c.nodes[0].Scan(c.newContext(), request)
	testsupport.RequireNoError(t, err)
	var hashSum uint64
	for index := range expected {
		hashSum += mvcc.HashKeyValue(&expected[index])
	}
	for _, hash := range result.BucketHashes {
		hashSum -= hash
	}
	isSorted := slices.IsSortedFunc(result.Keys, func(a, b replication.KeyHash) int {
		return bytes.Compare(a.Key, b.Key)
	})
	if len(expected) <= 20_000 || result.KeyCount != int64(len(expected)) || len(result.Keys) != len(expected) ||
		!isSorted || hashSum != 0 {
		t.Errorf("the scan counts %d of %d keys and lists %d (sorted: %t), and its hashes differ by %x",
			result.KeyCount, len(expected), len(result.Keys), isSorted, hashSum)
	}
}
