// Package pagedmap has a hash map whose values can be captured without copying them.
// journal/lease-and-writer-tables.md has the measurements.
package pagedmap

import (
	"iter"
	"runtime"
	"slices"
)

const pageLength = 64

// PrefetchLength is the most keys that Prefetch loads.
const PrefetchLength = 32

// page is immutable once its generation is older than the map's.
type page[V any] struct {
	generation uint64
	usedMask   uint64
	values     [pageLength]V
}

// Map is not safe for concurrent use. The zero value is an empty map.
type Map[K comparable, V any] struct {
	slots      map[K]uint32
	pages      []*page[V]
	freeSlots  []uint32
	generation uint64
}

// GetCount returns the number of keys.
func (m *Map[K, V]) GetCount() int { return len(m.slots) }

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V, found bool) {
	slot, found := m.slots[key]
	if found {
		value = m.pages[slot/pageLength].values[slot%pageLength]
	}
	return value, found
}

// GetWritable returns the value of key, or nil. The caller may modify it until the next Capture or Delete.
func (m *Map[K, V]) GetWritable(key K) *V {
	slot, found := m.slots[key]
	if !found {
		return nil
	}
	return &m.getWritablePage(slot).values[slot%pageLength]
}

// Prefetch brings the values of the first PrefetchLength keys into the cache. It has no other effect. No load of one
// pass depends on another, so their cache misses overlap.
func (m *Map[K, V]) Prefetch(keys []K) {
	if len(keys) < 2 || len(m.pages) == 0 {
		return
	}
	var storage [PrefetchLength]uint32
	slots := storage[:min(len(keys), PrefetchLength)]
	for index := range slots {
		slots[index] = m.slots[keys[index]]
	}
	for _, slot := range slots {
		current := m.pages[slot/pageLength]
		runtime.KeepAlive(current.generation)
		runtime.KeepAlive(current.values[slot%pageLength])
	}
}

// Set adds or replaces the value of key.
func (m *Map[K, V]) Set(key K, value V) {
	stored, _ := m.GetOrAdd(key)
	*stored = value
}

// GetOrAdd returns the value of key, which is added as the zero value unless found. The caller may modify it until the
// next Capture or Delete.
func (m *Map[K, V]) GetOrAdd(key K) (value *V, found bool) {
	slot, found := m.slots[key]
	if !found {
		slot = m.allocateSlot()
		m.slots[key] = slot
	}
	writable := m.getWritablePage(slot)
	if !found {
		writable.usedMask |= 1 << (slot % pageLength)
	}
	return &writable.values[slot%pageLength], found
}

// Delete removes key, if it is present.
func (m *Map[K, V]) Delete(key K) {
	slot, found := m.slots[key]
	if !found {
		return
	}
	delete(m.slots, key)
	m.freeSlots = append(m.freeSlots, slot)
	var zero V
	writable := m.getWritablePage(slot)
	writable.values[slot%pageLength] = zero
	writable.usedMask &^= 1 << (slot % pageLength)
}

// Capture returns the present values, in no particular order. The sequence is safe for use while the map changes.
func (m *Map[K, V]) Capture() iter.Seq[V] {
	m.generation++
	return iterateValues(slices.Clone(m.pages))
}

// GetValues is Capture for a map that does not change meanwhile.
func (m *Map[K, V]) GetValues() iter.Seq[V] { return iterateValues(m.pages) }

func iterateValues[V any](pages []*page[V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, captured := range pages {
			for index := range captured.values {
				if captured.usedMask&(1<<index) != 0 && !yield(captured.values[index]) {
					return
				}
			}
		}
	}
}

func (m *Map[K, V]) allocateSlot() uint32 {
	if m.slots == nil {
		m.slots = map[K]uint32{}
	}
	if count := len(m.freeSlots); count > 0 {
		slot := m.freeSlots[count-1]
		m.freeSlots = m.freeSlots[:count-1]
		return slot
	}
	// With no free slot, those in use are the first ones.
	if len(m.slots) == len(m.pages)*pageLength {
		m.pages = append(m.pages, &page[V]{generation: m.generation})
	}
	return uint32(len(m.slots))
}

func (m *Map[K, V]) getWritablePage(slot uint32) *page[V] {
	current := &m.pages[slot/pageLength]
	if (*current).generation != m.generation {
		*current = new(**current)
		(*current).generation = m.generation
	}
	return *current
}
