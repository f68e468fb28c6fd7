package codec

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A V2 message is v2Marker and a struct. A struct is its nonzero fields in ascending order, each a
// tag and a value, and then endOfStruct. A tag is one byte: the field number and, in two bits, its typeV2.

const (
	// v2Marker names the encoding. Its low bits are an invalid protobuf wire type, so V1 refuses every V2 message.
	v2Marker    = 0xf7
	endOfStruct = 0
	typeBits    = 2
	typeMask    = 1<<typeBits - 1
)

// typeV2 is what a decoder needs to skip a value.
type typeV2 uint8

const (
	// typeVarint holds any scalar: a signed one in zigzag form, a float as its bits.
	typeVarint typeV2 = iota
	// typeBytes is a length and that many bytes.
	typeBytes
	typeStruct
	// typeList is a varint of the count and, in two bits, the elements' type, and then the elements.
	typeList
)

func getTypeV2(valueKind kind) typeV2 {
	switch valueKind {
	case kindString, kindBytes:
		return typeBytes
	case kindStruct, kindPointer:
		return typeStruct
	case kindSlice:
		return typeList
	}
	return typeVarint
}

func appendStructV2(buffer []byte, plan *structPlan, base unsafe.Pointer) []byte {
	for _, probe := range plan.probes {
		if probe.isZero(base) {
			continue
		}
		tag := (probe.fieldIndex + 1) << typeBits
		switch probe.shape {
		case shapeUnsigned64:
			buffer = appendVarint(append(buffer, tag|byte(typeVarint)), probe.loadBits(base))
			continue
		case shapeSigned64:
			buffer = appendVarint(append(buffer, tag|byte(typeVarint)),
				protowire.EncodeZigZag(int64(probe.loadBits(base))))
			continue
		case shapeBytes:
			if value := probe.loadBytes(base); value != "" {
				buffer = appendString(append(buffer, tag|byte(typeBytes)), value)
			}
			continue
		}
		field := &plan.fields[probe.fieldIndex]
		address := unsafe.Add(base, field.offset)
		tag |= byte(field.typeV2)
		switch field.kind {
		case kindString:
			if value := getBytes(address); value != "" {
				buffer = appendString(append(buffer, tag), value)
			}
		case kindStruct:
			start := len(buffer)
			buffer = appendStructV2(append(buffer, tag), field.target, address)
			if buffer[start+1] == endOfStruct {
				buffer = buffer[:start]
			}
		case kindPointer:
			if target := *(*unsafe.Pointer)(address); target != nil {
				buffer = appendStructV2(append(buffer, tag), field.target, target)
			}
		case kindSlice:
			if slice := (*sliceHeader)(address); slice.length > 0 {
				buffer = appendSliceV2(append(buffer, tag), field.element, slice)
			}
		default:
			if bits := field.loadScalar(address); bits != 0 {
				buffer = appendScalarV2(append(buffer, tag), field, bits)
			}
		}
	}
	return append(buffer, endOfStruct)
}

func appendScalarV2(buffer []byte, plan *valuePlan, bits uint64) []byte {
	if plan.kind == kindSigned {
		bits = protowire.EncodeZigZag(int64(bits))
	}
	return appendVarint(buffer, bits)
}

func appendSliceV2(buffer []byte, element *valuePlan, slice *sliceHeader) []byte {
	buffer = appendVarint(buffer, uint64(slice.length)<<typeBits|uint64(element.typeV2))
	for i := range slice.length {
		switch address := slice.getElement(i, element); element.typeV2 {
		case typeBytes:
			buffer = appendString(buffer, getBytes(address))
		case typeStruct:
			buffer = appendStructV2(buffer, element.target, element.getStruct(address))
		default:
			buffer = appendScalarV2(buffer, element, element.loadScalar(address))
		}
	}
	return buffer
}

// readMessageV2 consumes all of data.
func (d *decoder) readMessageV2(data []byte, plan *structPlan, base unsafe.Pointer) {
	switch {
	case len(data) == 0:
		d.failf("the message is truncated")
	case isBitmapMessage(data):
		data = d.readBitmapStruct(data, plan, base)
	case data[0] == v2Marker:
		data = d.readStructV2(data[1:], plan, base)
	default:
		d.failf("the message starts with %#x, expected %#x", data[0], v2Marker)
	}
	if len(data) > 0 {
		d.failf("%d bytes follow the message", len(data))
	}
}

