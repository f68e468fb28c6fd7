package mvcc

import (
	"runtime"
	"sync/atomic"
	"unsafe"
)

// recordSlot is an atomic reference to a record that the collector does not trace: millions of pointers to
// random addresses cost it a cache miss each. Slabs are kept alive instead by these rules:
//
//   - The Store owns a slab for as long as a slot of its index or log refers to it.
//   - A goroutine that loads a slot holds writeMutex or trimMutex, or is between beginRead and endRead.
//
// The loaded pointer is an ordinary one, which keeps its slab alive by itself.
type recordSlot struct{ address atomic.Uintptr }

func (s *recordSlot) Load() *record {
	address := s.address.Load()
	return *(**record)(unsafe.Pointer(&address))
}

func (s *recordSlot) Store(r *record) { s.address.Store(uintptr(unsafe.Pointer(r))) }

// generation keeps alive every slab that the store has owned since the generation began.
// Only the collector reads its fields.
type generation struct {
	store   *Store
	retired *slab
	next    *generation
}

// beginRead lets the caller load slots without a lock until it calls endRead.
func (s *Store) beginRead() *generation { return s.generation.Load() }

func (g *generation) endRead() { runtime.KeepAlive(g) }

// retireSlab passes the ownership of retired, to which no slot of the
// index or log refers any more, to the reads in progress.
func (s *Store) retireSlab(retired *slab) {
	next := &generation{store: s}
	// A write in progress may have loaded a slot of the log before Trim changed it.
	s.lockAfterWriter()
	defer s.writeMutex.Unlock()
	ended := s.generation.Swap(next)
	ended.retired, ended.next = retired, next
}
