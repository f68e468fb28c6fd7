package access

import (
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLimitedClientCannotNameAnotherGroup(t *testing.T) {
	policy := newPolicy(t, Permissions{WritePrefixes: []string{"/search/"}})
	err := policy.Check(&kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("/search/key")}}, Group: "billing"})
	testsupport.ExpectFailure(t, "bug-client-names-any-group", err == nil, "a client may write in any group")
}

// etcd stores no owner, so a gateway in front of it has only Check.
func TestLeaseOnEtcdHasOneOwner(t *testing.T) {
	policy := newPolicy(t, Permissions{WritePrefixes: []string{"/search/"}})
	foreignID := kv.LeaseID(policy.leaseTag)<<leaseSerialBits | 1
	err := policy.Check(&kv.Request{Revoke: &kv.RevokeRequest{ID: foreignID}})
	testsupport.ExpectFailure(t, "bug-colliding-lease-owners", err == nil,
		"a client may revoke lease %x, which another has granted with its tag", foreignID)
}
