package client

import "github.com/zorvanne/cutover/kv"

// minEndedGrantCount is how many ids of ended leases a client remembers at least. It remembers at most twice as many.
const minEndedGrantCount = 16384

// endedGrants holds the latest grant of each id whose lease a client has stopped renewing. The zero value is empty.
type endedGrants struct {
	newer, older map[kv.LeaseID]kv.GrantID
}

func (g *endedGrants) recordGrant(id kv.LeaseID, grantID kv.GrantID) {
	if g.newer == nil || len(g.newer) == minEndedGrantCount {
		g.newer, g.older = map[kv.LeaseID]kv.GrantID{}, g.newer
	}
	g.newer[id] = grantID
}

// supersedeGrant follows a grant of id that may have taken effect. A Revoke that named an earlier grant would leave that lease until its expiry.
func (c *Client) supersedeGrant(id kv.LeaseID) {
	delete(c.endedGrants.newer, id)
	delete(c.endedGrants.older, id)
	if l := c.leases[id]; l != nil {
		l.isSuperseded = true
	}
}

func (g *endedGrants) findGrant(id kv.LeaseID) (grantID kv.GrantID, found bool) {
	if grantID, found = g.newer[id]; !found {
		grantID, found = g.older[id]
	}
	return grantID, found
}
