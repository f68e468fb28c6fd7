package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestDebugListenerUsesThePlansCertificates(t *testing.T) {
	directory := t.TempDir()
	planPath := filepath.Join(directory, "plan.yaml")
	testsupport.RequireNoError(t, os.WriteFile(planPath, []byte(`orchestrators: [127.0.0.1:7000]
certs: certs
sites:
  - name: east
    source: {name: old, version: v1, endpoints: [127.0.0.1:2379]}
    target: {name: new, version: v2, endpoints: [127.0.0.1:3379]}
    bridges: [{name: bridge-1, source_relay: 127.0.0.1:7100, target_relay: 127.0.0.1:7101}]
    gateways: [{name: gateway-1, address: 127.0.0.1:7200}]
`), 0o600))
	for role, name := range map[string]string{"gateway": "gateway-1", "bridge": "bridge-1"} {
		securitytest.Issue(t, filepath.Join(directory, "certs"), role+"/east/"+name)
		command, _, err := newServeCommand().Find([]string{role})
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, command.ParseFlags([]string{"--plan", planPath, "--name", name}))
		command.SetContext(t.Context())
		listener, err := listenForDebug(command, "0.0.0.0:0")
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, listener.Close())
	}
}
