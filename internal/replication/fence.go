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
		link.Members[0].Instance == s.Instance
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
