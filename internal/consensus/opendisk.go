package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
)

var backends = map[codec.Format]disk.Backend{codec.V1: diskv1.NewBackend(), codec.V2: diskv2.NewBackend()}

// OpenDisk opens a node's data directory. Corrupt contents are moved to the subdirectory corrupt-TIME,
// since they may be the only copy, and replaced by empty ones that are marked as damaged: the node then catches up
// from its peers, but never helps to create an empty cluster. Until ctx ends, OpenDisk and the store wait on a full
// disk.
func OpenDisk(ctx context.Context, format codec.Format, path string, logger *slog.Logger) (*disk.Store, error) {
	if logger == nil {
		logger = slog.Default()
	}
	backend, found := backends[format]
	if !found {
		return nil, fmt.Errorf("unknown disk format %d", format)
	}
	logLimiter := rate.Sometimes{Interval: waitLogInterval}
	for {
		store, err := openOrReplace(backend, path, logger)
		if err == nil {
			store.WaitForSpace(ctx, logger)
		}
		if !disk.IsFullError(err) {
			return store, err
		}
		logLimiter.Do(func() { logger.Error("the disk is full; the node starts when there is space", "error", err) })
		if !wakeup.Sleep(ctx, disk.SpaceRetryInterval) {
			return nil, err
		}
	}
}

func openOrReplace(backend disk.Backend, path string, logger *slog.Logger) (*disk.Store, error) {
	store, cause := disk.Open(path, backend)
	if !errors.Is(cause, disk.ErrCorrupt) {
		return store, cause
	}
	store, copyPath, err := disk.ReplaceCorrupt(path, backend, func(empty *disk.Store) error {
		return saveIdentity(empty, identityRecord{Identity: identity{IsDamaged: true}})
	})
	if err != nil {
		return nil, fmt.Errorf("%w; setting its contents aside failed: %w", cause, err)
	}
	logger.Error("the data directory is corrupt; the node will catch up from its peers", "error", cause, "moved_to",
		copyPath)
	return store, nil
}
