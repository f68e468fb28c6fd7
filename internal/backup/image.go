package backup

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// leasesPerChunk keeps a chunk of leases below replication.PageBytes.
const leasesPerChunk = 16 << 10

// decision is what a restore has chosen for the new primary.
type decision struct {
	configuration replication.Configuration
	keyspace      kv.KeyspaceID
	// seedID is the highest that is known to be used. Restore begins with a later one.
	seedID replication.SeedID
	record replication.RestoreRecord
	// completeAt is when this process's clock shows that every later restore gets a higher epoch.
	completeAt time.Time
	// bump is above every revision that the keyspace has reached. It is 0 in an import from stock etcd.
	bump kv.Revision
	// longestTTL is 0 in an import.
	longestTTL time.Duration
}

// image is the state of the new primary, in the form of a seed.
type image struct {
	archive *Archive
	header  replication.Header
	leases  []replication.Lease
	// uncertain holds, in order, the keys' revisions that a lost history may have given to other writes. They get the
	// numbers after bump.
	uncertain []kv.Revision
	bump      kv.Revision
	// byteCount is the size of the keys and the history that each node loads.
	byteCount int64
}

func newImage(a *Archive, chosen *decision) (*image, error) {
	i := &image{archive: a, bump: chosen.bump}
	previous, name, epoch := &a.header, chosen.configuration.Primary, chosen.configuration.Epoch
	branch := replication.Branch{
		ID:     replication.BranchID(chosen.record.UnixMicroseconds),
		Parent: cmp.Or(a.certain.DroppedBranch, a.certain.Lineage.GetCurrent().ID),
		Base:   a.certain.Position, BaseDigest: a.certain.Digest, HasBaseDigest: true,
	}
	// A higher version than the cluster had would stop its older gateways and bridges.
	featureVersion := min(max(state.BackupFeatureVersion, a.featureVersion), version.Current)
	i.header = replication.Header{
		Control: replication.Control{
			Phase: replication.PhaseReady, Configuration: chosen.configuration,
			FeatureVersion: featureVersion, Restore: chosen.record,
			Link:   replication.Link{SeedID: chosen.seedID, Keyspace: chosen.keyspace},
			Routes: previous.Control.Routes.Reset(name, epoch), Lineage: a.certain.Lineage.With(branch),
			LockDelayEnd: previous.Control.LockDelayEnd,
		},
		Position: replication.Position{Sequence: a.certain.Position.Sequence + 1}, LeaseClock: previous.LeaseClock,
	}
	if chosen.record.IsImport {
		i.keepHistory()
		return i, nil
	}
	return i, i.dropHistory(chosen.longestTTL)
}

func (i *image) getSeedID() replication.SeedID { return i.header.Control.Link.SeedID }

// keepHistory completes the image of an import.
func (i *image) keepHistory() {
	a, header := i.archive, &i.header
	header.Position.Revision, header.HistoryLowerBound, header.Compaction, header.Gaps = a.Revision,
		a.getHistoryLowerBound(), a.Compaction, a.gaps
	if a.Keyspace != 0 {
		// The backup has no recorded replies, so a write that was sent before its position may have been executed.
		header.WriterHorizon, header.WriterHorizonSequence = a.Revision, max(1, a.header.Position.Sequence)
	}
	header.Control.Restore.IncompleteRevision = a.incompleteRevision
	if i.bump != 0 {
		header.Gaps = append(slices.Clip(header.Gaps), replication.Gap{From: a.Revision, To: i.bump})
		header.Position.Revision = i.bump
	}
	table := lease.NewTable(header.LeaseClock)
	for _, stored := range a.leases {
		stored.Deadline = table.NewLease(stored.ID, max(stored.TTLSeconds, lease.MinTTLSeconds)).Deadline
		table.Put(stored)
		i.leases = append(i.leases, stored)
	}
	header.Digest = replication.Digest(table.GetDigest())
	for event := range a.listLatest(a.Revision) {
		header.Digest += replication.Digest(event.hash)
	}
	for event := range a.listLatest(header.HistoryLowerBound) {
		i.byteCount += int64(event.storedBytes)
	}
	for index := range a.events {
		if event := &a.events[index]; event.revision > header.HistoryLowerBound {
			i.byteCount += int64(event.storedBytes)
		}
	}
}

