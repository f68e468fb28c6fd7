package testsupport

import (
	"fmt"
	"testing"
)

// ExpectFailure ends a test of a known issue. issueID is the name of its file in journal/bugs/ or journal/.
// If hasFailed, it skips the test with the formatted symptom. Otherwise it fails the test, so that a fix
// turns it into a regression test.
func ExpectFailure(tb testing.TB, issueID string, hasFailed bool, format string, arguments ...any) {
	tb.Helper()
	symptom := fmt.Sprintf(format, arguments...)
	if !hasFailed {
		tb.Fatalf("known issue %s no longer occurs, so make this a regression test; expected: %s", issueID, symptom)
	}
	tb.Skipf("expected failure %s: %s", issueID, symptom)
}
