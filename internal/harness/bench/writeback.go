package bench

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/harness/history"
)

// maxWritebackStallMS exceeds the time for which the writeback of a build's output stalls every log on the same disk.
const maxWritebackStallMS = 1000

// isSensitiveToWriteback reports whether such a stall could decide the verdict. Other
// runs omit syncFilesystem, because it would stall the runs that share their disk.
func isSensitiveToWriteback(limits history.Limits) bool {
	limit := limits.MaxWriteLatencyMS
	return limit != nil && *limit > 0 && *limit < maxWritebackStallMS
}

// syncFilesystem writes the dirty pages that earlier programs left on the file system of directory.
// The kernel would write them minutes later, during the timed load; see journal/writeback.md.
func syncFilesystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs "+directory, unix.Syncfs(int(file.Fd()))), file.Close())
}
