// Package kv defines the requests, responses and errors of the key-value store,
// and the Service interface that nodes and gateways implement.
//
// The number in each field's tag is part of the wire and disk formats: never change or reuse one.
package kv

import "bytes"

// Revision numbers the changes to keys. An empty store is at revision 1.
type Revision int64

// LeaseID identifies a lease. Zero means no lease.
type LeaseID int64

// GrantID tells apart the successive leases with one LeaseID. It is 0 or UnownedGrantID if the store chose
// the LeaseID, which is then new, and 0 for a lease from before feature version 3.
type GrantID uint64

// KeyspaceID is a random number that tells one site's data from another's. Zero means none, or not known yet.
type KeyspaceID uint64

// ClusterName identifies one cluster of a site.
type ClusterName string

// KeyValue is one version of a key. Key and Value may be shared: do not modify them.
type KeyValue struct {
	Key            []byte   `field:"1"`
	Value          []byte   `field:"2"`
	CreateRevision Revision `field:"3"`
	ModRevision    Revision `field:"4"`
	Version        int64    `field:"5"`
	Lease          LeaseID  `field:"6"`
}

// EventType tells a put from a delete.
type EventType uint8

// The event types.
const (
	EventPut EventType = iota
	EventDelete
)

// Event is one change to one key. A delete sets only KV.Key and KV.ModRevision.
type Event struct {
	Type EventType `field:"1"`
	KV   KeyValue  `field:"2"`
	// Previous is the key at KV.ModRevision-1, if it existed and was requested.
	Previous *KeyValue `field:"3"`
}

// KeyRange selects keys as etcd does: Key alone if End is empty, every key
// from Key on if End is "\x00", and otherwise [Key, End).
type KeyRange struct {
	Key []byte `field:"1"`
	End []byte `field:"2"`
}

// SingleKey returns the range that holds only key.
func SingleKey(key string) KeyRange { return KeyRange{Key: []byte(key)} }

// Prefix returns the range of the keys that start with prefix.
func Prefix(prefix string) KeyRange {
	if prefix == "" {
		return KeyRange{Key: []byte{0}, End: []byte{0}}
	}
	end := []byte(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i] < 0xff {
			end[i]++
			return KeyRange{Key: []byte(prefix), End: end[:i+1]}
		}
	}
	return KeyRange{Key: []byte(prefix), End: []byte{0}}
}

// IsSingleKey reports whether r selects exactly r.Key.
func (r KeyRange) IsSingleKey() bool { return len(r.End) == 0 }

// IsUnbounded reports whether r selects every key from r.Key on.
func (r KeyRange) IsUnbounded() bool { return len(r.End) == 1 && r.End[0] == 0 }

// Contains reports whether r selects key.
func (r KeyRange) Contains(key []byte) bool {
	if r.IsSingleKey() {
		return bytes.Equal(key, r.Key)
	}
	return bytes.Compare(key, r.Key) >= 0 && (r.IsUnbounded() || bytes.Compare(key, r.End) < 0)
}
