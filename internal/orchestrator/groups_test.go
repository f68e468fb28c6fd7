package orchestrator_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestNoGroupNameBlocksAMigration(t *testing.T) {
	p := startTopology(t)
	source := p.Plan.Sites[0].Source
	for _, group := range []string{"all", "a\xff", "a\x00"} {
		_, libraryErr := client.New(t.Context(),
			client.Config{Group: group, Clusters: []client.Cluster{{Protocol: "v1", Endpoints: source.Endpoints}}})
		_, serverErr := wire.DialSession(t.Context(), source.Version, source.Endpoints[0], kv.Hello{Group: group}, nil)
		if invalid := (&kv.Error{Code: kv.CodeInvalidRequest}); !errors.Is(libraryErr, invalid) ||
			!errors.Is(serverErr, invalid) {
			t.Fatalf("group %q got %v from the library and %v from the server, expected two refusals", group,
				libraryErr, serverErr)
		}
	}
	for _, group := range []string{"", "a$(touch ran)", "--json", "it's\x1b[2J"} {
		p.startWriter(group)
	}
	p.runSteps("run")

	// The operator pastes each suggested command into a shell.
	p.waitUntil(func(context.Context) error {
		for {
			var report struct{ Sites []core.SiteStatus }
			testsupport.RequireNoError(t, json.Unmarshal([]byte(p.expectCommand("status --json", 0)), &report))
			next := report.Sites[0].Next
			if next == "cutover retire" {
				return nil
			} else if report.Sites[0].Mode != "sync" || next == "cutover status --watch" {
				return errors.New("the site is not ready for a move")
			}
			shell := exec.CommandContext(t.Context(), "bash", "-c", `cutover() { "$0" "$@"; }; `+next, os.Args[0])
			shell.Dir = filepath.Dir(p.planPath)
			if output, err := shell.CombinedOutput(); err != nil {
				return errors.New(next + ": " + string(output))
			}
		}
	})
	if _, err := os.Stat(filepath.Join(filepath.Dir(p.planPath), "ran")); err == nil {
		t.Error("the shell executed a group's name")
	}
	p.runSteps("retire")
	p.Select(0, testbed.RoleSource).Terminate()
	p.checkWrites()
}
