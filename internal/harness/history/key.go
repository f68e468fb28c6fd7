package history

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/zorvanne/cutover/kv"
)

// Key is a key as a number: a keyspace, an index in it, and whether it is a lock.
//
// Index i is the key /<keyspace>/<i mod prefix_count>/<i>. The key of a lease is an
// ordinary key with an index that is new in the site. Lock i stands for whichever key
// exists under the prefix /<keyspace>/<i mod prefix_count>/<i>/.
type Key uint64

const (
	keyspaceBits = 10
	// MaxKeyspaceCount bounds the length of Manifest.Keyspaces.
	MaxKeyspaceCount = 1 << keyspaceBits
	// MaxKeyIndex is the highest index of a key.
	MaxKeyIndex = 1<<(63-keyspaceBits) - 1
)

// NewKey returns the key with the given index in Manifest.Keyspaces[keyspace].
func NewKey(keyspace int, index uint64) Key {
	return Key(index<<(keyspaceBits+1) | uint64(keyspace)<<1)
}

// NewLockKey returns the lock with the given index in Manifest.Keyspaces[keyspace].
func NewLockKey(keyspace int, index uint64) Key { return NewKey(keyspace, index) | 1 }

// GetKeyspace returns k's index in Manifest.Keyspaces.
func (k Key) GetKeyspace() int { return int(k>>1) % MaxKeyspaceCount }

// GetIndex returns k's index in its keyspace.
func (k Key) GetIndex() uint64 { return uint64(k) >> (keyspaceBits + 1) }

// IsLock reports whether k is a lock.
func (k Key) IsLock() bool { return k&1 != 0 }

// ScopeType is the extent of a Scope.
type ScopeType uint8

// The scope types.
const (
	ScopeKey ScopeType = iota + 1
	ScopePrefix
	ScopeKeyspace
)

// Scope is the set of keys that a read or a watch covers: Key itself, or the prefix
// or keyspace that holds Key. For prefix p, NewKey(keyspace, p) will do.
type Scope struct {
	Type ScopeType
	Key  Key
}

// Keyspace is the shape of one keyspace. Name has no slash, and PrefixCount is at least 1.
type Keyspace struct {
	Name        string `json:"name"`
	PrefixCount uint64 `json:"prefix_count"`
}

// Keyspaces converts between keys as numbers and keys as bytes.
type Keyspaces []Keyspace

// AppendKey appends the bytes of key to buffer. For a lock, that is its prefix.
func (s Keyspaces) AppendKey(buffer []byte, key Key) []byte {
	buffer = strconv.AppendUint(s.appendPrefix(buffer, key), key.GetIndex(), 10)
	if key.IsLock() {
		buffer = append(buffer, '/')
	}
	return buffer
}

func (s Keyspaces) appendPrefix(buffer []byte, key Key) []byte {
	buffer = append(append(append(buffer, '/'), s[key.GetKeyspace()].Name...), '/')
	return append(strconv.AppendUint(buffer, s.getPrefix(key), 10), '/')
}

func (s Keyspaces) getPrefix(key Key) uint64 {
	return key.GetIndex() % s[key.GetKeyspace()].PrefixCount
}

// GetRange returns the keys that scope covers.
func (s Keyspaces) GetRange(scope Scope) kv.KeyRange {
	switch {
	case scope.Type == ScopeKeyspace:
		return kv.Prefix("/" + s[scope.Key.GetKeyspace()].Name + "/")
	case scope.Type == ScopePrefix:
		return kv.Prefix(string(s.appendPrefix(nil, scope.Key)))
	case scope.Key.IsLock():
		return kv.Prefix(string(s.AppendKey(nil, scope.Key)))
	}
	return kv.KeyRange{Key: s.AppendKey(nil, scope.Key)}
}

// ParseKey returns the Key of a received key. If it reports false, the key belongs
// to no keyspace, and the caller records that with Writer.RecordAnomaly.
func (s Keyspaces) ParseKey(text []byte) (Key, bool) {
	slash := []byte{'/'}
	name, rest, _ := bytes.Cut(bytes.TrimPrefix(text, slash), slash)
	_, rest, _ = bytes.Cut(rest, slash)
	digits, _, isLock := bytes.Cut(rest, slash)
	index, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil || index > MaxKeyIndex {
		return 0, false
	}
	for keyspace := range s {
		if s[keyspace].Name != string(name) {
			continue
		}
		key := NewKey(keyspace, index)
		if isLock {
			key = NewLockKey(keyspace, index)
		}
		var buffer [96]byte
		return key, bytes.HasPrefix(text, s.AppendKey(buffer[:0], key))
	}
	return 0, false
}

// normalizeScope returns the one representation of scope's set of keys.
func (s Keyspaces) normalizeScope(scope Scope) Scope {
	switch scope.Type {
	case ScopePrefix:
		scope.Key = NewKey(scope.Key.GetKeyspace(), s.getPrefix(scope.Key))
	case ScopeKeyspace:
		scope.Key = NewKey(scope.Key.GetKeyspace(), 0)
	}
	return scope
}

// compareKeys orders two keys of one keyspace as their bytes are ordered.
func (s Keyspaces) compareKeys(a, b Key) int {
	if prefixA, prefixB := s.getPrefix(a), s.getPrefix(b); prefixA != prefixB {
		return compareDecimals(prefixA, prefixB)
	}
	if a.GetIndex() != b.GetIndex() {
		return compareDecimals(a.GetIndex(), b.GetIndex())
	}
	return cmp.Compare(a, b)
}

// compareDecimals orders two numbers up to MaxKeyIndex by their decimal digits.
// A number precedes its extensions, because a slash or the end of the key follows it.
func compareDecimals(a, b uint64) int {
	paddedA, paddedB := a, b
	for restA, restB := a/10, b/10; restA > 0 || restB > 0; restA, restB = restA/10, restB/10 {
		if restA == 0 {
			paddedA *= 10
		}
		if restB == 0 {
			paddedB *= 10
		}
	}
	return cmp.Or(cmp.Compare(paddedA, paddedB), cmp.Compare(a, b))
}