// dropHistory completes the image of a restore, which holds only the keys without a lease.
func (i *image) dropHistory(longestTTL time.Duration) error {
	a, header := i.archive, &i.header
	var renumbered []*indexedEvent
	for event := range a.listLatest(a.Revision) {
		if event.isLeased {
			continue
		}
		i.byteCount += int64(event.storedBytes)
		if event.revision <= a.certain.Position.Revision {
			header.Digest += replication.Digest(event.hash)
			continue
		}
		pair, err := i.readPair(event, make([]byte, event.location.GetByteCount()))
		if err != nil {
			return err
		}
		renumbered = append(renumbered, event)
		i.uncertain = append(i.uncertain, pair.ModRevision, max(pair.CreateRevision, a.certain.Position.Revision+1))
	}
	slices.Sort(i.uncertain)
	i.uncertain = slices.Compact(i.uncertain)
	for _, event := range renumbered {
		pair, err := i.readPair(event, make([]byte, event.location.GetByteCount()))
		if err != nil {
			return err
		}
		pair = i.renumber(pair)
		header.Digest += replication.Digest(mvcc.HashKeyValue(&pair))
	}
	// Every key precedes the lower bound, so the revision of the compaction has no event.
	lowerBound := i.bump + kv.Revision(len(i.uncertain))
	header.Position.Revision, header.HistoryLowerBound, header.Compaction = lowerBound+1, lowerBound, lowerBound+1
	header.Gaps = []replication.Gap{{From: lowerBound, To: lowerBound + 1}}
	header.WriterHorizon = lowerBound
	lockDelayEnd := lease.NewTable(header.LeaseClock).GetDeadlineAfter(replication.GetLockDelay(longestTTL))
	header.Control.LockDelayEnd = max(header.Control.LockDelayEnd, lockDelayEnd)
	header.Control.LockDelayTTL = longestTTL
	return nil
}

func (i *image) readPair(event *indexedEvent, buffer []byte) (kv.KeyValue, error) {
	stored, err := i.archive.reader.ReadEvent(event.location, buffer)
	return stored.KV, err
}

// renumber moves the uncertain revisions of pair past bump, in their order.
func (i *image) renumber(pair kv.KeyValue) kv.KeyValue {
	for _, revision := range [...]*kv.Revision{&pair.CreateRevision, &pair.ModRevision} {
		if index, isUncertain := slices.BinarySearch(i.uncertain, *revision); isUncertain {
			*revision = i.bump + 1 + kv.Revision(index)
		}
	}
	return pair
}

// chunkWriter passes the chunks of an image to send, which may keep them.
type chunkWriter struct {
	send      func(*replication.SeedChunk) error
	chunk     replication.Chunk
	byteCount int
	next      replication.SeedCursor
}

// flush sends the chunk. The following one belongs to nextSection.
func (w *chunkWriter) flush(nextSection uint8, isLast bool) error {
	w.next = replication.SeedCursor{ChunkIndex: w.next.ChunkIndex + 1, Section: nextSection}
	finished := &replication.SeedChunk{Chunk: w.chunk, Next: w.next, Last: isLast}
	w.chunk, w.byteCount = replication.Chunk{}, 0
	return w.send(finished)
}

// writeChunks passes the image to send, and returns an error of send.
func (i *image) writeChunks(send func(*replication.SeedChunk) error) error {
	w := &chunkWriter{send: send, chunk: replication.Chunk{Header: &i.header}}
	if err := i.writeBase(w); err != nil {
		return err
	}
	if i.header.Control.Restore.IsImport {
		if err := i.writeHistory(w); err != nil {
			return err
		}
	}
	if err := w.flush(state.SectionLeases, false); err != nil {
		return err
	}
	for w.chunk.Leases = range slices.Chunk(i.leases, leasesPerChunk) {
		if err := w.flush(state.SectionLeases, false); err != nil {
			return err
		}
	}
	return w.flush(state.SectionWriters, true)
}

func (i *image) writeBase(w *chunkWriter) error {
	var buffer []byte
	for event := range i.archive.listLatest(i.header.HistoryLowerBound) {
		if event.isLeased && !i.header.Control.Restore.IsImport {
			continue
		}
		size := event.location.GetByteCount()
		if len(buffer) < size {
			buffer = make([]byte, max(size, replication.PageBytes))
		}
		pair, err := i.readPair(event, buffer[:size])
		if err != nil {
			return err
		}
		buffer, w.byteCount = buffer[size:], w.byteCount+size
		w.chunk.Base = append(w.chunk.Base, i.renumber(pair))
		if w.byteCount >= replication.PageBytes {
			if err := w.flush(state.SectionBase, false); err != nil {
				return err
			}
		}
	}
	return w.flush(state.SectionHistory, false)
}

func (i *image) writeHistory(w *chunkWriter) error {
	var previous kv.Revision
	return i.archive.reader.ScanEvents(func(event *kv.Event, location snapshot.Location) error {
		if event.KV.ModRevision <= i.header.HistoryLowerBound {
			return nil
		}
		if w.byteCount >= replication.PageBytes {
			if err := w.flush(state.SectionHistory, false); err != nil {
				return err
			}
			w.chunk.ContinuesRevision = event.KV.ModRevision == previous
		}
		copied := *event
		copied.KV.Key, copied.KV.Value = bytes.Clone(event.KV.Key), bytes.Clone(event.KV.Value)
		w.chunk.History = append(w.chunk.History, copied)
		previous, w.byteCount = event.KV.ModRevision, w.byteCount+location.GetByteCount()
		return nil
	})
}
