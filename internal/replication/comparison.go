package replication

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/kv"
)

// Fingerprint identifies the contents of a copy after one change.
type Fingerprint struct {
	Position Position `field:"1" json:"position"`
	Digest   Digest   `field:"2" json:"digest"`
}

// GetFingerprint returns the fingerprint after c.
func (c *Change) GetFingerprint() Fingerprint { return Fingerprint{c.Position, c.Digest} }

// GetPrevious returns the fingerprint that the change at index continues, or a zero one.
func (b *ChangeBatch) GetPrevious(index int) Fingerprint {
	if index == 0 {
		return b.Previous
	}
	return b.Changes[index-1].GetFingerprint()
}

func (h History) getFingerprint() Fingerprint { return Fingerprint{h.Position, h.Digest} }

// Match says whether a history has a given Fingerprint at its sequence.
type Match uint8

// The results of a comparison.
const (
	// MatchUnknown means that the history's own digest at that sequence is no longer retained.
	MatchUnknown Match = iota
	MatchEqual
	MatchDifferent
)

// MatchFingerprints compares two fingerprints of one sequence.
func MatchFingerprints(a, b Fingerprint) Match {
	if a == b {
		return MatchEqual
	}
	return MatchDifferent
}

// CompareCommand asks a cluster whether its history includes the other cluster's copy.
type CompareCommand struct {
	// SeedID and End are those of that copy.
	SeedID SeedID      `field:"1"`
	End    Fingerprint `field:"2"`
}

// Comparison is the result of a CompareCommand. Lineages cannot give it: a backup may hold log entries
// that were never committed, and they take the branch and the sequences of the changes that replaced them.
// The cluster stores it, because a fence or a seed drops the retained changes that it comes from.
type Comparison struct {
	End   Fingerprint `field:"1" json:"end"`
	Match Match       `field:"2" json:"match"`
	// Acknowledged and RestartID are the cluster's own at the time.
	Acknowledged Position  `field:"3" json:"acknowledged"`
	RestartID    RestartID `field:"4" json:"restart_id,omitempty"`
}

// matchEnd compares the end of other with h, whose lineage contains it. h leaves that branch with continuation.
func (h History) matchEnd(other History, continuation Branch) Match {
	end, base := other.getFingerprint(), continuation.Base
	switch {
	case end.Position.Sequence == h.Position.Sequence:
		return MatchFingerprints(end, h.getFingerprint())
	case end.Position.Sequence == base.Sequence && continuation.HasBaseDigest:
		return MatchFingerprints(end, Fingerprint{base, continuation.BaseDigest})
	case end == h.Comparison.End && h.Comparison.Match != MatchUnknown:
		return h.Comparison.Match
	case continuation.FirstUncertain != 0 && end.Position.Revision >= continuation.FirstUncertain,
		continuation.ID != 0 && end.Position.Revision > base.Revision:
		return MatchUnknown
	}
	// Both changes were committed on one branch.
	return MatchEqual
}

// limitToCertain lowers shared, a revision that the lineages of h and other have in common, to one that precedes any
// difference.
func (h History) limitToCertain(other History, shared kv.Revision, continuation Branch) kv.Revision {
	if continuation.ID != 0 {
		shared = min(shared, continuation.Base.Revision)
	}
	switch {
	case continuation.FirstUncertain != 0:
		return min(shared, continuation.FirstUncertain-1)
	case h.Comparison.End == other.getFingerprint() && h.Comparison.Match == MatchDifferent:
		return min(shared, h.Comparison.Acknowledged.Revision)
	}
	return shared
}

// GetCompareCommand returns the command that compares the copy in other with the cluster that reported s. It returns
// nil if that is done, or if the copy does not end among the changes that this cluster held at a restart or a revision
// bump.
func (s *Status) GetCompareCommand(other *Status) *CompareCommand {
	copied := other.GetCopy().History
	shared, continuation := copied.findFork(s.GetHistory())
	isInside := shared.Sequence == copied.Position.Sequence &&
		shared.Sequence < max(continuation.Base.Sequence, s.Control.Restart.Position.Sequence)
	if !isInside || !s.Control.HoldsCopy() || !other.Control.HoldsCopy() ||
		s.Control.Comparison.End == copied.getFingerprint() {
		return nil
	}
	return &CompareCommand{SeedID: other.Control.Link.SeedID, End: copied.getFingerprint()}
}

// IsTailRefutedBy reports whether s is of an unverified primary whose last changes were never committed before
// its restart: the copy in other holds a different, committed change at one of their sequences.
func (s *Status) IsTailRefutedBy(other *Status) bool {
	own, copied := s.GetHistory(), other.GetCopy().History
	shared, continuation := copied.findFork(own)
	// A change begins each epoch, and each feature version after version.Oldest, which a restart can set.
	lacksEpoch := other.Control.Configuration.Epoch > s.Control.Configuration.Epoch
	lacksVersion := other.Control.GetFeatureVersion() > max(s.Control.GetFeatureVersion(), version.Oldest)
	isDifferent := lacksVersion || own.matchEnd(copied, continuation) == MatchDifferent
	// Only a committed change is mirrored. One that the other cluster made itself may be the uncommitted tail of its
	// own backup.
	isEndMirrored := other.Control.Configuration.Primary != other.Cluster &&
		other.Acknowledged.Sequence >= copied.Position.Sequence && !other.HasUnconfirmedChanges()
	return s.Control.IsUnverified() && other.Control.HoldsCopy() && continuation.ID != 0 &&
		continuation.Base == s.Control.Restart.Position &&
		shared.Sequence == copied.Position.Sequence && (lacksEpoch || isDifferent && isEndMirrored)
}

// HasUnconfirmedChanges reports whether the cluster retains changes of its own that the other one has not acknowledged
// with a matching digest. Acknowledged cannot tell: it is the position that the other cluster reports, with whatever
// contents.
func (s *Status) HasUnconfirmedChanges() bool { return s.RetainedBytes > 0 }
