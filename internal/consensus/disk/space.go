package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// SpaceRetryInterval separates the attempts of a write that waits for space.
	SpaceRetryInterval = 250 * time.Millisecond
	// fullReportDuration is how long a refused chunk counts for IsFull. It outlasts the callers' retry intervals.
	fullReportDuration = 10 * time.Second
)

// IsFullError reports whether err is a lack of space, after which the operation may be repeated.
func IsFullError(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// permanentError has no Unwrap, so that IsFullError is false for it.
type permanentError struct{ error }

// MarkPermanent marks the failure of a sync whose data cannot be written again. Linux reports such a failure
// once and keeps the pages readable, so a second sync would succeed without having made them durable.
func MarkPermanent(err error) error {
	if err == nil {
		return nil
	}
	return permanentError{err}
}

// spaceState tracks the writes that have found the file system full.
type spaceState struct {
	// policy is nil until WaitForSpace.
	policy      atomic.Pointer[waitPolicy]
	waiterCount atomic.Int64
	// refusalTime is when WriteChunk last failed for lack of space, or nil.
	refusalTime atomic.Pointer[time.Time]
	reserve     spaceReserve
}

type waitPolicy struct {
	ctx    context.Context
	logger *slog.Logger
}

// WaitForSpace makes AppendLog, ResetLog and SaveRoot wait on a full disk, until ctx ends. It replaces an earlier call.
// From then on the store keeps a reserve for them.
// WriteChunk never waits, because its caller's other chunks may hold the space that the log needs.
func (s *Store) WaitForSpace(ctx context.Context, logger *slog.Logger) {
	s.space.policy.Store(&waitPolicy{ctx: ctx, logger: logger})
	s.space.reserve.refill(s.GetFreeBytes)
}

// IsFull reports whether a write is waiting for space, or a chunk has recently been refused for lack of it.
func (s *Store) IsFull() bool {
	refusalTime := s.space.refusalTime.Load()
	return s.space.waiterCount.Load() > 0 || refusalTime != nil && time.Since(*refusalTime) < fullReportDuration
}

// writeOrReclaim runs write. While that fails for lack of space, it frees what is unused and runs it again.
func (s *Store) writeOrReclaim(write func() error) error {
	err := write()
	for _, reclaim := range []func(){s.reclaimChunks, s.reclaimSpares} {
		if !IsFullError(err) {
			break
		}
		reclaim()
		err = write()
	}
	return err
}

// writeOrWait is writeAboveReserve for a write that a restart or an election needs.
func (s *Store) writeOrWait(write func() error) error { return s.writeAboveReserve(0, write) }

// writeAboveReserve repeats writeOrReclaim while the reserve has over keptStepCount steps, and then as WaitForSpace
// allows.
func (s *Store) writeAboveReserve(keptStepCount int64, write func() error) error {
	err := s.writeOrReclaim(write)
	for IsFullError(err) && s.space.reserve.releaseStep(keptStepCount) {
		err = write()
	}
	policy := s.space.policy.Load()
	if !IsFullError(err) || policy == nil {
		return err
	}
	s.space.waiterCount.Add(1)
	defer s.space.waiterCount.Add(-1)
	policy.logger.Error("the disk is full; the node resumes when there is space", "directory", s.directory, "error",
		err)
	for IsFullError(err) {
		if ctx := s.space.policy.Load().ctx; !wakeup.Sleep(ctx, SpaceRetryInterval) {
			return fmt.Errorf("%w while waiting for space: %w", ctx.Err(), err)
		}
		err = s.writeOrReclaim(write)
	}
	if err == nil {
		policy.logger.Info("the disk has space again", "directory", s.directory)
	}
	return err
}

// Reclaim returns all unused space to the file system, without pacing.
func (s *Store) Reclaim() {
	s.reclaimChunks()
	s.reclaimSpares()
}

// reclaimChunks deletes all unreferenced chunks without pacing. A failure only leaves the disk full.
func (s *Store) reclaimChunks() {
	for ids := s.references.takeGarbage(deletionBatchSize); len(ids) > 0; ids = s.references.takeGarbage(
		deletionBatchSize) {
		if s.deleteChunks(ids) != nil {
			s.references.returnGarbage(ids)
			break
		}
	}
	_ = s.modifyBlobs(s.blobs.ReleaseSpace)
}

func (s *Store) reclaimSpares() {
	for path := s.log.takeSpare(0); path != ""; path = s.log.takeSpare(0) {
		_ = os.Remove(path) // The next Open finds a spare that remains.
	}
}
