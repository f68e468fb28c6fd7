package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

// restartTargetAlone promotes the target, kills lost, and restarts the target, which then cannot prove its disks.
func (f *initFixture) restartTargetAlone(lost testbed.Processes) (startLost func()) {
	f.waitForOutput(true, "", "seed", f.planFlag)
	f.waitForOutput(true, "", "promote", f.planFlag)
	f.requireOutput(true, "", "kv", "put", "key", "acknowledged", f.planFlag)
	// The orchestrator must not see one cluster outlive the other.
	resume := f.orchestrators.Pause()
	startLost = lost.Kill()
	f.target.Kill()()
	resume()
	f.waitForOutput(true, `(?s)BLOCKED: cluster target has restarted.*target +v2 +unproven`, "status", f.planFlag)
	f.requireOutput(false, "", "kv", "put", "key", "refused", "--timeout=300ms", f.planFlag)
	return startLost
}

func TestRecoverPrimaryEndsTheWaitForALostCluster(t *testing.T) {
	f := startInitFixture(t)
	f.waitForOutput(false, "cluster source is a working primary", "recover", "--primary=target", f.planFlag)
	startSource := f.restartTargetAlone(f.source)
	f.waitForOutput(true, `ALERT +unproven: .*cutover recover --primary target,`, "status", f.planFlag)

	f.requireOutput(false, "leads the orchestrator", "recover", "--primary=target", "--destroyed=source",
		"--without-orchestrator", f.planFlag)
	f.requireOutput(false, `clusters are source and target, not "other"`, "recover", "--primary=other", f.planFlag)
	f.requireOutput(false, "cluster source has 0 of 5", "recover", "--primary=source", f.planFlag)
	f.waitForOutput(true, "cluster target is the primary", "recover", "--primary=target", f.planFlag)
	f.requireOutput(true, `locks +delayed for another`, "status", f.planFlag)
	f.requireOutput(true, "^acknowledged", "kv", "get", "key", f.planFlag)
	f.requireOutput(true, "", "kv", "put", "key", "later", f.planFlag)
	f.requireOutput(true, "operator/default.*recover --primary target", "audit", f.planFlag)

	startSource()
	f.waitForOutput(true, "cluster source is the primary", "rollback", "all", f.planFlag)
	f.requireOutput(true, "^later", "kv", "get", "key", f.planFlag)
}

func TestRecoverWithoutOrchestratorLeavesTheMigration(t *testing.T) {
	f := startInitFixture(t)
	override := []string{"recover", "--primary=target", "--destroyed=source", "--without-orchestrator", f.planFlag}
	f.waitForOutput(false, "cluster source is ready, expected unproven or fenced; nothing changed", "recover",
		"--primary=source", "--without-orchestrator", f.planFlag)
	startOthers := f.restartTargetAlone(append(f.source, f.orchestrators...))
	f.waitForOutput(true,
		`ALERT +unproven: .*cutover recover --primary target --destroyed source --without-orchestrator,`, "status",
		f.planFlag)

	f.requireOutput(false, "the certificate is for operator/default",
		append(override, "--identity="+certs.GetDirectory(f.bed.Plan.Certs, certs.DefaultOperator))...)
	f.waitForOutput(true, "cluster target is the standalone primary", override...)
	f.waitForOutput(true, `(?s)^\[.*"outcome": "done".*already done: cluster target is the standalone primary`,
		append(override, "--json")...)
	f.requireOutput(true, "^acknowledged", "kv", "get", "key", f.planFlag)
	f.requireOutput(true, "", "kv", "put", "key", "later", f.planFlag)

	startOthers()
	f.waitForOutput(true, `(?s)target, epoch \d+, standalone.*source +v1 +fenced`, "status", f.planFlag)
	f.requireOutput(true, "^later", "kv", "get", "key", f.planFlag)
}

func TestRecoverWithoutOrchestratorSaysHowToUseARunningStandby(t *testing.T) {
	f := startInitFixture(t)
	f.waitForOutput(true, "", "seed", f.planFlag)
	append(f.orchestrators, f.source...).Kill()
	override := []string{"recover", "--primary=target", "--destroyed=source", "--without-orchestrator", f.planFlag}
	f.waitForOutput(false, "restart all its nodes first", override...)
	f.target.Kill()()
	f.waitForOutput(true, "cluster target is the standalone primary", override...)
}

func TestRecoverRefusesInvalidFlags(t *testing.T) {
	f := initFixture{T: t}
	f.requireOutput(false, "primary discard", "recover")
	f.requireOutput(false, "primary discard", "recover", "--primary=old", "--discard=1-2")
	f.requireOutput(false, "without-orchestrator discard", "recover", "--without-orchestrator", "--discard=1-2")
	f.requireOutput(false, "destroyed discard", "recover", "--destroyed=old", "--discard=1-2")
	f.requireOutput(false, "both the primary and destroyed", "recover", "--primary=old", "--destroyed=old")
	f.requireOutput(false, "expected at least 1s", "recover", "--primary=old", "--longest-ttl=0s")
}

func TestRecoverWithoutOrchestratorAcceptsAClusterThatHasJustStarted(t *testing.T) {
	f := startInitFixture(t)
	f.waitForOutput(true, "", "seed", f.planFlag)
	f.waitForOutput(true, "", "promote", f.planFlag)
	f.orchestrators.Kill()
	f.source.Kill()
	f.target.Kill()()
	testsupport.WaitUntil(t, time.Minute, "the override succeeds", func() bool {
		err := f.checkOutput(true, "", "recover", "--primary=target", "--destroyed=source", "--without-orchestrator",
			f.planFlag)
		if err != nil && strings.Contains(err.Error(), "is not destroyed") {
			t.Fatalf("the source is stopped, but %v", err)
		}
		return err == nil
	})
}
