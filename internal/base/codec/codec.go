// Package codec encodes Go structs in the byte format of each version.
//
// A field is identified by the number in its tag, as in `field:"3"`. Every exported field
// needs one, and a number is never changed or reused. Supported field types are
// bool, integers, float64, string, []byte, structs, pointers to structs, and slices
// of any of those. Any other type is a programming error and causes a panic.
//
// An empty slice decodes as nil, and a nil slice element as a pointer to a zero struct.
// A pointer field keeps the difference between nil and a zero struct.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// Format selects the byte format of one version.
type Format uint8

// The formats.
const (
	// V1 is the protobuf wire format.
	V1 Format = 1
	// V2 has one-byte tags, zigzag integers and terminated structs.
	V2 Format = 2
	// Etcd is the version of an unmodified etcd cluster in a plan. It encodes nothing, and ParseFormat refuses it.
	Etcd Format = 255
)

// ErrMalformed is in the chain of every error that Unmarshal returns.
var ErrMalformed = errors.New("malformed message")

// ErrNoRoom is the error of UnmarshalWithin after a refused allocation.
var ErrNoRoom = errors.New("the decoded message exceeds its memory budget")

// ParseFormat returns the format named "v1" or "v2".
func ParseFormat(name string) (Format, error) {
	for _, format := range []Format{V1, V2} {
		if name == format.String() {
			return format, nil
		}
	}
	return 0, fmt.Errorf("unknown version %q: expected v1 or v2", name)
}

// String returns "v1", "v2" or "etcd", or "" for the zero Format.
func (f Format) String() string {
	switch f {
	case 0:
		return ""
	case Etcd:
		return "etcd"
	}
	return fmt.Sprintf("v%d", uint8(f))
}

// MarshalText implements encoding.TextMarshaler.
func (f Format) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text is the zero Format.
func (f *Format) UnmarshalText(text []byte) error {
	for _, format := range []Format{0, V1, V2, Etcd} {
		if string(text) == format.String() {
			*f = format
			return nil
		}
	}
	return fmt.Errorf("unknown version %q: expected v1, v2 or etcd", text)
}

// Set implements pflag.Value.
func (f *Format) Set(name string) (err error) {
	*f, err = ParseFormat(name)
	return err
}

// Type implements pflag.Value.
func (*Format) Type() string { return "v1|v2" }

// Append appends the encoding of *pointerToStruct to buffer. The encoding is
// deterministic, and is not self-delimiting: the caller frames it. Any spare capacity of buffer may be overwritten.
func (f Format) Append(buffer []byte, pointerToStruct any) []byte {
	plan, value := inspectMessage(pointerToStruct)
	switch f {
	case V1:
		return appendStructV1(buffer, plan, value.UnsafePointer())
	case V2:
		return appendStructV2(append(buffer, v2Marker), plan, value.UnsafePointer())
	}
	panic(fmt.Sprintf("codec: invalid format %d", uint8(f)))
}

// maxScratchBytes is the largest buffer that Marshal reuses.
const maxScratchBytes = 8 << 20

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// Marshal returns the encoding of *pointerToStruct in one allocation. Appending to nil would allocate several times its
// size.
func (f Format) Marshal(pointerToStruct any) []byte {
	scratch := scratchPool.Get().(*[]byte)
	*scratch = f.Append((*scratch)[:0], pointerToStruct)
	if cap(*scratch) > maxScratchBytes {
		return *scratch
	}
	defer scratchPool.Put(scratch)
	return bytes.Clone(*scratch)
}

// Unmarshal overwrites *pointerToStruct with the message in data, and skips unknown fields.
// Decoded []byte fields alias data; appending to one does not modify data.
func (f Format) Unmarshal(data []byte, pointerToStruct any) error {
	return f.UnmarshalWithin(data, pointerToStruct, nil)
}

// Reserver provides the memory for the slices and structs of a decoded message, beyond the first UnreservedBytes.
type Reserver interface {
	// TryReserve reports whether size more bytes may be allocated.
	TryReserve(size int64) bool
}

// UnmarshalWithin is Unmarshal, but returns ErrNoRoom once reserver, which may be nil, refuses an allocation.
func (f Format) UnmarshalWithin(data []byte, pointerToStruct any, reserver Reserver) error {
	state := newDecoder(len(data), reserver)
	return state.readMessage(f, data, pointerToStruct)
}

func (d *decoder) readMessage(f Format, data []byte, pointerToStruct any) error {
	plan, value := inspectMessage(pointerToStruct)
	value.Elem().SetZero()
	switch f {
	case V1:
		d.readStructV1(slices.Clip(data), plan, value.UnsafePointer())
	case V2:
		d.readMessageV2(slices.Clip(data), plan, value.UnsafePointer())
	default:
		panic(fmt.Sprintf("codec: invalid format %d", uint8(f)))
	}
	if d.err == nil {
		return nil
	}
	if errors.Is(d.err, ErrNoRoom) {
		return ErrNoRoom
	}
	return fmt.Errorf("decode %s as %s: %w: %w", plan.structType, f, ErrMalformed, d.err)
}

func inspectMessage(pointerToStruct any) (*structPlan, reflect.Value) {
	value := reflect.ValueOf(pointerToStruct)
	if value.Kind() != reflect.Pointer || value.IsNil() {
		panic(fmt.Sprintf("codec: expected a non-nil pointer to a struct, got %s", reflect.TypeOf(pointerToStruct)))
	}
	return getPlan(value.Type().Elem()), value
}
