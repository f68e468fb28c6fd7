package diskv1

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	databaseName  = "chunks.db"
	metaPageCount = 2
	// pageSize is large because every commit writes the list of free pages. NoFreelistSync
	// would avoid that, but then a corrupt file panics on a goroutine that bbolt owns.
	pageSize = 32 << 10
	// initialMapBytes reserves address space, because remapping stalls page faults in the whole process.
	initialMapBytes = min(16<<30, math.MaxInt/4)

	// Each chunk and root has a top-level bucket of its own, named with one of these prefixes.
	// In a shared bucket, every insertion would rewrite the neighboring values.
	chunkPrefix = 'c'
	rootPrefix  = 'r'
)

var frameKey = []byte("frame")

// database stores chunks and roots in bbolt, where every commit is durable.
type database struct {
	bolt *bbolt.DB
	file *os.File
	// panicked is set once bbolt has panicked, after which it may still hold its locks.
	panicked atomic.Bool
	// writeMutex keeps another commit from following a failed one before runWrite has examined it.
	writeMutex sync.Mutex
	// transactionMutex is held for reading by every transaction but that of ReleaseSpace.
	transactionMutex sync.RWMutex
	// hasUnreleasedPages is set if pages may have become free since ReleaseSpace last ran.
	hasUnreleasedPages atomic.Bool
}

func openDatabase(directory string) (disk.Blobs, error) {
	path := filepath.Join(directory, databaseName)
	if err := createDatabase(path); err != nil {
		return nil, fmt.Errorf("create chunks.db: %w", err)
	}
	if err := disk.SyncDirectory(directory); err != nil {
		return nil, err
	}
	d := &database{}
	d.hasUnreleasedPages.Store(true)
	options := &bbolt.Options{
		PageSize: pageSize, InitialMmapSize: initialMapBytes, FreelistType: bbolt.FreelistArrayType,
		Timeout: time.Second,
		OpenFile: func(name string, flag int, mode os.FileMode) (file *os.File, err error) {
			d.file, err = os.OpenFile(name, flag, mode)
			return d.file, err
		},
	}
	err := d.recoverCorruption(func() (err error) {
		d.bolt, err = bbolt.Open(path, 0o600, options)
		if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && !isSystemError &&
			!errors.Is(err, bbolterrors.ErrTimeout) {
			return disk.NewCorruptError("open chunks.db: %v", err)
		}
		return err
	})
	if err == nil {
		err = d.runRead(d.checkPages)
	}
	if err == nil {
		// After a process crash, the last commit may exist only in the page cache.
		err = disk.MarkPermanent(d.bolt.Sync())
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// createDatabase creates the file at path if it is missing. bbolt initializes a file in
// place, so a full disk or a power loss would leave one that looks corrupt.
func createDatabase(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	bolt, err := bbolt.Open(temporaryPath, 0o600, &bbolt.Options{PageSize: pageSize})
	if err != nil {
		return err
	}
	if err := bolt.Close(); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// recoverCorruption runs operation, and returns ErrCorrupt if it panics. bbolt
// trusts its pages, so it panics or reads outside the file when they are damaged.
func (d *database) recoverCorruption(operation func() error) (err error) {
	if d.panicked.Load() {
		return disk.NewCorruptError("an earlier access found chunks.db damaged")
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			d.panicked.Store(true)
			err = disk.NewCorruptError("chunks.db is damaged: %v", cause)
		}
	}()
	return operation()
}

func (d *database) runRead(read func(*bbolt.Tx) error) error {
	return d.runTransaction(func() error { return d.bolt.View(read) })
}

func (d *database) runWrite(write func(*bbolt.Tx) error) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.runTransaction(func() error {
		var id int
		err := d.bolt.Update(func(tx *bbolt.Tx) error { id = tx.ID(); return write(tx) })
		if err == nil {
			return nil
		}
		// bbolt rolls a commit back unless it has written the meta page, whose sync has then failed.
		return cmp.Or(d.bolt.View(func(tx *bbolt.Tx) error {
			if tx.ID() >= id {
				return disk.MarkPermanent(err)
			}
			return nil
		}), err)
	})
}

func (d *database) runTransaction(transaction func() error) error {
	d.transactionMutex.RLock()
	defer d.transactionMutex.RUnlock()
	return d.recoverCorruption(func() error {
		if err := transaction(); err != nil {
			return err
		}
		return d.releaseMapping()
	})
}

// releaseMapping unmaps the pages that transactions have touched. Otherwise they would count as
// resident for the life of the process, and disk.DropCachedPages would skip them when they are reused.
func (d *database) releaseMapping() error {
	// The transaction keeps bbolt from moving the mapping. checkPages, the first transaction,
	// has verified that the file, and so the mapping, has at least tx.Size bytes.
	return d.bolt.View(func(tx *bbolt.Tx) error {
		disk.ReleaseMappedPages(d.bolt.Info().Data, uintptr(tx.Size()))
		return nil
	})
}

func getChunkBucketName(id disk.ChunkID) []byte {
	return binary.BigEndian.AppendUint64([]byte{chunkPrefix}, uint64(id))
}

func putFrame(tx *bbolt.Tx, bucketName, frame []byte) error {
	bucket, err := tx.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return err
	}
	return bucket.Put(frameKey, frame)
}

