package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvanne/cutover/kv"
)

// ErrAuthEnabled refuses a snapshot whose permissions would be lost without notice.
var ErrAuthEnabled = errors.New(
	"the snapshot has etcd's authentication enabled, and its users and roles would not be enforced; " +
		"run `etcdctl auth disable` and save another")

// alarmNames holds the values of etcdserverpb.AlarmType.
var alarmNames = map[int64]string{1: "NOSPACE", 2: "CORRUPT"}

// Reader reads a snapshot of this package or of etcd 3.4 to 3.7. It is safe for concurrent use.
// Whatever the file holds, a scan takes linear time, and memory for one node of a tree.
type Reader struct {
	// Compaction is the compaction revision, or 0. If etcd had not finished that compaction, the file also holds some
	// events that it removes.
	Compaction kv.Revision
	// Alarms names the kinds of the active alarms.
	Alarms []string
	// HasStorageVersion is true if etcd 3.6 or later wrote the database.
	HasStorageVersion bool
	// Metadata is Contents.Metadata. It is nil if etcd has modified the database since, and so is every
	// Lease.Extension.
	Metadata []byte

	database     *database
	keys, leases tree
}

// Location finds an event in its file.
type Location struct {
	offset               int64
	keyBytes, valueBytes uint32
}

// GetByteCount returns the size of the stored event.
func (l Location) GetByteCount() int { return int(l.keyBytes) + int(l.valueBytes) }

// NewReader checks the hash of the byteCount bytes of file, and reads everything but the events and leases.
func NewReader(file io.ReaderAt, byteCount int64) (*Reader, error) {
	d, err := openDatabase(file, byteCount)
	if err != nil {
		return nil, err
	}
	if err := checkHash(file, byteCount, int64(d.PageBytes)); err != nil {
		return nil, err
	}
	buckets := map[string]tree{}
	err = d.scanTree(tree{root: d.Root}, func(bucket element) (err error) {
		if name := string(bucket.key); slices.Contains([]string{keyBucket, leaseBucket, metaBucket, alarmBucket,
			authBucket, extensionBucket}, name) {
			buckets[name], err = decodeBucket(bucket)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if _, found := buckets[keyBucket]; !found {
		return nil, newInvalidError("the database has no bucket %q, so it is not etcd's", keyBucket)
	}
	r := &Reader{database: d, keys: buckets[keyBucket], leases: buckets[leaseBucket]}
	err = errors.Join(
		d.scanTree(buckets[authBucket], checkAuthSetting),
		d.scanTree(buckets[metaBucket], r.readMetaSetting),
		d.scanTree(buckets[alarmBucket], r.readAlarm),
		d.scanTree(buckets[extensionBucket], r.readMetadata))
	if err != nil {
		return nil, err
	}
	return r, nil
}

func checkHash(file io.ReaderAt, byteCount, pageBytes int64) error {
	if byteCount%pageBytes != sha256.Size {
		return newInvalidError("it does not end with a SHA-256: it is truncated, or is a member's db file, " +
			"which can lack writes that are only in the member's log; use `etcdctl snapshot save`")
	}
	actual, err := computeHash(file, byteCount)
	if err != nil {
		return err
	}
	stored := make([]byte, sha256.Size)
	if _, err := io.ReadFull(io.NewSectionReader(file, byteCount-sha256.Size, sha256.Size), stored); err != nil {
		return err
	}
	if !bytes.Equal(actual, stored) {
		return newInvalidError("its SHA-256 is %x, but its trailer states %x", actual, stored)
	}
	return nil
}

// computeHash returns the SHA-256 of file without its trailer.
func computeHash(file io.ReaderAt, byteCount int64) ([]byte, error) {
	hash := sha256.New()
	_, err := io.CopyBuffer(hash, io.NewSectionReader(file, 0, byteCount-sha256.Size), make([]byte, 256<<10))
	return hash.Sum(nil), err
}

func checkAuthSetting(setting element) error {
	if string(setting.key) == authEnabledKey && bytes.Equal(setting.value, []byte{1}) {
		return ErrAuthEnabled
	}
	return nil
}

func (r *Reader) readMetaSetting(setting element) error {
	r.HasStorageVersion = r.HasStorageVersion || string(setting.key) == storageVersionKey
	if name := string(setting.key); name != finishedCompactionKey && name != scheduledCompactionKey {
		return nil
	}
	revision, _, err := decodeRevisionKey(setting.value)
	r.Compaction = max(r.Compaction, revision)
	return err
}

// readAlarm decodes a key, which is an etcdserverpb.AlarmMember.
func (r *Reader) readAlarm(alarm element) error {
	return visitFields(alarm.key, func(number protowire.Number, kind int64, _ []byte) {
		if name, isKnown := alarmNames[kind]; number == 2 && isKnown && !slices.Contains(r.Alarms, name) {
			r.Alarms = append(r.Alarms, name)
		}
	})
}

func (r *Reader) readMetadata(setting element) error {
	if string(setting.key) == extensionKey && r.database.TransactionID == lastWrittenTransactionID {
		r.Metadata = bytes.Clone(setting.value)
	}
	return nil
}

// ScanEvents passes every stored event to visit, in the order of revisions, and returns an error of visit. The event is
// valid only during that call. From Compaction on the events are complete. Before it, the last event of each key tells
// its state.
func (r *Reader) ScanEvents(visit func(*kv.Event, Location) error) error {
	var event kv.Event
	return r.database.scanTree(r.keys, func(stored element) (err error) {
		// `etcdutl snapshot restore --bump-revision` stores an empty record at a revision that it marks as compacted.
		if len(stored.value) == 0 {
			if revision, _, err := decodeRevisionKey(stored.key); err == nil && revision <= r.Compaction {
				return nil
			}
		}
		if event, err = decodeEvent(stored.key, stored.value); err != nil {
			return err
		}
		return visit(&event, Location{stored.offset, uint32(len(stored.key)), uint32(len(stored.value))})
	})
}

// ReadEvent returns the event at location. It aliases buffer, which must have location.GetByteCount() bytes.
func (r *Reader) ReadEvent(location Location, buffer []byte) (kv.Event, error) {
	if _, err := r.database.file.ReadAt(buffer, location.offset); err != nil {
		return kv.Event{}, err
	}
	return decodeEvent(buffer[:location.keyBytes], buffer[location.keyBytes:])
}

// ScanLeases passes every lease to visit, and returns an error of visit. Lease.Extension is valid only during that
// call.
func (r *Reader) ScanLeases(visit func(Lease) error) error {
	return r.database.scanTree(r.leases, func(stored element) error {
		lease, err := decodeLease(stored.key, stored.value)
		if err != nil {
			return err
		}
		if r.Metadata == nil {
			lease.Extension = nil
		}
		return visit(lease)
	})
}
