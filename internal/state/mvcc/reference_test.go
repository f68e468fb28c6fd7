package mvcc

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// slotGuards are the statements that allow the rest of a function to load a recordSlot.
var slotGuards = []string{"defer s.beginRead().endRead()", "defer s.writeMutex.Unlock()", "defer s.trimMutex.Unlock()"}

// callGraph holds the package's functions, and resolves the identifiers that refer to them.
type callGraph struct {
	bodies map[*types.Func]*ast.BlockStmt
	info   types.Info
}

func parseCallGraph(t *testing.T) *callGraph {
	paths, err := filepath.Glob("*.go")
	requireError(t, err, nil)
	var files []*ast.File
	fileSet := token.NewFileSet()
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			file, err := parser.ParseFile(fileSet, path, nil, 0)
			requireError(t, err, nil)
			files = append(files, file)
		}
	}
	g := &callGraph{
		bodies: map[*types.Func]*ast.BlockStmt{},
		info:   types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}},
	}
	_, err = (&types.Config{Importer: importer.ForCompiler(fileSet, "source", nil)}).Check("mvcc", fileSet, files,
		&g.info)
	requireError(t, err, nil)
	for _, file := range files {
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				g.bodies[g.info.Defs[function.Name].(*types.Func)] = function.Body
			}
		}
	}
	return g
}

// findGuard returns the index of the first statement of body that is in guards, or -1.
func findGuard(body *ast.BlockStmt, guards []string) int {
	return slices.IndexFunc(body.List, func(statement ast.Stmt) bool {
		deferred, ok := statement.(*ast.DeferStmt)
		return ok && slices.Contains(guards, "defer "+types.ExprString(deferred.Call))
	})
}

// findSlotLoad returns a chain of calls from function to recordSlot.Load that passes none of guards, or nil.
func (g *callGraph) findSlotLoad(function *types.Func, guards []string, visited map[*types.Func]bool) (chain []string) {
	if function.FullName() == "(*mvcc.recordSlot).Load" {
		return []string{"Load"}
	}
	body := g.bodies[function]
	if body == nil || visited[function] {
		return nil
	}
	visited[function] = true
	var inspect func(ast.Node) bool
	inspect = func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			// A function literal that is passed to a function with a guard runs under that guard.
			name, _ := n.Fun.(*ast.Ident)
			if callee, ok := g.info.Uses[name].(*types.Func); ok && g.bodies[callee] != nil &&
				findGuard(g.bodies[callee], guards) >= 0 {
				ast.Inspect(name, inspect)
				for _, argument := range n.Args {
					if _, isLiteral := argument.(*ast.FuncLit); !isLiteral {
						ast.Inspect(argument, inspect)
					}
				}
				return false
			}
		case *ast.Ident:
			if callee, ok := g.info.Uses[n].(*types.Func); ok && chain == nil {
				chain = g.findSlotLoad(callee, guards, visited)
			}
		}
		return true
	}
	unguarded := body.List
	if index := findGuard(body, guards); index >= 0 {
		unguarded = unguarded[:index]
	}
	ast.Inspect(&ast.BlockStmt{List: unguarded}, inspect)
	if chain == nil {
		return nil
	}
	return slices.Insert(chain, 0, function.Name())
}

// listUnguardedLoads returns the result of findSlotLoad for each entry point that has one.
// It omits Loader, whose Store cannot be trimmed yet, and the methods of unexported types.
func (g *callGraph) listUnguardedLoads(guards []string) (chains [][]string) {
	for function := range g.bodies {
		if receiver := function.Signature().Recv(); receiver != nil {
			if _, typeName, _ := strings.Cut(receiver.Type().String(), "."); typeName == "Loader" ||
				!token.IsExported(typeName) {
				continue
			}
		}
		if chain := g.findSlotLoad(function, guards, map[*types.Func]bool{}); function.Exported() && chain != nil {
			chains = append(chains, chain)
		}
	}
	return chains
}

// A missing guard corrupts memory only if a whole collection fits between two instructions, so this test reads the
// source.
func TestEverySlotLoadIsGuarded(t *testing.T) {
	graph := parseCallGraph(t)
	for _, chain := range graph.listUnguardedLoads(slotGuards) {
		t.Errorf("%s: expected one of %q before the load", strings.Join(chain, " -> "), slotGuards)
	}

	var lockFreeReads []string
	for _, chain := range graph.listUnguardedLoads(slotGuards[1:]) {
		lockFreeReads = append(lockFreeReads, chain[0])
	}
	slices.Sort(lockFreeReads)
	requireEqual(t, "methods that depend on beginRead", lockFreeReads, []string{
		"EstimateWrite", "HasLargeRevision", "InferOperation", "ListVersions", "Prefetch", "PrefetchWrites", "Read",
		"ReadWithin", "ScanChanges", "ScanEvents", "ScanHistory", "ScanKeys",
	})
}
