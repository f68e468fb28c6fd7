package replication

// CanWriteAlone reports whether the cluster acknowledges writes without the other one, now or once it has resumed.
func (s *Status) CanWriteAlone() bool {
	return s.Control.ClaimsAuthority(s.Cluster) && s.Control.Configuration.Mode != ModeSync
}

// IsOutdatedBy reports whether s is of a primary whose epoch the cluster that reported other has seen end.
// other may be of any age, role and phase, because a node applies only an epoch that was decided.
func (s *Status) IsOutdatedBy(other *Status) bool {
	link := &other.Control.Link
	// A backup of release v0.1.0 has no keyspace id, so it may not get the one that the site has now.
	// Only the first member, the source, can have one. A target that no seed has reached may be given any keyspace.
	isSource := len(link.Members) > 0 && link.Members[0].Name == s.Cluster && s.Instance != 0 &&
		(link.Members[0].Instance == s.Instance || link.Members[0].FirstInstance == s.Instance)
	isSameSite := s.Control.Link.Keyspace == link.Keyspace || isSource
	return s.CanWriteAlone() && isSameSite && s.Control.Configuration.Epoch < other.Control.Configuration.Epoch
}

// GetFence returns the command that fences the cluster that reported to, if from shows that it is outdated, or else
// nil.
func GetFence(from, to *Status) *Command {
	if !to.IsOutdatedBy(from) {
		return nil
	}
	fence := to.Control.NewFence()
	fence.LaterEpoch = from.Control.Configuration.Epoch
	return &Command{Fence: fence}
}

// Witness remembers how far one cluster has come as a primary, in a process that cannot store that.
type Witness struct {
	watermark Watermark
	// firstSequence is that of the first watermark in its epoch, or 0.
	firstSequence Sequence
	// seedID is that of the link in the last status that lacked nothing.
	seedID SeedID
}

// ObserveStatus returns the command that fences an async or standalone primary which has restarted without a change
// that an earlier status showed, or else nil. status may be that of a lagging node, but not of one that is recovering.
func (w *Witness) ObserveStatus(status *Status) *Command {
	control, seen := &status.Control, w.watermark
	if !control.ClaimsAuthority(status.Cluster) {
		return nil
	}
	if control.Link.Keyspace != seen.Keyspace || control.Configuration.Epoch > seen.Epoch {
		// A later epoch may have accepted a loss.
		seen = Watermark{Keyspace: control.Link.Keyspace, Epoch: control.Configuration.Epoch}
	}
	// Each restart begins a branch with a later id. A lagging node may show an earlier restart.
	hasRestarted := control.Lineage.GetCurrent().ID > seen.Branch
	if hasRestarted && control.IsUsable() && control.Configuration.Mode == ModeAsync {
		// It was verified or overridden. An override of a copy from before the epoch of seen may reuse that epoch, if
		// the whole site was reverted. An override of any later copy has a higher one. Every override breaks the link,
		// and no seed's number returns.
		keepsLink := control.Link.IsRetaining() && control.Link.SeedID == w.seedID
		if fork, hasForked := seen.FindFork(status); !hasForked || fork.Sequence < w.firstSequence && !keepsLink {
			seen = Watermark{Keyspace: control.Link.Keyspace, Epoch: control.Configuration.Epoch}
		}
	}
	if !hasRestarted || !seen.IsMissedBy(status) {
		next := seen.RaiseTo(status)
		if next.Keyspace != w.watermark.Keyspace || next.Epoch != w.watermark.Epoch || w.firstSequence == 0 {
			w.firstSequence = next.Position.Sequence
		}
		w.watermark, w.seedID = next, control.Link.SeedID
		return nil
	}
	if control.Configuration.Mode == ModeSync {
		return nil // It waits for the orchestrator.
	}
	return &Command{Fence: control.NewFence()}
}
