// Package backup saves, verifies and restores the backups of a cluster, which are files in etcd's snapshot format.
package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"runtime"
	"sort"
	"time"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// maxGapCount keeps the header of an image small. Each gap is a restart of a quorum since the compaction.
const maxGapCount = 10_000

// Summary describes a backup.
type Summary struct {
	// Cluster, Keyspace, Epoch and TakenAt are zero if stock etcd wrote the file.
	Cluster  kv.ClusterName    `json:"cluster,omitempty"`
	Keyspace kv.KeyspaceID     `json:"keyspace,omitempty"`
	Epoch    replication.Epoch `json:"epoch,omitempty"`
	TakenAt  time.Time         `json:"taken_at,omitzero"`

	Revision   kv.Revision `json:"revision"`
	Compaction kv.Revision `json:"compaction"`
	KeyCount   int64       `json:"key_count"`
	// LeasedKeyCount counts the keys that a restore deletes.
	LeasedKeyCount    int64    `json:"leased_key_count"`
	LeaseCount        int64    `json:"lease_count"`
	LongestTTLSeconds int64    `json:"longest_ttl_seconds"`
	FileBytes         int64    `json:"file_bytes"`
	Alarms            []string `json:"alarms,omitempty"`
}

// Archive is an open backup that has passed every check. It holds the keys of its events in memory, and none of their
// values.
type Archive struct {
	Summary
	// modifiedAt is the modification time of the backup's files.
	modifiedAt time.Time
	// header is that of the cluster's image. For a file of stock etcd it has only the position.
	header replication.Header
	// certain is the part of the history that every other copy agrees with. Only a data directory holds more.
	certain replication.History

	file   *os.File
	reader *snapshot.Reader
	leases []replication.Lease
	gaps   []replication.Gap
	// featureVersion is that of the cluster, or 0 if it is unknown.
	featureVersion version.Number
	// incompleteRevision is that of replication.RestoreRecord.
	incompleteRevision kv.Revision
	// events is ordered by key, and then as in the file.
	events []indexedEvent
	keys   []byte
}

// indexedEvent has no pointer, so the garbage collector skips the index.
type indexedEvent struct {
	location snapshot.Location
	revision kv.Revision
	hash     uint64
	// keyOffset is an index of Archive.keys, and rises with the order in the file.
	keyOffset int
	keyBytes  uint32
	// storedBytes is the version's size in a node's database.
	storedBytes        uint32
	isDelete, isLeased bool
}

// Open reads and checks the whole backup at path. The caller closes the result.
func Open(path string) (*Archive, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	a := &Archive{file: file}
	if err := a.readFile(); err != nil {
		a.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return a, nil
}

// Close closes the file.
func (a *Archive) Close() { _ = a.file.Close() }

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", snapshot.ErrInvalid, fmt.Sprintf(format, arguments...))
}

func (a *Archive) readFile() error {
	info, err := a.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("it has the mode %v, expected a regular file", info.Mode())
	}
	a.FileBytes, a.modifiedAt = info.Size(), info.ModTime()
	if a.reader, err = snapshot.NewReader(a.file, info.Size()); err != nil {
		return err
	}
	a.Compaction, a.Alarms = a.reader.Compaction, a.reader.Alarms
	for _, read := range []func() error{a.readMetadata, a.readLeases, a.readEvents} {
		if err := read(); err != nil {
			return err
		}
	}
	if a.reader.Metadata == nil {
		// The file counts as one change, because sequence 0 is that of an empty cluster.
		a.header.Position = replication.Position{Sequence: 1, Revision: a.Revision}
	}
	a.certain = a.header.Control.GetCopy(replication.Fingerprint{Position: a.header.Position, Digest: a.header.Digest},
		a.header.Position).History
	for event := range a.listLatest(a.Revision) {
		a.KeyCount++
		if event.isLeased {
			a.LeasedKeyCount++
		}
	}
	return nil
}

func (a *Archive) readMetadata() error {
	if a.reader.Metadata == nil {
		return nil
	}
	var metadata replication.BackupMetadata
	if err := state.BackupFormat.Unmarshal(a.reader.Metadata, &metadata); err != nil {
		return newInvalidError("its metadata cannot be decoded: %v", err)
	}
	header := &metadata.Header
	if err := version.CheckSupported("the backup", header.Control.FeatureVersion); err != nil {
		return err
	}
	if header.Compaction < 0 || header.Compaction > a.reader.Compaction || header.LeaseClock < 0 ||
		metadata.UnixMicroseconds < 0 {
		return newInvalidError("its metadata has the compaction revision %d, the lease clock %d and the time %d",
			header.Compaction, header.LeaseClock, metadata.UnixMicroseconds)
	}
	a.header, a.Compaction, a.featureVersion = *header, header.Compaction, metadata.FeatureVersion
	a.Cluster, a.Keyspace, a.Epoch = metadata.Cluster, header.Control.Link.Keyspace, header.Control.Configuration.Epoch
	if metadata.UnixMicroseconds != 0 {
		a.TakenAt = time.UnixMicro(metadata.UnixMicroseconds).UTC()
	}
	return nil
}

