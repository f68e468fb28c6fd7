package store

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestReleaseQueueWakesExactlyTheReleasedSequences(t *testing.T) {
	type subscription struct {
		sequence replication.Sequence
		done     <-chan struct{}
		isFired  bool
	}
	rapid.Check(t, func(t *rapid.T) {
		var queue visibilityQueue
		var subscriptions []*subscription
		drawSequence := func(t *rapid.T) replication.Sequence {
			return replication.Sequence(rapid.IntRange(0, 8).Draw(t, "sequence"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"subscribe": func(t *rapid.T) {
				sequence := drawSequence(t)
				subscriptions = append(subscriptions,
					&subscription{sequence: sequence, done: queue.subscribe(sequence)})
			},
			"fire": func(t *rapid.T) {
				visible := drawSequence(t)
				queue.fire(visible)
				for _, s := range subscriptions {
					s.isFired = s.isFired || s.sequence <= visible
				}
			},
			"": func(t *rapid.T) {
				pending := map[replication.Sequence]bool{}
				for _, s := range subscriptions {
					isClosed := true
					select {
					case <-s.done:
					default:
						isClosed, pending[s.sequence] = false, true
					}
					if isClosed != s.isFired {
						t.Fatalf("the channel of sequence %d has closed=%t; expected %t", s.sequence, isClosed,
							s.isFired)
					}
				}
				if len(queue.waits) != len(pending) {
					t.Fatalf("the queue has %d elements; expected %d, one for each pending sequence", len(queue.waits),
						len(pending))
				}
			},
		})
	})
}
