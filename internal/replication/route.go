package replication

import (
	"slices"
	"strings"

	"github.com/zorvanne/cutover/kv"
)

// FullAdmission is the value of Route.Admitted that admits every client.
const FullAdmission = 1000

// Route says which cluster serves a client group.
//
// A move has three steps. Prepare sets MovingTo. Pacing raises Admitted, and each
// admitted client is assigned (MovingTo, Epoch+1). Fence makes that the route,
// after which a write with an older epoch is rejected.
type Route struct {
	Group    string         `field:"1" json:"group"`
	Home     kv.ClusterName `field:"2" json:"home"`
	MovingTo kv.ClusterName `field:"3" json:"moving_to,omitempty"`
	// Admitted is the share of clients told to move, in thousandths.
	Admitted uint32        `field:"4" json:"admitted"`
	Epoch    kv.GroupEpoch `field:"5" json:"epoch"`
}

// GetAssignment returns the assignment of one client of the group.
func (r Route) GetAssignment(client kv.ClientID) kv.Assignment {
	if r.MovingTo != "" && uint32(client%FullAdmission) < r.Admitted {
		return kv.Assignment{Cluster: r.MovingTo, Epoch: r.Epoch + 1}
	}
	return kv.Assignment{Cluster: r.Home, Epoch: r.Epoch}
}

// RouteUpdate advances the move of Group to Destination. It is idempotent.
// If the group is moving elsewhere, that move is cancelled and fenced at once.
type RouteUpdate struct {
	// Group may be kv.AllGroups from feature version 3 on, and then names Routes.Default.
	Group string `field:"1"`
	// ClusterEpoch and GroupEpoch are the epochs that the sender saw. If either
	// has changed, the update is refused, so a delayed copy cannot undo a later move.
	ClusterEpoch Epoch          `field:"2"`
	GroupEpoch   kv.GroupEpoch  `field:"3"`
	Destination  kv.ClusterName `field:"4"`
	// Admitted only ever raises Route.Admitted.
	Admitted uint32 `field:"5"`
	// Fence completes the move.
	Fence bool `field:"6"`
	// ReportedEpoch, unless 0, makes the update move nothing. It raises the route above this epoch, if
	// Route.IsOutrankedBy it.
	ReportedEpoch kv.GroupEpoch `field:"7"`
}

// MaxReportedEpoch bounds the group epochs that are accepted from clients, so that a route's epoch cannot overflow.
const MaxReportedEpoch kv.GroupEpoch = 1 << 62

// IsOutrankedBy reports whether a client that holds epoch would ignore the next move, which issues at most Epoch+2.
// Such an epoch comes from a history that a restore has lost.
func (r Route) IsOutrankedBy(epoch kv.GroupEpoch) bool { return epoch > r.Epoch+2 }

// Advance returns the route after update, whose epochs the caller has checked.
func (r Route) Advance(update RouteUpdate) Route {
	switch {
	case update.ReportedEpoch != 0:
		if r.IsOutrankedBy(update.ReportedEpoch) && update.ReportedEpoch <= MaxReportedEpoch {
			r.Epoch = update.ReportedEpoch + minGroupEpochBump
		}
		return r
	case update.Destination == r.Home && r.MovingTo == "":
		return r
	case update.Destination == r.Home:
		// Admitted clients hold Epoch+1, so the way back must outrank it.
		return Route{Group: r.Group, Home: r.Home, Epoch: r.Epoch + 2}
	case update.Fence:
		return Route{Group: r.Group, Home: update.Destination, Epoch: r.Epoch + 1}
	}
	r.MovingTo = update.Destination
	r.Admitted = max(r.Admitted, min(update.Admitted, FullAdmission))
	return r
}

// Routes holds the route of every group.
type Routes struct {
	// Default applies to each group that is not in Groups.
	Default Route `field:"1" json:"default"`
	// Groups is sorted by name.
	Groups []Route `field:"2" json:"groups"`
}

// NewRoutes sends every group to home, with the first group epoch of epoch.
func NewRoutes(home kv.ClusterName, epoch Epoch) Routes {
	return Routes{Default: Route{Home: home, Epoch: kv.GroupEpoch(epoch) << 32}}
}

// Reset sends every group to home, with a group epoch that outranks those of r and
// their successors before epoch, including those that a forced rollback discarded.
func (r Routes) Reset(home kv.ClusterName, epoch Epoch) Routes {
	highest := r.Default.Epoch
	for _, route := range r.Groups {
		highest = max(highest, route.Epoch)
	}
	return NewRoutes(home, max(epoch, Epoch(highest>>32)+1))
}

func (r Routes) findGroup(group string) (int, bool) {
	return slices.BinarySearchFunc(r.Groups, group, func(route Route, name string) int {
		return strings.Compare(route.Group, name)
	})
}

// Get returns the route of group.
func (r Routes) Get(group string) Route {
	if index, found := r.findGroup(group); found {
		return r.Groups[index]
	}
	route := r.Default
	route.Group = group
	return route
}

// With returns a copy of r that holds route. The route of kv.AllGroups, which no client has, replaces Default.
func (r Routes) With(route Route) Routes {
	if route.Group == kv.AllGroups {
		route.Group = ""
		r.Default = route
		return r
	}
	index, found := r.findGroup(route.Group)
	r.Groups = slices.Clone(r.Groups)
	if found {
		r.Groups[index] = route
	} else {
		r.Groups = slices.Insert(r.Groups, index, route)
	}
	return r
}

// minGroupEpochBump is the margin above a reported epoch, and the length of a revision bump if the clock is behind or
// has not advanced.
const minGroupEpochBump = 16

// Bump returns the same routes with group epochs that outrank those of a lost history, also one that has bumped its
// revision itself. revision is the end of the revision bump, a Unix time in microseconds. Its seconds fit below the
// cluster epoch in a group epoch.
func (r Routes) Bump(revision kv.Revision) Routes {
	raise := func(route *Route) {
		route.Epoch = max(route.Epoch+minGroupEpochBump, route.Epoch>>32<<32+kv.GroupEpoch(uint32(revision/1_000_000)))
	}
	raise(&r.Default)
	r.Groups = slices.Clone(r.Groups)
	for index := range r.Groups {
		raise(&r.Groups[index])
	}
	return r
}

// Collapse returns routes that send every group to home from epoch on.
// A group that is already there keeps its epoch, so its writes are not fenced.
func (r Routes) Collapse(home kv.ClusterName, epoch Epoch) Routes {
	collapsed := r.Reset(home, epoch)
	for _, route := range r.Groups {
		if route.Home == home && route.MovingTo == "" {
			collapsed.Groups = append(collapsed.Groups, route)
		}
	}
	return collapsed
}
