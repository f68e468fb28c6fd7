package gcpace

import (
	"os"
	"os/exec"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// The kernel counts assistCredit against RLIMIT_DATA when it loads the binary; see
// journal/bugs/bug-crash-under-data-limit.md.
func TestProcessStartsUnderADataLimit(t *testing.T) {
	err := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c 0 && ulimit -d 1000000 && exec "$0" -test.run='^$'`,
		os.Args[0]).Run()
	// The reference keeps the variable in the test binary.
	testsupport.ExpectFailure(t, "bug-crash-under-data-limit", assistCredit.pointer == nil && err != nil,
		"the process fails to start: %v", err)
}
