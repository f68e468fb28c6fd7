package codec

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"unsafe"
)

const (
	// MaxDepth bounds the nesting of structs. A nested transaction takes two levels.
	MaxDepth = 512
	// The slices and structs that one Unmarshal allocates are bounded by
	// allocationBaseBytes plus allocationRatio times the size of the input.
	allocationBaseBytes = 4 << 20
	allocationRatio     = 128
	// UnreservedBytes is what a message may allocate without its Reserver, and the least that it reserves at once.
	UnreservedBytes = 2 << 10
)

// decoder is the state of one Unmarshal. Its methods take the unread input and return what remains of it, which is
// empty after a failure.
type decoder struct {
	depth            int
	allocatableBytes uint64
	err              error
	// reserver, unless it is nil, has provided reservedBytes that are not allocated yet.
	reserver      Reserver
	reservedBytes uint64
	// arena may be nil.
	arena *Arena
}

func newDecoder(inputBytes int, reserver Reserver) decoder {
	return decoder{
		allocatableBytes: allocationBaseBytes + allocationRatio*uint64(inputBytes), reserver: reserver,
		reservedBytes: UnreservedBytes,
	}
}

// failf records the first failure, and returns the empty input.
func (d *decoder) failf(format string, arguments ...any) []byte {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	return nil
}

func (d *decoder) readBytes(data []byte, size uint64) (value, remaining []byte) {
	if size > uint64(len(data)) {
		return nil, d.failf("length %d exceeds the %d remaining bytes", size, len(data))
	}
	return data[:size], data[size:]
}

func (d *decoder) readPrefixedBytes(data []byte) (value, remaining []byte) {
	size, data := d.readVarint(data)
	if size <= uint64(len(data)) {
		return data[:size], data[size:]
	}
	return d.readBytes(data, size)
}

func (d *decoder) readFixed64(data []byte) (bits uint64, remaining []byte) {
	value, remaining := d.readBytes(data, 8)
	if value != nil {
		bits = binary.LittleEndian.Uint64(value)
	}
	return bits, remaining
}

// readString reads a length-prefixed string or []byte into address.
func (d *decoder) readString(data []byte, valueKind kind, address unsafe.Pointer) []byte {
	value, remaining := d.readPrefixedBytes(data)
	switch {
	case valueKind == kindString:
		*(*string)(address) = string(value)
	case len(value) == 0:
		*(*[]byte)(address) = nil
	default:
		*(*[]byte)(address) = slices.Clip(value)
	}
	return remaining
}

// storeScalar returns remaining unless bits overflows the field.
func (d *decoder) storeScalar(remaining []byte, plan *valuePlan, address unsafe.Pointer, bits uint64) []byte {
	if plan.size == 8 {
		*(*uint64)(address) = bits
		return remaining
	}
	if plan.extendScalar(bits) != bits || plan.kind == kindBool && bits > 1 {
		return d.failf("value %d overflows field %s", bits, plan.name)
	}
	switch plan.size {
	case 4:
		*(*uint32)(address) = uint32(bits)
	case 2:
		*(*uint16)(address) = uint16(bits)
	default:
		*(*uint8)(address) = uint8(bits)
	}
	return remaining
}

// enterStruct reports whether another level of nesting is allowed. If so, the caller decrements depth afterwards.
func (d *decoder) enterStruct() bool {
	if d.depth == MaxDepth {
		d.failf("nesting depth exceeds %d", MaxDepth)
		return false
	}
	d.depth++
	return true
}

func (d *decoder) reserveMemory(plan *valuePlan, size uint64) bool {
	if size > d.allocatableBytes {
		d.failf("field %s expands to more than %d times the size of the input", plan.name, allocationRatio)
		return false
	}
	d.allocatableBytes -= size
	if size > d.reservedBytes {
		missingBytes := max(size-d.reservedBytes, UnreservedBytes)
		if d.reserver != nil && !d.reserver.TryReserve(int64(missingBytes)) {
			d.failf("field %s: %w", plan.name, ErrNoRoom)
			return false
		}
		d.reservedBytes += missingBytes
	}
	d.reservedBytes -= size
	return true
}

// allocateStruct returns the struct that address holds or points to, or nil after a failure.
func (d *decoder) allocateStruct(plan *valuePlan, address unsafe.Pointer) unsafe.Pointer {
	if plan.kind == kindStruct {
		return address
	}
	pointer := (*unsafe.Pointer)(address)
	if *pointer == nil && d.reserveMemory(plan, uint64(plan.target.size)) {
		if *pointer = d.arena.allocateStructs(plan.target, 1); *pointer == nil {
			*pointer = reflect.New(plan.target.structType).UnsafePointer()
		}
	}
	return *pointer
}

// growSlice adds capacity for count more elements. count must not exceed the size of the input.
func (d *decoder) growSlice(plan *valuePlan, slice *sliceHeader, count int) bool {
	if !d.reserveMemory(plan, uint64(slice.length+count)*uint64(plan.element.size)) {
		return false
	}
	if slice.capacity == 0 && plan.element.kind == kindStruct {
		if elements := d.arena.allocateStructs(plan.element.target, count); elements != nil {
			*slice = sliceHeader{data: elements, capacity: count}
			return true
		}
	}
	reflect.NewAt(plan.valueType, unsafe.Pointer(slice)).Elem().Grow(count)
	return true
}

func appendString(buffer []byte, value string) []byte {
	return append(appendVarint(buffer, uint64(len(value))), value...)
}
