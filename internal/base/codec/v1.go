package codec

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// V1 is proto3: field numbers start at 1, zero values are omitted, signed integers
// are int64, and slices of scalars are packed. Unknown fields are skipped.

func getWireType(valueKind kind) protowire.Type {
	switch {
	case valueKind < kindFloat:
		return protowire.VarintType
	case valueKind == kindFloat:
		return protowire.Fixed64Type
	}
	return protowire.BytesType
}

func appendTag(buffer []byte, fieldIndex int, wireType protowire.Type) []byte {
	tag := (fieldIndex+1)<<3 | int(wireType)
	if tag < 0x80 {
		return append(buffer, byte(tag))
	}
	return append(buffer, byte(tag)|0x80, byte(tag>>7))
}

func appendStructV1(buffer []byte, plan *structPlan, base unsafe.Pointer) []byte {
	for _, probe := range plan.probes {
		if probe.isZero(base) {
			continue
		}
		i := int(probe.fieldIndex)
		switch probe.shape {
		case shapeUnsigned64, shapeSigned64:
			buffer = appendVarint(appendTag(buffer, i, protowire.VarintType), probe.loadBits(base))
			continue
		case shapeBytes:
			if value := probe.loadBytes(base); value != "" {
				buffer = appendString(appendTag(buffer, i, protowire.BytesType), value)
			}
			continue
		}
		field := &plan.fields[i]
		address := unsafe.Add(base, field.offset)
		switch field.kind {
		case kindString:
			if value := getBytes(address); value != "" {
				buffer = appendString(appendTag(buffer, i, field.wireType), value)
			}
		case kindStruct:
			start := len(buffer)
			buffer = appendTag(buffer, i, field.wireType)
			lengthIndex := len(buffer)
			buffer = appendNestedV1(buffer, field.target, address)
			if buffer[lengthIndex] == 0 {
				buffer = buffer[:start]
			}
		case kindPointer:
			if target := *(*unsafe.Pointer)(address); target != nil {
				buffer = appendNestedV1(appendTag(buffer, i, field.wireType), field.target, target)
			}
		case kindSlice:
			if slice := (*sliceHeader)(address); slice.length > 0 {
				buffer = appendSliceV1(buffer, i, field, slice)
			}
		default:
			if bits := field.loadScalar(address); bits != 0 {
				buffer = appendScalarV1(appendTag(buffer, i, field.wireType), field, bits)
			}
		}
	}
	return buffer
}

func appendScalarV1(buffer []byte, plan *valuePlan, bits uint64) []byte {
	if plan.kind == kindFloat {
		return binary.LittleEndian.AppendUint64(buffer, bits)
	}
	return appendVarint(buffer, bits)
}

// appendNestedV1 reserves two bytes for the length of a struct that may hold a value. Moving a short encoding back
// costs less than moving the value once for each level of nesting.
func appendNestedV1(buffer []byte, plan *structPlan, base unsafe.Pointer) []byte {
	if plan.hasVariableSize {
		return fillLength(appendStructV1(append(buffer, 0, 0), plan, base), len(buffer), 2)
	}
	return fillLength(appendStructV1(append(buffer, 0), plan, base), len(buffer), 1)
}

