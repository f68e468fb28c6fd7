// Package snapshot writes and reads etcd's snapshot file: a bbolt database, followed by its SHA-256.
//
// It handles bbolt's pages itself. The library cannot write a database as a stream, and it trusts the
// pages that it maps, so a crafted file makes it panic, fault or loop. See journal/snapshot-format.md.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvanne/cutover/kv"
)

// The names that etcd's package storage/schema defines.
const (
	keyBucket   = "key"
	leaseBucket = "lease"
	metaBucket  = "meta"
	alarmBucket = "alarm"
	authBucket  = "auth"

	finishedCompactionKey  = "finishedCompactRev"
	scheduledCompactionKey = "scheduledCompactRev"
	storageVersionKey      = "storageVersion"
	authEnabledKey         = "authEnabled"
)

// etcd ignores this bucket and this field of a lease.
const (
	extensionBucket     = "cutover"
	extensionKey        = "metadata"
	leaseExtensionField = 1000
)

const (
	revisionKeyBytes = 17
	tombstoneMark    = 't'
	// MaxRevision leaves room for arithmetic on the revisions of a file.
	MaxRevision kv.Revision = 1 << 62
)

// ErrInvalid is matched by every error that the contents of a file cause.
var ErrInvalid = errors.New("the snapshot is invalid")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// Lease is a lease as etcd stores it. etcd gives it its full TTL at a restore.
type Lease struct {
	ID         kv.LeaseID
	TTLSeconds int64
	// Extension is opaque to etcd and to this package.
	Extension []byte
}

// appendRevisionKey appends the key of the event at index within revision.
func appendRevisionKey(buffer []byte, revision kv.Revision, index uint64) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(revision)), '_')
	return binary.BigEndian.AppendUint64(buffer, index)
}

func decodeRevisionKey(key []byte) (revision kv.Revision, isTombstone bool, err error) {
	isTombstone = len(key) == revisionKeyBytes+1 && key[revisionKeyBytes] == tombstoneMark
	if len(key) != revisionKeyBytes && !isTombstone || key[8] != '_' ||
		binary.BigEndian.Uint64(key) > uint64(MaxRevision) {
		return 0, false, newInvalidError("%.32x is not a revision from 0 to %d", key, MaxRevision)
	}
	return kv.Revision(binary.BigEndian.Uint64(key)), isTombstone, nil
}

// appendEvent appends an mvccpb.KeyValue. That of a tombstone has only the key.
func appendEvent(buffer []byte, event *kv.Event) []byte {
	pair := &event.KV
	buffer = appendBytesField(buffer, 1, pair.Key)
	if event.Type == kv.EventDelete {
		return buffer
	}
	buffer = appendIntegerField(buffer, 2, int64(pair.CreateRevision))
	buffer = appendIntegerField(buffer, 3, int64(pair.ModRevision))
	buffer = appendIntegerField(buffer, 4, pair.Version)
	buffer = appendBytesField(buffer, 5, pair.Value)
	return appendIntegerField(buffer, 6, int64(pair.Lease))
}

// decodeEvent returns the event of an element of the key bucket. It aliases value.
func decodeEvent(key, value []byte) (kv.Event, error) {
	revision, isTombstone, err := decodeRevisionKey(key)
	if err != nil {
		return kv.Event{}, err
	}
	var pair kv.KeyValue
	err = visitFields(value, func(number protowire.Number, integer int64, data []byte) {
		switch number {
		case 1:
			pair.Key = data
		case 2:
			pair.CreateRevision = kv.Revision(integer)
		case 3:
			pair.ModRevision = kv.Revision(integer)
		case 4:
			pair.Version = integer
		case 5:
			pair.Value = data
		case 6:
			pair.Lease = kv.LeaseID(integer)
		}
	})
	switch {
	case err != nil:
		return kv.Event{}, err
	case len(pair.Key) == 0 || revision == 0:
		return kv.Event{}, newInvalidError("an event has revision %d and a key of %d bytes", revision, len(pair.Key))
	case isTombstone:
		return kv.Event{Type: kv.EventDelete, KV: kv.KeyValue{Key: pair.Key, ModRevision: revision}}, nil
	case pair.ModRevision != revision || pair.CreateRevision < 1 || pair.CreateRevision > revision || pair.Version < 1:
		return kv.Event{},
			newInvalidError("key %.64q at revision %d has create_revision %d, mod_revision %d and version %d",
				pair.Key, revision, pair.CreateRevision, pair.ModRevision, pair.Version)
	}
	return kv.Event{Type: kv.EventPut, KV: pair}, nil
}

// appendLease appends a leasepb.Lease.
func appendLease(buffer []byte, lease Lease) []byte {
	buffer = appendIntegerField(buffer, 1, int64(lease.ID))
	buffer = appendIntegerField(buffer, 2, lease.TTLSeconds)
	return appendBytesField(buffer, leaseExtensionField, lease.Extension)
}

func decodeLease(key, value []byte) (lease Lease, err error) {
	err = visitFields(value, func(number protowire.Number, integer int64, data []byte) {
		switch number {
		case 1:
			lease.ID = kv.LeaseID(integer)
		case 2:
			lease.TTLSeconds = integer
		case leaseExtensionField:
			lease.Extension = data
		}
	})
	if err == nil && (len(key) != 8 || binary.BigEndian.Uint64(key) != uint64(lease.ID) || lease.ID == 0 ||
		lease.TTLSeconds < 0) {
		err = newInvalidError("the lease at key %.32x has id %x and a TTL of %d s", key, lease.ID, lease.TTLSeconds)
	}
	return lease, err
}

func appendIntegerField(buffer []byte, number protowire.Number, value int64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), uint64(value))
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// visitFields passes each varint and length-delimited field of a protobuf message to visit, without a copy.
func visitFields(message []byte, visit func(number protowire.Number, integer int64, data []byte)) error {
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeTag(message)
		if length < 0 {
			return newInvalidError("a record has a malformed tag: %v", protowire.ParseError(length))
		}
		message = message[length:]
		var integer uint64
		var data []byte
		switch wireType {
		case protowire.VarintType:
			integer, length = protowire.ConsumeVarint(message)
		case protowire.BytesType:
			data, length = protowire.ConsumeBytes(message)
		default:
			return newInvalidError("field %d of a record has wire type %d", number, wireType)
		}
		if length < 0 {
			return newInvalidError("field %d of a record is malformed: %v", number, protowire.ParseError(length))
		}
		visit(number, int64(integer), data)
		message = message[length:]
	}
	return nil
}
