package etcd

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSnapshotRefusesAnEmptyFileNameBeforeItStartsASeed(t *testing.T) {
	connections := &Connections{planned: [2]plan.Cluster{{Name: "old"}, {Name: "new"}}}
	_, err := connections.SaveSnapshot(t.Context(), "", SnapshotOptions{AcceptsOlderStandby: true})
	if err == nil || !strings.Contains(err.Error(), "is empty") {
		t.Errorf("error = %v, expected a refusal of the name", err)
	}
}

func TestSnapshotKeepsAnExistingFileAndSaysWhatToDo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seed.db")
	testsupport.RequireNoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	connections := &Connections{planned: [2]plan.Cluster{{Name: "old"}, {Name: "new"}}}
	_, err := connections.SaveSnapshot(t.Context(), path, SnapshotOptions{AcceptsOlderStandby: true})
	if !errors.Is(err, os.ErrExist) || !strings.Contains(err.Error(), "next:") {
		t.Errorf("error = %v, expected ErrExist and the next step", err)
	}
	if contents, err := os.ReadFile(path); string(contents) != "earlier" {
		t.Errorf("the file holds %q, expected its earlier contents; error: %v", contents, err)
	}
}
