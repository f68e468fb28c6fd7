package store

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	scanPageBytes = 256 << 10
	// At its full rate a scan pauses for scanSliceDuration after working for as long, so it takes half of a thread.
	scanSliceDuration = 2 * time.Millisecond
)

// Scan implements replication.Endpoint.
func (n *Node) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	var listed [replication.ScanBucketCount]bool
	for _, bucket := range request.ListBuckets {
		if bucket >= replication.ScanBucketCount {
			return nil, kv.NewError(kv.CodeInvalidRequest, "scan bucket %d is not below %d", bucket, replication.ScanBucketCount)
		}
		listed[bucket] = true
	}
	v, err := n.waitForRevision(ctx, request.Revision)
	if err != nil {
		return nil, err
	}
	release, err := v.Keys.Pin(request.Revision)
	if err != nil {
		return nil, err
	}
	defer release()
	defer n.holdHistory(ctx, request.Revision)()

	result := &replication.ScanResult{BucketHashes: make([]uint64, replication.ScanBucketCount)}
	sliceStart := time.Now()
	for from, more := []byte(nil), true; more; more = from != nil {
		var pairs []kv.KeyValue
		if pairs, from, err = v.Keys.ScanKeys(request.Revision, from, scanPageBytes); err != nil {
			return nil, err
		}
		if time.Since(sliceStart) >= scanSliceDuration {
			interval := n.getCopyShare().StretchInterval(2 * scanSliceDuration)
			if !wakeup.Sleep(ctx, interval-scanSliceDuration) {
				return nil, ctx.Err()
			}
			sliceStart = time.Now()
		}
		for i := range pairs {
			bucket, hash := xxh3.Hash(pairs[i].Key)%replication.ScanBucketCount, mvcc.HashKeyValue(&pairs[i])
			result.KeyCount++
			result.BucketHashes[bucket] += hash
			if listed[bucket] {
				result.Keys = append(result.Keys, replication.KeyHash{Key: pairs[i].Key, Hash: hash})
			}
		}
	}
	return result, nil
}

func (n *Node) waitForRevision(ctx context.Context, revision kv.Revision) (*view, error) {
	for {
		released := n.released.subscribe()
		v := n.current.Load()
		if !v.IsReady() {
			return nil, kv.NewError(kv.CodeUnavailable, "node %s cannot scan: cluster %s is %s", n.config.Name, v.Name, v.Control.Phase)
		}
		if v.GetReleased().Revision >= revision {
			return v, nil
		}
		if err := wakeup.WaitForSignal(ctx, released, time.Second); err != nil {
			return nil, err
		}
	}
}
