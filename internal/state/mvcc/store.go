// Package mvcc is the in-memory multi-version key-value store, with etcd's semantics.
//
// A Store has one writer, which calls Execute, Apply, DeleteLeaseKeys and Bump. Any
// goroutine may call the other methods. Reads and scans take no lock: they
// work at a fixed revision and then check that Trim has not passed it.
// Input is always copied; results alias immutable records and must not be modified.
// A result keeps its records' whole slabs in memory, so a caller that stores one must copy it.
package mvcc

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Stats is the size of a Store. Byte counts include a 48-byte header per version.
type Stats struct {
	KeyCount  int64
	LiveBytes int64
	// HistoryBytes counts the replaced versions and the deletes that are still held.
	// It depends on the history lower bound, so it differs between replicas.
	HistoryBytes int64
}

// Store holds the current keys and their history back to the history lower bound.
type Store struct {
	index keyIndex
	log   eventLog
	// generation changes under writeMutex.
	generation atomic.Pointer[generation]
	// gaps holds the gaps that end after the history lower bound, in order. It is replaced under writeMutex.
	gaps atomic.Pointer[[]replication.Gap]
	// announcedGap is that of AnnounceGap until the next revision bump, or nil.
	announcedGap atomic.Pointer[replication.Gap]
	// hasBase is true if a Loader added keys at its lower bound. Otherwise revision 1 has no keys.
	hasBase bool

	revision     atomic.Int64
	lowerBound   atomic.Int64
	digest       atomic.Uint64
	keyCount     atomic.Int64
	liveBytes    atomic.Int64
	historyBytes atomic.Int64
	// bulkProgress is the result of GetBulkProgress.
	bulkProgress atomic.Uint64
	// maxRecordBytes is the size of the largest version since the store was created or loaded.
	maxRecordBytes atomic.Int64
	leaseSample    leaseSample

	// writerWaiting makes Trim yield writeMutex, which would otherwise favor it for up to 1 ms.
	writerWaiting atomic.Bool
	// writeMutex serializes changes to the index, the log and the lower bound, and guards the fields below it.
	writeMutex sync.Mutex
	leaseKeys  *btree.BTreeG[leaseKey]
	pinCounts  map[kv.Revision]int
	allocator  allocator
	// writeStepCount is the work of all writes since the last rise of bulkProgress.
	writeStepCount int
	putBytes       int64

	// trimMutex serializes Trim and guards the fields below it.
	trimMutex sync.Mutex
	// trimPosition is the first log entry that is not cleared.
	trimPosition logPosition
	slabs        slabTable
	// relocationAllocator keeps the records that Trim moves, which are rarely written, apart from new ones.
	relocationAllocator allocator
}

// leaseKey orders the current leased keys by lease, then key. In the tree, key is a
// copy: the spare capacity of its nodes holds deleted items, which must not retain slabs.
type leaseKey struct {
	lease kv.LeaseID
	key   []byte
}

func isLeaseKeyLess(a, b leaseKey) bool {
	if a.lease != b.lease {
		return a.lease < b.lease
	}
	return bytes.Compare(a.key, b.key) < 0
}

// New returns an empty Store at revision 1.
func New() *Store {
	s := &Store{
		leaseKeys:    btree.NewBTreeGOptions(isLeaseKeyLess, btree.Options{NoLocks: true}),
		pinCounts:    map[kv.Revision]int{},
		trimPosition: firstPosition,
	}
	s.index.root.Store(&node{})
	s.log.initialize()
	s.gaps.Store(new([]replication.Gap))
	s.generation.Store(&generation{store: s})
	s.setMaxSlabBytes(defaultMaxSlabBytes)
	s.revision.Store(1)
	s.lowerBound.Store(1)
	return s
}

// setMaxSlabBytes must precede the first write.
func (s *Store) setMaxSlabBytes(byteCount int) {
	s.allocator.maxSlabWords, s.relocationAllocator.maxSlabWords = byteCount/wordSize, byteCount/wordSize
}

// GetRevision returns the last complete revision.
func (s *Store) GetRevision() kv.Revision { return kv.Revision(s.revision.Load()) }

// GetHistoryLowerBound returns the oldest readable revision. The events after it are available.
func (s *Store) GetHistoryLowerBound() kv.Revision { return kv.Revision(s.lowerBound.Load()) }