func (d *decoder) readStructV2(data []byte, plan *structPlan, base unsafe.Pointer) []byte {
	if !d.enterStruct() {
		return nil
	}
	for previous := uint64(0); len(data) > 0; {
		tag := data[0]
		data = data[1:]
		if tag == endOfStruct {
			d.depth--
			return data
		}
		number, valueType := uint64(tag>>typeBits), typeV2(tag&typeMask)
		if number <= previous {
			return d.failf("field number %d follows %d", number, previous)
		}
		previous = number
		if !plan.hasField(number) {
			data = d.skipValueV2(data, valueType)
			continue
		}
		summary := &plan.summaries[number-1]
		switch address := unsafe.Add(base, summary.offset); {
		case valueType != summary.typeV2:
			return d.failTypeV2(&plan.fields[number-1], valueType)
		case summary.shape == shapeUnsigned64:
			*(*uint64)(address), data = d.readVarint(data)
		case summary.shape == shapeSigned64:
			var bits uint64
			bits, data = d.readVarint(data)
			*(*int64)(address) = protowire.DecodeZigZag(bits)
		case summary.shape == shapeBytes:
			data = d.readString(data, kindBytes, address)
		default:
			data = d.readValueV2(data, &plan.fields[number-1], address)
		}
	}
	return d.failf("the message is truncated")
}

func (d *decoder) failTypeV2(plan *valuePlan, actual typeV2) []byte {
	return d.failf("field %s has wire type %d, expected %d", plan.name, actual, plan.typeV2)
}

func (d *decoder) readValueV2(data []byte, plan *valuePlan, address unsafe.Pointer) []byte {
	switch plan.kind {
	case kindString, kindBytes:
		return d.readString(data, plan.kind, address)
	case kindStruct, kindPointer:
		if target := d.allocateStruct(plan, address); target != nil {
			return d.readStructV2(data, plan.target, target)
		}
		return nil
	case kindSlice:
		return d.readSliceV2(data, plan, (*sliceHeader)(address))
	}
	bits, data := d.readVarint(data)
	if plan.kind == kindSigned {
		bits = uint64(protowire.DecodeZigZag(bits))
	}
	return d.storeScalar(data, plan, address, bits)
}

// readListHeader returns a count of 0 after a failure.
func (d *decoder) readListHeader(data []byte) (count int, elementType typeV2, remaining []byte) {
	header, data := d.readVarint(data)
	switch elementType = typeV2(header & typeMask); {
	case header>>typeBits > uint64(len(data)): // Every element takes at least one byte.
		data = d.failf("a list has %d elements in %d remaining bytes", header>>typeBits, len(data))
	case elementType == typeList:
		data = d.failf("a list holds lists")
	default:
		count = int(header >> typeBits)
	}
	return count, elementType, data
}

func (d *decoder) readSliceV2(data []byte, field *valuePlan, slice *sliceHeader) []byte {
	count, elementType, data := d.readListHeader(data)
	if elementType != field.element.typeV2 {
		return d.failTypeV2(field.element, elementType)
	}
	if !d.growSlice(field, slice, count) {
		return nil
	}
	slice.length = count
	for i := 0; i < count && d.err == nil; i++ {
		data = d.readValueV2(data, field.element, slice.getElement(i, field.element))
	}
	return data
}

// emptyPlan makes readStructV2 skip every field.
var emptyPlan structPlan

func (d *decoder) skipValueV2(data []byte, valueType typeV2) []byte {
	switch valueType {
	case typeVarint:
		_, data = d.readVarint(data)
	case typeBytes:
		_, data = d.readPrefixedBytes(data)
	case typeStruct:
		data = d.readStructV2(data, &emptyPlan, nil)
	case typeList:
		count, elementType, elements := d.readListHeader(data)
		for data = elements; count > 0 && d.err == nil; count-- {
			data = d.skipValueV2(data, elementType)
		}
	}
	return data
}
