package knownissues_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// resumeBackup returns the revision at which a restored standalone primary resumes without an orchestrator, if its
// clock reads now.
func resumeBackup(t *testing.T, now time.Time) kv.Revision {
	machine := state.NewPrimary("source")
	for _, command := range []*state.Command{
		{Upgrade: &state.Upgrade{Version: version.Current}},
		{Restart: &state.RestartCommand{}, UnixMicroseconds: now.UnixMicro()},
		{Control: &replication.Command{Resume: replication.RestartID(now.UnixMicro())}},
	} {
		if err := machine.Apply(command).Error; err != nil {
			t.Fatal(err)
		}
	}
	view := machine.GetView(state.PeerState{})
	if !view.IsPrimary() {
		t.Fatal("the primary has not resumed")
	}
	return view.GetVisible().Revision
}

func TestSecondRestoreWithAnEarlierClockReusesNoRevision(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	first, second := resumeBackup(t, now), resumeBackup(t, now.Add(-time.Hour))
	testsupport.ExpectFailure(t, "bug-clock-set-back", second <= first,
		"after two reverts of the volumes, revision %d follows %d", second, first)
}
