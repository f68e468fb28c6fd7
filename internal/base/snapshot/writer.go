package snapshot

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// Contents is what Write stores.
type Contents struct {
	// Revision is the store's revision. Compaction is its compaction revision, or 0.
	Revision, Compaction kv.Revision
	// ScanEvents passes events to visit in the order of their KV.ModRevision: the version of each key from before
	// Compaction, and every event from Compaction on. It returns an error of visit. Every call must yield the same
	// events.
	ScanEvents func(visit func(*kv.Event) error) error
	Leases     []Lease
	// Metadata is opaque to etcd and to this package.
	Metadata []byte
}

// emptyBuckets are the other buckets that etcd and etcdutl expect.
var emptyBuckets = []string{alarmBucket, authBucket, "authRoles", "authUsers", "cluster", "members", "members_removed"}

// Write writes a snapshot to output, sequentially and in pieces of about 4 KiB. It needs about 2% of the file's size in
// memory. It calls contents.ScanEvents twice, because the first page states the size of the file.
//
// etcd takes the later of the last event and the compaction for its revision. If contents.Revision
// follows both, the file is therefore compacted at contents.Revision.
func Write(output io.Writer, contents Contents) error {
	contents.Leases = slices.SortedFunc(slices.Values(contents.Leases), func(a, b Lease) int {
		return cmp.Compare(uint64(a.ID), uint64(b.ID))
	})
	measured := &treeWriter{output: io.Discard}
	measured.writePreamble(0, 0)
	root, err := writeBuckets(measured, &contents)
	if err != nil {
		return err
	}
	hash := sha256.New()
	writer := &treeWriter{output: io.MultiWriter(output, hash)}
	writer.writePreamble(root, measured.pageCount)
	if _, err := writeBuckets(writer, &contents); err != nil {
		return err
	}
	if writer.pageCount != measured.pageCount {
		return errors.New("the events of the snapshot changed between its two passes")
	}
	_, err = output.Write(hash.Sum(nil))
	return err
}

// writeBuckets returns the root of the tree that lists the buckets.
func writeBuckets(w *treeWriter, contents *Contents) (pageID, error) {
	lastRevision, err := addEvents(w, contents)
	if err != nil {
		return 0, err
	}
	roots := map[string]pageID{keyBucket: w.finishTree()}

	for _, lease := range contents.Leases {
		w.addElement(0, binary.BigEndian.AppendUint64(nil, uint64(lease.ID)), appendLease(nil, lease))
	}
	roots[leaseBucket] = w.finishTree()

	compaction := contents.Compaction
	if contents.Revision > max(lastRevision, 1) {
		compaction = contents.Revision
	}
	if compaction > 0 {
		w.addElement(0, []byte(finishedCompactionKey), appendRevisionKey(nil, compaction, 0))
		w.addElement(0, []byte(scheduledCompactionKey), appendRevisionKey(nil, compaction, 0))
	}
	roots[metaBucket] = w.finishTree()

	if len(contents.Metadata) > 0 {
		w.addElement(0, []byte(extensionKey), contents.Metadata)
		roots[extensionBucket] = w.finishTree()
	}
	for _, name := range emptyBuckets {
		roots[name] = w.finishTree()
	}
	for _, name := range slices.Sorted(maps.Keys(roots)) {
		header := make([]byte, bucketHeaderBytes)
		littleEndian.PutUint64(header, uint64(roots[name]))
		w.addElement(bucketElementFlag, []byte(name), header)
	}
	root := w.finishTree()
	return root, w.err
}

// addEvents returns the revision of the last event, or 0.
func addEvents(w *treeWriter, contents *Contents) (lastRevision kv.Revision, err error) {
	var key, value []byte
	var index uint64
	err = contents.ScanEvents(func(event *kv.Event) error {
		revision := event.KV.ModRevision
		if revision < max(lastRevision, 1) || revision > contents.Revision {
			return fmt.Errorf("an event has revision %d, expected %d to %d", revision, max(lastRevision, 1),
				contents.Revision)
		}
		index++
		if revision > lastRevision {
			lastRevision, index = revision, 0
		}
		key, value = appendRevisionKey(key[:0], revision, index), appendEvent(value[:0], event)
		if event.Type == kv.EventDelete {
			key = append(key, tombstoneMark)
		}
		w.addElement(0, key, value)
		return w.err
	})
	return lastRevision, err
}

// ReadFileSize returns the size of the output of Write that begins with prefix.
func ReadFileSize(prefix []byte) (int64, error) {
	var first meta
	_, err := binary.Decode(prefix[min(pageHeaderBytes, len(prefix)):], littleEndian, &first)
	return int64(first.PageCount)*int64(first.PageBytes) + sha256.Size, err
}
