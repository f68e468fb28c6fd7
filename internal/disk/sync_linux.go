package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes the contents and size of file durable, but not its timestamps.
func syncData(file *os.File) error {
	err := unix.Fdatasync(int(file.Fd()))
	for errors.Is(err, unix.EINTR) {
		// The runtime's signals interrupt a sync on FUSE and network file systems. os.File.Sync repeats it too.
		err = unix.Fdatasync(int(file.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
	}
	return nil
}
