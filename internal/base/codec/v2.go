package codec

import (
	"encoding/binary"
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
		field := &plan.fields[probe.fieldIndex]
		address, tag := unsafe.Add(base, field.offset), (probe.fieldIndex+1)<<typeBits|byte(field.typeV2)
		switch field.kind {
		case kindString, kindBytes:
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
		return binary.AppendVarint(buffer, int64(bits))
	}
	return binary.AppendUvarint(buffer, bits)
}

func appendSliceV2(buffer []byte, element *valuePlan, slice *sliceHeader) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(slice.length)<<typeBits|uint64(element.typeV2))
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

// readMessageV2 consumes all of d.data.
func (d *decoder) readMessageV2(plan *structPlan, base unsafe.Pointer) {
	if isBitmapMessage(d.data) {
		d.readBitmapStruct(plan, base)
	} else if marker := d.readByte(); marker == v2Marker {
		d.readStructV2(plan, base)
	} else {
		d.failf("the message starts with %#x, expected %#x", marker, v2Marker)
	}
	if len(d.data) > 0 {
		d.failf("%d bytes follow the message", len(d.data))
	}
}

// readByte returns endOfStruct after a failure.
func (d *decoder) readByte() byte {
	if len(d.data) == 0 {
		d.failf("the message is truncated")
		return endOfStruct
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

func (d *decoder) readStructV2(plan *structPlan, base unsafe.Pointer) {
	if !d.enterStruct() {
		return
	}
	var previous uint64
	for tag := d.readByte(); tag != endOfStruct; tag = d.readByte() {
		number, valueType := uint64(tag>>typeBits), typeV2(tag&typeMask)
		if number <= previous {
			d.failf("field number %d follows %d", number, previous)
		} else if !plan.hasField(number) {
			d.skipValueV2(valueType)
		} else if field := &plan.fields[number-1]; d.checkTypeV2(field, valueType) {
			d.readValueV2(field, unsafe.Add(base, field.offset))
		}
		previous = number
	}
	d.depth--
}

func (d *decoder) checkTypeV2(plan *valuePlan, actual typeV2) bool {
	if actual != plan.typeV2 {
		d.failf("field %s has wire type %d, expected %d", plan.name, actual, plan.typeV2)
	}
	return actual == plan.typeV2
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
	default:
		d.storeScalar(plan, address, d.readVarint())
	}
}

// readListHeader returns a count of 0 after a failure.
func (d *decoder) readListHeader() (count int, elementType typeV2) {
	header := d.readVarint()
	switch elementType = typeV2(header & typeMask); {
	case header>>typeBits > uint64(len(d.data)): // Every element takes at least one byte.
		d.failf("a list has %d elements in %d remaining bytes", header>>typeBits, len(d.data))
	case elementType == typeList:
		d.failf("a list holds lists")
	default:
		count = int(header >> typeBits)
	}
	return count, elementType
}

func (d *decoder) readSliceV2(field *valuePlan, slice *sliceHeader) {
	count, elementType := d.readListHeader()
	if !d.checkTypeV2(field.element, elementType) || !d.growSlice(field, slice, count) {
		return
	}
	slice.length = count
	for i := 0; i < count && d.err == nil; i++ {
		d.readValueV2(field.element, slice.getElement(i, field.element))
	}
}

// emptyPlan makes readStructV2 skip every field.
var emptyPlan structPlan

func (d *decoder) skipValueV2(valueType typeV2) {
	switch valueType {
	case typeVarint:
		d.readVarint()
	case typeBytes:
		d.readBytes(d.readVarint())
	case typeStruct:
		d.readStructV2(&emptyPlan, nil)
	case typeList:
		for count, elementType := d.readListHeader(); count > 0 && d.err == nil; count-- {
			d.skipValueV2(elementType)
		}
	}
}
