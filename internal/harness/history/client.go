package history

import (
	"fmt"
	"slices"
)

// client is one incarnation of a client.
type client struct {
	shard     int
	id        ClientID
	site      *site
	groupName string
	// group is nil for a client without limits.
	group            *group
	crashed, stopped microseconds
	faults           []clientFault
	// slowGrants holds the grants that took at least half of their TTL.
	slowGrants []slowGrant
	// minRevision is the highest revision that the client has seen so far in the third pass.
	minRevision observation
}

type clientFault struct {
	kind ClientFault
	period
}

func (c *client) String() string {
	if c.groupName == "" {
		return fmt.Sprintf("client %d.%d", c.shard, c.id)
	}
	return fmt.Sprintf("client %d.%d in %s", c.shard, c.id, c.groupName)
}

func (c *client) raiseMinRevision(seen observation) {
	if seen.revision > c.minRevision.revision {
		c.minRevision = seen
	}
}

func (c *client) endFault(kind ClientFault, now microseconds) {
	if index := slices.IndexFunc(c.faults, func(f clientFault) bool {
		return f.kind == kind && f.end == never
	}); index >= 0 {
		c.faults[index].end = now
	}
}

// isExcluded reports whether an event on c excludes a measurement from the limits.
func (c *client) isExcluded(measured period) bool {
	return slices.ContainsFunc(c.faults, func(f clientFault) bool {
		return measured.overlaps(period{f.start, f.end + recoveryTime})
	})
}

// wasUnreachable reports whether c was paused or partitioned at some time in during.
func (c *client) wasUnreachable(during period) bool {
	return slices.ContainsFunc(c.faults, func(f clientFault) bool {
		return (f.kind == FaultPause || f.kind == FaultPartition) && f.overlaps(during)
	})
}
