package disk

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func statFileIdentity(path string) (fileIdentity, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return fileIdentity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	identity := fileIdentity{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		identity.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return identity, nil
}