// fillLength writes the length of the bytes that follow the reservedBytes at lengthIndex. It moves those bytes if the
// length has another size.
func fillLength(buffer []byte, lengthIndex, reservedBytes int) []byte {
	start := lengthIndex + reservedBytes
	length := len(buffer) - start
	switch missingBytes := protowire.SizeVarint(uint64(length)) - reservedBytes; {
	case missingBytes < 0:
		buffer = append(buffer[:start+missingBytes], buffer[start:]...)
	case missingBytes > 0:
		buffer = append(buffer, make([]byte, missingBytes)...)
		for body := buffer[start:]; len(body) > missingBytes; {
			body = moveLastPiece(body, missingBytes)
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
		buffer = append(appendTag(buffer, fieldIndex, field.wireType), 0)
		lengthIndex := len(buffer) - 1
		for i := range slice.length {
			buffer = appendScalarV1(buffer, element, element.loadScalar(slice.getElement(i, element)))
		}
		return fillLength(buffer, lengthIndex, 1)
	}
	for i := range slice.length {
		buffer = appendTag(buffer, fieldIndex, field.wireType)
		if address := slice.getElement(i, element); element.target == nil {
			buffer = appendString(buffer, getBytes(address))
		} else {
			buffer = appendNestedV1(buffer, element.target, element.getStruct(address))
		}
	}
	return buffer
}

// readStructV1 consumes all of data.
func (d *decoder) readStructV1(data []byte, plan *structPlan, base unsafe.Pointer) {
	if !d.enterStruct() {
		return
	}
	for len(data) > 0 {
		tag := uint64(data[0])
		if tag < 0x80 {
			data = data[1:]
		} else {
			tag, data = d.readVarint(data)
		}
		number, wireType := tag>>3, protowire.Type(tag&7)
		if !plan.hasField(number) {
			if number == 0 {
				d.failf("%s has a field with number 0", plan.structType)
				break
			}
			data = d.skipValueV1(data, wireType)
			continue
		}
		summary := &plan.summaries[number-1]
		switch address := unsafe.Add(base, summary.offset); {
		case wireType != summary.wireType:
			data = d.failf("field %s has wire type %d, expected %d", plan.fields[number-1].name, wireType,
				summary.wireType)
		case summary.shape == shapeBytes:
			data = d.readString(data, kindBytes, address)
		case summary.shape != shapeOther:
			*(*uint64)(address), data = d.readVarint(data)
		case summary.kind != kindSlice:
			data = d.readValueV1(data, &plan.fields[number-1], address)
		case plan.fields[number-1].element.isScalar():
			data = d.readPackedV1(data, &plan.fields[number-1], (*sliceHeader)(address))
		default:
			data = d.readElementV1(data, &plan.fields[number-1], (*sliceHeader)(address), tag)
		}
	}
	d.depth--
}

func (d *decoder) skipValueV1(data []byte, wireType protowire.Type) []byte {
	switch wireType {
	case protowire.VarintType:
		_, data = d.readVarint(data)
	case protowire.Fixed64Type:
		_, data = d.readBytes(data, 8)
	case protowire.BytesType:
		_, data = d.readPrefixedBytes(data)
	case protowire.Fixed32Type:
		_, data = d.readBytes(data, 4)
	default:
		return d.failf("unsupported wire type %d", wireType)
	}
	return data
}

// leaveValueV1 returns remaining, the input after a length-prefixed value, unless reading that value has failed.
func (d *decoder) leaveValueV1(remaining []byte) []byte {
	if d.err != nil {
		return nil
	}
	return remaining
}

func (d *decoder) readValueV1(data []byte, plan *valuePlan, address unsafe.Pointer) []byte {
	var bits uint64
	switch plan.kind {
	case kindString, kindBytes:
		return d.readString(data, plan.kind, address)
	case kindStruct, kindPointer:
		target := d.allocateStruct(plan, address)
		if target == nil {
			return nil
		}
		value, remaining := d.readPrefixedBytes(data)
		d.readStructV1(value, plan.target, target)
		return d.leaveValueV1(remaining)
	case kindFloat:
		bits, data = d.readFixed64(data)
	default:
		bits, data = d.readVarint(data)
	}
	return d.storeScalar(data, plan, address, bits)
}

func (d *decoder) readPackedV1(data []byte, field *valuePlan, slice *sliceHeader) []byte {
	packed, remaining := d.readPrefixedBytes(data)
	count := len(packed) / 8
	if field.element.kind != kindFloat {
		count = 0
		for _, value := range packed {
			count += int(^value >> 7) // A varint has exactly one byte without the high bit.
		}
	}
	if !d.growSlice(field, slice, count) {
		return nil
	}
	for range count {
		slice.length++
		packed = d.readValueV1(packed, field.element, slice.getElement(slice.length-1, field.element))
	}
	if len(packed) > 0 {
		d.failf("last element of field %s is truncated", field.name)
	}
	return d.leaveValueV1(remaining)
}

// readElementV1 appends one element. It sizes the slice for all consecutive elements at once.
func (d *decoder) readElementV1(data []byte, field *valuePlan, slice *sliceHeader, tag uint64) []byte {
	if slice.length == slice.capacity && !d.growSlice(field, slice, countElementsV1(data, tag)) {
		return nil
	}
	slice.length++
	return d.readValueV1(data, field.element, slice.getElement(slice.length-1, field.element))
}

// countElementsV1 counts the value at the start of data, and those with tag that directly follow it.
func countElementsV1(data []byte, tag uint64) (count int) {
	var lookahead decoder
	for nextTag := tag; nextTag == tag; nextTag, data = lookahead.readVarint(data) {
		count++
		if _, data = lookahead.readPrefixedBytes(data); len(data) == 0 {
			break
		}
	}
	return count
}
