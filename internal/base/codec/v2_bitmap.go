package codec

import (
	"math/bits"
	"unsafe"
)

// This file reads the V2 records that release v0.1.0 stored. There a struct is a varint bitmap of its nonzero
// fields, then those fields in order. A bool field is only its bit, and a slice is a count and its elements.

// isBitmapMessage tells such a record from one that starts with v2Marker. The outermost
// struct of each had at most 7 fields, so its bitmap is one byte without the high bit.
func isBitmapMessage(data []byte) bool { return len(data) > 0 && data[0] < 0x80 }

func (d *decoder) readBitmapStruct(data []byte, plan *structPlan, base unsafe.Pointer) []byte {
	bitmap, data := d.readVarint(data)
	if bits.Len64(bitmap) > len(plan.fields) {
		return d.failf("field %d is present, but %s has only %d fields", bits.Len64(bitmap), plan.structType,
			len(plan.fields))
	}
	if !d.enterStruct() {
		return nil
	}
	for ; bitmap != 0 && d.err == nil; bitmap &= bitmap - 1 {
		field := &plan.fields[bits.TrailingZeros64(bitmap)]
		if address := unsafe.Add(base, field.offset); field.kind == kindBool {
			*(*bool)(address) = true
		} else {
			data = d.readBitmapValue(data, field, address)
		}
	}
	d.depth--
	return data
}

func (d *decoder) readBitmapValue(data []byte, plan *valuePlan, address unsafe.Pointer) []byte {
	switch plan.kind {
	case kindStruct, kindPointer:
		if target := d.allocateStruct(plan, address); target != nil {
			return d.readBitmapStruct(data, plan.target, target)
		}
		return nil
	case kindSlice:
		return d.readBitmapSlice(data, plan, (*sliceHeader)(address))
	case kindFloat:
		floatBits, remaining := d.readFixed64(data)
		return d.storeScalar(remaining, plan, address, floatBits)
	case kindUnknown:
		return d.failf("a field that was removed from its struct is present")
	}
	return d.readValueV2(data, plan, address)
}

func (d *decoder) readBitmapSlice(data []byte, field *valuePlan, slice *sliceHeader) []byte {
	count, data := d.readVarint(data)
	if count > uint64(len(data)) { // Every element takes at least one byte.
		return d.failf("field %s has %d elements in %d remaining bytes", field.name, count, len(data))
	}
	if !d.growSlice(field, slice, int(count)) {
		return nil
	}
	slice.length = int(count)
	for i := 0; i < slice.length && d.err == nil; i++ {
		data = d.readBitmapValue(data, field.element, slice.getElement(i, field.element))
	}
	return data
}
