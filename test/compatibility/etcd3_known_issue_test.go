//go:build external

package compatibility

import (
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// See journal/bug-stock-write-repeated.md.
func TestKnownIssueLostConnectionRepeatsAnNpmWrite(t *testing.T) {
	s := startSite(t)
	node := startProgram(t, "node", "testdata/etcd3_lost_connection.js", findTool(t, "etcd3/node_modules"), s.Source.Endpoints[0])
	testsupport.WaitUntil(t, waitTimeout, "the script has printed the key's version", func() bool {
		testsupport.RequireNoError(t, node.checkRunning())
		return len(node.getOutput()) > 0
	})
	if keyVersion := node.getOutput()[0]; keyVersion != "2" {
		t.Fatalf("the key has version %s after one put, expected the known issue that it has version 2", keyVersion)
	}
	t.Skip("expected failure: the put took effect twice")
}
