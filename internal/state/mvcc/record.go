package mvcc

import (
	"encoding/binary"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/kv"
)

// record is one immutable version of a key. The key and value bytes follow the
// struct in a slab, so it must hold no pointer and is copied only by newRecord.
type record struct {
	modRevision    kv.Revision
	createRevision kv.Revision
	// version is tombstoneVersion for a delete.
	version int64
	lease   kv.LeaseID
	// position is the record's entry in the event log, or 0 if it never had one.
	position    logPosition
	keyLength   uint32
	valueLength uint32
	// hash is HashKeyValue, which spares the write that replaces the record a read of its value.
	hash uint64
}

const (
	headerSize = int(unsafe.Sizeof(record{}))
	// countedHeaderSize is what a record counts as, beside its key and value. Replicas must agree on it.
	countedHeaderSize = 48
	tombstoneVersion  = -1
)

// GetVersionSize returns what a put of keyValue, or a delete of its key, counts as in the size of a Store.
func GetVersionSize(keyValue *kv.KeyValue) int {
	return countedHeaderSize + len(keyValue.Key) + len(keyValue.Value)
}

// newRecord copies source into memory that the collector does not scan.
func (a *allocator) newRecord(source *kv.KeyValue, position logPosition) *record {
	return a.newHashedRecord(source, position, HashKeyValue(source))
}

func (a *allocator) newHashedRecord(source *kv.KeyValue, position logPosition, hash uint64) *record {
	r := a.allocate(headerSize+len(source.Key)+len(source.Value), position)
	*r = record{
		modRevision:    source.ModRevision,
		createRevision: source.CreateRevision,
		version:        source.Version,
		lease:          source.Lease,
		position:       position,
		keyLength:      uint32(len(source.Key)),
		valueLength:    uint32(len(source.Value)),
		hash:           hash,
	}
	copy(r.getKey(), source.Key)
	copy(r.getValue(), source.Value)
	return r
}

func (a *allocator) cloneRecord(r *record) *record {
	keyValue := r.getKeyValue()
	return a.newHashedRecord(&keyValue, r.position, r.hash)
}

func (r *record) getBytes(offset, length uint32) []byte {
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), headerSize+int(offset))), length)
}

func (r *record) getKey() []byte   { return r.getBytes(0, r.keyLength) }
func (r *record) getValue() []byte { return r.getBytes(r.keyLength, r.valueLength) }
func (r *record) getSize() int     { return countedHeaderSize + int(r.keyLength) + int(r.valueLength) }

// getWordCount returns what r occupies in its slab.
func (r *record) getWordCount() int {
	return countWords(headerSize + int(r.keyLength) + int(r.valueLength))
}

// isLive reports whether r is a put, as opposed to a delete or nil.
func (r *record) isLive() bool { return r != nil && r.version != tombstoneVersion }

func (r *record) getKeyValue() kv.KeyValue {
	return kv.KeyValue{
		Key:            r.getKey(),
		Value:          r.getValue(),
		CreateRevision: r.createRevision,
		ModRevision:    r.modRevision,
		Version:        r.version,
		Lease:          r.lease,
	}
}

func (r *record) getEvent() kv.Event {
	if r.isLive() {
		return kv.Event{Type: kv.EventPut, KV: r.getKeyValue()}
	}
	return kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: r.getKey(), ModRevision: r.modRevision}}
}

// HashKeyValue hashes every field of keyValue. A store's digest is the sum of
// the hashes of its current keys, so this function is part of the stored formats.
func HashKeyValue(keyValue *kv.KeyValue) uint64 {
	var fields [48]byte
	binary.LittleEndian.PutUint64(fields[0:], xxh3.Hash(keyValue.Key))
	binary.LittleEndian.PutUint64(fields[8:], xxh3.Hash(keyValue.Value))
	binary.LittleEndian.PutUint64(fields[16:], uint64(keyValue.CreateRevision))
	binary.LittleEndian.PutUint64(fields[24:], uint64(keyValue.ModRevision))
	binary.LittleEndian.PutUint64(fields[32:], uint64(keyValue.Version))
	binary.LittleEndian.PutUint64(fields[40:], uint64(keyValue.Lease))
	return xxh3.Hash(fields[:])
}
