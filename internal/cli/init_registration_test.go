package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan/certs"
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

func TestCancelChecksThatTheRegistrationHasEnded(t *testing.T) {
	f := startInitFixture(t)
	f.restartEmpty(f.source)
	f.requireOutput(true, "created keyspace", "init", "--timeout=1m", f.planFlag)
	credentials, err := certs.Load(f.bed.Plan.Certs, certs.DefaultOperator)
	testsupport.RequireNoError(t, err)
	dial := certs.NewDialer(credentials, network.DialTCP, f.bed.Plan)
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(ctx context.Context) error {
		if checkRegistrationsEnded(ctx, f.bed.Plan.Sites, dial) == nil || ctx.Err() != nil {
			return errors.New("checkRegistrationsEnded has not reported the registered source")
		}
		return nil
	}))
	f.waitForOutput(true, "cancelled", "cancel", f.planFlag)
}

func TestPlanUpdateAfterACancelIsACancel(t *testing.T) {
	cancelled := &core.Progress{Step: core.Step{Action: core.ActionCancel}, Outcome: core.OutcomeDone}
	seed := &core.Progress{Step: core.Step{Action: core.ActionSeed}, Outcome: core.OutcomeRefused}
	for name, test := range map[string]struct {
		running  core.Orchestration
		expected core.Action
	}{
		"no step":                {core.Orchestration{}, core.ActionResume},
		"paused":                 {core.Orchestration{Paused: true}, core.ActionPause},
		"cancelled":              {core.Orchestration{Finished: cancelled, Paused: true}, core.ActionCancel},
		"cancelled then refused": {core.Orchestration{Finished: seed, BeforeRefusal: cancelled}, core.ActionCancel},
		"cancelled then seeding": {core.Orchestration{Finished: cancelled, Running: seed}, core.ActionResume},
	} {
		if action := getIdempotentAction(&test.running); action != test.expected {
			t.Errorf("%s: the action is %s, expected %s", name, action, test.expected)
		}
	}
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
