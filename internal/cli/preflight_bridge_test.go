package cli

import (
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startMinimalFixture has one bridge, which runs no gateway.
func startMinimalFixture(t *testing.T, hasTLS bool) *initFixture {
	testsupport.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, IsMinimal: true, GatewayCount: 1, TLS: hasTLS})
	f := &initFixture{T: t, bed: bed, planFlag: "--plan=" + filepath.Join(directory, testbed.PlanFile)}
	f.waitForOutput(true, "would move", "preflight", f.planFlag)
	return f
}

func TestPreflightHearsFromABridgeThroughTheNodes(t *testing.T) {
	f := startMinimalFixture(t, true)
	f.requireOutput(true, "", "certs", "--renew", "--lifetime=48h", f.planFlag)
	f.waitForOutput(true, "warning +certificate +the certificate of bridge/site-1/bridge-1 expires", "preflight",
		f.planFlag)
	restart := f.bed.Select(0, testbed.RoleBridge).Kill()
	f.waitForOutput(false, "failed +bridge +no bridge has polled cluster source", "preflight", f.planFlag)
	restart()
	f.waitForOutput(true, "would move", "preflight", f.planFlag)
}

func TestOnlyASavedBackupIsReportedToTheNodes(t *testing.T) {
	f := startMinimalFixture(t, false)
	getLastBackup := func() int64 {
		observers, stop := startObservers(t.Context(), f.bed.Plan.Sites, network.DialTCP)
		defer stop()
		status := observers[0].GetObservation()[core.RoleSource][0].Status
		if status == nil {
			t.Fatal("the source has not answered")
		}
		return status.LastBackupUnixMicroseconds
	}
	// The transfer succeeds, but its file cannot replace a directory.
	f.requireOutput(false, "backup failed", "backup", t.TempDir(), f.planFlag)
	if last := getLastBackup(); last != 0 {
		t.Fatalf("after a failed backup the last one is at %d", last)
	}
	f.requireOutput(true, "is intact", "backup", filepath.Join(t.TempDir(), "backup.db"), f.planFlag)
	if getLastBackup() == 0 {
		t.Fatal("the source does not report the saved backup")
	}
}
