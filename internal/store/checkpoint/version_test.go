package checkpoint_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestCheckpointOfNewerBuildIsRefused(t *testing.T) {
	store, err := diskv2.Open(t.TempDir())
	testsupport.RequireNoError(t, err)
	defer store.Close()
	header := replication.Header{Control: replication.Control{FeatureVersion: version.Current + 1}}
	_, err = checkpoint.Load(store, "source", checkpoint.NewWriter(store, header, state.Local{}).GetRoot())
	if err == nil || errors.Is(err, disk.ErrCorrupt) || !strings.Contains(err.Error(), "upgrade this process") {
		t.Fatalf("error = %v, expected a request to upgrade", err)
	}
}
