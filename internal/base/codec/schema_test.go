package codec_test

import (
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

var updateSchema = flag.Bool("update", false, "add new fields and constants to testdata/schema.txt")

const (
	schemaPath = "testdata/schema.txt"
	modulePath = "github.com/zorvanne/cutover"
	// removedSuffix ends the line of a field or constant that no longer exists. Its number stays reserved.
	removedSuffix = " removed"
)

// schema holds a line "TYPE NUMBER NAME ENCODING" for each tagged field, and for each constant of an enumeration in
// one.
type schema struct{ lines []string }

func (s *schema) addPackage(checked *types.Package) {
	for _, name := range checked.Scope().Names() {
		declared, isType := checked.Scope().Lookup(name).(*types.TypeName)
		if !isType || declared.IsAlias() {
			continue
		}
		if fields, isStruct := declared.Type().Underlying().(*types.Struct); isStruct {
			for index := range fields.NumFields() {
				if number := reflect.StructTag(fields.Tag(index)).Get("field"); number != "" {
					s.addLine(declared.Type(), number, fields.Field(index).Name(),
						s.describeEncoding(fields.Field(index).Type()))
				}
			}
		} else if checked.Name() == "mux" && (name == "FrameType" || name == "Method") {
			s.addConstants(declared.Type().(*types.Named)) // They are in frame headers.
		}
	}
}

func formatType(value types.Type) string { return types.TypeString(value, (*types.Package).Name) }

func (s *schema) addLine(owner types.Type, number, name, encoding string) {
	s.lines = append(s.lines, fmt.Sprintf("%s %02s %s %s", formatType(owner), number, name, encoding))
}

func (s *schema) describeEncoding(value types.Type) string {
	switch underlying := value.Underlying().(type) {
	case *types.Pointer:
		return "*" + s.describeEncoding(underlying.Elem())
	case *types.Slice:
		return "[]" + s.describeEncoding(underlying.Elem())
	case *types.Basic:
		// An enumeration is a uint8.
		if named, isNamed := types.Unalias(value).(*types.Named); isNamed && underlying.Kind() == types.Uint8 {
			s.addConstants(named)
		}
		return types.Typ[underlying.Kind()].Name()
	}
	return formatType(value)
}

// addConstants omits the constant that counts the others, whose value changes with each addition.
func (s *schema) addConstants(enumeration *types.Named) {
	scope := enumeration.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		constant, isConstant := scope.Lookup(name).(*types.Const)
		if isConstant && constant.Type() == enumeration && !strings.EqualFold(name, enumeration.Obj().Name()+"Count") {
			s.addLine(enumeration, constant.Val().String(), name, "constant")
		}
	}
}

// loadSchema type-checks the source of each package of the module, because stored structs are often unexported.
func loadSchema(t *testing.T) []string {
	output, err := exec.Command("go", "list", "-export", "-deps", "-f",
		"{{.ImportPath}}\t{{.Export}}\t{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}", modulePath+"/cmd/cutover").Output()
	testsupport.RequireNoError(t, err)
	exportPaths, positions := map[string]string{}, token.NewFileSet()
	config := types.Config{IgnoreFuncBodies: true,
		Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) {
			return os.Open(exportPaths[path])
		})}
	var result schema
	for line := range strings.Lines(string(output)) { // Dependencies come first.
		columns := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		exportPaths[columns[0]] = columns[1]
		if !strings.HasPrefix(columns[0], modulePath) {
			continue
		}
		var files []*ast.File
		for _, name := range columns[3:] {
			file, err := parser.ParseFile(positions, filepath.Join(columns[2], name), nil, parser.SkipObjectResolution)
			testsupport.RequireNoError(t, err)
			files = append(files, file)
		}
		checked, err := config.Check(columns[0], positions, files, nil)
		testsupport.RequireNoError(t, err)
		result.addPackage(checked)
	}
	return result.lines
}

// listSchemaViolations accepts any addition to recorded that takes an unused number.
func listSchemaViolations(recorded, actual []string) (violations []string) {
	for _, line := range recorded {
		if !strings.HasSuffix(line, removedSuffix) {
			if !slices.Contains(actual, line) {
				violations = append(violations, fmt.Sprintf("%q was renumbered, retyped, renamed or removed", line))
			}
			continue
		}
		typeAndNumber := strings.Join(strings.Fields(line)[:2], " ") + " "
		if index := slices.IndexFunc(actual, func(other string) bool {
			return strings.HasPrefix(other, typeAndNumber)
		}); index >= 0 {
			violations = append(violations, fmt.Sprintf("%q reuses the number of %q", actual[index], line))
		}
	}
	return violations
}

func TestSchemaIsAppendOnly(t *testing.T) {
	data, err := os.ReadFile(schemaPath)
	testsupport.RequireNoError(t, err)
	recorded, actual := strings.Split(strings.TrimSpace(string(data)), "\n"), loadSchema(t)
	if violations := listSchemaViolations(recorded, actual); violations != nil {
		t.Fatalf("stored data and older builds would be misread:\n%s\n"+
			"After a rename, edit the line in %s. After a removal, append %q to it.",
			strings.Join(violations, "\n"), schemaPath, removedSuffix)
	}
	if *updateSchema {
		merged := slices.Compact(slices.Sorted(slices.Values(slices.Concat(recorded, actual))))
		testsupport.RequireNoError(t, os.WriteFile(schemaPath, []byte(strings.Join(merged, "\n")+"\n"), 0o644))
	}
}

func TestSchemaCheckFindsEachIncompatibleEdit(t *testing.T) {
	const source = "package sample\ntype Kind uint8\nconst (\nKindA Kind = iota\nKindB\n)\ntype ID uint64\n" +
		"type record struct {\nKind Kind `field:\"1\"`\nFrom ID `field:\"2\"`\nTo ID `field:\"3\"`\n}\n"
	describeSource := func(source string) []string {
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, "sample.go", source, 0)
		testsupport.RequireNoError(t, err)
		checked, err := new(types.Config).Check("sample", positions, []*ast.File{file}, nil)
		testsupport.RequireNoError(t, err)
		var result schema
		result.addPackage(checked)
		return result.lines
	}
	recorded := append(describeSource(source), "sample.record 04 Old bool"+removedSuffix)
	for name, test := range map[string]struct {
		oldAndNew     []string
		expectedCount int
	}{
		"added field":       {[]string{"}", "New bool `field:\"5\"`\n}"}, 0},
		"added constant":    {[]string{"KindB", "KindB\nKindC"}, 0},
		"renumbered field":  {[]string{`"3"`, `"5"`}, 1},
		"swapped fields":    {[]string{`"2"`, `"3"`, `"3"`, `"2"`}, 2},
		"retyped fields":    {[]string{"ID uint64", "ID int64"}, 2},
		"replaced field":    {[]string{"To ID", "Other ID"}, 1},
		"reused number":     {[]string{"}", "New bool `field:\"4\"`\n}"}, 1},
		"inserted constant": {[]string{"KindB", "KindC\nKindB"}, 1},
	} {
		if violations := listSchemaViolations(recorded,
			describeSource(strings.NewReplacer(test.oldAndNew...).Replace(source))); len(violations) !=
			test.expectedCount {
			t.Errorf("%s: violations = %q, expected %d", name, violations, test.expectedCount)
		}
	}
}
