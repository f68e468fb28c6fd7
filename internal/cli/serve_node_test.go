package cli

import (
	"strings"
	"testing"
)

func TestServeNodeRefusesRoleFlag(t *testing.T) {
	command := newRootCommand()
	command.SetArgs([]string{"serve", "node", "--version", "v1", "--cluster", "source", "--role", "primary", "--name",
		"n1", "--listen", "127.0.0.1:0", "--peers", "n1=127.0.0.1:0", "--data-dir", t.TempDir() + "/n1"})
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "cutover init") {
		t.Fatalf("--role returned %v; expected an error that names cutover init", err)
	}
}

func TestServeRefusesAShortProgressInterval(t *testing.T) {
	for _, role := range []string{"node", "bridge", "gateway"} {
		command := newRootCommand()
		command.SetArgs([]string{"serve", role, "--etcd-progress-interval", "1ms"})
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "at least 100ms") {
			t.Errorf("serve %s returned %v; expected an error that names the minimum", role, err)
		}
	}
}
