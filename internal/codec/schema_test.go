package codec_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

var updateSchema = flag.Bool("update", false, "add new fields to testdata/schema.txt")

const schemaPath = "testdata/schema.txt"

// describeType returns the encoded form of valueType, and adds a line to lines for each field that it reaches.
func describeType(valueType reflect.Type, lines map[string]bool, visited map[reflect.Type]bool) string {
	switch valueType.Kind() {
	case reflect.Pointer:
		return "*" + describeType(valueType.Elem(), lines, visited)
	case reflect.Slice:
		return "[]" + describeType(valueType.Elem(), lines, visited)
	case reflect.Struct:
		if !visited[valueType] {
			visited[valueType] = true
			for field := range valueType.Fields() {
				if field.IsExported() {
					number, _ := strconv.Atoi(field.Tag.Get("field"))
					lines[fmt.Sprintf("%s %02d %s %s", valueType, number, field.Name, describeType(field.Type, lines, visited))] = true
				}
			}
		}
		return valueType.String()
	}
	return valueType.Kind().String()
}

func TestSchemaIsAppendOnly(t *testing.T) {
	messageTypes := []reflect.Type{reflect.TypeFor[kv.Hello](), reflect.TypeFor[kv.SessionMessage](), reflect.TypeFor[kv.Update]()}
	for method := range reflect.TypeFor[replication.Endpoint]().Methods() {
		messageTypes = append(messageTypes, method.Type.In(1), method.Type.Out(0))
	}
	lines, visited := map[string]bool{}, map[reflect.Type]bool{}
	for _, messageType := range messageTypes {
		describeType(messageType, lines, visited)
	}
	recorded, err := os.ReadFile(schemaPath)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(recorded)) {
		if line = strings.TrimSpace(line); !lines[line] {
			t.Errorf("field %q was removed, reordered, renamed or retyped; stored data would be misread", line)
		}
	}
	if *updateSchema && !t.Failed() {
		if err := os.WriteFile(schemaPath, []byte(strings.Join(slices.Sorted(maps.Keys(lines)), "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}
