package replication

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/kv"
)

// A client keeps the assignment with the highest epoch, so every change must outrank all earlier ones.
func TestEveryNewAssignmentOutranksTheEarlierOnes(t *testing.T) {
	clusters, groups := rapid.SampledFrom([]kv.ClusterName{"source", "target"}), []string{"b", "a", "c"}
	rapid.Check(t, func(t *rapid.T) {
		epoch, client := Epoch(1), kv.ClientID(rapid.Uint64().Draw(t, "client"))
		routes, held := NewRoutes("source", epoch), map[string]kv.Assignment{}
		t.Repeat(map[string]func(*rapid.T){
			"update": func(t *rapid.T) {
				routes = routes.With(routes.Get(rapid.SampledFrom(groups).Draw(t, "group")).Advance(RouteUpdate{
					Destination: clusters.Draw(t, "destination"),
					Admitted:    rapid.Uint32Range(0, 2*FullAdmission).Draw(t, "admitted"),
					Fence:       rapid.Bool().Draw(t, "fence"),
				}))
			},
			"retire": func(t *rapid.T) {
				epoch++
				home := clusters.Draw(t, "home")
				routes = routes.Collapse(home, epoch)
				for _, group := range groups {
					if route := routes.Get(group); route.Home != home || route.MovingTo != "" {
						t.Fatalf("route is %+v after a collapse to %s", route, home)
					}
				}
			},
			"forced rollback": func(*rapid.T) {
				epoch++
				routes = routes.Reset("source", epoch)
			},
			"lost assignment": func(t *rapid.T) {
				route := routes.Get(rapid.SampledFrom(groups).Draw(t, "group"))
				lost := kv.Assignment{
					Cluster: clusters.Draw(t, "cluster"),
					Epoch:   route.Epoch + kv.GroupEpoch(rapid.Uint64Range(3, 1<<36).Draw(t, "distance")),
				}
				raised := route.Advance(RouteUpdate{ReportedEpoch: lost.Epoch})
				routes, held[route.Group] = routes.With(raised), lost
				route.Epoch = raised.Epoch
				if raised != route {
					t.Fatalf("raised route is %+v, expected %+v", raised, route)
				}
			},
			"": func(t *rapid.T) {
				for _, group := range groups {
					route := routes.Get(group)
					next := route.GetAssignment(client)
					if next != held[group] && next.Epoch <= held[group].Epoch || next.Epoch < route.Epoch {
						t.Fatalf("route %+v assigns %+v after %+v", route, next, held[group])
					}
					held[group] = next
				}
			},
		})
	})
}

func TestRouteIgnoresReportedEpochThatIsCurrentOrTooHigh(t *testing.T) {
	route := Route{Home: "source", MovingTo: "target", Admitted: 1, Epoch: 10}
	for _, epoch := range []kv.GroupEpoch{1, route.Epoch + 2, MaxReportedEpoch + 1, math.MaxUint64} {
		if next := route.Advance(RouteUpdate{ReportedEpoch: epoch}); next != route {
			t.Errorf("route is %+v after reported epoch %d, expected %+v", next, epoch, route)
		}
	}
}
