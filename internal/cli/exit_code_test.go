package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestUnitsDoNotRestartANodeThatNeedsTheOperator(t *testing.T) {
	testsupport.SkipIfShort(t)
	failures := make(chan error, 100)
	bed, err := testbed.Start(testbed.Config{Binary: os.Args[0], Directory: t.TempDir(), SiteCount: 1},
		func(err error) {
			failures <- err
		})
	testsupport.RequireNoError(t, err)
	defer bed.Close()
	waitUntilReady := func() {
		monitor := testbed.StartMonitor(bed.Plan, nil)
		defer monitor.Close()
		testsupport.RequireNoError(t, monitor.WaitUntilReady(t.Context()))
	}
	waitUntilReady()
	nodes := bed.Select(0, testbed.RoleTarget)
	restart := nodes.Kill()
	restoreEarlierInstance, err := nodes[:1].CopyDisks()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, nodes.EraseDisks())
	restart()
	waitUntilReady()
	restart = nodes[:1].Kill()
	testsupport.RequireNoError(t, restoreEarlierInstance())
	restart()
	select {
	case err = <-failures:
	case <-time.After(time.Minute):
	}
	if err == nil || !strings.Contains(err.Error(), fmt.Sprint("exit status ", exitCodeNeedsOperator)) {
		t.Errorf("the node ended with %v, expected exit status %d", err, exitCodeNeedsOperator)
	}
	for _, server := range []string{"node", "orchestrator"} {
		unit, err := os.ReadFile("../../deploy/systemd/cutover-" + server + ".service")
		if err != nil ||
			!strings.Contains(string(unit), fmt.Sprintf("\nRestartPreventExitStatus=%d\n", exitCodeNeedsOperator)) {
			t.Errorf("the %s unit restarts after exit status %d; error: %v", server, exitCodeNeedsOperator, err)
		}
	}
}
