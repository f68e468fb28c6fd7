package codec

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// V1 is proto3: field numbers start at 1, zero values are omitted, signed integers
// are int64, and slices of scalars are packed. Unknown fields are skipped.

func (p *valuePlan) getWireType() protowire.Type {
	switch {
	case p.kind < kindFloat:
		return protowire.VarintType
	case p.kind == kindFloat:
		return protowire.Fixed64Type
	}
	return protowire.BytesType
}

func appendTag(buffer []byte, fieldIndex int, field *valuePlan) []byte {
	return binary.AppendUvarint(buffer, uint64(fieldIndex+1)<<3|uint64(field.getWireType()))
}

func appendStructV1(buffer []byte, plan *structPlan, base unsafe.Pointer) []byte {
	for _, probe := range plan.probes {
		if probe.isZero(base) {
			continue
		}
		i := int(probe.fieldIndex)
		field := &plan.fields[i]
		address := unsafe.Add(base, field.offset)
		switch field.kind {
		case kindString, kindBytes:
			if value := getBytes(address); value != "" {
				buffer = appendString(appendTag(buffer, i, field), value)
			}
		case kindStruct:
			start := len(buffer)
			buffer = appendTag(buffer, i, field)
			lengthIndex := len(buffer)
			buffer = appendNestedV1(buffer, field.target, address)
			if buffer[lengthIndex] == 0 {
				buffer = buffer[:start]
			}
		case kindPointer:
			if target := *(*unsafe.Pointer)(address); target != nil {
				buffer = appendNestedV1(appendTag(buffer, i, field), field.target, target)
			}
		case kindSlice:
			if slice := (*sliceHeader)(address); slice.length > 0 {
				buffer = appendSliceV1(buffer, i, field, slice)
			}
		default:
			if bits := field.loadScalar(address); bits != 0 {
				buffer = appendScalarV1(appendTag(buffer, i, field), field, bits)
			}
		}
	}
	return buffer
}

func appendScalarV1(buffer []byte, plan *valuePlan, bits uint64) []byte {
	if plan.kind == kindFloat {
		return binary.LittleEndian.AppendUint64(buffer, bits)
	}
	return binary.AppendUvarint(buffer, bits)
}

func appendNestedV1(buffer []byte, plan *structPlan, base unsafe.Pointer) []byte {
	return fillLength(appendStructV1(append(buffer, 0), plan, base), len(buffer))
}

// fillLength writes the length of the bytes after lengthIndex, where one byte was
// reserved for it. It moves those bytes if the length needs more than one.
func fillLength(buffer []byte, lengthIndex int) []byte {
	length := len(buffer) - lengthIndex - 1
	if length >= 0x80 {
		size := protowire.SizeVarint(uint64(length))
		buffer = append(buffer, make([]byte, size-1)...)
		for body := buffer[lengthIndex+1:]; len(body) > size-1; {
			body = moveLastPiece(body, size-1)
		}
	}
	binary.PutUvarint(buffer[lengthIndex:], uint64(length))
	return buffer
}

// moveLastPiece overwrites the gapSize bytes at the end of body by moving up to 256 KiB
// towards the end, and returns the part of body that ends with the new gap. A copy cannot be
// preempted, so one large copy would stall the garbage collector and with it the whole process.
//
//go:noinline
func moveLastPiece(body []byte, gapSize int) []byte {
	start := max(0, len(body)-gapSize-256<<10)
	copy(body[start+gapSize:], body[start:])
	return body[:start+gapSize]
}

func appendSliceV1(buffer []byte, fieldIndex int, field *valuePlan, slice *sliceHeader) []byte {
	element := field.element
	if element.isScalar() {
		buffer = append(appendTag(buffer, fieldIndex, field), 0)
		lengthIndex := len(buffer) - 1
		for i := range slice.length {
			buffer = appendScalarV1(buffer, element, element.loadScalar(slice.getElement(i, element)))
		}
		return fillLength(buffer, lengthIndex)
	}
	for i := range slice.length {
		buffer = appendTag(buffer, fieldIndex, field)
		if address := slice.getElement(i, element); element.target == nil {
			buffer = appendString(buffer, getBytes(address))
		} else {
			buffer = appendNestedV1(buffer, element.target, element.getStruct(address))
		}
	}
	return buffer
}

