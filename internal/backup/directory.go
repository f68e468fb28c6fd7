package backup

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
)

// OpenDirectory is Open for a stopped node's data directory, or a copy of one. It does not modify the directory,
// and needs about twice its size in os.TempDir. The result includes the log's entries that may not have been committed.
func OpenDirectory(ctx context.Context, path string) (*Archive, error) {
	scratch, err := os.MkdirTemp("", "cutover-restore-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	diskStore, modifiedAt, err := consensus.OpenDiskCopy(path, filepath.Join(scratch, "data"))
	if err != nil {
		return nil, err
	}
	defer diskStore.Close()
	replayed, err := store.ReplayDirectory(ctx, diskStore)
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	file, err := os.CreateTemp(scratch, "backup")
	if err != nil {
		return nil, err
	}
	a := &Archive{file: file}
	output := bufio.NewWriterSize(file, replication.PageBytes)
	if err = cmp.Or(replayed.Image.WriteBackup(output, replication.BackupMetadata{Cluster: replayed.Cluster}, ctx.Err),
		output.Flush()); err == nil {
		err = a.readFile()
	}
	if err != nil {
		a.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	a.certain, a.modifiedAt = replayed.Certain, modifiedAt
	return a, nil
}
