package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes the contents and size of file durable, but not its timestamps.
func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		}
		// The runtime's signals interrupt a sync on FUSE and network file systems. os.File.Sync repeats it too.
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
		}
	}
}
