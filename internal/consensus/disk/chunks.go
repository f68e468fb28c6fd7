package disk

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	// MaxChunkBytes is the limit of WriteChunk. Pacing works best with chunks of about 1 MiB.
	MaxChunkBytes = 1 << 30
	// deletionBatchSize chunks and one spare segment are deleted in one step. A step runs each deletionInterval,
	// and after that many chunk writes, so chunks take no more disk while there is garbage.
	deletionBatchSize   = 4
	deletionInterval    = 500 * time.Millisecond
	maxDueDeletionCount = 64
	// deletionCostBytes is the write that takes about as long as such a step.
	deletionCostBytes       = 256 << 10
	verificationParallelism = 4
)

var rootNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`)

// WriteChunk stores data, and gives the caller one reference to the chunk. It waits
// as long as necessary to keep the log syncs of all users of the device fast.
func (s *Store) WriteChunk(ctx context.Context, data []byte) (ChunkID, error) {
	id, _, err := s.writeFrame(ctx, func(frame []byte) []byte { return append(frame, data...) })
	return id, err
}

// WriteMessage is WriteChunk for the encoding of *pointerToStruct, whose size it also returns. It spares a copy.
func (s *Store) WriteMessage(ctx context.Context, pointerToStruct any) (id ChunkID, byteCount int, err error) {
	return s.writeFrame(ctx, func(frame []byte) []byte { return s.backend.Format.Append(frame, pointerToStruct) })
}

func (s *Store) writeFrame(ctx context.Context, appendData func([]byte) []byte) (id ChunkID, byteCount int, err error) {
	var frame []byte
	// The token guards s.chunkBuffer.
	if err := s.pacer.acquireToken(ctx, func() int {
		frame = appendData(s.backend.startFrame(s.chunkBuffer))
		byteCount = len(frame) - s.backend.Framing.GetHeaderSize()
		return byteCount
	}); err != nil {
		return 0, 0, err
	}
	defer s.pacer.releaseToken()
	if byteCount > MaxChunkBytes {
		return 0, 0, fmt.Errorf("chunk of %d bytes exceeds the limit of %d", byteCount, MaxChunkBytes)
	}
	id = s.references.allocateChunk()
	s.references.setSize(id, byteCount)
	s.backend.Framing.SealFrame(frame, uint64(id))
	if cap(frame) <= maxRetainedBufferBytes {
		s.chunkBuffer = frame
	}
	start := time.Now()
	write := func() error { return s.blobs.WriteChunk(id, frame) }
	if err := s.writeOrReclaim(func() error { return s.modifyBlobs(write) }); err != nil {
		s.Release([]ChunkID{id})
		if IsFullError(err) {
			s.space.refusalTime.Store(new(time.Now()))
		}
		return 0, 0, fmt.Errorf("write chunk %d of %d bytes: %w", id, byteCount, err)
	}
	s.pacer.observeChunkWrite(start, byteCount)
	if id%deletionBatchSize == 0 {
		wakeup.SendSignal(s.deletionDue)
	}
	return id, byteCount, nil
}

// ReadChunk returns the contents of a chunk, which the caller may keep.
func (s *Store) ReadChunk(id ChunkID) ([]byte, error) {
	ids := []ChunkID{id}
	if err := s.references.acquireChunks(ids, chunkCounts{referenceCount: 1}); err != nil {
		return nil, err
	}
	defer s.Release(ids)
	var frame []byte
	if err := s.useBlobs(func() (err error) { frame, err = s.blobs.ReadChunk(id); return err }); err != nil {
		return nil, fmt.Errorf("read chunk %d: %w", id, err)
	}
	data, valid := s.backend.Framing.ParseFrame(frame, uint64(id))
	if !valid {
		return nil, NewCorruptError("chunk %d has an invalid checksum", id)
	}
	return data, nil
}

// SumChunkBytes returns the total size of those of ids that exist. It does no I/O.
func (s *Store) SumChunkBytes(ids []ChunkID) int64 { return s.references.sumSizes(ids) }

// Retain adds a reference to each chunk. It cannot revive a chunk that has
// lost its last owner: ReadChunk and SaveRoot then return ErrChunkNotFound.
func (s *Store) Retain(ids []ChunkID) { s.references.adjustReferences(ids, 1) }

// RetainIfPresent is Retain for a chunk that may have lost its last owner. It reports whether the chunk exists.
func (s *Store) RetainIfPresent(id ChunkID) bool {
	return s.references.acquireChunks([]ChunkID{id}, chunkCounts{referenceCount: 1}) == nil
}

// Release removes a reference from each chunk. A chunk that no root and no
// reference names is deleted in the background.
func (s *Store) Release(ids []ChunkID) { s.references.adjustReferences(ids, -1) }

// SaveRoot atomically replaces the root called name, and makes it and its chunks
// durable. An empty root deletes it. The caller keeps its own references.
func (s *Store) SaveRoot(name string, root Root) error {
	if !rootNamePattern.MatchString(name) {
		return fmt.Errorf("root name %q does not match %s", name, rootNamePattern)
	}
	var frame []byte
	if !root.isEmpty() {
		frame = s.backend.sealMessage(nil, &root, xxh3.HashString(name))
	}
	s.rootWriteMutex.Lock()
	defer s.rootWriteMutex.Unlock()
	err := s.references.acquireChunks(root.Chunks, chunkCounts{rootCount: 1})
	if err == nil {
		// If this fails, either root may be on disk, so the chunks of both stay until the next Open.
		write := func() error { return s.blobs.WriteRoot(name, frame) }
		err = s.writeOrWait(func() error { return s.modifyBlobs(write) })
	}
	if err != nil {
		return fmt.Errorf("save root %q: %w", name, err)
	}
	s.references.replaceRoot(name, root)
	return nil
}

// LoadRoot returns a copy of the root called name. It adds no references.
func (s *Store) LoadRoot(name string) (root Root, found bool, err error) {
	err = s.useBlobs(func() error { root, found = s.references.getRoot(name); return nil })
	return root, found, err
}

// recoverRoots loads the roots and verifies their chunks, so that Open reports
// corruption at the one point where a node can erase its directory and rejoin.
func (s *Store) recoverRoots() error {
	frames, err := s.blobs.ReadRoots()
	if err != nil {
		return err
	}
	roots := map[string]Root{}
	for name, frame := range frames {
		var root Root
		if frameSize, _ := s.backend.parseMessage(frame, &root, xxh3.HashString(name)); frameSize == 0 {
			return NewCorruptError("root %q has an invalid checksum or encoding", name)
		}
		roots[name] = root
	}
	stored, err := s.blobs.ListChunks()
	if err != nil {
		return err
	}
	s.references.load(roots, stored)
	var group errgroup.Group
	group.SetLimit(verificationParallelism)
	for _, root := range roots {
		for _, id := range root.Chunks {
			group.Go(func() error {
				data, err := s.ReadChunk(id)
				s.references.setSize(id, len(data))
				return err
			})
		}
	}
	return group.Wait()
}

// collectGarbage deletes unreferenced chunks and excess spare segments until ctx ends.
func (s *Store) collectGarbage(ctx context.Context) {
	ticker := time.NewTicker(deletionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.deletionDue:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		s.deleteGarbageBatch(ctx)
		if s.space.policy.Load() != nil && !s.IsFull() {
			s.space.reserve.refill(s.GetFreeBytes)
		}
	}
}

// deleteGarbageBatch runs one step. A failure only leaves unused data behind:
// chunks are retried in a later step, and spares after the next Open.
func (s *Store) deleteGarbageBatch(ctx context.Context) {
	if path := s.log.takeSpare(maxSpareCount); path != "" {
		_ = s.runDeletion(ctx, func() error { return os.Remove(path) })
	}
	ids := s.references.takeGarbage(deletionBatchSize)
	if len(ids) > 0 && s.runDeletion(ctx, func() error { return s.deleteChunks(ids) }) != nil {
		s.references.returnGarbage(ids)
	}
}

func (s *Store) deleteChunks(ids []ChunkID) error {
	return s.modifyBlobs(func() error { return s.blobs.DeleteChunks(ids) })
}

func (s *Store) runDeletion(ctx context.Context, deletion func() error) error {
	if err := s.pacer.acquireToken(ctx, func() int { return deletionCostBytes }); err != nil {
		return err
	}
	defer s.pacer.releaseToken()
	return deletion()
}
