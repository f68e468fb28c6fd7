package mutation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/test/testsupport"
)

// crashTest is a test on the file system of package crashfs, in the package at directory under internal.
type crashTest struct{ directory, name string }

var (
	writesTest      = crashTest{"consensus/disk", "TestPowerLossKeepsAcknowledgedWrites"}
	recoveryTest    = crashTest{"consensus/disk", "TestPowerLossAfterProcessCrashKeepsWhatWasRecovered"}
	closeTest       = crashTest{"consensus/disk", "TestPowerLossAfterCloseKeepsLastRecordVerifiable"}
	replacementTest = crashTest{"consensus/disk", "TestPowerLossDuringReplacementKeepsCopyAndMark"}
	savedFileTest   = crashTest{"consensus/disk", "TestPowerLossKeepsSavedFile"}
	votesTest       = crashTest{"consensus", "TestPowerLossKeepsIdentityAndVotes"}
	certsTest       = crashTest{"plan/certs", "TestPowerLossLeavesTreeThatCanBeCompleted"}
	revocationTest  = crashTest{"plan/certs", "TestPowerLossInARevocationLeavesNoRevokedKeyToSign"}
	backupTest      = crashTest{"backup", "TestPowerLossLeavesOneCompleteBackup"}
	historyTest     = crashTest{"harness/history", "TestPowerLossDropsOnlyTheLastBlocks"}
	writebackTest   = crashTest{"harness/bench", "TestPowerLossDropsNothingAfterSyncFilesystem"}
)

// syncSites lists every sync in product code, as "file caller callee", with the test that fails without it.
// A caller's second call of one callee ends in "+".
var syncSites = map[string]crashTest{
	"backup/save.go Save Sync":                                     backupTest,
	"backup/save.go Save SyncDirectory":                            backupTest,
	"harness/bench/writeback.go syncFilesystem Syncfs":             writebackTest,
	"consensus/join.go saveHardState AppendLog":                    votesTest,
	"consensus/log_sync.go appendAndSync AppendLog":                votesTest,
	"consensus/disk/directory.go CreateDirectory SyncDirectory":    writesTest,
	"consensus/disk/directory.go OpenSubdirectory SyncDirectory":   recoveryTest,
	"consensus/disk/directory.go replaceFile SyncDirectory":        savedFileTest,
	"consensus/disk/directory.go SyncDirectory syncPath":           writesTest,
	"consensus/disk/directory.go WriteFile Sync":                   writesTest,
	"consensus/disk/directory.go syncPath Sync":                    writesTest,
	"consensus/disk/diskv1/database.go openDatabase Options":       writesTest,
	"consensus/disk/diskv1/database.go openDatabase Sync":          recoveryTest,
	"consensus/disk/diskv1/database.go openDatabase SyncDirectory": writesTest,
	"consensus/disk/diskv2/files.go WriteRoot SyncDirectory":       writesTest,
	"consensus/disk/diskv2/files.go replaceRootFile SyncDirectory": writesTest,
	"consensus/disk/log.go appendOnce syncSegment":                 writesTest,
	"consensus/disk/log.go close syncSegment":                      closeTest,
	"consensus/disk/log.go close syncSegment+":                     closeTest,
	"consensus/disk/log.go syncSegment syncData":                   writesTest,
	"consensus/disk/marker.go setMarker SyncDirectory":             writesTest,
	"consensus/disk/replace.go ReplaceCorrupt SyncDirectory":       replacementTest,
	"consensus/disk/replace.go moveContents SyncDirectory":         replacementTest,
	"consensus/disk/segments.go dropSegments SyncDirectory":        writesTest,
	"consensus/disk/segments.go installSegment syncData":           writesTest,
	"consensus/disk/segments.go openLog syncPath":                  recoveryTest,
	"consensus/disk/segments.go startSegment SyncDirectory":        writesTest,
	"consensus/disk/segments.go startSegment syncSegment":          writesTest,
	"consensus/disk/sync_linux.go syncData Fdatasync":              writesTest,
	"harness/history/writer.go writeBlocks Sync":                   historyTest,
	"plan/certs/authority.go writeFile Sync":                       certsTest,
	"plan/certs/authority.go writeFile SyncDirectory":              certsTest,
	"plan/certs/revoke.go Revoke SyncDirectory":                    revocationTest,
}

// syncName matches the functions that sync, and the flags that make writes do so. A function of
// this module whose only job is to sync has a name that matches, so each of its calls counts.
var syncName = regexp.MustCompile(
	`^(Sync|Fsync|Fdatasync|Syncfs|Msync|SyncFileRange|(O|RWF)_D?SYNC|SYS_F?(DATA)?SYNC|` +
		`[sS]ync(Data|Directory|Path|File|Segment))$`)

// switchSource is added to each package with a sync. One build then serves every mutation.
const switchSource = `package %s

import "os"

func isSyncKept(site string) bool { return os.Getenv("CUTOVER_REMOVED_SYNC") != site }

func callIfKept(site string, call func() error) error {
	if isSyncKept(site) {
		return call()
	}
	return nil
}
`

