package bench

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/history"
)

func TestOnlyATightLimitIsSensitiveToWriteback(t *testing.T) {
	if isSensitiveToWriteback(history.Limits{}) {
		t.Error("isSensitiveToWriteback is true without max_write_latency_ms")
	}
	for limit, expected := range map[float64]bool{0: false, 100: true, 2000: false} {
		if actual := isSensitiveToWriteback(history.Limits{MaxWriteLatencyMS: &limit}); actual != expected {
			t.Errorf("isSensitiveToWriteback is %t with max_write_latency_ms %v, expected %t", actual, limit, expected)
		}
	}
}

func TestSyncFilesystemReportsAMissingDirectory(t *testing.T) {
	if err := syncFilesystem(filepath.Join(t.TempDir(), "missing")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("syncFilesystem returned %v, expected fs.ErrNotExist", err)
	}
}
