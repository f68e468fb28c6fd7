package wire

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/mux"
)

// cancelBackupTimeout bounds a call that only frees the node's resources before their own timeout does.
const cancelBackupTimeout = time.Second

var _ replication.Archiver = (*EndpointClient)(nil)

// ReadBackup implements replication.BackupSource.
func (c *EndpointClient) ReadBackup(
	ctx context.Context, request *replication.ReadBackupRequest,
) (*replication.BackupBlock, error) {
	return callEndpoint[replication.BackupBlock](ctx, c, mux.MethodReadBackup, request)
}

// Restore implements replication.Archiver.
func (c *EndpointClient) Restore(
	ctx context.Context, request *replication.RestoreRequest,
) (*replication.Status, error) {
	return callEndpoint[replication.Status](ctx, c, mux.MethodRestore, request)
}

// CopyBackup writes a new backup of source to output, and returns the number of bytes that it has received.
func CopyBackup(ctx context.Context, output io.Writer, source replication.BackupSource) (byteCount int64, err error) {
	id := rand.Uint64()
	for err == nil {
		var block *replication.BackupBlock
		if block, err = source.ReadBackup(ctx, &replication.ReadBackupRequest{ID: id, Offset: byteCount}); err != nil {
			break
		}
		if len(block.Data) == 0 {
			return byteCount, nil
		}
		byteCount += int64(len(block.Data))
		_, err = output.Write(block.Data)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelBackupTimeout)
	defer cancel()
	_, _ = source.ReadBackup(ctx, &replication.ReadBackupRequest{ID: id, IsCancelled: true})
	return byteCount, err
}
