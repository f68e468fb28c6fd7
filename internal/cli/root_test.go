package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMistypedCommandLinesFail(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "plan.yaml"), []byte("# the operator's own plan"),
		0o600); err != nil {
		t.Fatal(err)
	}
	for expected, arguments := range map[string][]string{
		`unknown command "nod" for "cutover serve"`:              {"serve", "nod"},
		`unknown command "declare" for "cutover member"`:         {"member", "declare"},
		`got the arguments ["plan.yaml"]; usage: cutover status`: {"status", "plan.yaml"},
		"usage: cutover rollback GROUP|all":                      {"rollback"},
		"usage: cutover kv put KEY [VALUE]":                      {"kv", "put"},
		"unknown flag: --plna; see cutover status --help":        {"status", "--plna", "plan.yaml"},
		"plan.yaml exists and belongs to no local topology":      {"dev", "up", "--dir", directory},
	} {
		command := newRootCommand()
		command.SetArgs(arguments)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("cutover %v returned %v; expected an error with %q", arguments, err, expected)
		}
	}
}
