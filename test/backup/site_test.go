package backup

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// waitTimeout bounds every wait. It detects a hang, and is no latency limit.
	waitTimeout = time.Minute
	groupName   = "native"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// site is one site of real processes.
type site struct {
	plan.Site
	t         *testing.T
	testbed   *testbed.Testbed
	directory string
}

func startSite(t *testing.T, hasTLS bool) *site {
	t.Helper()
	config := testbed.Config{
		Directory: t.TempDir(), Groups: []string{groupName}, TLS: hasTLS,
		Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	}
	bed := testsite.Start(t, config)
	return &site{Site: bed.Plan.Sites[0], t: t, testbed: bed, directory: config.Directory}
}

// runProgram returns the combined output of a program.
func runProgram(t testing.TB, directory, binary string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	path, err := filepath.Abs(binary)
	testsupport.RequireNoError(t, err)
	command := exec.CommandContext(ctx, path, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	return string(output), err
}

func requireProgram(t testing.TB, directory, binary string, arguments ...string) string {
	t.Helper()
	output, err := runProgram(t, directory, binary, arguments...)
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", filepath.Base(binary), arguments, err, output)
	}
	return output
}

// requireCommand runs cutover in the directory of the plan.
func (s *site) requireCommand(arguments ...string) string {
	s.t.Helper()
	return requireProgram(s.t, s.directory, os.Args[0], arguments...)
}

func (s *site) requireRefusal(expected string, arguments ...string) {
	s.t.Helper()
	if output, err := runProgram(s.t, s.directory, os.Args[0], arguments...); err == nil ||
		!strings.Contains(output, expected) {
		s.t.Fatalf("cutover %q ended with %v and printed %q, expected a failure with %q", arguments, err, output,
			expected)
	}
}

// runSteps repeats a refused step, because a slow machine may fail a gate.
func (s *site) runSteps(steps ...string) {
	s.t.Helper()
	for _, step := range steps {
		waitUntil(s.t, func(context.Context) error {
			output, err := runProgram(s.t, s.directory, os.Args[0], strings.Fields(step)...)
			if err != nil {
				return fmt.Errorf("cutover %s: %w: %s", step, err, output)
			}
			return nil
		})
	}
}

// emptySource restarts the nodes of the source without their data.
func (s *site) emptySource() {
	nodes := s.testbed.Select(0, testbed.RoleSource)
	defer nodes.Kill()()
	testsupport.RequireNoError(s.t, nodes.EraseDisks())
}

func (s *site) newClient(ctx context.Context) *client.Client {
	config := client.Config{Group: groupName, Clusters: []client.Cluster{
		{Protocol: s.Source.Version.String(), Endpoints: s.Source.Endpoints},
		{Protocol: s.Target.Version.String(), Endpoints: s.Target.Endpoints},
	}}
	var err error
	if root := s.testbed.Plan.Certs; root != "" {
		config.Credentials, err = client.LoadCredentials(certs.GetDirectory(root, certs.GetDefaultClient(s.Name)))
		testsupport.RequireNoError(s.t, err)
	}
	library, err := client.New(ctx, config)
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(library.Close)
	return library
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t testing.TB, check func(context.Context) error) {
	t.Helper()
	testsupport.RequireNoError(t, testbed.WaitUntil(newContext(t), waitTimeout, check))
}
