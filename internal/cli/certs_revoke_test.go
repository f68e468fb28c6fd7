package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRevocationFailsInATreeThatAnotherAuthorityHasReplaced(t *testing.T) {
	previous, next := t.TempDir(), t.TempDir()
	for _, identity := range []string{"client/east/first", "client/east/second", "orchestrator"} {
		securitytest.Issue(t, previous, identity)
	}
	testsupport.RequireNoError(t, revokeIdentities(io.Discard, previous, []string{"client/east/first"}))

	securitytest.Issue(t, next, "orchestrator")
	for _, name := range []string{"orchestrator/tls.crt", "orchestrator/tls.key"} {
		testsupport.RequireNoError(t, os.Rename(filepath.Join(next, name), filepath.Join(previous, name)))
	}
	err := revokeIdentities(io.Discard, previous, []string{"client/east/second"})
	if err == nil || !strings.Contains(err.Error(), "another authority") {
		t.Errorf("the revocation returned %v, expected an error that names another authority", err)
	}
}
