package mutation

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// newImporter returns an importer of the compiled product packages and their dependencies.
func newImporter(t *testing.T, files *token.FileSet) types.Importer {
	list := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}",
		"../../cmd/cutover")
	list.Stderr = t.Output()
	output, err := list.Output()
	testsupport.RequireNoError(t, err)
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(output)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportPaths[importPath] = exportPath
	}
	return importer.ForCompiler(files, "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(exportPaths[importPath])
	})
}

// A rename can break a replacement whose pattern still matches.
func TestEveryMutationMatchesTheSourceAndHasNoTypeError(t *testing.T) {
	files := token.NewFileSet()
	config := types.Config{Importer: newImporter(t, files)}
	for _, m := range slices.Concat(mutations, overloadMutations, etcdMirrorMutations, spaceMutations) {
		t.Run(m.name, func(t *testing.T) {
			mutatedPath, mutated := m.mutateSource(t)
			mutatedPackage, err := build.ImportDir(filepath.Dir(mutatedPath), 0)
			testsupport.RequireNoError(t, err)
			var trees []*ast.File
			for _, name := range mutatedPackage.GoFiles {
				// The parser reads the file if source is nil.
				var source any
				if name == filepath.Base(mutatedPath) {
					source = mutated
				}
				tree, err := parser.ParseFile(files, filepath.Join(mutatedPackage.Dir, name), source,
					parser.SkipObjectResolution)
				testsupport.RequireNoError(t, err)
				trees = append(trees, tree)
			}
			_, err = config.Check(mutatedPackage.Name, files, trees, nil)
			testsupport.RequireNoError(t, err)
		})
	}
}
