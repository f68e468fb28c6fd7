package grpcserver

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// base64ChunkBytes is a multiple of 3, so that only the last chunk of a value is padded.
const base64ChunkBytes = 3 << 8

// writeJSON writes the protobuf message in data as protojson does with UseProtoNames, but holds neither the decoded
// message nor its JSON in memory. It knows the kinds of field that etcd's replies have. As every encoder ensures, the
// elements of a list must be adjacent, and no other field may occur twice.
func writeJSON(output *bufio.Writer, data []byte, message protoreflect.MessageDescriptor) error {
	// output keeps its first error, which the last write returns.
	_ = output.WriteByte('{')
	var previous protoreflect.FieldDescriptor
	for fields := message.Fields(); len(data) > 0; {
		number, wireType, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return protowire.ParseError(tagBytes)
		}
		valueBytes := protowire.ConsumeFieldValue(number, wireType, data[tagBytes:])
		if valueBytes < 0 {
			return protowire.ParseError(valueBytes)
		}
		if field := fields.ByNumber(number); field != nil {
			writeSeparator(output, previous, field)
			if err := writeValue(output, data[tagBytes:tagBytes+valueBytes], wireType, field); err != nil {
				return err
			}
			previous = field
		}
		data = data[tagBytes+valueBytes:]
	}
	writeSeparator(output, previous, nil)
	return output.WriteByte('}')
}

// writeSeparator writes what stands between the values of two fields, of which either may be nil.
func writeSeparator(output *bufio.Writer, previous, next protoreflect.FieldDescriptor) {
	text := output.AvailableBuffer()
	if previous != nil && previous != next && previous.IsList() {
		text = append(text, ']')
	}
	if previous != nil && next != nil {
		text = append(text, ',')
	}
	if next != nil && previous != next {
		text = append(append(append(text, '"'), next.Name()...), `":`...)
		if next.IsList() {
			text = append(text, '[')
		}
	}
	_, _ = output.Write(text)
}

func writeValue(output *bufio.Writer, data []byte, wireType protowire.Type, field protoreflect.FieldDescriptor) error {
	if wireType == protowire.VarintType {
		number, _ := protowire.ConsumeVarint(data)
		return writeNumber(output, number, field)
	}
	content, _ := protowire.ConsumeBytes(data)
	switch kind := field.Kind(); {
	case wireType != protowire.BytesType:
	case kind == protoreflect.MessageKind:
		return writeJSON(output, content, field.Message())
	case kind == protoreflect.BytesKind:
		_ = output.WriteByte('"')
		for chunk := range slices.Chunk(content, base64ChunkBytes) {
			_, _ = output.Write(base64.StdEncoding.AppendEncode(output.AvailableBuffer(), chunk))
		}
		return output.WriteByte('"')
	case kind == protoreflect.StringKind:
		quoted, _ := json.Marshal(string(content)) // It accepts every string.
		_, err := output.Write(quoted)
		return err
	}
	return newFieldError(field)
}

func writeNumber(output *bufio.Writer, number uint64, field protoreflect.FieldDescriptor) error {
	text := output.AvailableBuffer()
	switch field.Kind() {
	case protoreflect.BoolKind:
		text = strconv.AppendBool(text, number != 0)
	case protoreflect.Int64Kind:
		text = append(strconv.AppendInt(append(text, '"'), int64(number), 10), '"')
	case protoreflect.Uint64Kind:
		text = append(strconv.AppendUint(append(text, '"'), number, 10), '"')
	case protoreflect.Uint32Kind:
		text = strconv.AppendUint(text, uint64(uint32(number)), 10)
	case protoreflect.EnumKind:
		if value := field.Enum().Values().ByNumber(protoreflect.EnumNumber(number)); value != nil {
			text = strconv.AppendQuote(text, string(value.Name()))
		} else {
			text = strconv.AppendInt(text, int64(int32(number)), 10)
		}
	default:
		return newFieldError(field)
	}
	_, err := output.Write(text)
	return err
}

func newFieldError(field protoreflect.FieldDescriptor) error {
	return fmt.Errorf("cannot convert field %s of kind %v to JSON", field.FullName(), field.Kind())
}

// jsonScanner measures the structure of a JSON text that arrives in parts. The zero value is at its start.
type jsonScanner struct {
	isInString, isEscaped bool
	depth, maxDepth       int
}

// measurePart returns what decoding part can take beyond the copies of its bytes.
func (s *jsonScanner) measurePart(part []byte) (size int) {
	const stringHeaderBytes = 16
	size = -getStackBytes(s.maxDepth)
	for _, character := range part {
		switch {
		case s.isEscaped:
			s.isEscaped = false
		case s.isInString:
			s.isInString, s.isEscaped = character != '"', character == '\\'
		case character == '"':
			s.isInString = true
			size += stringHeaderBytes
		case character == '{', character == '[':
			if character == '{' {
				size += nestedMessageBytes
			}
			s.depth++
			s.maxDepth = max(s.maxDepth, s.depth)
		case character == '}', character == ']':
			s.depth = max(0, s.depth-1)
		}
	}
	return size + getStackBytes(s.maxDepth)
}
