package matrix

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/history"
)

func TestFailedWriteHasAnInfiniteWait(t *testing.T) {
	waits := Waits{WriteMS: history.InfiniteMS, ReadMS: 12.5}
	result := Result{Name: "case", Waits: waits, Faults: []FaultResult{{Waits: waits}}}
	var summary strings.Builder
	if err := WriteSummary(&summary, []Result{result}); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{result.formatLine(), summary.String()} {
		if strings.Contains(text, "e+308") || !strings.Contains(text, "infinite") || !strings.Contains(text, "12.5") {
			t.Errorf("the text is %q, expected an infinite write and a read of 12.5 ms", text)
		}
	}
}
