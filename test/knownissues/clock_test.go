//go:build knownissues

package knownissues_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// resumeBackup returns the revision at which a restored standalone primary resumes without an orchestrator, if its clock reads now.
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
	return view.GetReleased().Revision
}

// See journal/bug-clock-set-back.md.
func TestSecondRestoreWithAnEarlierClockReusesNoRevision(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	if first, second := resumeBackup(t, now), resumeBackup(t, now.Add(-time.Hour)); second <= first {
		t.Skipf("expected failure: the second restore resumed at revision %d, and the lost history at %d", second, first)
	}
	t.Fatal("the known issue no longer occurs")
}
