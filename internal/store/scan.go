package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	scanPageBytes      = 256 << 10
	scanPartsPerThread = 8
)

// Scan implements replication.Endpoint.
func (n *Node) Scan(ctx context.Context, request *replication.ScanRequest) (*replication.ScanResult, error) {
	var listed [replication.ScanBucketCount]bool
	for _, bucket := range request.ListBuckets {
		if bucket >= replication.ScanBucketCount {
			return nil, kv.NewError(kv.CodeInvalidRequest, "scan bucket %d is not below %d", bucket,
				replication.ScanBucketCount)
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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer n.space.readers.register(request.Revision, cancel)()
	defer n.holdHistory(ctx, request.Revision)()

	// Each thread takes several parts, because their sizes differ.
	pass := n.newPass(n.getDataBytes())
	bounds := slices.Concat([][]byte{nil}, v.Keys.SplitKeys(scanPartsPerThread*pass.GetThreadCount()), [][]byte{nil})
	parts := make([]replication.ScanResult, len(bounds)-1)
	scanner := partScanner{keys: v.Keys, revision: request.Revision, listed: &listed}
	err = pass.runTasks(ctx, len(parts), func(index int, pause func() error) error {
		return scanner.scanPart(bounds[index], bounds[index+1], &parts[index], pause)
	})
	if err != nil {
		return nil, cmp.Or(getSpaceCause(ctx), err)
	}
	result := &replication.ScanResult{BucketHashes: make([]uint64, replication.ScanBucketCount)}
	for _, part := range parts {
		result.KeyCount, result.Keys = result.KeyCount+part.KeyCount, append(result.Keys, part.Keys...)
		for bucket, hash := range part.BucketHashes {
			result.BucketHashes[bucket] += hash
		}
	}
	return result, nil
}

// partScanner hashes ranges of keys.
type partScanner struct {
	keys     *mvcc.Store
	revision kv.Revision
	listed   *[replication.ScanBucketCount]bool
}

// scanPart sets result for the keys in [from, end). A nil bound is no bound.
func (s *partScanner) scanPart(from, end []byte, result *replication.ScanResult, pause func() error) error {
	result.BucketHashes = make([]uint64, replication.ScanBucketCount)
	for {
		pairs, next, err := s.keys.ScanKeys(s.revision, from, scanPageBytes)
		if err != nil {
			return err
		}
		for i := range pairs {
			if end != nil && bytes.Compare(pairs[i].Key, end) >= 0 {
				return nil
			}
			bucket, hash := xxh3.Hash(pairs[i].Key)%replication.ScanBucketCount, mvcc.HashKeyValue(&pairs[i])
			result.KeyCount++
			result.BucketHashes[bucket] += hash
			if s.listed[bucket] {
				result.Keys = append(result.Keys, replication.KeyHash{Key: pairs[i].Key, Hash: hash})
			}
		}
		from = next
		if from == nil {
			return nil
		}
		if err := pause(); err != nil {
			return err
		}
	}
}

func (n *Node) waitForRevision(ctx context.Context, revision kv.Revision) (*view, error) {
	for {
		visible := n.visible.subscribe()
		v := n.current.Load()
		if !v.IsReady() {
			return nil, kv.NewError(kv.CodeUnavailable, "node %s cannot scan: cluster %s is %s", n.config.Name, v.Name,
				v.Control.Phase)
		}
		if v.GetVisible().Revision >= revision {
			return v, nil
		}
		if err := wakeup.WaitForSignal(ctx, visible, time.Second); err != nil {
			return nil, err
		}
	}
}
