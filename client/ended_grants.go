package client

import (
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// minEndedGrantCount is how many ids of ended leases a client remembers at least. It remembers at most twice as
	// many.
	minEndedGrantCount = 16384
	// maxUnresolvedGrantCount is how many of the latest grants with an unknown outcome it remembers for each.
	maxUnresolvedGrantCount = 16
)

// endedGrants holds, for each id whose lease a client has stopped renewing, its latest confirmed grant and then
// the later ones with an unknown outcome. A stored slice is never modified. The zero value is empty.
type endedGrants struct {
	newer, older map[kv.LeaseID][]kv.GrantID
}

func (g *endedGrants) recordGrant(id kv.LeaseID, grantIDs ...kv.GrantID) {
	if g.newer == nil || len(g.newer) == minEndedGrantCount {
		g.newer, g.older = map[kv.LeaseID][]kv.GrantID{}, g.newer
	}
	g.newer[id] = grantIDs
}

// supersedeGrant follows a grant that may have taken effect; response is nil if that is unknown.
// A Revoke that named only an earlier grant of the id would leave that lease until its expiry.
func (c *Client) supersedeGrant(request *kv.Request, response *kv.Response) {
	id := request.Grant.ID
	grantIDs := c.endedGrants.findGrants(id)
	if l := c.leases[id]; l != nil && !l.isSuperseded {
		l.isSuperseded, grantIDs = true, []kv.GrantID{l.grantID}
	}
	switch {
	case grantIDs == nil:
	case response != nil:
		c.endedGrants.recordGrant(id, response.Leases[0].GrantID)
	default:
		retained := grantIDs[max(1, len(grantIDs)-maxUnresolvedGrantCount+1):]
		c.endedGrants.recordGrant(id,
			slices.Concat(grantIDs[:1], retained, []kv.GrantID{replication.ComputeGrantID(request.ID)})...)
	}
}

// findGrants returns nil for an unknown id.
func (g *endedGrants) findGrants(id kv.LeaseID) []kv.GrantID {
	if grantIDs := g.newer[id]; grantIDs != nil {
		return grantIDs
	}
	return g.older[id]
}