// GetStats returns the store's size. During a write it may include part of that write.
func (s *Store) GetStats() Stats {
	return Stats{KeyCount: s.keyCount.Load(), LiveBytes: s.liveBytes.Load(), HistoryBytes: s.historyBytes.Load()}
}

// GetSize returns the size of the current keys and the history after compaction, which must not be below the
// history lower bound, unless that is 1. Unlike Stats, it is then the same on every replica, however far that has
// trimmed. It must not run during a write.
func (s *Store) GetSize(compaction kv.Revision) int64 {
	size := s.liveBytes.Load()
	if first := s.log.findPositionAfter(compaction); first < s.log.getEnd() {
		size += s.log.historyTotal - s.log.getEntry(first).historyBefore
	}
	return size
}

// HasReachedSize reports whether GetSize(compaction) is at least limitBytes.
func (s *Store) HasReachedSize(limitBytes int64, compaction kv.Revision) bool {
	return s.liveBytes.Load()+s.historyBytes.Load() >= limitBytes && s.GetSize(compaction) >= limitBytes
}

// GetPutBytes returns a counter that each put raises by the size of its version. Only the writer may call it.
func (s *Store) GetPutBytes() int64 { return s.putBytes }

// GetBulkProgress returns a counter that rises while writes examine, sort, delete or copy many stored keys, and at no
// other time.
func (s *Store) GetBulkProgress() uint64 { return s.bulkProgress.Load() }

// GetDigest returns the sum of HashKeyValue over the current keys.
// During a write it may include part of that write.
func (s *Store) GetDigest() uint64 { return s.digest.Load() }

// Apply records events, which another store made, as the next revision. It does not read their ModRevision:
// a caller that compares GetRevision and GetDigest with the origin's detects any divergence.
func (s *Store) Apply(events []kv.Event) {
	w := s.beginWrite()
	defer s.writeMutex.Unlock()
	w.maxEventBytes = NoEvents
	for i := range events {
		if keyValue := events[i].KV; events[i].Type == kv.EventDelete {
			w.deleteKey(keyValue.Key)
		} else {
			w.addVersion(keyValue, s.index.seek(keyValue.Key))
		}
	}
	w.commit()
}

// DeleteLeaseKeys deletes the keys of lease id in one revision, in key order. It takes no
// revision if there are none. maxEventBytes is as in Environment.
func (s *Store) DeleteLeaseKeys(id kv.LeaseID, maxEventBytes int) []kv.Event {
	w := s.beginWrite()
	defer s.writeMutex.Unlock()
	w.maxEventBytes = maxEventBytes
	for _, key := range listLeaseKeys(s.leaseKeys, id) {
		w.deleteKey(key)
	}
	return w.commit()
}

// GetLeaseKeys returns the current keys of lease id in key order.
func (s *Store) GetLeaseKeys(id kv.LeaseID) [][]byte {
	s.writeMutex.Lock()
	snapshot := s.leaseKeys.Copy()
	s.writeMutex.Unlock()
	return listLeaseKeys(snapshot, id)
}

// MeasureLeaseKeys returns the size of GetLeaseKeys(id) in a reply. It stops once that exceeds maxBytes.
func (s *Store) MeasureLeaseKeys(id kv.LeaseID, maxBytes int) (size int) {
	s.writeMutex.Lock()
	snapshot := s.leaseKeys.Copy()
	s.writeMutex.Unlock()
	snapshot.Ascend(leaseKey{lease: id}, func(item leaseKey) bool {
		if item.lease == id {
			size += kv.KeyValueOverheadBytes + len(item.key)
		}
		return item.lease == id && size <= maxBytes
	})
	return size
}

func listLeaseKeys(leaseKeys *btree.BTreeG[leaseKey], id kv.LeaseID) [][]byte {
	var keys [][]byte
	leaseKeys.Ascend(leaseKey{lease: id}, func(item leaseKey) bool {
		if item.lease == id {
			keys = append(keys, item.key)
		}
		return item.lease == id
	})
	return keys
}

// addLive and removeLive account for a put that becomes, or ceases to be, current.
func (s *Store) addLive(r *record) {
	s.digest.Add(r.hash)
	s.keyCount.Add(1)
	s.liveBytes.Add(int64(r.getSize()))
	s.raiseMaxRecordBytes(r.getSize())
	if r.lease != 0 {
		s.addLeaseKey(r)
	}
}

