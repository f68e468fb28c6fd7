package history

import "time"

// DrainTimeout is how long after Manifest.LoadEnd a generator must wait for its outstanding
// requests. The final revision is read once none remains, or else after this timeout.
const DrainTimeout = 30 * time.Second

// exceedsDrainTimeout reports whether a generator's time may be later than the end of DrainTimeout.
func (r *run) exceedsDrainTimeout(at microseconds) bool {
	return at+r.clockError > r.load.end+microseconds(DrainTimeout.Microseconds())
}

// verifyDrained fails the run if a request of the load outlasted DrainTimeout. That includes
// every acknowledged write that site.lastLoadRevision omits.
func (s *shard) verifyDrained(op *operation, c *client) {
	// A cancelled renewal and the requests of a crashed client may have no Return.
	isAbandoned := op.reply.Outcome == OutcomeUnknown && (op.call.Type == Renew || !s.exceedsDrainTimeout(c.crashed))
	if min(op.scheduled, op.invoked) <= s.load.end && s.exceedsDrainTimeout(op.returned) && !isAbandoned {
		s.addViolation(RuleDrainTimeout,
			subject{client: c, keys: op.call.Keys, revision: op.reply.Revision, time: op.scheduled},
			"%v was still outstanding %v after the load ended", s.describeOperation(op, c), DrainTimeout)
	}
}
