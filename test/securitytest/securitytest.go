// Package securitytest issues credentials for tests.
package securitytest

import (
	"testing"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

// Issue returns the credentials of an identity such as "client/site-1/app", valid for
// 127.0.0.1. It creates the authority at root if there is none.
func Issue(tb testing.TB, root, identityText string) *security.Credentials {
	tb.Helper()
	identity, err := security.ParseIdentity(identityText)
	if err != nil {
		tb.Fatal(err)
	}
	authority, err := certs.OpenAuthority(root)
	if err != nil {
		tb.Fatal(err)
	}
	if _, err := authority.Issue(certs.Request{Identity: identity, Hosts: []string{"127.0.0.1"}}); err != nil {
		tb.Fatal(err)
	}
	credentials, err := certs.Load(root, identity)
	if err != nil {
		tb.Fatal(err)
	}
	return credentials
}
