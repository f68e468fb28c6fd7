//go:build !linux

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func statFileIdentity(path string) (fileIdentity, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileIdentity{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileIdentity{Inode: status.Ino}, nil
}
