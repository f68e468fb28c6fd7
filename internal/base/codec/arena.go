package codec

import (
	"reflect"
	"slices"
	"unsafe"
)

// maxArenaBlockBytes bounds the memory that an Arena keeps for each type.
const maxArenaBlockBytes = 256 << 10

// Arena reuses the memory of decoded structs of chosen types, which then stays in the cache and is no garbage.
// It is not safe for concurrent use.
type Arena struct {
	// blocks[i] belongs to the type at typeAddresses[i].
	typeAddresses []uintptr
	blocks        []arenaBlock
}

// arenaBlock is a slice of structs. Those beyond its length are zero.
type arenaBlock struct {
	slice *sliceHeader
	value reflect.Value
}

// NewArena returns an Arena for structTypes, the most frequent first.
func NewArena(structTypes ...reflect.Type) *Arena {
	arena := &Arena{}
	for _, structType := range structTypes {
		pointer := reflect.New(reflect.SliceOf(structType))
		arena.typeAddresses = append(arena.typeAddresses, getTypeAddress(structType))
		arena.blocks = append(arena.blocks, arenaBlock{(*sliceHeader)(pointer.UnsafePointer()), pointer.Elem()})
	}
	return arena
}

// Unmarshal is Format.Unmarshal, but the structs of the arena's types in the result are valid only until Reset.
func (a *Arena) Unmarshal(format Format, data []byte, pointerToStruct any) error {
	state := newDecoder(len(data), nil)
	state.arena = a
	return state.readMessage(format, data, pointerToStruct)
}

// Reset clears the structs that Unmarshal has returned.
func (a *Arena) Reset() {
	for _, block := range a.blocks {
		if block.slice.length > 0 {
			block.value.Clear()
			block.slice.length = 0
		}
	}
}

// allocateStructs returns count zero structs of plan, or nil if they must come from the heap. a may be nil.
func (a *Arena) allocateStructs(plan *structPlan, count int) unsafe.Pointer {
	if a == nil {
		return nil
	}
	index := slices.Index(a.typeAddresses, plan.typeAddress)
	if index < 0 || count == 0 {
		return nil
	}
	block, maxCount := a.blocks[index], maxArenaBlockBytes/int(plan.size)
	if block.slice.length+count > block.slice.capacity {
		if count > maxCount || block.slice.capacity >= maxCount {
			return nil
		}
		block.value.Set(reflect.MakeSlice(block.value.Type(), 0, min(2*(block.slice.capacity+count), maxCount)))
	}
	start := unsafe.Add(block.slice.data, uintptr(block.slice.length)*plan.size)
	block.slice.length += count
	return start
}
