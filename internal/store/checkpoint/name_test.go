package checkpoint

import (
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

func TestCheckpointIsRefusedUnderAnotherClusterName(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(2, 100)
		f.saveAndCompare()
		// A node would discard corrupt data.
		if _, err := Load(f.store, "other", f.root); err == nil || errors.Is(err, disk.ErrCorrupt) {
			f.t.Errorf("Load returned %v, expected a refusal of the name", err)
		}
	})
}
