//go:build mutation

package mutation

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSimulationCatchesEveryMutation(t *testing.T) { requireCaught(t, "../simulation", mutations) }

func TestOverloadSimulationCatchesEveryMutation(t *testing.T) {
	requireCaught(t, "../../client/internal/overload", overloadMutations)
}

func TestEtcdMirrorSimulationCatchesEveryMutation(t *testing.T) {
	requireCaught(t, "../etcdmirror", etcdMirrorMutations, "-violation")
}

func TestSpaceModelCatchesEveryMutation(t *testing.T) {
	requireCaught(t, "../../internal/store/pressure", spaceMutations)
}

// writeOverlay returns the path of a file for go build's -overlay flag.
func writeOverlay(t *testing.T, m mutation) string {
	sourcePath, mutated := m.mutateSource(t)
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	testsupport.RequireNoError(t, os.WriteFile(mutatedPath, mutated, 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: mutatedPath}})
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// requireCaught runs the tests of the package in directory with each mutation, until one fails with its violation.
// The tests get that pattern in each of violationFlags.
func requireCaught(t *testing.T, directory string, mutations []mutation, violationFlags ...string) {
	t.Parallel()
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "mutated.test")
			build := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", binary, "-ldflags=-s -w",
				"-overlay", writeOverlay(t, m), "-vet=off", directory)
			if output, err := build.CombinedOutput(); err != nil {
				t.Fatalf("build the mutation: %v\n%s", err, output)
			}
			run := exec.CommandContext(t.Context(), binary, "-test.timeout=20m", "-test.skip=TestSeedIsDeterministic")
			for _, name := range violationFlags {
				run.Args = append(run.Args, name+"="+m.violation)
			}
			pipe, err := run.StdoutPipe()
			testsupport.RequireNoError(t, err)
			run.Dir, run.Stderr = directory, run.Stdout
			testsupport.RequireNoError(t, run.Start())
			violation := regexp.MustCompile(`: at .*(` + m.violation + `).*`)
			var output, line []byte
			for reader := bufio.NewReader(pipe); err == nil; {
				line, err = reader.ReadBytes('\n')
				output = append(output, line...)
				if reported := violation.Find(line); reported != nil && bytes.Contains(output, []byte("--- FAIL")) {
					// The remaining tests cannot change the result.
					_, _ = run.Process.Kill(), run.Wait()
					t.Logf("caught%.300s", reported)
					return
				}
			}
			if err := run.Wait(); err != nil {
				t.Fatalf("the run failed without reporting %q: %v\n%s", m.violation, err, output)
			}
			t.Fatalf("the simulation passed with %q replaced by %q in %s", m.original, m.replacement, m.file)
		})
	}
}
