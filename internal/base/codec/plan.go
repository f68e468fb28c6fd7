package codec

import (
	"fmt"
	"reflect"
	"strconv"
	"sync"
	"unsafe"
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

// valuePlan describes a struct field or a slice element.
type valuePlan struct {
	kind      kind
	typeV2    typeV2
	offset    uintptr
	size      uintptr
	target    *structPlan // for kindStruct and kindPointer
	element   *valuePlan  // for kindSlice
	valueType reflect.Type
	name      string
}

// structPlan lists the exported fields of a struct. It is immutable once published.
type structPlan struct {
	structType reflect.Type
	size       uintptr
	fields     []valuePlan // indexed by field number minus 1
	// probes has an element for each declared field, in order. An encoder reads the plans of only the nonzero ones.
	probes []fieldProbe
}

// fieldProbe locates the bytes that are zero if a field is omitted: a scalar, a pointer or a length.
type fieldProbe struct {
	offset uint32
	// size is 0 for a struct, which has no such bytes.
	size       uint8
	fieldIndex uint8
}

func newProbe(fieldIndex int, field *valuePlan) fieldProbe {
	offset, size := field.offset, field.size
	switch field.kind {
	case kindString, kindBytes, kindSlice:
		offset, size = offset+unsafe.Offsetof(sliceHeader{}.length), unsafe.Sizeof(sliceHeader{}.length)
	case kindStruct:
		size = 0
	}
	return fieldProbe{uint32(offset), uint8(size), uint8(fieldIndex)}
}

// isZero may return false for a zero field.
func (p fieldProbe) isZero(base unsafe.Pointer) bool {
	if p.size == 8 {
		return *(*uint64)(unsafe.Add(base, p.offset)) == 0
	}
	return p.size == 1 && *(*uint8)(unsafe.Add(base, p.offset)) == 0
}

// sliceHeader has the memory layout of every slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

var planCache sync.Map // reflect.Type to *structPlan

func getPlan(structType reflect.Type) *structPlan {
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
	plan := &structPlan{structType: structType, size: structType.Size()}
	compiled[structType] = plan
	for field := range structType.Fields() {
		if field.IsExported() {
			value := compileValue(field.Type, structType.String()+"."+field.Name, compiled)
			value.offset = field.Offset
			plan.addField(field.Tag, value)
		}
	}
	if len(plan.fields) == 0 && structType.NumField() > 0 {
		panic(fmt.Sprintf("codec: %s has only unexported fields, so its value would be lost", structType))
	}
	for index := range plan.fields {
		if field := &plan.fields[index]; field.kind != kindUnknown {
			plan.probes = append(plan.probes, newProbe(index, field))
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
	return number-1 < uint64(len(p.fields)) && p.fields[number-1].kind != kindUnknown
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
	plan.typeV2 = getTypeV2(plan.kind)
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
