package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// etcd limits a page only by its keys, so each page's limit follows from the sizes in the previous one.
	scanPageBytes   = 4 << 20
	minScanKeyCount = 16
	maxScanKeyCount = 16384
	// scanPairOverheadBytes covers the numeric fields of a key.
	scanPairOverheadBytes = 24
	// A scan shortens its prefix after a range with fewer keys than minRangeKeyCount, and lengthens it after one with
	// more than maxRangeKeyCount.
	minRangeKeyCount = 64
	maxRangeKeyCount = 4 * maxScanKeyCount
)

// Scan hashes the keys and anchors of one member of side, which it reads without its leader. It waits for the revision.
// etcd's own hash would differ between the clusters by the cursor.
func (a *Adapter) Scan(ctx context.Context, side protocol.Side, memberIndex int, request *replication.ScanRequest,
) (*replication.ScanResult, error) {
	if err := a.waitForStart(ctx); err != nil {
		return nil, err
	}
	return scanKeys(ctx, pb.NewKVClient(a.connections.Clients[side].members[memberIndex]), request)
}

// scanKeys bounds each page's range by a prefix. Whatever the limit, etcd counts every key of a range, and applies no
// write meanwhile. Pages that all reached to the last key would also take quadratic time.
func scanKeys(ctx context.Context, client pb.KVClient, request *replication.ScanRequest,
) (*replication.ScanResult, error) {
	result := &replication.ScanResult{BucketHashes: make([]uint64, replication.ScanBucketCount)}
	page := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: int64(request.Revision),
		Serializable: true, Limit: minScanKeyCount}
	for prefixLength := 0; ; {
		page.RangeEnd = kv.Prefix(string(page.Key[:min(prefixLength, len(page.Key))])).End
		response, err := client.Range(ctx, page)
		if errors.Is(err, rpctypes.ErrGRPCFutureRev) && wakeup.Sleep(ctx, idleInterval) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("read from key %.80q: %w", page.Key, err)
		}
		pageBytes := int64(0)
		for _, pair := range response.Kvs {
			// A v2 node shows the orchestrator only this digest of a client's value.
			digest := access.DigestValue(pair.Value)
			pageBytes += int64(len(pair.Key) + access.GetDigestedSize(digest) + scanPairOverheadBytes)
			if !protocol.IsMirrored(pair.Key) {
				continue
			}
			fields := fmt.Appendf(nil, "%d %d %d %d %d ", pair.CreateRevision, pair.ModRevision, pair.Version,
				pair.Lease, xxh3.Hash(digest))
			hash := xxh3.Hash(append(fields, pair.Key...))
			bucket := uint32(xxh3.Hash(pair.Key) % replication.ScanBucketCount)
			result.BucketHashes[bucket] += hash
			if !protocol.IsReserved(pair.Key) {
				result.KeyCount++
			}
			if slices.Contains(request.ListBuckets, bucket) {
				result.Keys = append(result.Keys, replication.KeyHash{Key: pair.Key, Hash: hash})
			}
		}
		switch {
		case response.More:
			first, last := response.Kvs[0].Key, response.Kvs[len(response.Kvs)-1].Key
			if page.Key = append(slices.Clip(last), 0); response.Count > maxRangeKeyCount {
				prefixLength = max(prefixLength+1, countCommonBytes(first, last))
			}
			page.Limit = min(max(page.Limit*scanPageBytes/pageBytes, minScanKeyCount), 4*page.Limit, maxScanKeyCount)
		case (kv.KeyRange{End: page.RangeEnd}).IsUnbounded():
			return result, nil
		default:
			if page.Key = page.RangeEnd; response.Count < minRangeKeyCount {
				prefixLength = min(prefixLength, len(page.Key)) - 1
			}
		}
	}
}

func countCommonBytes(a, b []byte) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
