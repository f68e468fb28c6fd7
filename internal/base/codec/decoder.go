package codec

import (
	"encoding/binary"
	"fmt"
	"reflect"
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

// decoder holds the unread input. The first failure empties it, which ends every loop.
type decoder struct {
	data             []byte
	depth            int
	allocatableBytes uint64
	err              error
	// reserver, unless it is nil, has provided reservedBytes that are not allocated yet.
	reserver      Reserver
	reservedBytes uint64
}

func newDecoder(data []byte) decoder {
	return decoder{
		data: data, allocatableBytes: allocationBaseBytes + allocationRatio*uint64(len(data)),
		reservedBytes: UnreservedBytes,
	}
}

func (d *decoder) failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.data = nil
}

func (d *decoder) readVarint() uint64 {
	if len(d.data) > 0 && d.data[0] < 0x80 {
		value := d.data[0]
		d.data = d.data[1:]
		return uint64(value)
	}
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.failf("varint is truncated or exceeds 64 bits")
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.failf("length %d exceeds the %d remaining bytes", size, len(d.data))
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) readFixed64() uint64 {
	if value := d.readBytes(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// readString reads a length-prefixed string or []byte into address.
func (d *decoder) readString(plan *valuePlan, address unsafe.Pointer) {
	value := d.readBytes(d.readVarint())
	switch {
	case plan.kind == kindString:
		*(*string)(address) = string(value)
	case len(value) == 0:
		*(*[]byte)(address) = nil
	default:
		*(*[]byte)(address) = value
	}
}

func (d *decoder) storeScalar(plan *valuePlan, address unsafe.Pointer, bits uint64) {
	if plan.size == 8 {
		*(*uint64)(address) = bits
		return
	}
	if plan.extendScalar(bits) != bits || plan.kind == kindBool && bits > 1 {
		d.failf("value %d overflows field %s", bits, plan.name)
		return
	}
	switch plan.size {
	case 4:
		*(*uint32)(address) = uint32(bits)
	case 2:
		*(*uint16)(address) = uint16(bits)
	default:
		*(*uint8)(address) = uint8(bits)
	}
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
		*pointer = reflect.New(plan.target.structType).UnsafePointer()
	}
	return *pointer
}

// growSlice adds capacity for count more elements. count must not exceed the size of the input.
func (d *decoder) growSlice(plan *valuePlan, slice *sliceHeader, count int) bool {
	if !d.reserveMemory(plan, uint64(slice.length+count)*uint64(plan.element.size)) {
		return false
	}
	reflect.NewAt(plan.valueType, unsafe.Pointer(slice)).Elem().Grow(count)
	return true
}

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}
