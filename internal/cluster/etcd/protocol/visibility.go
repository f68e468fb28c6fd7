package protocol

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// Verdict says whether a client may see a result.
type Verdict uint8

// The verdicts.
const (
	// VerdictWait needs another state.
	VerdictWait Verdict = iota
	VerdictRelease
	// VerdictAbandon means that the history may have continued without the result. A write's outcome is then unknown.
	VerdictAbandon
)

// CheckVisibility decides on a result that the primary of epoch, which is in sync mode, produced at revision.
// state is of either cluster. Its read must have begun after the request arrived: an older one could predate a
// takeover, and would let a deposed primary serve stale reads.
func CheckVisibility(epoch Epoch, revision int64, state State) Verdict {
	if state.Side != epoch.Primary {
		position, found := state.GetPosition(epoch)
		if found && position >= revision {
			return VerdictRelease
		}
	}
	switch {
	case !state.IsPrimary() || state.Epoch.Number <= epoch.Number:
		return VerdictWait
	case state.Epoch.Tenure != epoch.Tenure:
		return VerdictAbandon
	case state.Epoch.IsSync() && state.Epoch.Link == epoch.Link:
		return VerdictWait
	}
	return VerdictRelease // The primary has detached. The standby of a later link was seeded after that.
}

// GetUnchangedSince returns a revision since which each key in a response to WrapRead has had its value. The request
// read single keys. It includes the epoch key, so whatever was released before that epoch is no later.
func GetUnchangedSince(response *pb.TxnResponse) (revision int64) {
	for _, result := range response.Responses {
		pairs := result.GetResponseRange().Kvs
		if len(pairs) == 0 {
			return response.Header.Revision // The latest revision may have deleted it.
		}
		for _, pair := range pairs {
			revision = max(revision, pair.ModRevision)
		}
	}
	return revision
}

// GetReleasedRevision returns the highest revision through last that state releases, given that it releases first.
func GetReleasedRevision(epoch Epoch, first, last int64, state State) int64 {
	if position, found := state.GetPosition(epoch); state.Side != epoch.Primary && found && position >= first {
		return min(position, last)
	}
	return last
}

// CanCompact reports whether compacting both clusters at revision keeps what the mirror of epoch still has to read.
// standby is ignored without a link.
func CanCompact(epoch Epoch, revision int64, standby State) bool {
	position, found := standby.GetPosition(epoch)
	return !epoch.HasLink() || found && revision <= position
}
