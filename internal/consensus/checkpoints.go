package consensus

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// checkpoint is the state machine's state after the entry id.
type checkpoint struct {
	id   entryID
	root disk.Root
	// clockTermStarts lists the first entry of each clock-derived term up to id, and the entry before it. They show
	// where lost histories fork from this one.
	clockTermStarts []entryID
}

// savedCheckpoint is a checkpoint with the size of its chunks.
type savedCheckpoint struct {
	checkpoint
	byteCount int64
}

// checkpointStore holds the newest saved checkpoint, and one reference to each of its chunks.
type checkpointStore struct {
	disk *disk.Store
	// saveMembers is Node.saveMembers. A checkpoint replaces the entries that hold memberships.
	saveMembers func() error
	// requested is signalled to make the applier take a checkpoint.
	requested chan struct{}
	// failureCount counts the checkpoints that did not fit on the disk.
	failureCount atomic.Uint64
	current      atomic.Pointer[savedCheckpoint]
	// saveMutex orders saves. referenceMutex keeps a replaced checkpoint's chunks
	// from being released during acquire. The loop takes neither.
	saveMutex      sync.Mutex
	referenceMutex sync.Mutex
}

func newCheckpointStore(store *disk.Store, loaded checkpoint, saveMembers func() error) *checkpointStore {
	s := &checkpointStore{disk: store, saveMembers: saveMembers, requested: make(chan struct{}, 1)}
	store.Retain(loaded.root.Chunks)
	s.current.Store(&savedCheckpoint{loaded, store.SumChunkBytes(loaded.root.Chunks)})
	return s
}

func (s *checkpointStore) getID() entryID { return s.current.Load().id }

// GetCheckpointRoot returns the root of the newest saved checkpoint, or zero. It adds no references.
func (n *Node) GetCheckpointRoot() disk.Root { return n.checkpoints.current.Load().root }

// acquire returns the current checkpoint with a reference that the caller must release.
func (s *checkpointStore) acquire() checkpoint {
	s.referenceMutex.Lock()
	defer s.referenceMutex.Unlock()
	current := s.current.Load().checkpoint
	s.disk.Retain(current.root.Chunks)
	return current
}

// save makes next the current checkpoint, unless that is newer, and drops the
// log before it from the disk. The caller keeps its own reference.
func (s *checkpointStore) save(next checkpoint) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if next.id.Index < s.getID().Index {
		return nil
	}
	if err := s.saveMembers(); err != nil {
		return err
	}
	if err := saveCheckpoint(s.disk, next); err != nil {
		return err
	}
	s.replace(next)
	// The checkpoint's own entry stays, so that a restart can tell whether the log continues it.
	return s.disk.TruncateLog(next.id.Index - 1)
}

// drop deletes the current checkpoint.
func (s *checkpointStore) drop() error {
	if err := s.disk.SaveRoot(checkpointRootName, disk.Root{}); err != nil {
		return fmt.Errorf("delete root %q: %w", checkpointRootName, err)
	}
	s.replace(checkpoint{})
	return nil
}

func (s *checkpointStore) replace(next checkpoint) {
	s.disk.Retain(next.root.Chunks)
	s.referenceMutex.Lock()
	previous := s.current.Swap(&savedCheckpoint{next, s.disk.SumChunkBytes(next.root.Chunks)})
	s.referenceMutex.Unlock()
	s.disk.Release(previous.root.Chunks)
}
