package crashfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

// blockBytes is the unit in which files take space.
const blockBytes = 4096

// FileSystem is a directory whose modifications are recorded. It is safe for concurrent use.
type FileSystem struct {
	t    testing.TB
	root string

	mutex sync.Mutex
	trace []operation
	// files maps inode numbers.
	files  map[uint64]*liveFile
	lastID fileID
	// freeBlockCount is negative if SetFreeBytes has not been called.
	freeBlockCount int64
	getSyncError   func(path string) unix.Errno
	canPreallocate bool
}

// liveFile is a file as processes see it.
type liveFile struct {
	id     fileID
	size   int64
	blocks map[int64]bool
}

// New returns an empty file system. The test must run under RunIsolated.
func New(t testing.TB) *FileSystem { return mount(t, nil) }

// mount builds the result of trace in a new directory, and records from there on.
func mount(t testing.TB, trace []operation) *FileSystem {
	t.Helper()
	root, err := filepath.EvalSymlinks(t.TempDir())
	testsupport.RequireNoError(t, err)
	f := &FileSystem{
		t: t, root: root, trace: slices.Clip(trace), files: map[uint64]*liveFile{}, lastID: rootID, freeBlockCount: -1,
	}
	for _, op := range trace {
		f.lastID = max(f.lastID, op.file, op.from.directory, op.to.directory)
	}
	testsupport.RequireNoError(t, f.buildDirectory(root, rootID, listEntries(trace)))
	mounts.Store(root, f)
	t.Cleanup(f.Close)
	return f
}

func (f *FileSystem) buildDirectory(path string, id fileID, entries map[entry]operation) (err error) {
	f.addFile(path, id)
	for child, op := range entries {
		childPath := filepath.Join(path, child.name)
		switch {
		case child.directory != id:
		case op.isDirectory:
			err = errors.Join(err, os.Mkdir(childPath, 0o700), f.buildDirectory(childPath, op.file, entries))
		default:
			err = errors.Join(err, f.buildFile(childPath, op.file))
		}
	}
	return err
}

func (f *FileSystem) buildFile(path string, id fileID) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	live := f.addFile(path, id)
	for _, op := range f.trace {
		if op.file != id || err != nil {
			continue
		}
		switch op.kind {
		case kindWrite:
			_, err = file.WriteAt(op.data, op.offset)
		case kindTruncate:
			err = file.Truncate(op.offset)
		case kindPunch:
			err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, op.offset,
				op.length)
		}
		live.apply(op)
	}
	return errors.Join(err, file.Close())
}

func (f *FileSystem) addFile(path string, id fileID) *liveFile {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		f.t.Errorf("stat %s: %v", path, err)
	}
	f.files[status.Ino] = &liveFile{id: id, blocks: map[int64]bool{}}
	return f.files[status.Ino]
}

// countNewBlocks returns the number of blocks that a write would allocate.
func (l *liveFile) countNewBlocks(offset, length int64) (count int64) {
	for block := offset / blockBytes; block*blockBytes < offset+length; block++ {
		if !l.blocks[block] {
			count++
		}
	}
	return count
}

func (l *liveFile) apply(op operation) {
	switch op.kind {
	case kindWrite:
		end := op.offset + int64(len(op.data))
		l.size = max(l.size, end)
		for block := op.offset / blockBytes; block*blockBytes < end; block++ {
			l.blocks[block] = true
		}
	case kindTruncate:
		l.freeBlocks(op.offset, l.size+blockBytes)
		l.size = op.offset
	case kindPunch:
		l.freeBlocks(op.offset, op.offset+op.length)
	}
}

func (l *liveFile) freeBlocks(start, end int64) {
	for block := (start + blockBytes - 1) / blockBytes; (block+1)*blockBytes <= end; block++ {
		delete(l.blocks, block)
	}
}

// Close deletes the directory. Crashes of the file system can still be built.
func (f *FileSystem) Close() {
	mounts.Delete(f.root)
	if err := os.RemoveAll(f.root); err != nil {
		f.t.Error(err)
	}
}

// GetPath returns the path of name in the file system.
func (f *FileSystem) GetPath(name string) string { return filepath.Join(f.root, name) }

// GetFileID returns a number for the file at path that, like the inode of a real file system, survives a crash.
func GetFileID(path string) (uint64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, err
	}
	for root, mounted := range mounts.Range {
		if f := mounted.(*FileSystem); strings.HasPrefix(path, root.(string)+"/") {
			f.mutex.Lock()
			id := f.files[status.Ino].id
			f.mutex.Unlock()
			return uint64(id), nil
		}
	}
	return 0, fmt.Errorf("%s is not in a FileSystem", path)
}

// SetFreeBytes makes writes fail with ENOSPC once they have taken byteCount more than deletions have freed.
func (f *FileSystem) SetFreeBytes(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.freeBlockCount = byteCount / blockBytes
}

// EnablePreallocation lets fallocate extend a file. Otherwise that fails as on a file system without it.
func (f *FileSystem) EnablePreallocation() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.canPreallocate = true
}

// SetSyncErrors makes each sync return the result of getError, which must not use the file system.
// As on Linux, the writes that a failed sync covered stay readable, and no later sync makes them durable.
func (f *FileSystem) SetSyncErrors(getError func(path string) unix.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.getSyncError = getError
}

func (f *FileSystem) getTrace() []operation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.trace
}

// GetPoint returns the present moment.
func (f *FileSystem) GetPoint() Point { return Point(len(f.getTrace())) }

// KillProcess returns the file system as the end of the process at point leaves it: complete, and no more durable.
func (f *FileSystem) KillProcess(point Point) *FileSystem { return mount(f.t, f.getTrace()[:point]) }

// CutPower returns the file system as a power loss at point leaves it.
func (f *FileSystem) CutPower(point Point, loss Loss) *FileSystem {
	return mount(f.t, applyLoss(f.getTrace()[:point], loss))
}

// ListPoints returns the moment before each sync since start, and the present.
// A crash at any other moment leaves a state that one at the next of these can leave too.
func (f *FileSystem) ListPoints(start Point) (points []Point) {
	trace := f.getTrace()
	for point := start; int(point) < len(trace); point++ {
		if trace[point].kind == kindSync {
			points = append(points, point)
		}
	}
	return append(points, Point(len(trace)))
}

// CheckPowerLosses calls check for each of ListPoints(start): without the unsynced operations, with only each
// of them, with all but each of them, and with a seeded part. It fails the test at the first error.
func (f *FileSystem) CheckPowerLosses(start Point, check func(point Point, crashed *FileSystem) error) {
	f.t.Helper()
	for _, point := range f.ListPoints(start) {
		losses, count := []Loss{{}}, len(listUnsynced(f.getTrace()[:point]))
		for number := 1; number <= count; number++ {
			losses = append(losses, Loss{Only: number})
			if count > 2 {
				losses = append(losses, Loss{Except: number})
			}
		}
		if count > 0 {
			losses = append(losses, Loss{Seed: uint64(point)})
		}
		for _, loss := range losses {
			crashed := f.CutPower(point, loss)
			if err := check(point, crashed); err != nil {
				f.t.Fatal(DescribeLoss(point, loss), err)
			}
			crashed.Close()
		}
	}
}

// DescribeLoss starts the message of a test that has found damage after a power loss.
func DescribeLoss(point Point, loss Loss) string {
	return fmt.Sprintf("after a power loss at point %d with %+v:", point, loss)
}