func (s *Store) addLeaseKey(r *record) {
	s.leaseKeys.Set(leaseKey{r.lease, bytes.Clone(r.getKey())})
	s.leaseSample.countKey(r, 1)
}

func (s *Store) removeLive(r *record) {
	s.digest.Add(-r.hash)
	s.keyCount.Add(-1)
	s.liveBytes.Add(-int64(r.getSize()))
	if r.lease != 0 {
		s.leaseKeys.Delete(leaseKey{r.lease, r.getKey()})
		s.leaseSample.countKey(r, -1)
	}
}

// getHistorySize returns the bytes that are freed when the event added is trimmed.
func getHistorySize(added, previous *record) int64 {
	size := 0
	if previous.isLive() {
		size += previous.getSize()
	}
	if !added.isLive() {
		size += added.getSize()
	}
	return int64(size)
}

// write builds the revision after base. Readers ignore its records until commit.
type write struct {
	store *Store
	base  kv.Revision
	// events is nil once eventBytes exceeds maxEventBytes, unless that is 0.
	events                    []kv.Event
	eventBytes, maxEventBytes int
	// isExclusive is false in a read, which has the other fields: its work since the last call
	// of onProgress, and the error from that call.
	isExclusive  bool
	stepCount    int
	onProgress   func() error
	interruption error
}

// NoEvents is a limit on event bytes that every event exceeds.
const NoEvents = 1

// GetEventSize returns the approximate size of event, without Previous, in memory or encoded.
func GetEventSize(event *kv.Event) int {
	const eventOverheadBytes = 64
	return eventOverheadBytes + len(event.KV.Key) + len(event.KV.Value)
}

const (
	// A step is the work on one stored key, or on bytesPerStep of its bytes.
	bytesPerStep = 1 << 10
	// StepsPerProgress is the work between two reports of progress.
	StepsPerProgress = 256
)

// countStep records work on one stored key, of which byteCount bytes are copied, compared or hashed.
func (w *write) countStep(byteCount int) {
	stepCount := &w.stepCount
	if w.isExclusive {
		stepCount = &w.store.writeStepCount
	}
	*stepCount += 1 + byteCount/bytesPerStep
	if *stepCount < StepsPerProgress {
		return
	}
	*stepCount = 0
	if w.isExclusive {
		w.store.bulkProgress.Add(1)
	} else if w.onProgress != nil && w.interruption == nil {
		w.interruption = w.onProgress()
	}
}

// beginWrite locks writeMutex, which the caller unlocks after commit.
func (s *Store) beginWrite() write {
	if !s.writeMutex.TryLock() {
		s.writerWaiting.Store(true)
		s.writeMutex.Lock()
		s.writerWaiting.Store(false)
	}
	return write{store: s, base: s.GetRevision(), isExclusive: true}
}

// getRevision returns base until the first change, and the new revision from then on.
func (w *write) getRevision() kv.Revision {
	if w.eventBytes == 0 {
		return w.base
	}
	return w.base + 1
}

// addVersion records keyValue. previous is the result of the seek for its key.
func (w *write) addVersion(keyValue kv.KeyValue, previous *record) {
	s := w.store
	keyValue.ModRevision = w.base + 1
	added := s.allocator.newRecord(&keyValue, s.log.getEnd())
	s.log.append(added, previous)
	s.index.store(added, previous)
	if previous.isLive() {
		s.removeLive(previous)
	}
	if added.isLive() {
		s.addLive(added)
		s.putBytes += int64(added.getSize())
	}
	s.historyBytes.Add(getHistorySize(added, previous))
	event := added.getEvent()
	w.eventBytes += GetEventSize(&event)
	if w.maxEventBytes == 0 || w.eventBytes <= w.maxEventBytes {
		w.events = append(w.events, event)
	} else {
		w.events = nil
	}
}

func (w *write) deleteKey(key []byte) {
	previous := w.store.index.seek(key)
	w.addVersion(kv.KeyValue{Key: key, Version: tombstoneVersion}, previous)
	if previous != nil {
		w.countStep(previous.getSize())
	}
}

func (w *write) commit() []kv.Event {
	w.store.revision.Store(int64(w.getRevision()))
	return w.events
}
