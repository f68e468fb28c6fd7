package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestClusterEpochOutranksGroupEpochsInEitherOrder(t *testing.T) {
	restored := kv.Notice{
		Cluster: "old", Keyspace: 7, Serving: true, ClusterEpoch: 1,
		Assignment: kv.Assignment{Cluster: "old", Epoch: 1000},
	}
	// With promote_first, a group is assigned to the source while the target is the primary.
	for _, current := range []kv.Assignment{{Cluster: "new", Epoch: 2}, {Cluster: "old", Epoch: 1000}} {
		notices := []kv.Notice{
			restored, {
				Cluster: "new", Keyspace: 7, Serving: true, ClusterEpoch: 4, Assignment: current,
				Linked: current.Cluster == "old",
			},
		}
		for _, order := range [][]int{{0, 1}, {1, 0}, {0, 1, 0}} {
			now, router := time.Unix(1000, 0), New([]int{1, 1}, 1)
			router.Step(now)
			sessions := map[int]*Session{}
			for _, session := range router.sessions {
				sessions[session.Cluster] = session
			}
			for _, index := range order {
				router.HandleNotice(now, sessions[index].ID, notices[index])
			}
			source, target := router.getHealth(sessions[0]), router.getHealth(sessions[1])
			if source != healthUnusable || target != healthServing || router.GetAssignment() != current {
				t.Errorf("order %v: got health %d and %d with assignment %+v, expected only the target to be "+
					"usable, with %+v", order, source, target, router.GetAssignment(), current)
			}
		}
	}
}
