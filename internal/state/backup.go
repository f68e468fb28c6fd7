package state

import (
	"io"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// BackupFormat encodes the replication.BackupMetadata and the replication.Lease values in a backup of either version.
const BackupFormat = codec.V2

// BackupFeatureVersion is all that the contents of a backup need, so an older command still reads the file.
const BackupFeatureVersion = version.Version4

// eventsPerPause is about a millisecond of work, or a few with large values.
const eventsPerPause = 256

// GetBackupLowerBound returns the oldest revision that WriteBackup reads.
func (i *Image) GetBackupLowerBound() kv.Revision {
	return max(i.Header.HistoryLowerBound, i.Header.Compaction-1)
}

// WriteBackup writes the image to output as an etcd snapshot, without the recorded replies. It completes the Header
// of metadata. It returns an error of pause, which it calls between short pieces of work.
func (i *Image) WriteBackup(output io.Writer, metadata replication.BackupMetadata, pause func() error) error {
	metadata.Header, metadata.FeatureVersion = i.Header, i.Header.Control.FeatureVersion
	header := &metadata.Header
	header.Control.FeatureVersion = min(header.Control.FeatureVersion, BackupFeatureVersion)
	header.HistoryLowerBound = i.GetBackupLowerBound()
	base, err := i.keys.ListVersions(header.HistoryLowerBound, pause)
	if err != nil {
		return err
	}
	contents := snapshot.Contents{
		Revision: header.Position.Revision, Compaction: header.Compaction, Metadata: BackupFormat.Marshal(&metadata),
	}
	for _, stored := range i.listLeases() {
		extension := BackupFormat.Marshal(&replication.Lease{Group: stored.Group, GrantID: stored.GrantID})
		contents.Leases = append(contents.Leases,
			snapshot.Lease{ID: stored.ID, TTLSeconds: stored.TTLSeconds, Extension: extension})
	}
	contents.ScanEvents = func(visit func(*kv.Event) error) error {
		if err := visitVersions(base, visit, pause); err != nil {
			return err
		}
		return i.visitHistory(header.HistoryLowerBound, visit, pause)
	}
	return snapshot.Write(output, contents)
}

func visitVersions(versions []mvcc.Version, visit func(*kv.Event) error, pause func() error) error {
	var event kv.Event
	for index, version := range versions {
		event = version.GetEvent()
		err := visit(&event)
		if err == nil && index%eventsPerPause == 0 {
			err = pause()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitHistory visits the events after lowerBound.
func (i *Image) visitHistory(lowerBound kv.Revision, visit func(*kv.Event) error, pause func() error) error {
	for cursor := (mvcc.HistoryCursor{Revision: lowerBound}); cursor.Revision < i.Header.Position.Revision; {
		events, next, err := i.keys.ScanEvents(cursor, i.Header.Position.Revision, chunkBytes/4)
		if err != nil {
			return err
		}
		for index := range events {
			if err := visit(&events[index]); err != nil {
				return err
			}
		}
		if err := pause(); err != nil {
			return err
		}
		cursor = next
	}
	return nil
}

// beginRestore makes a cluster that holds nothing await the image named seedID. The keyspace id comes with the image.
// It accepts an id once, so the nodes stage the image of a single sender. The refusal of a repeated id leaves the state
// that its acceptance by earlier releases left, so it needs no feature version.
func (m *Machine) beginRestore(seedID replication.SeedID) *kv.Error {
	switch {
	case !m.control.IsVacant():
		return kv.NewError(kv.CodeRefused, "cluster %s is %s with keyspace %d; a restore needs an empty cluster",
			m.name, m.control.Phase, m.control.Link.Keyspace)
	case seedID <= m.control.Link.SeedID:
		return kv.NewError(kv.CodeRefused, "restore %d is obsolete: another one has begun on cluster %s, with id %d",
			seedID, m.name, m.control.Link.SeedID)
	}
	m.control.Phase, m.control.Link.SeedID = replication.PhaseSeeding, seedID
	return nil
}
