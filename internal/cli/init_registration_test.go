package cli

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestInitRegistersTheSource(t *testing.T) {
	f := startInitFixture(t)
	f.restartEmpty(f.source)
	f.requireOutput(true, `created keyspace \d+ .*\n.*pin it.*\n<nil>$`, "init", "--timeout=1m", f.planFlag)
	restartOrchestrators := f.orchestrators.Kill()
	f.source.Kill()()
	f.waitForOutput(true, "serves nothing until the orchestrator verifies", "status", f.planFlag)
	restartOrchestrators()
	f.waitForOutput(true, "", "kv", "put", "key", "value", f.planFlag)
}

func TestGatewayFencesARevertedPrimary(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, Groups: []string{"web"}, TLS: true, GatewayCount: 1})
	f := &initFixture{T: t, planFlag: "--plan=" + filepath.Join(directory, testbed.PlanFile)}
	bed.Select(0, testbed.RoleOrchestrator, testbed.RoleBridge).Kill()
	source := bed.Select(0, testbed.RoleSource)
	revert, err := source.CopyDisks()
	testsupport.RequireNoError(t, err)
	// The gateway's polls must see one of these writes.
	for index := range 20 {
		f.waitForOutput(true, "", "kv", "put", fmt.Sprint("key", index), "value", f.planFlag)
		time.Sleep(100 * time.Millisecond)
	}
	restart := source.Kill()
	testsupport.RequireNoError(t, revert())
	restart()
	f.waitForOutput(true, "cluster source was fenced.*recover --primary source", "status", f.planFlag)
}
