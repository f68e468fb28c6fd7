package etcdconn

import (
	"net/netip"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/kv"
)

// Rules assigns stock clients to groups. It is immutable, and nil has no rules.
type Rules struct{ Groups []kv.EtcdGroup }

// Replace returns r if it holds groups, so that each Caller's cached result stays valid.
func (r *Rules) Replace(groups []kv.EtcdGroup) *Rules {
	if r != nil && kv.AreEtcdGroupsEqual(r.Groups, groups) {
		return r
	}
	return &Rules{groups}
}

// Caller is a stock client. Its methods are safe for concurrent use.
type Caller struct {
	// Identity and Address are as in kv.Hello.
	Identity, Address string
	assigned          atomic.Pointer[assignment]
}

type assignment struct {
	rules *Rules
	group string
}

// FindGroup returns the caller's group. Like a stock client's requests, it names kv.GatewayGroup as "".
func (c *Caller) FindGroup(rules *Rules) string {
	if rules == nil || len(rules.Groups) == 0 {
		return ""
	}
	if cached := c.assigned.Load(); cached != nil && cached.rules == rules {
		return cached.group
	}
	// An empty identity or address matches no rule.
	identity, _ := security.ParseIdentity(c.Identity)
	address, _ := netip.ParseAddrPort(c.Address)
	if identity.Role != security.RoleClient {
		identity.Name = ""
	}
	group := kv.FindEtcdGroup(rules.Groups, identity.Name, address.Addr())
	if group == kv.GatewayGroup {
		group = ""
	}
	c.assigned.Store(&assignment{rules, group})
	return group
}

// GetGroup returns the group of the call's client, or "" for kv.GatewayGroup.
func (c *Call) GetGroup() string { return c.connection.caller.FindGroup(c.table.rules.Load()) }

// GetIdentity returns kv.Hello.Identity of the call's client.
func (c *Call) GetIdentity() string { return c.connection.caller.Identity }

// GetPolicy returns the limits of the call's client, or nil.
func (c *Call) GetPolicy() *access.Policy { return c.connection.policy }
