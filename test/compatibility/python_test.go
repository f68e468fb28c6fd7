//go:build external

package compatibility

import (
	"context"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

// systemPython is the interpreter for which .ci/install-tools installs python-etcd3.
const systemPython = "/usr/bin/python3"

func (s *site) expectRetireRefusal(fragment string) {
	s.t.Helper()
	waitUntil(s.t, func(ctx context.Context) error {
		_, err := s.orchestrator.RunStep(ctx, s.Name, core.Step{Action: core.ActionRetire}, nil)
		if err == nil {
			s.t.Fatalf("retire succeeded, expected a refusal with %q", fragment)
		}
		if strings.Contains(err.Error(), fragment) {
			return nil
		}
		return err
	})
}

func TestPythonWatchSurvivesTheDrainAndBlocksRetire(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	python := startProgram(t, systemPython, "testdata/python_etcd3_client.py", s.Source.Endpoints[0])
	roundCount := 0
	runRound := func() {
		t.Helper()
		roundCount++
		_, err := fmt.Fprintln(python.Stdin, roundCount)
		testsupport.RequireNoError(t, err)
		python.waitForLines(t, roundCount)
	}
	runRound()
	for _, step := range []string{"seed", "move all", "promote"} {
		testsupport.RequireNoError(t, s.runStep(step))
		runRound()
	}
	s.expectRetireRefusal("grpc-python")
	runRound()
}

func TestIdlePythonClientBlocksRetire(t *testing.T) {
	t.Parallel()
	const script = `
import etcd3, sys
client = etcd3.client(*sys.argv[1].split(":"))
print(client.put("key", "").header.revision, flush=True)
sys.stdin.read()
print(client.get("key")[1].mod_revision, flush=True)
`
	s := startSite(t)
	python := startProgram(t, systemPython, "-c", script, s.Source.Endpoints[0])
	python.waitForLines(t, 1)
	_, err := newEtcdClient(t, clientv3.Config{Endpoints: s.ListGateways()}).Put(t.Context(), "other", "")
	testsupport.RequireNoError(t, err)
	for _, step := range []string{"seed", "move all", "promote"} {
		testsupport.RequireNoError(t, s.runStep(step))
	}
	s.expectRetireRefusal("grpc-python")
	testsupport.RequireNoError(t, python.Stdin.Close())
	python.waitForLines(t, 2)
	s.expectRetireRefusal("called the source and disconnected")
}
