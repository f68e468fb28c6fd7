package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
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

func scanKeys(ctx context.Context, client pb.KVClient, request *replication.ScanRequest,
) (*replication.ScanResult, error) {
	result := &replication.ScanResult{BucketHashes: make([]uint64, replication.ScanBucketCount)}
	err := visitPages(ctx, client, int64(request.Revision), func(_ kv.KeyRange, pairs []*mvccpb.KeyValue) error {
		for _, pair := range pairs {
			if !protocol.IsMirrored(pair.Key) {
				continue
			}
			hash, bucket := hashPair(pair), uint32(xxh3.Hash(pair.Key)%replication.ScanBucketCount)
			result.BucketHashes[bucket] += hash
			if !protocol.IsReserved(pair.Key) {
				result.KeyCount++
			}
			if slices.Contains(request.ListBuckets, bucket) {
				result.Keys = append(result.Keys, replication.KeyHash{Key: pair.Key, Hash: hash})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

// hashPair uses the digest of the value, which is all that a v2 node shows the orchestrator.
func hashPair(pair *mvccpb.KeyValue) uint64 {
	fields := fmt.Appendf(nil, "%d %d %d %d %d ", pair.CreateRevision, pair.ModRevision, pair.Version, pair.Lease,
		xxh3.Hash(access.DigestValue(pair.Value)))
	return xxh3.Hash(append(fields, pair.Key...))
}

// compareKeys reports whether two members that have revision hold the same keys at it. Only follower searches for the
// bounds of the pages, so leader never counts more than one page while the clients' writes wait.
func compareKeys(ctx context.Context, leader, follower pb.KVClient, revision int64) (bool, error) {
	errDifferent := errors.New("the keys differ")
	err := visitPages(ctx, follower, revision, func(keys kv.KeyRange, expected []*mvccpb.KeyValue) error {
		response, err := leader.Range(ctx, &pb.RangeRequest{Key: keys.Key, RangeEnd: keys.End, Revision: revision,
			Serializable: true, Limit: int64(len(expected)) + 1})
		if err == nil && !slices.EqualFunc(response.Kvs, expected,
			func(a, b *mvccpb.KeyValue) bool { return hashPair(a) == hashPair(b) }) {
			return errDifferent
		}
		return err
	})
	if errors.Is(err, errDifferent) {
		return false, nil
	}
	return err == nil, err
}

// visitPages passes visit adjacent ranges that cover the keyspace, each with all its pairs at revision. It bounds each
// request by a prefix. Whatever the limit, etcd counts every key of a range, and applies no write meanwhile. Pages that
// all reached to the last key would also take quadratic time.
func visitPages(ctx context.Context, client pb.KVClient, revision int64,
	visit func(kv.KeyRange, []*mvccpb.KeyValue) error,
) error {
	page := &pb.RangeRequest{Key: []byte{0}, Revision: revision, Serializable: true, Limit: minScanKeyCount}
	for prefixLength := 0; ; {
		page.RangeEnd = kv.Prefix(string(page.Key[:min(prefixLength, len(page.Key))])).End
		response, err := client.Range(ctx, page)
		if errors.Is(err, rpctypes.ErrGRPCFutureRev) && wakeup.Sleep(ctx, idleInterval) {
			continue
		}
		covered := kv.KeyRange{Key: page.Key, End: page.RangeEnd}
		if response.GetMore() {
			covered.End = append(slices.Clip(response.Kvs[len(response.Kvs)-1].Key), 0)
		}
		if err == nil {
			err = visit(covered, response.Kvs)
		}
		if err != nil {
			return fmt.Errorf("read from key %.80q: %w", page.Key, err)
		}
		pageBytes := int64(0)
		for _, pair := range response.Kvs {
			pageBytes += int64(len(pair.Key) + access.GetDigestedSize(access.DigestValue(pair.Value)) +
				scanPairOverheadBytes)
		}
		switch {
		case response.More:
			first, last := response.Kvs[0].Key, response.Kvs[len(response.Kvs)-1].Key
			if page.Key = covered.End; response.Count > maxRangeKeyCount {
				prefixLength = max(prefixLength+1, countCommonBytes(first, last))
			}
			page.Limit = min(max(page.Limit*scanPageBytes/pageBytes, minScanKeyCount), 4*page.Limit, maxScanKeyCount)
		case covered.IsUnbounded():
			return nil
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
