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

var issueIDPattern = regexp.MustCompile(`ExpectFailure\(t, "([^"]*)"`)

func TestEveryExpectedFailureNamesAJournalEntry(t *testing.T) {
	const root = "../.."
	testsupport.RequireNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range issueIDPattern.FindAllSubmatch(source, -1) {
			issueID, directory := string(match[1]), "journal"
			if strings.HasPrefix(issueID, "bug-") {
				directory = "journal/bugs"
			}
			if _, err := os.Stat(filepath.Join(root, directory, issueID+".md")); err != nil {
				t.Errorf("%s names issue %s: %v", path, issueID, err)
			}
		}
		return err
	}))
}
