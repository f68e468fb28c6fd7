// Package retired tests the operation of a site whose migration has ended.
package retired

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// waitForOutput repeats a command until it prints expected, and succeeds or fails as expectsFailure says.
func waitForOutput(t *testing.T, planPath, arguments string, expectsFailure bool, expected string) (output string) {
	t.Helper()
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), time.Minute, func(context.Context) error {
		printed, err := exec.CommandContext(t.Context(), os.Args[0],
			append(strings.Fields(arguments), "--plan", planPath)...).CombinedOutput()
		output = string(printed)
		if (err != nil) != expectsFailure || !strings.Contains(output, expected) {
			return errors.Join(errors.New("cutover "+arguments+" printed: "+output), err)
		}
		return nil
	}))
	return output
}

func TestPlanDropsTheSourceOnlyAfterTheRetire(t *testing.T) {
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{
		Directory: directory,
		Settings:  plan.Settings{BakeTime: new(time.Millisecond)},
	})
	// One gateway takes the name and the address of a bridge's, and one the address of a source node.
	dropped, site := *bed.Plan, bed.Plan.Sites[0]
	site.Gateways = []plan.Gateway{site.ListAllGateways()[0], {Name: "inheritor", Address: site.Source.Endpoints[0]}}
	site.Source, site.Bridges = plan.Cluster{}, nil
	dropped.Sites = []plan.Site{site}
	fullPath, droppedPath := filepath.Join(directory, testbed.PlanFile), filepath.Join(directory, "dropped.yaml")
	testsupport.RequireNoError(t, dropped.Save(droppedPath))

	waitForOutput(t, fullPath, "run", false, "")
	waitForOutput(t, droppedPath, "status", true, "is no standalone primary")
	waitForOutput(t, droppedPath, "preflight", true, "is no standalone primary")
	waitForOutput(t, droppedPath, "retire --yes --replace-plan", true, "has recorded no retire")
	waitForOutput(t, fullPath, "retire --yes", false, "is retired")

	bed.Select(0, testbed.RoleSource, testbed.RoleBridge).Terminate()
	for _, planned := range site.Gateways {
		gateway, err := testbed.StartChild(os.Args[0],
			[]string{"serve", "gateway", "--plan", droppedPath, "--name", planned.Name},
			filepath.Join(directory, planned.Name+".log"), func(output io.Reader) {
				_, _ = io.Copy(io.Discard, output)
			})
		testsupport.RequireNoError(t, err)
		defer gateway.Kill()
	}
	waitForOutput(t, droppedPath, "resume", false, "replaced the plan")
	waitForOutput(t, droppedPath, "kv put key value", false, "written")
	waitForOutput(t, droppedPath, "clients --problems", false, "0 library clients match")
	waitForOutput(t, droppedPath, "member list --cluster source", true, `has the clusters ["target"]`)
	waitForOutput(t, droppedPath, "preflight", false, "the migration is finished")
	waitForOutput(t, droppedPath, "backup "+filepath.Join(directory, "backup.db"), false, "is intact")
	if output := waitForOutput(t, droppedPath, "status --check", false, "serving"); strings.Contains(output,
		"unknown") {
		t.Errorf("the status still shows the source:\n%s", output)
	}
	// Another order of the endpoints makes the orchestrator check the identity of each node.
	dropped.Sites[0].Target.Endpoints = slices.Concat(site.Target.Endpoints[1:], site.Target.Endpoints[:1])
	changedPath := filepath.Join(directory, "changed.yaml")
	testsupport.RequireNoError(t, dropped.Save(changedPath))
	waitForOutput(t, changedPath, "resume", false, "target.endpoints")

	bed.Select(0, testbed.RoleOrchestrator).Terminate()
	restartTarget := bed.Select(0, testbed.RoleTarget).Kill()
	testsupport.RequireNoError(t, bed.Select(0, testbed.RoleTarget).EraseDisks())
	restartTarget()
	restore := "restore --cluster target " + filepath.Join(directory, "backup.db")
	waitForOutput(t, droppedPath, restore, true, "--sole-cluster")
	waitForOutput(t, droppedPath, restore+" --sole-cluster", false, "")
	waitForOutput(t, droppedPath, "kv get key", false, "value")
	waitForOutput(t, droppedPath, "status --check", false, "standalone")
}
