package gcpace

import (
	"os"
	"os/exec"
	"testing"
)

// The kernel counts assistCredit against RLIMIT_DATA when it loads the binary; see journal/bug-crash-under-data-limit.md.
func TestProcessStartsUnderADataLimit(t *testing.T) {
	err := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c 0 && ulimit -d 1000000 && exec "$0" -test.run='^$'`, os.Args[0]).Run()
	if assistCredit.pointer == nil && err != nil { // The reference keeps the variable in the test binary.
		t.Skipf("expected failure: %v", err)
	}
	t.Error("the process started; remove the expected failure, and the limit from docs/runbook.md")
}