// getFrameOffset returns the offset of the page in which the frame of bucket starts, or 0 for a small frame.
func getFrameOffset(bucket *bbolt.Bucket) int64 { return int64(bucket.Root()) * pageSize }

func (d *database) getFrame(tx *bbolt.Tx, bucketName []byte) ([]byte, error) {
	bucket := tx.Bucket(bucketName)
	if bucket == nil {
		return nil, disk.NewCorruptError("chunks.db has no bucket %q", bucketName)
	}
	frame := bucket.Get(frameKey)
	if int64(len(frame)) > tx.Size() {
		return nil, disk.NewCorruptError("bucket %q has a value of %d bytes in a file of %d", bucketName, len(frame),
			tx.Size())
	}
	// One read fills the page cache, where the mapping would wait for the device at each page.
	// The copy detects any failure of that read.
	buffer := make([]byte, len(frame))
	_, _ = d.file.ReadAt(buffer, getFrameOffset(bucket))
	copy(buffer, frame)
	return buffer, nil
}

func deleteFrame(tx *bbolt.Tx, bucketName []byte) error {
	if err := tx.DeleteBucket(bucketName); !errors.Is(err, bbolterrors.ErrBucketNotFound) {
		return err
	}
	return nil
}

func (d *database) WriteChunk(id disk.ChunkID, frame []byte) error {
	bucketName := getChunkBucketName(id)
	err := d.runWrite(func(tx *bbolt.Tx) error { return putFrame(tx, bucketName, frame) })
	if err != nil {
		d.hasUnreleasedPages.Store(true)
	}
	if err != nil || len(frame) <= pageSize {
		return err
	}
	return d.runRead(func(tx *bbolt.Tx) error {
		// The first page stays cached: a deletion reads it through the mapping, and a page fault blocks a thread.
		disk.DropCachedPages(d.file, getFrameOffset(tx.Bucket(bucketName))+pageSize, int64(len(frame)-pageSize))
		return nil
	})
}

func (d *database) ReadChunk(id disk.ChunkID) (frame []byte, err error) {
	err = d.runRead(func(tx *bbolt.Tx) (err error) {
		frame, err = d.getFrame(tx, getChunkBucketName(id))
		return err
	})
	return frame, err
}

func (d *database) DeleteChunks(ids []disk.ChunkID) error {
	defer d.hasUnreleasedPages.Store(true)
	return d.runWrite(func(tx *bbolt.Tx) error {
		for _, id := range ids {
			if err := deleteFrame(tx, getChunkBucketName(id)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *database) ListChunks() (ids []disk.ChunkID, err error) {
	err = d.runRead(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, _ *bbolt.Bucket) error {
			switch {
			case len(name) == 9 && name[0] == chunkPrefix:
				ids = append(ids, disk.ChunkID(binary.BigEndian.Uint64(name[1:])))
			case len(name) == 0 || name[0] != rootPrefix:
				return disk.NewCorruptError("chunks.db has a bucket with the invalid name %.32q", name)
			}
			return nil
		})
	})
	return ids, err
}

func (d *database) WriteRoot(name string, frame []byte) error {
	bucketName := append([]byte{rootPrefix}, name...)
	return d.runWrite(func(tx *bbolt.Tx) error {
		if frame == nil {
			return deleteFrame(tx, bucketName)
		}
		return putFrame(tx, bucketName, frame)
	})
}

func (d *database) ReadRoots() (map[string][]byte, error) {
	frames := map[string][]byte{}
	err := d.runRead(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(bucketName []byte, _ *bbolt.Bucket) error {
			name, isRoot := bytes.CutPrefix(bucketName, []byte{rootPrefix})
			if !isRoot {
				return nil
			}
			frame, err := d.getFrame(tx, bucketName)
			if err == nil {
				frames[string(name)] = frame
			}
			return err
		})
	})
	return frames, err
}

// Close leaks the mapping of a database that panicked, because bbolt's Close could deadlock.
func (d *database) Close() error {
	switch {
	case d.panicked.Load():
		return errors.Join(unix.Flock(int(d.file.Fd()), unix.LOCK_UN), d.file.Close())
	case d.bolt != nil:
		return d.bolt.Close()
	}
	return nil
}
