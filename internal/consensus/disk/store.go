package disk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// Targets for errors.Is.
var (
	// ErrCorrupt means that data that had been made durable is damaged or missing.
	ErrCorrupt = errors.New("data directory is corrupt")
	// ErrUndecodable means that data has a valid checksum and still makes no sense. The cause is
	// then a build, not the disk, and the peers' copies may be the same, so it is never discarded.
	ErrUndecodable = errors.New(
		"data directory is intact, but this build cannot interpret it; use the release that wrote it")
	// ErrWrongVersion means that another version wrote the directory.
	ErrWrongVersion = errors.New("data directory has an incompatible format")
	// ErrNotDataDirectory means that the directory holds files but no format marker.
	ErrNotDataDirectory = errors.New("directory is not empty and is not a cutover data directory")
	// ErrLocked means that another Store has the directory open.
	ErrLocked = errors.New("data directory is in use by another process")
	// ErrChunkNotFound means that no root and no reference names the chunk.
	ErrChunkNotFound = errors.New("chunk does not exist")
	// ErrClosed means that the Store has been closed.
	ErrClosed = errors.New("disk store is closed")
)

// NewCorruptError returns an error that matches ErrCorrupt.
func NewCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// ChunkID identifies a chunk in one data directory.
type ChunkID uint64

// Root is a small named value that keeps its chunks from being deleted.
type Root struct {
	Data   []byte    `field:"1"`
	Chunks []ChunkID `field:"2"`
}

// Log is the Raft state that Open found.
type Log struct {
	// HardState is never nil; it is empty in a new directory.
	HardState *raftpb.HardState
	// Entries have consecutive indexes.
	Entries []*raftpb.Entry
	// WriteTerms holds, for each of Entries, the term of the hard state after the AppendLog that wrote it.
	WriteTerms []uint64
	// HasSegments is false if the log has never been written, or all its files are missing.
	HasSegments bool
}

// Store is an open data directory. It is safe for concurrent use, and chunk and
// root I/O takes no lock that AppendLog needs.
type Store struct {
	backend   Backend
	directory string
	// lockFile holds the exclusive lock on directory.
	lockFile   *os.File
	log        *writeAheadLog
	blobs      Blobs
	pacer      *pacer
	references *referenceTable
	space      spaceState
	identities identityState
	// incompleteness is the result of CheckComplete.
	incompleteness error
	// blobFailure is the first permanent failure of blobs, or nil.
	blobFailure atomic.Pointer[error]

	// markerMutex orders the changes of requiredVersion, which is the version.Number in the format marker.
	markerMutex     sync.Mutex
	requiredVersion atomic.Uint32

	// chunkBuffer is owned by the holder of the pacer's token.
	chunkBuffer []byte

	// rootWriteMutex serializes SaveRoot, so that references match the roots on disk.
	rootWriteMutex sync.Mutex

	// closeMutex is held for reading during each use of blobs.
	closeMutex sync.RWMutex
	closed     bool

	// Each value in deletionDue makes the collector run a step.
	deletionDue   chan struct{}
	stopCollector context.CancelFunc
	collector     sync.WaitGroup
}

// Open locks directory, which it creates if necessary, and verifies every checksum
// in it. Callers use diskv1.Open or diskv2.Open.
func Open(directory string, backend Backend) (*Store, error) {
	return openStore(directory, backend, (*Store).checkNoPartialCopy)
}

// openStore calls prepare once it holds the lock, before it reads the contents.
func openStore(directory string, backend Backend, prepare func(*Store) error) (*Store, error) {
	s := &Store{
		backend: backend, directory: directory, pacer: newPacer(), references: newReferenceTable(),
		deletionDue: make(chan struct{}, maxDueDeletionCount),
	}
	if err := s.recoverDirectory(prepare); err != nil {
		_ = s.closeFiles() // err is the more useful error.
		return nil, fmt.Errorf("open %s data directory %s: %w", backend.Format, directory, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.stopCollector = cancel
	s.collector.Go(func() { s.collectGarbage(ctx) })
	return s, nil
}

func (s *Store) recoverDirectory(prepare func(*Store) error) (err error) {
	if err := CreateDirectory(s.directory); err != nil {
		return err
	}
	if s.lockFile, err = lockDirectory(s.directory); err != nil {
		return err
	}
	if err := s.claimMarker(); err != nil {
		return err
	}
	s.initializeReserve()
	if err := prepare(s); err != nil {
		return err
	}
	if s.log, err = openLog(s.directory, &s.backend); err != nil {
		return err
	}
	if s.blobs, err = s.backend.OpenBlobs(s.directory); err != nil {
		return err
	}
	if s.identities, err = s.compareIdentities(); err != nil {
		return err
	}
	return s.recoverRoots()
}

// Format returns the version of the directory.
func (s *Store) Format() codec.Format { return s.backend.Format }

// GetFreeBytes returns the space left on the directory's file system, or 0 if that cannot be read.
func (s *Store) GetFreeBytes() int64 {
	status := s.readFileSystemStatus()
	return int64(status.Bavail * uint64(status.Bsize))
}

// GetCapacityBytes returns the size of the directory's file system, or 0 if that cannot be read.
func (s *Store) GetCapacityBytes() int64 {
	status := s.readFileSystemStatus()
	return int64(status.Blocks * uint64(status.Bsize))
}

func (s *Store) readFileSystemStatus() (status unix.Statfs_t) {
	_ = unix.Statfs(s.directory, &status) // leaves status zero after an error
	return status
}

// useBlobs runs operation unless the store is closed, and delays Close until it returns.
func (s *Store) useBlobs(operation func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.closed {
		return ErrClosed
	}
	return operation()
}

// modifyBlobs is useBlobs for a write. After a permanent failure it runs no other.
func (s *Store) modifyBlobs(operation func() error) error {
	if failure := s.blobFailure.Load(); failure != nil {
		return *failure
	}
	err := s.useBlobs(operation)
	if _, isPermanent := errors.AsType[permanentError](err); isPermanent {
		s.blobFailure.CompareAndSwap(nil, &err)
	}
	return err
}

// Close waits for running I/O, syncs the log and unlocks the directory. It is idempotent.
func (s *Store) Close() error {
	s.stopCollector()
	s.collector.Wait()
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return s.closeFiles()
}

func (s *Store) closeFiles() (err error) {
	if s.log != nil {
		err = s.log.close()
	}
	if s.blobs != nil {
		err = errors.Join(err, s.blobs.Close())
	}
	if s.lockFile != nil {
		err = errors.Join(err, unlockDirectory(s.lockFile))
	}
	return err
}