func (a *Archive) readLeases() error {
	return a.reader.ScanLeases(func(stored snapshot.Lease) error {
		if stored.TTLSeconds > lease.MaxTTLSeconds || len(a.leases) == state.MaxLeaseCount {
			return newInvalidError("lease %x has a TTL over %d s, or follows %d others", stored.ID,
				int64(lease.MaxTTLSeconds), state.MaxLeaseCount)
		}
		var extension replication.Lease
		if stored.Extension != nil {
			if err := state.BackupFormat.Unmarshal(stored.Extension, &extension); err != nil {
				return newInvalidError("lease %x cannot be decoded: %v", stored.ID, err)
			}
		}
		a.leases = append(a.leases, replication.Lease{
			ID: stored.ID, TTLSeconds: stored.TTLSeconds, Group: extension.Group, GrantID: extension.GrantID,
		})
		a.LeaseCount, a.LongestTTLSeconds = a.LeaseCount+1, max(a.LongestTTLSeconds, stored.TTLSeconds)
		return nil
	})
}

// getHistoryLowerBound returns the revision after which the file has every event.
func (a *Archive) getHistoryLowerBound() kv.Revision { return max(1, a.Compaction-1) }

func (a *Archive) readEvents() error {
	a.Revision, a.incompleteRevision = a.getHistoryLowerBound(), a.header.Control.Restore.IncompleteRevision
	if a.reader.Metadata == nil && !a.reader.HasStorageVersion {
		// Before 3.4.34 and 3.5.16 a compaction discards the deletes of its own revision.
		// The file does not name the patch release.
		a.incompleteRevision = a.Compaction
	}
	err := a.reader.ScanEvents(func(event *kv.Event, location snapshot.Location) error {
		pair := &event.KV
		if size := len(pair.Key) + len(pair.Value); size > kv.MaxRequestBytes {
			return fmt.Errorf("key %.64q has %d bytes at revision %d; the limit is %d", pair.Key, size,
				pair.ModRevision, kv.MaxRequestBytes)
		}
		a.events = append(a.events, indexedEvent{
			location: location, revision: pair.ModRevision, hash: mvcc.HashKeyValue(pair), keyOffset: len(a.keys),
			keyBytes: uint32(len(pair.Key)), storedBytes: uint32(mvcc.GetVersionSize(pair)),
			isDelete: event.Type == kv.EventDelete, isLeased: pair.Lease != 0,
		})
		a.keys = append(a.keys, pair.Key...)
		err := a.skipTo(pair.ModRevision - 1)
		a.Revision = max(a.Revision, pair.ModRevision)
		return err
	})
	if err = cmp.Or(err, a.skipTo(a.reader.Compaction)); err != nil {
		return err
	}
	if stated := a.header.Position.Revision; a.reader.Metadata != nil && stated != a.Revision {
		return newInvalidError("it ends at revision %d, but its metadata states %d", a.Revision, stated)
	}
	sortInParallel(a.events, func(first, second indexedEvent) int {
		return cmp.Or(bytes.Compare(a.getKey(&first), a.getKey(&second)),
			cmp.Compare(first.keyOffset, second.keyOffset))
	}, runtime.GOMAXPROCS(0))
	return nil
}

// skipTo records that the revisions after a.Revision and through revision have no event.
func (a *Archive) skipTo(revision kv.Revision) error {
	for stated := a.header.Gaps; a.Revision < revision; {
		if len(a.gaps) == maxGapCount {
			return fmt.Errorf("its revisions have over %d gaps; compact the history and save another", maxGapCount)
		}
		gap := replication.Gap{From: a.Revision, To: revision}
		// The cluster's own gap tells which revisions are uncertain, and its end is a valid revision even if the next
		// gap begins there. It may begin before the history lower bound.
		if index := sort.Search(len(stated), func(i int) bool { return stated[i].To > gap.From }); index < len(stated) {
			gap.FirstUncertain = stated[index].FirstUncertain
			if gap.From == a.getHistoryLowerBound() {
				gap.From = min(gap.From, stated[index].From)
			}
			gap.To = min(gap.To, stated[index].To)
		}
		a.gaps, a.Revision = append(a.gaps, gap), gap.To
	}
	return nil
}

func (a *Archive) getKey(event *indexedEvent) []byte {
	return a.keys[event.keyOffset : event.keyOffset+int(event.keyBytes)]
}

// listLatest returns, in key order, the put that each key of revision has from it or from before.
func (a *Archive) listLatest(revision kv.Revision) func(yield func(*indexedEvent) bool) {
	return func(yield func(*indexedEvent) bool) {
		for index := range a.events {
			event := &a.events[index]
			if event.isDelete || event.revision > revision {
				continue
			}
			if index+1 < len(a.events) {
				if next := &a.events[index+1]; next.revision <= revision &&
					bytes.Equal(a.getKey(next), a.getKey(event)) {
					continue
				}
			}
			if !yield(event) {
				return
			}
		}
	}
}
