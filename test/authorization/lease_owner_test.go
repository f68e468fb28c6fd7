package authorization

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func findNamesWithOneLeaseTag() (first, second string) {
	names := map[access.LeaseTag]string{}
	for index := 0; ; index++ {
		name := fmt.Sprint("app-", index)
		tag := access.ComputeLeaseTag("client/site-1/" + name)
		if names[tag] != "" {
			return names[tag], name
		}
		names[tag] = name
	}
}

func TestClientsWithOneLeaseTagDoNotShareLeases(t *testing.T) {
	s := startSite(t, testbed.Config{GatewayCount: 1, Groups: []string{"default"}})
	holderName, otherName := findNamesWithOneLeaseTag()
	// Only an outside authority issues both names, so the first is hidden from cutover certs.
	s.runCerts(t, holderName, "--write", "/holder/")
	hidden := t.TempDir() + "/holder"
	testsupport.RequireNoError(t, os.Rename(s.getIdentityDirectory(holderName), hidden))
	s.runCerts(t, otherName, "--write", "/other/")
	testsupport.RequireNoError(t, os.Rename(hidden, s.getIdentityDirectory(holderName)))

	planned := s.Plan.Sites[0]
	relayed := client.Config{Gateways: planned.ListDedicatedGateways()}
	translated := client.Config{Direct: true, Clusters: []client.Cluster{{Protocol: "v1", Endpoints: relayed.Gateways}}}
	source := client.Config{
		Direct: true, Clusters: []client.Cluster{{Protocol: "v1", Endpoints: planned.Source.Endpoints}},
	}
	lease, err := s.connectLibrary(t, relayed, holderName).Grant(newContext(t), 10*time.Minute)
	testsupport.RequireNoError(t, err)
	id := lease.GetID()
	checkPaths := func() {
		for path, config := range map[string]client.Config{"relayed": relayed, "translated": translated, "v1": source} {
			for name, isOwner := range map[string]bool{holderName: true, otherName: false} {
				response, err := s.connectLibrary(t, config, name).
					Do(newContext(t), &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{id}}})
				testsupport.RequireNoError(t, err)
				if ttl := response.Leases[0].TTLSeconds; (ttl != 0) != isOwner {
					t.Errorf("%s: the renewal of %s gives the TTL %d, expected success: %t", path, name, ttl, isOwner)
				}
			}
			other := s.connectLibrary(t, config, otherName)
			for action, request := range map[string]*kv.Request{
				"inspect": {InspectLease: &kv.InspectLeaseRequest{ID: id}},
				"attach":  {Op: kv.Op{Put: &kv.PutRequest{Key: []byte("/other/key"), Lease: id}}},
				"revoke":  {Revoke: &kv.RevokeRequest{ID: id}},
			} {
				if _, err := other.Do(newContext(t), request); err == nil {
					t.Errorf("%s: %s may %s the lease of %s", path, otherName, action, holderName)
				}
			}
		}
	}
	s.runStep(t, core.ActionSeed)
	checkPaths()
	s.runStep(t, core.ActionRun)
	checkPaths()
	_, err = lease.Revoke(newContext(t))
	testsupport.RequireNoError(t, err)
}
