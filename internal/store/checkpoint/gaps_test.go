package checkpoint

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// restartCluster makes the primary revision bump, and resumes it.
func (f *fixture) restartCluster() {
	f.apply(state.Command{Restart: &state.RestartCommand{Keyspace: 1}, UnixMicroseconds: 1_800_000_000_000_000})
	f.apply(state.Command{Control: &replication.Command{Resume: f.getView().Control.Restart.ID}})
}

// requireStoredGaps takes a checkpoint, and checks the gaps of the machine that it loads.
func (f *fixture) requireStoredGaps(expected []replication.Gap) {
	f.t.Helper()
	f.saveAndCompare()
	loaded, err := Load(f.store, "source", f.root)
	f.check(err)
	if actual := loaded.GetView(state.PeerState{}).Keys.GetGaps(0); !slices.Equal(actual, expected) {
		f.t.Fatalf("the checkpoint has gaps %v, expected %v", actual, expected)
	}
}

func TestCheckpointKeepsGapsUntilItsBasePassesThem(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(20, 100)
		f.restartCluster()
		f.saveTrimmableHistory(1)
		f.restartCluster()
		f.restartCluster()
		gaps := f.getView().Keys.GetGaps(0)
		if len(gaps) != 3 {
			f.t.Fatalf("three restarts left gaps %v", gaps)
		}
		f.requireStoredGaps(gaps)

		// The lower bound is now inside the second gap. The reused history still spans the first.
		f.write(kv.Request{Compact: &kv.CompactRequest{Revision: gaps[1].From + 10}})
		f.getView().Keys.Trim(gaps[1].From + 9)
		f.writeRandomKeys(20, 100)
		f.requireStoredGaps(gaps)
		f.requireRebase(true, f.getView)
		f.requireStoredGaps(gaps[1:])
	})
}
