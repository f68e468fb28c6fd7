package codec

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxFieldNumber is the highest number that fits a V2 tag.
const maxFieldNumber = 63

type kind uint8

// The kinds up to kindFloat are scalars.
const (
	kindBool kind = iota
	kindUnsigned
	kindSigned
	kindFloat
	kindString
	kindBytes
	kindStruct
	kindPointer
	kindSlice
	// kindUnknown fills the entry of a field number that the struct does not declare.
	kindUnknown
)

// valuePlan describes a struct field or a slice element. It fills one cache line.
type valuePlan struct {
	kind      kind
	typeV2    typeV2
	wireType  protowire.Type
	offset    uint32
	size      uintptr
	target    *structPlan // for kindStruct and kindPointer
	element   *valuePlan  // for kindSlice
	valueType reflect.Type
	name      string
}

// structPlan lists the exported fields of a struct. It is immutable once published.
type structPlan struct {
	// probes has an element for each declared field, in order. An encoder reads the plans of only a few of them.
	probes []fieldProbe
	// summaries and fields are indexed by field number minus 1.
	summaries []fieldSummary
	fields    []valuePlan
	// hasVariableSize is false if the struct holds only scalars, directly or in struct fields.
	hasVariableSize bool
	size            uintptr
	typeAddress     uintptr
	structType      reflect.Type
}

// shape names the fields that are encoded and decoded without their valuePlan, which is rarely in the cache.
type shape uint8

const (
	shapeOther shape = iota
	shapeUnsigned64
	shapeSigned64
	shapeBytes
)

func (p *valuePlan) getShape() shape {
	switch {
	case p.kind == kindUnsigned && p.size == 8:
		return shapeUnsigned64
	case p.kind == kindSigned && p.size == 8:
		return shapeSigned64
	case p.kind == kindBytes:
		return shapeBytes
	}
	return shapeOther
}

// fieldSummary is the part of a valuePlan that a decoder needs for every field.
type fieldSummary struct {
	offset   uint32
	kind     kind
	shape    shape
	typeV2   typeV2
	wireType protowire.Type
}

// fieldProbe locates the bytes that are zero if a field is omitted: a scalar, a pointer or a length.
type fieldProbe struct {
	offset uint32
	// size is 0 for a struct, which has no such bytes.
	size       uint8
	fieldIndex uint8
	shape      shape
}

const lengthOffset = unsafe.Offsetof(sliceHeader{}.length)

func newProbe(fieldIndex int, field *valuePlan) fieldProbe {
	offset, size := field.offset, field.size
	switch field.kind {
	case kindString, kindBytes, kindSlice:
		offset, size = offset+uint32(lengthOffset), unsafe.Sizeof(sliceHeader{}.length)
	case kindStruct:
		size = 0
	}
	return fieldProbe{offset, uint8(size), uint8(fieldIndex), field.getShape()}
}

// isZero may return false for a zero field.
func (p fieldProbe) isZero(base unsafe.Pointer) bool {
	if p.size == 8 {
		return *(*uint64)(unsafe.Add(base, p.offset)) == 0
	}
	return p.size == 1 && *(*uint8)(unsafe.Add(base, p.offset)) == 0
}

// loadBits returns the field of shapeUnsigned64 or shapeSigned64, and loadBytes that of shapeBytes.
func (p fieldProbe) loadBits(base unsafe.Pointer) uint64 {
	return *(*uint64)(unsafe.Add(base, p.offset))
}

func (p fieldProbe) loadBytes(base unsafe.Pointer) string {
	return getBytes(unsafe.Add(base, uintptr(p.offset)-lengthOffset))
}

// sliceHeader has the memory layout of every slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

const planSlotBits = 12

var (
	planCache sync.Map // reflect.Type to *structPlan
	// planSlots precedes planCache, whose search misses the cache several times. The first type keeps a slot.
	planSlots [1 << planSlotBits]atomic.Pointer[structPlan]
)

// getTypeAddress identifies a type, which is never moved or freed.
func getTypeAddress(valueType reflect.Type) uintptr { return reflect.ValueOf(valueType).Pointer() }

func getPlan(structType reflect.Type) *structPlan {
	const hashMultiplier = 0x9e3779b97f4a7c15
	typeAddress := getTypeAddress(structType)
	slot := &planSlots[uint64(typeAddress)*hashMultiplier>>(64-planSlotBits)]
	first := slot.Load()
	if first != nil && first.typeAddress == typeAddress {
		return first
	}
	plan := findOrCompilePlan(structType)
	if first == nil {
		slot.Store(plan)
	}
	return plan
}

func findOrCompilePlan(structType reflect.Type) *structPlan {
	if plan, found := planCache.Load(structType); found {
		return plan.(*structPlan)
	}
	compiled := map[reflect.Type]*structPlan{}
	plan := compileStruct(structType, compiled)
	for key, value := range compiled {
		planCache.Store(key, value)
	}
	return plan
}

