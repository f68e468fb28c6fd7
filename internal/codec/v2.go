package codec

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// In V2 a struct is a varint bitmap of its nonzero fields, then those fields in order.
// A bool field is only its bit, signed integers are zigzag varints, a string is a length
// and its bytes, and a slice is a count and its elements. A bit for an unknown field is an error.

// appendStructV2 also reports whether any field is nonzero. The bitmap is padded to
// a width that depends only on the type, so that one pass can fill it in afterwards.
func appendStructV2(buffer []byte, plan *structPlan, base unsafe.Pointer) ([]byte, bool) {
	bitmapIndex := len(buffer)
	for remaining := len(plan.fields); remaining > 7; remaining -= 7 {
		buffer = append(buffer, 0x80)
	}
	buffer = append(buffer, 0)
	var bitmap uint64
	for i := range plan.fields {
		field := &plan.fields[i]
		address := unsafe.Add(base, field.offset)
		switch field.kind {
		case kindUnknown:
			continue
		case kindString, kindBytes:
			value := getBytes(address)
			if value == "" {
				continue
			}
			buffer = appendString(buffer, value)
		case kindStruct:
			extended, present := appendStructV2(buffer, field.target, address)
			if !present {
				buffer = extended[:len(buffer)]
				continue
			}
			buffer = extended
		case kindPointer:
			target := *(*unsafe.Pointer)(address)
			if target == nil {
				continue
			}
			buffer, _ = appendStructV2(buffer, field.target, target)
		case kindSlice:
			slice := (*sliceHeader)(address)
			if slice.length == 0 {
				continue
			}
			buffer = appendSliceV2(buffer, field.element, slice)
		default:
			value := field.loadScalar(address)
			if value == 0 {
				continue
			}
			if field.kind != kindBool {
				buffer = appendScalarV2(buffer, field, value)
			}
		}
		bitmap |= 1 << (i & 63)
	}
	for remaining := bitmap; remaining != 0; remaining >>= 7 {
		buffer[bitmapIndex] |= byte(remaining & 0x7f)
		bitmapIndex++
	}
	return buffer, bitmap != 0
}

func appendScalarV2(buffer []byte, plan *valuePlan, value uint64) []byte {
	switch plan.kind {
	case kindSigned:
		return binary.AppendVarint(buffer, int64(value))
	case kindFloat:
		return binary.LittleEndian.AppendUint64(buffer, value)
	}
	return binary.AppendUvarint(buffer, value)
}

func appendSliceV2(buffer []byte, element *valuePlan, slice *sliceHeader) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(slice.length))
	for i := range slice.length {
		switch address := slice.getElement(i, element); element.kind {
		case kindString, kindBytes:
			buffer = appendString(buffer, getBytes(address))
		case kindStruct, kindPointer:
			buffer, _ = appendStructV2(buffer, element.target, element.getStruct(address))
		default:
			buffer = appendScalarV2(buffer, element, element.loadScalar(address))
		}
	}
	return buffer
}

func (d *decoder) readStructV2(plan *structPlan, base unsafe.Pointer) {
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
			d.readValueV2(field, address)
		}
	}
	d.depth--
}

func (d *decoder) readValueV2(plan *valuePlan, address unsafe.Pointer) {
	switch plan.kind {
	case kindString, kindBytes:
		d.readString(plan, address)
	case kindStruct, kindPointer:
		if target := d.allocateStruct(plan, address); target != nil {
			d.readStructV2(plan.target, target)
		}
	case kindSlice:
		d.readSliceV2(plan, (*sliceHeader)(address))
	case kindSigned:
		d.storeScalar(plan, address, uint64(protowire.DecodeZigZag(d.readVarint())))
	case kindFloat:
		d.storeScalar(plan, address, d.readFixed64())
	case kindUnknown:
		d.failf("an unknown field is present")
	default:
		d.storeScalar(plan, address, d.readVarint())
	}
}

func (d *decoder) readSliceV2(field *valuePlan, slice *sliceHeader) {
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
		d.readValueV2(field.element, slice.getElement(i, field.element))
	}
}
