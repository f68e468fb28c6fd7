package muxserver

import (
	"github.com/zorvanne/cutover/internal/replication"
)

func forwardWrites(
	relay replication.Relay, call *serverCall, batch *replication.WriteBatch,
) (*replication.WriteResults, error) {
	results, err := relay.ForwardWrites(call.charge.NewWriteContext(call.ctx), batch)
	if err != nil || results == nil {
		return nil, err
	}
	// A batch returns too few keys for their overhead to count.
	return results, call.charge.ReserveWriteReply(call.ctx, results.GetSize(), 0)
}
