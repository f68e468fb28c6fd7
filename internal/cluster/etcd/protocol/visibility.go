package protocol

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

// CanCompact reports whether compacting both clusters at revision keeps what the mirror of epoch still has to read.
// standby is ignored without a link.
func CanCompact(epoch Epoch, revision int64, standby State) bool {
	position, found := standby.GetPosition(epoch)
	return !epoch.HasLink() || found && revision <= position
}
