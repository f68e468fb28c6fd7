package knownissues_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	issueIDPattern = regexp.MustCompile(`ExpectFailure\(t, "([^"]*)"`)
	// directSkipPattern matches a skip that would not fail once its issue is fixed.
	directSkipPattern = regexp.MustCompile(`\.Skipf?\("expected failure`)
)

func TestEveryExpectedFailureNamesAJournalEntry(t *testing.T) {
	const root = "../.."
	testsupport.RequireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		if directSkipPattern.Match(source) {
			t.Errorf("%s skips an expected failure without testsupport.ExpectFailure", path)
		}
		for _, match := range issueIDPattern.FindAllSubmatch(source, -1) {
			if _, err := os.Stat(filepath.Join(root, "journal", string(match[1])+".md")); err != nil {
				t.Errorf("%s names issue %s: %v", path, match[1], err)
			}
		}
		return err
	}))
}
