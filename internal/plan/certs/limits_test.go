package certs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLimitsChangeOnlyOnRequestAndWithTheKey(t *testing.T) {
	root := t.TempDir()
	authority, err := OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	name := security.Identity{Role: security.RoleClient, Site: "east", Name: "app"}
	for index, step := range []struct {
		revokes, removesLimits, isRefused bool
		requested, expected               access.Limits
	}{
		{requested: "write=a", expected: "write=a"},
		{expected: "write=a"},
		{requested: "read=a", isRefused: true, expected: "write=a"},
		{removesLimits: true, isRefused: true, expected: "write=a"},
		{revokes: true, requested: "read=a", expected: "read=a"},
		{revokes: true, expected: "read=a"},
		{revokes: true, removesLimits: true},
		{requested: "read=a", isRefused: true},
		{revokes: true},
	} {
		if step.revokes {
			testsupport.RequireNoError(t, authority.Revoke(name))
		}
		request := Request{Identity: name, ForcesRenewal: true, RemovesLimits: step.removesLimits}
		request.Identity.Limits = step.requested
		_, issueErr := authority.Issue(request)
		credentials, err := Load(root, name)
		testsupport.RequireNoError(t, err)
		if actual := credentials.GetIdentity().Limits; actual != step.expected || (issueErr != nil) != step.isRefused {
			t.Fatalf("step %d, %+v, gave the limits %s and the error %v", index, step, actual, issueErr)
		}
	}
}

func TestClientsWithOneLeaseTagAreRefused(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	testsupport.RequireNoError(t, err)
	requests := map[access.LeaseTag]Request{}
	for index := 0; ; index++ {
		request := Request{
			Identity: security.Identity{
				Role: security.RoleClient, Site: "east", Name: fmt.Sprint(index), Limits: "write=a",
			},
		}
		tag := access.ComputeLeaseTag(request.Identity.OmitLimits().String())
		if earlier, found := requests[tag]; found {
			_, err := authority.Issue(earlier)
			testsupport.RequireNoError(t, err)
			if _, err := authority.Issue(request); err == nil || !strings.Contains(err.Error(), "same lease IDs") {
				t.Errorf("issuing %s after %s returned %v; expected a refusal", request.Identity, earlier.Identity, err)
			}
			return
		}
		requests[tag] = request
	}
}
