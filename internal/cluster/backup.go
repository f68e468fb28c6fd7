package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// GetArchiver returns the node at index in Address.Endpoints.
func (c *Client) GetArchiver(index int) replication.Archiver { return c.nodes[index] }

// ReportSavedBackup tells the nodes that hold keyspace that its backup of takenAt is in a verified file. A node that
// misses this only reports an older backup.
func ReportSavedBackup(ctx context.Context, keyspace kv.KeyspaceID, takenAt time.Time, clusters ...*Client) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	request := replication.ReadBackupRequest{IsCancelled: true, SavedUnixMicroseconds: takenAt.UnixMicro()}
	for _, client := range clusters {
		for index, node := range client.GetView().Nodes {
			if status := node.Status; status != nil && node.Err == nil && status.Control.Link.Keyspace == keyspace {
				calls.Go(func() { _, _ = client.nodes[index].ReadBackup(ctx, &request) })
			}
		}
	}
	calls.Wait()
}

// WriteBackup writes a backup of keyspace to output, from a node of the primary among clusters, which must be running.
// It spares the leader, and tries another node only while it has written nothing.
func WriteBackup(ctx context.Context, output io.Writer, keyspace kv.KeyspaceID, clusters ...*Client) error {
	type candidate struct {
		source replication.BackupSource
		status *replication.Status
	}
	var candidates []candidate
	var failures []error
	for _, client := range clusters {
		for index, node := range client.GetView().Nodes {
			switch status := node.Status; {
			case status == nil || node.Err != nil:
				failures = append(failures, fmt.Errorf("%s: %w", node.Address, cmp.Or(node.Err, errNotDialed)))
			case status.BuildVersion < version.Version4:
				failures = append(failures, fmt.Errorf("%s runs a release without backups; upgrade it", node.Address))
			case !status.Control.IsUsable() || status.Recovering:
				failures = append(failures, fmt.Errorf("%s has no current copy: cluster %s is %s", node.Address,
					status.Cluster, status.Control.Phase))
			case status.Control.Link.Keyspace != keyspace:
				failures = append(failures, fmt.Errorf("%s holds keyspace %d, expected %d", node.Address,
					status.Control.Link.Keyspace, keyspace))
			default:
				candidates = append(candidates, candidate{client.nodes[index], status})
			}
		}
	}
	getRank := func(c candidate) int {
		return slices.Index([]bool{
			c.status.Control.IsPrimary(c.status.Cluster) &&
				!c.status.IsLeader, c.status.Control.IsPrimary(c.status.Cluster), true,
		}, true)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.status.Control.Configuration.Epoch, a.status.Control.Configuration.Epoch),
			cmp.Compare(getRank(a), getRank(b)))
	})
	for _, next := range candidates {
		// A cluster of an earlier epoch may be an old copy that takes itself for the primary.
		if next.status.Control.Configuration.Epoch < candidates[0].status.Control.Configuration.Epoch {
			break
		}
		byteCount, err := wire.CopyBackup(ctx, output, next.source)
		if err == nil || byteCount > 0 || ctx.Err() != nil {
			return err
		}
		failures = append(failures, err)
	}
	return kv.NewError(kv.CodeUnavailable, "no node could write a backup:\n%v", errors.Join(failures...))
}