// compileStruct records its result in compiled before it descends, which ends the recursion of recursive types.
func compileStruct(structType reflect.Type, compiled map[reflect.Type]*structPlan) *structPlan {
	if plan, found := compiled[structType]; found {
		return plan
	}
	if structType.Kind() != reflect.Struct {
		panic(fmt.Sprintf("codec: %s is not a struct", structType))
	}
	plan := &structPlan{structType: structType, typeAddress: getTypeAddress(structType), size: structType.Size()}
	compiled[structType] = plan
	for field := range structType.Fields() {
		if field.IsExported() {
			value := compileValue(field.Type, structType.String()+"."+field.Name, compiled)
			value.offset = uint32(field.Offset)
			plan.addField(field.Tag, value)
		}
	}
	if len(plan.fields) == 0 && structType.NumField() > 0 {
		panic(fmt.Sprintf("codec: %s has only unexported fields, so its value would be lost", structType))
	}
	for index := range plan.fields {
		field := &plan.fields[index]
		plan.summaries = append(plan.summaries,
			fieldSummary{field.offset, field.kind, field.getShape(), field.typeV2, field.wireType})
		if field.kind != kindUnknown {
			plan.probes = append(plan.probes, newProbe(index, field))
			plan.hasVariableSize = plan.hasVariableSize ||
				!field.isScalar() && (field.kind != kindStruct || field.target.hasVariableSize)
		}
	}
	return plan
}

func (p *structPlan) addField(tag reflect.StructTag, field valuePlan) {
	number, err := strconv.Atoi(tag.Get("field"))
	if err != nil || number < 1 || number > maxFieldNumber {
		panic(fmt.Sprintf("codec: field %s needs a tag `field:\"N\"` with N from 1 to %d", field.name, maxFieldNumber))
	}
	for len(p.fields) < number {
		p.fields = append(p.fields, valuePlan{kind: kindUnknown})
	}
	if other := &p.fields[number-1]; other.kind != kindUnknown {
		panic(fmt.Sprintf("codec: fields %s and %s both have number %d", other.name, field.name, number))
	}
	p.fields[number-1] = field
}

func (p *structPlan) hasField(number uint64) bool {
	return number-1 < uint64(len(p.summaries)) && p.summaries[number-1].kind != kindUnknown
}

func compileValue(valueType reflect.Type, name string, compiled map[reflect.Type]*structPlan) valuePlan {
	plan := valuePlan{size: valueType.Size(), valueType: valueType, name: name}
	switch valueType.Kind() {
	case reflect.Bool:
		plan.kind = kindBool
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		plan.kind = kindUnsigned
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		plan.kind = kindSigned
	case reflect.Float64:
		plan.kind = kindFloat
	case reflect.String:
		plan.kind = kindString
	case reflect.Struct:
		plan.kind, plan.target = kindStruct, compileStruct(valueType, compiled)
	case reflect.Pointer:
		plan.kind, plan.target = kindPointer, compileStruct(valueType.Elem(), compiled)
	case reflect.Slice:
		if valueType.Elem().Kind() == reflect.Uint8 {
			plan.kind = kindBytes
			break
		}
		element := compileValue(valueType.Elem(), name, compiled)
		if element.kind == kindSlice {
			panic(fmt.Sprintf("codec: field %s is a slice of slices; wrap the inner slice in a struct", name))
		}
		plan.kind, plan.element = kindSlice, &element
	default:
		panic(fmt.Sprintf("codec: field %s has unsupported type %s", name, valueType))
	}
	plan.typeV2, plan.wireType = getTypeV2(plan.kind), getWireType(plan.kind)
	return plan
}

func (p *valuePlan) isScalar() bool { return p.kind <= kindFloat }

// loadScalar returns the bits of a scalar, sign-extended if it is signed.
func (p *valuePlan) loadScalar(address unsafe.Pointer) uint64 {
	switch p.size {
	case 8:
		return *(*uint64)(address)
	case 4:
		return p.extendScalar(uint64(*(*uint32)(address)))
	case 2:
		return p.extendScalar(uint64(*(*uint16)(address)))
	}
	return p.extendScalar(uint64(*(*uint8)(address)))
}

// extendScalar truncates bits to the size of the scalar and extends it to 64 bits again.
func (p *valuePlan) extendScalar(bits uint64) uint64 {
	shift := (64 - 8*p.size) & 63
	if p.kind == kindSigned {
		return uint64(int64(bits<<shift) >> shift)
	}
	return bits << shift >> shift
}

// getBytes returns the contents of a string or []byte; both begin with a pointer and a length.
func getBytes(address unsafe.Pointer) string { return *(*string)(address) }

// getStruct returns the address of the struct that a slice element holds or points to.
func (p *valuePlan) getStruct(address unsafe.Pointer) unsafe.Pointer {
	if p.kind == kindStruct {
		return address
	}
	if target := *(*unsafe.Pointer)(address); target != nil {
		return target
	}
	return reflect.New(p.target.structType).UnsafePointer()
}

func (s *sliceHeader) getElement(index int, element *valuePlan) unsafe.Pointer {
	return unsafe.Add(s.data, uintptr(index)*element.size)
}
