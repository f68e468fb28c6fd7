package orchestrator

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// runSuccession drives this replica's core.Succession, with the recorders' observations, until ctx ends.
func (s *server) runSuccession(ctx context.Context) {
	succession := core.Succession{Replica: s.config.Name}
	for wakeup.Sleep(ctx, tickInterval) {
		raft := s.node.GetState()
		if raft.Recovering {
			continue
		}
		output := succession.Tick(core.SuccessionInput{
			Now: time.Now(), Term: core.Term(raft.Term), IsLeader: raft.IsLeader, State: s.log.getSnapshot().State,
			Observations: s.getRecordedObservations(), Query: *s.log.reachQuery.Load(), Offer: *s.log.reachOffer.Load(),
		})
		if output.Reach != nil {
			s.proposeEntry(ctx, logEntry{Reach: output.Reach})
		}
		if output.Successor != "" {
			err := s.node.TransferLeadership(ctx, output.Successor)
			s.config.Logger.Warn("offered the leadership to a replica that reaches more clusters", "successor",
				output.Successor, "error", err)
		}
	}
}
