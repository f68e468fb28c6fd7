package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/cluster"
)

// shedCounter adds up the counters of servers, each of which restarts at 0 with its process. Its zero value is ready to
// use.
type shedCounter struct {
	previous map[shedSource]int64
	totals   map[string]int64
}

type shedSource struct{ address, group string }

func (c *shedCounter) recordView(view cluster.View) {
	if c.totals == nil {
		c.previous, c.totals = map[shedSource]int64{}, map[string]int64{}
	}
	for _, node := range view.Nodes {
		if node.Status == nil {
			continue
		}
		for _, clients := range node.Status.Groups {
			source := shedSource{node.Address, clients.Group}
			if clients.ShedCount < c.previous[source] {
				c.previous[source] = 0
			}
			c.totals[clients.Group] += clients.ShedCount - c.previous[source]
			c.previous[source] = clients.ShedCount
		}
	}
}

// countShedRequests sums over the sites, once followStatus has ended.
func (r *run) countShedRequests() map[string]int64 {
	counts := map[string]int64{}
	for _, s := range r.sites {
		totals := map[string]int64{}
		for _, name := range r.scenario.GroupNames {
			routed := r.scenario.GetRoutedGroup(name, s.Site)
			totals[routed] = s.shedCounter.totals[routed]
		}
		for routed, total := range totals {
			counts[routed] += total
		}
	}
	return counts
}

func (r *Report) writeShedRequests(table io.Writer) {
	for _, group := range slices.Sorted(maps.Keys(r.ShedRequestCount)) {
		if count := r.ShedRequestCount[group]; count > 0 {
			fmt.Fprintf(table, "%d requests of %s were shed\n", count, group)
		}
	}
}
