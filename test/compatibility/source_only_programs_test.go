//go:build external

package compatibility

import (
	"context"
	"fmt"
	"os/exec"
	"testing"

	"github.com/zorvanne/cutover/test/testsite"
)

// systemPython is the interpreter for which .ci/install-tools installs python-etcd3.
const systemPython = "/usr/bin/python3"

// startProgramLoads runs command once for all of the test as a watcher on each of paths, and again and again as a
// lock's contender. command takes the role and the endpoints as further arguments.
func (s *site) startProgramLoads(paths map[string][]string, binary string, arguments ...string) (loads []load) {
	for path, endpoints := range paths {
		listArguments := func(role string) []string {
			return append(append(arguments[:len(arguments):len(arguments)], role), endpoints...)
		}
		watcher := startProgram(s.t, binary, listArguments("watcher")...)
		loads = append(loads, load{"watcher, " + path, func() (int, error) {
			return len(watcher.getOutput()), watcher.checkRunning()
		}})
		loads = append(loads, startLoad(s.t, "contender, "+path, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, waitTimeout)
			defer cancel()
			if output, err := exec.CommandContext(ctx, binary,
				listArguments("contender")...).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}))
	}
	return loads
}

func TestSourceOnlyNpmThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.migrateWithSourceRunning(s.startProgramLoads(s.listSourcePaths(), "node", "testdata/etcd3_strict.js",
		testsite.FindTool(t, "etcd3/node_modules")))
}

func TestSourceOnlyPythonThroughMigration(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.migrateWithSourceRunning(s.startProgramLoads(s.listSourcePaths(), systemPython,
		"testdata/python_etcd3_strict.py"))
}
