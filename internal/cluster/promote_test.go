package cluster

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestPromoteAvoidsALeaderWithoutContact(t *testing.T) {
	client := New(Address{Format: codec.V1, Endpoints: []string{"leader", "follower"}}, nil)
	for index, age := range []time.Duration{time.Minute, 0} {
		client.views[index].Status = &replication.Status{
			PeerContactAge: age, Control: replication.Control{Link: replication.Link{State: replication.LinkFollowing}},
		}
		client.receivedAt[index] = time.Now().Add(time.Hour) // The status stays recent if the test is paused.
	}
	for kind, expected := range map[replication.TransitionKind]int{replication.Promote: 1, replication.Detach: 0} {
		order := client.listExecutors(&replication.Command{Transition: &replication.Transition{Kind: kind}})
		if len(order) != 2 || order[0].index != expected {
			t.Errorf("%s goes first to node %d of %d, expected node %d of 2", kind, order[0].index, len(order),
				expected)
		}
	}
}
