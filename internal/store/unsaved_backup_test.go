package store_test

import (
	"errors"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestUnsavedBackupIsNotTheLastBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "site", codec.V1, false)
	_, err := backup.Save(filepath.Join(t.TempDir(), "backup.db"), func(output io.Writer) error {
		_, err := wire.CopyBackup(c.newContext(), output, c.nodes[0])
		testsupport.RequireNoError(t, err)
		return syscall.ENOSPC // The client's disk fails after the last block.
	})
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Save returned %v, expected %v", err, syscall.ENOSPC)
	}
	if c.getStatus(0).LastBackupUnixMicroseconds != 0 {
		t.Error("the node reports a backup of which no file exists")
	}
}