// readStructV1 consumes all of d.data.
func (d *decoder) readStructV1(plan *structPlan, base unsafe.Pointer) {
	if !d.enterStruct() {
		return
	}
	for len(d.data) > 0 {
		tag := d.readVarint()
		number, wireType := tag>>3, protowire.Type(tag&7)
		if number == 0 {
			d.failf("%s has a field with number 0", plan.structType)
			break
		}
		if !plan.hasField(number) {
			d.skipValueV1(wireType)
			continue
		}
		field := &plan.fields[number-1]
		if wireType != field.getWireType() {
			d.failf("field %s has wire type %d, expected %d", field.name, wireType, field.getWireType())
			break
		}
		switch address := unsafe.Add(base, field.offset); {
		case field.kind != kindSlice:
			d.readValueV1(field, address)
		case field.element.isScalar():
			d.readPackedV1(field, (*sliceHeader)(address))
		default:
			d.readElementV1(field, (*sliceHeader)(address), tag)
		}
	}
	d.depth--
}

func (d *decoder) skipValueV1(wireType protowire.Type) {
	switch wireType {
	case protowire.VarintType:
		d.readVarint()
	case protowire.Fixed64Type:
		d.readBytes(8)
	case protowire.BytesType:
		d.readBytes(d.readVarint())
	case protowire.Fixed32Type:
		d.readBytes(4)
	default:
		d.failf("unsupported wire type %d", wireType)
	}
}

// enterValueV1 limits d.data to the next length-prefixed value and returns the input after it.
func (d *decoder) enterValueV1() (remaining []byte) {
	value := d.readBytes(d.readVarint())
	remaining, d.data = d.data, value
	return remaining
}

func (d *decoder) leaveValueV1(remaining []byte) {
	if d.err == nil {
		d.data = remaining
	}
}

func (d *decoder) readValueV1(plan *valuePlan, address unsafe.Pointer) {
	switch plan.kind {
	case kindString, kindBytes:
		d.readString(plan, address)
	case kindStruct, kindPointer:
		if target := d.allocateStruct(plan, address); target != nil {
			remaining := d.enterValueV1()
			d.readStructV1(plan.target, target)
			d.leaveValueV1(remaining)
		}
	case kindFloat:
		d.storeScalar(plan, address, d.readFixed64())
	default:
		d.storeScalar(plan, address, d.readVarint())
	}
}

func (d *decoder) readPackedV1(field *valuePlan, slice *sliceHeader) {
	remaining := d.enterValueV1()
	count := len(d.data) / 8
	if field.element.kind != kindFloat {
		count = 0
		for _, value := range d.data {
			count += int(^value >> 7) // A varint has exactly one byte without the high bit.
		}
	}
	if d.growSlice(field, slice, count) {
		for range count {
			slice.length++
			d.readValueV1(field.element, slice.getElement(slice.length-1, field.element))
		}
	}
	if len(d.data) > 0 {
		d.failf("last element of field %s is truncated", field.name)
	}
	d.leaveValueV1(remaining)
}

// readElementV1 appends one element. It sizes the slice for all consecutive elements at once.
func (d *decoder) readElementV1(field *valuePlan, slice *sliceHeader, tag uint64) {
	if slice.length == slice.capacity {
		lookahead, count := decoder{data: d.data}, 1
		for lookahead.skipValueV1(protowire.BytesType); len(lookahead.data) > 0 &&
			lookahead.readVarint() == tag; count++ {
			lookahead.skipValueV1(protowire.BytesType)
		}
		if !d.growSlice(field, slice, count) {
			return
		}
	}
	slice.length++
	d.readValueV1(field.element, slice.getElement(slice.length-1, field.element))
}
