package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	nextVersion = version.Current + 1
	// valueSuffix is what the next build's added field appends to the value of each put.
	valueSuffix = "+next"
)

// writeNextRelease returns the replacements of a build overlay. They give this source a higher version, a field in a
// command that changes its effect, and a field in a status. A primary of that build sends the changed value to a
// standby, and each replica of the primary derives it from the field.
func writeNextRelease(t *testing.T) map[string]string {
	// Each pair is a line of the file and its replacement, in which $0 is the line.
	edits := map[string][]string{
		"base/version/version.go": {
			fmt.Sprintf("Current Number = %d", version.Current), fmt.Sprintf("Current Number = %d", nextVersion),
		},
		"state/command_encoding.go": {
			"command.Version = CommandVersion", fmt.Sprintf("$0\ncommand.ValueSuffix = %q", valueSuffix),
		},
		"state/machine.go": {
			"type Command struct {", "$0\nValueSuffix string `field:\"63\"`",
		},
		"state/request.go": {
			"func (m *Machine) applyRequest(command *Command) (*kv.Response, *kv.Error) {", fmt.Sprintf(`$0
				if m.control.GetFeatureVersion() >= %d && command.Request.Op.Put != nil {
					command.Request.Op.Put.Value = append(command.Request.Op.Put.Value, command.ValueSuffix...)
				}`, nextVersion),
		},
		"replication/status.go": {"type Status struct {", "$0\nAdded []Position `field:\"57\" json:\"added\"`"},
		"store/status.go":       {"return status, nil", "status.Added = []replication.Position{v.Position}\n$0"},
	}
	directory, replacements := t.TempDir(), map[string]string{}
	for name, pairs := range edits {
		path, err := filepath.Abs(filepath.Join("../../internal", name))
		testsupport.RequireNoError(t, err)
		source := string(readFile(t, path))
		for ; len(pairs) > 0; pairs = pairs[2:] {
			requireEqual(t, fmt.Sprintf("the count of %q in %s", pairs[0], name), 1, strings.Count(source, pairs[0]))
			source = strings.Replace(source, pairs[0], strings.ReplaceAll(pairs[1], "$0", pairs[0]), 1)
		}
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(name, "/", "_"))
		testsupport.RequireNoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	return replacements
}

func TestEditsOfTheNextReleaseMatchTheSource(t *testing.T) { writeNextRelease(t) }