// insertion adds text to a source file.
type insertion struct {
	position token.Pos
	text     string
}

func getName(expression ast.Expr) string {
	switch typed := expression.(type) {
	case *ast.Ident:
		return typed.Name
	case *ast.SelectorExpr:
		return typed.Sel.Name
	}
	return ""
}

// findSyncs returns the sites in a declaration of the file at path, and the insertions that make each of them
// removable.
func findSyncs(path string, declaration ast.Decl) (sites []string, insertions []insertion) {
	caller := "declaration"
	addSite := func(callee string) string {
		site := fmt.Sprint(path, " ", caller, " ", callee)
		for slices.Contains(sites, site) {
			site += "+"
		}
		sites = append(sites, site)
		return site
	}
	isHandled := map[ast.Node]bool{}
	ast.Inspect(declaration, func(node ast.Node) bool {
		switch typed := node.(type) {
		case *ast.FuncDecl:
			caller = typed.Name.Name
		case *ast.CallExpr:
			isHandled[typed.Fun] = true
			switch callee := getName(typed.Fun); {
			case callee == "AppendLog":
				insertions = append(insertions,
					insertion{typed.Args[2].End(), fmt.Sprintf(" && isSyncKept(%q)", addSite(callee))})
			case syncName.MatchString(callee) && (callee != "Sync" || len(typed.Args) == 0):
				prefix := fmt.Sprintf("callIfKept(%q, func() error { return ", addSite(callee))
				insertions = append(insertions, insertion{typed.Pos(), prefix}, insertion{typed.End(), " })"})
			}
		case *ast.SelectorExpr:
			// A flag or a method value gets no switch, so its test cannot fail until this function is extended.
			if !isHandled[typed] && syncName.MatchString(typed.Sel.Name) {
				addSite(typed.Sel.Name)
			}
		case *ast.CompositeLit:
			// bbolt syncs its commits unless its options say otherwise. createDatabase makes no commit.
			if selector, isSelector := typed.Type.(*ast.SelectorExpr); isSelector && getName(selector.X) == "bbolt" &&
				caller != "createDatabase" {
				insertions = append(insertions,
					insertion{typed.Lbrace + 1, fmt.Sprintf("NoSync: !isSyncKept(%q), ", addSite(selector.Sel.Name))})
			}
		}
		return true
	})
	return sites, insertions
}

// writeSyncOverlay returns every site in the module's product code, and the path of an overlay that makes them
// removable.
func writeSyncOverlay(t *testing.T) (sites []string, overlayPath string) {
	internalPath, err := filepath.Abs("../../internal")
	testsupport.RequireNoError(t, err)
	outputDirectory, replacements := t.TempDir(), map[string]string{}
	writeOutput := func(contents string) string {
		file, err := os.CreateTemp(outputDirectory, "")
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, file.Close())
		testsupport.RequireNoError(t, os.WriteFile(file.Name(), []byte(contents), 0o600))
		return file.Name()
	}
	testsupport.RequireNoError(t,
		filepath.WalkDir(filepath.Dir(internalPath), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() &&
				slices.Contains([]string{".git", "bin", "testdata", "crashfs", "testsupport"}, entry.Name()) {
				return cmp.Or(err, fs.SkipDir)
			}
			if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return nil
			}
			if isBuilt, err := build.Default.MatchFile(filepath.Split(path)); !isBuilt {
				return err
			}
			source, err := os.ReadFile(path)
			testsupport.RequireNoError(t, err)
			file, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
			testsupport.RequireNoError(t, err)
			var insertions []insertion
			for _, declaration := range file.Decls {
				found, added := findSyncs(strings.TrimPrefix(path, internalPath+"/"), declaration)
				sites, insertions = append(sites, found...), append(insertions, added...)
			}
			slices.SortStableFunc(insertions, func(a, b insertion) int { return int(b.position - a.position) })
			for _, added := range insertions {
				source = slices.Insert(source, int(added.position-file.FileStart), []byte(added.text)...)
			}
			if len(insertions) > 0 {
				replacements[path] = writeOutput(string(source))
				replacements[filepath.Join(filepath.Dir(path), "sync_switch.go")] = writeOutput(
					fmt.Sprintf(switchSource,
						file.Name.Name))
			}
			return nil
		}))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	testsupport.RequireNoError(t, err)
	return sites, writeOutput(string(overlay))
}

func TestEverySyncHasATest(t *testing.T) {
	sites, _ := writeSyncOverlay(t)
	if diff := gocmp.Diff(slices.Sorted(maps.Keys(syncSites)), slices.Sorted(slices.Values(sites))); diff != "" {
		t.Fatalf("syncSites differs from the syncs in product code (-listed +found); each needs a test that fails "+
			"without it:\n%s", diff)
	}
}
