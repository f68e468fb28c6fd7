package replication

import (
	"context"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// BackupSource is the part of a node that writes backups.
type BackupSource interface {
	// ReadBackup returns the next block of a backup, which is a file in etcd's snapshot format.
	// The backup holds every write that was acknowledged before its first call, and only visible ones.
	ReadBackup(ctx context.Context, request *ReadBackupRequest) (*BackupBlock, error)
}

// Archiver is the part of a node that an operator's backups and restores call.
type Archiver interface {
	BackupSource
	// Restore executes one step of a restore, and returns the node's status after it.
	Restore(ctx context.Context, request *RestoreRequest) (*Status, error)
}

// ReadBackupRequest continues the backup named ID, or begins it if Offset is 0. Any error ends that backup.
type ReadBackupRequest struct {
	// ID is drawn at random by the caller.
	ID uint64 `field:"1"`
	// Offset is the number of bytes that the caller has received.
	Offset int64 `field:"2"`
	// IsCancelled ends the backup instead.
	IsCancelled bool `field:"3"`
	// SavedUnixMicroseconds may accompany IsCancelled, to report that a backup of that time is in a verified file.
	SavedUnixMicroseconds int64 `field:"4"`
}

// BackupBlock is a part of a backup. Data is empty after the last.
type BackupBlock struct {
	Data []byte `field:"1"`
}

// BackupMetadata is what a backup holds beyond etcd's data.
type BackupMetadata struct {
	Cluster kv.ClusterName `field:"1"`
	// UnixMicroseconds is the node's clock when it captured the state, or 0 if that is unknown.
	UnixMicroseconds int64  `field:"2"`
	Header           Header `field:"3"`
	// FeatureVersion is the cluster's, or 0 from a release before v0.4.0. Header has the one that a reader needs.
	FeatureVersion version.Number `field:"4"`
}

// RestoreRequest has one field set.
type RestoreRequest struct {
	// Begin makes an empty cluster await the image with this id, instead of any earlier one.
	Begin SeedID `field:"1"`
	// Stage delivers a chunk of that image to this node.
	Stage *StageSeedRequest `field:"2"`
	// Complete installs the image with this id, which every node has staged.
	Complete SeedID `field:"3"`
	// Fence goes to the site's other cluster.
	Fence *FenceCommand `field:"4"`
}

// RestoreRecord describes the latest restore or import of a keyspace.
type RestoreRecord struct {
	// UnixMicroseconds is when it began, or 0 if there has been none.
	UnixMicroseconds int64 `field:"1" json:"unix_microseconds"`
	// BackupRevision is the last revision that the backup held.
	BackupRevision kv.Revision `field:"2" json:"backup_revision"`
	// BackupUnixMicroseconds is when the backup was taken, or 0 if that is unknown.
	BackupUnixMicroseconds int64 `field:"3" json:"backup_unix_microseconds,omitempty"`
	// IsImport is true if the revisions, history and leases were kept.
	IsImport bool `field:"4" json:"is_import,omitempty"`
	// IncompleteRevision, unless 0, is the imported compaction revision, whose deletes etcd may have discarded.
	IncompleteRevision kv.Revision `field:"5" json:"incomplete_revision,omitempty"`
	// TopologyVersion is the highest that the site was known to have had. Running clients may still hold it.
	TopologyVersion uint64 `field:"6" json:"-"`
}

// GetHighestTopologyVersion returns the version that the next topology must exceed.
func (c *Control) GetHighestTopologyVersion() uint64 {
	return max(c.Topology.Version, c.Restore.TopologyVersion)
}

// UnfinishedRestoreAdvice is the rest of a sentence whose subject is a cluster for which IsRestoring is true.
const UnfinishedRestoreAdvice = "has an unfinished restore; repeat that one, or empty its data directories"

// IsRestoring reports whether the cluster awaits the image of a restore. A seed has the primary's epoch.
func (c *Control) IsRestoring() bool { return c.Phase == PhaseSeeding && c.Configuration.Epoch == 0 }

// IsVacant reports whether the cluster has no keyspace. A seed or another restore may replace an unfinished restore.
func (c *Control) IsVacant() bool { return c.Phase == PhaseEmpty || c.IsRestoring() }
