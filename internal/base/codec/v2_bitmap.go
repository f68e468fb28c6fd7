package codec

import (
	"math/bits"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file reads the V2 records that release v0.1.0 stored. There a struct is a varint bitmap of its nonzero
// fields, then those fields in order. A bool field is only its bit, and a slice is a count and its elements.

// isBitmapMessage tells such a record from one that starts with v2Marker. The outermost
// struct of each had at most 7 fields, so its bitmap is one byte without the high bit.
func isBitmapMessage(data []byte) bool { return len(data) > 0 && data[0] < 0x80 }

func (d *decoder) readBitmapStruct(plan *structPlan, base unsafe.Pointer) {
	bitmap := d.readVarint()
	if bits.Len64(bitmap) > len(plan.fields) {
		d.failf("field %d is present, but %s has only %d fields", bits.Len64(bitmap), plan.structType, len(plan.fields))
		return
	}
	if !d.enterStruct() {
		return
	}
	for ; bitmap != 0 && d.err == nil; bitmap &= bitmap - 1 {
		field := &plan.fields[bits.TrailingZeros64(bitmap)]
		if address := unsafe.Add(base, field.offset); field.kind == kindBool {
			*(*bool)(address) = true
		} else {
			d.readBitmapValue(field, address)
		}
	}
	d.depth--
}

func (d *decoder) readBitmapValue(plan *valuePlan, address unsafe.Pointer) {
	switch plan.kind {
	case kindString, kindBytes:
		d.readString(plan, address)
	case kindStruct, kindPointer:
		if target := d.allocateStruct(plan, address); target != nil {
			d.readBitmapStruct(plan.target, target)
		}
	case kindSlice:
		d.readBitmapSlice(plan, (*sliceHeader)(address))
	case kindSigned:
		d.storeScalar(plan, address, uint64(protowire.DecodeZigZag(d.readVarint())))
	case kindFloat:
		d.storeScalar(plan, address, d.readFixed64())
	case kindUnknown:
		d.failf("a field that was removed from its struct is present")
	default:
		d.storeScalar(plan, address, d.readVarint())
	}
}

func (d *decoder) readBitmapSlice(field *valuePlan, slice *sliceHeader) {
	count := d.readVarint()
	if count > uint64(len(d.data)) { // Every element takes at least one byte.
		d.failf("field %s has %d elements in %d remaining bytes", field.name, count, len(d.data))
		return
	}
	if !d.growSlice(field, slice, int(count)) {
		return
	}
	slice.length = int(count)
	for i := 0; i < slice.length && d.err == nil; i++ {
		d.readBitmapValue(field.element, slice.getElement(i, field.element))
	}
}
