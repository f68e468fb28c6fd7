package crashfs

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// handleCall executes and records a system call on the file at path.
func (f *FileSystem) handleCall(call *systemCall, path string) (uintptr, unix.Errno) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file, status := f.findFile(path)
	if file != nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Size > file.size {
		f.recordAppend(file, path)
	}
	arguments := call.arguments
	switch call.number {
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC:
		return 0, f.sync(file, path)
	case unix.SYS_SYNCFS:
		f.record(file, operation{kind: kindSyncAll})
		return 0, 0
	case unix.SYS_PWRITE64:
		if f.freeBlockCount >= 0 && file.countNewBlocks(int64(arguments[3]), int64(arguments[2])) > f.freeBlockCount {
			return 0, unix.ENOSPC
		}
	case unix.SYS_FALLOCATE:
		if arguments[1] == 0 && !f.canPreallocate {
			return 0, unix.EOPNOTSUPP
		}
		if arguments[1] == 0 && f.freeBlockCount >= 0 &&
			file.countNewBlocks(int64(arguments[2]), int64(arguments[3])) > f.freeBlockCount {
			return 0, unix.ENOSPC
		}
	case unix.SYS_MKDIRAT:
		if file == nil && f.freeBlockCount == 0 {
			return 0, unix.ENOSPC
		}
	}
	var target string
	var replaced *liveFile
	if call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_LINKAT {
		target = call.resolvePath(2)
		replaced, _ = f.findFile(target)
	}
	result, errno := call.execute()
	if errno != 0 {
		return 0, errno
	}
	isDirectory := status.Mode&unix.S_IFMT == unix.S_IFDIR
	switch call.number {
	case unix.SYS_PWRITE64:
		f.record(file, operation{
			kind: kindWrite, offset: int64(arguments[3]), data: readMemory(arguments[1], int(result)),
		})
	case unix.SYS_FTRUNCATE, unix.SYS_TRUNCATE:
		f.record(file, operation{kind: kindTruncate, offset: int64(arguments[1])})
	case unix.SYS_FALLOCATE:
		if arguments[1] == 0 {
			addedBytes := max(0, int64(arguments[2]+arguments[3])-file.size)
			f.record(file, operation{kind: kindWrite, offset: file.size, data: make([]byte, addedBytes)})
			break
		}
		if arguments[1]&unix.FALLOC_FL_PUNCH_HOLE == 0 {
			f.t.Errorf("fallocate of %s with mode %#x is not modelled", path, arguments[1])
		}
		f.record(file, operation{kind: kindPunch, offset: int64(arguments[2]), length: int64(arguments[3])})
	case unix.SYS_OPENAT, unix.SYS_MKDIRAT:
		if file == nil {
			f.lastID++
			f.record(f.addFile(path, f.lastID),
				operation{to: f.getEntry(path), isDirectory: call.number == unix.SYS_MKDIRAT})
		} else if arguments[2]&unix.O_TRUNC != 0 {
			f.record(file, operation{kind: kindTruncate})
		}
	case unix.SYS_RENAMEAT:
		f.record(file, operation{from: f.getEntry(path), to: f.getEntry(target), isDirectory: isDirectory})
		f.releaseBlocks(replaced)
	case unix.SYS_LINKAT:
		f.record(file, operation{to: f.getEntry(target)})
	case unix.SYS_UNLINKAT:
		f.record(file, operation{from: f.getEntry(path)})
		if status.Nlink == 1 {
			f.releaseBlocks(file)
		}
	}
	return result, 0
}

// findFile returns nil if path does not exist.
func (f *FileSystem) findFile(path string) (*liveFile, unix.Stat_t) {
	var status unix.Stat_t
	if unix.Lstat(path, &status) != nil {
		return nil, status
	}
	return f.files[status.Ino], status
}

func (f *FileSystem) getEntry(path string) entry {
	directory, _ := f.findFile(filepath.Dir(path))
	return entry{directory: directory.id, name: filepath.Base(path)}
}

func (f *FileSystem) record(file *liveFile, op operation) {
	op.file = file.id
	f.trace = append(f.trace, op)
	before := len(file.blocks)
	file.apply(op)
	if f.freeBlockCount >= 0 {
		f.freeBlockCount = max(0, f.freeBlockCount+int64(before-len(file.blocks)))
	}
}

func (f *FileSystem) releaseBlocks(file *liveFile) {
	if file != nil && f.freeBlockCount >= 0 {
		f.freeBlockCount += int64(len(file.blocks))
	}
}

// recordAppend records what write(2) has added to file. That call cannot be intercepted,
// because the Go runtime makes it while other goroutines are stopped.
func (f *FileSystem) recordAppend(file *liveFile, path string) {
	data, err := os.ReadFile(path)
	if err != nil {
		panic(fmt.Sprintf("read %s: %v", path, err))
	}
	f.record(file, operation{kind: kindWrite, offset: file.size, data: data[file.size:]})
}

func (f *FileSystem) sync(file *liveFile, path string) (errno unix.Errno) {
	kind := kindSync
	if f.getSyncError != nil {
		errno = f.getSyncError(path)
		if errno != 0 {
			kind = kindFailedSync
		}
	}
	f.record(file, operation{kind: kind})
	return errno
}
