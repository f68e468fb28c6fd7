package core

// findOtherName returns the active site that already drives the clusters of f, which no decision has described yet, or
// "". A rename is recognized by the primary's addresses, so this finds one that changes those too. Two machines for
// the same clusters would refuse each other's commands.
func (s State) findOtherName(f *observedSite) string {
	if f.record.Transition.To.Epoch > 0 {
		return ""
	}
	for _, name := range s.ListActiveSites() {
		record := s.Sites[name].Record
		for _, cluster := range []*observedCluster{f.source, f.target} {
			// A backup that was restored elsewhere has the same keyspace, but a later epoch.
			control, epoch := &cluster.latest.Control, cluster.getEpoch()
			if name != f.site.Name && record.Keyspace != 0 && control.Link.Keyspace == record.Keyspace &&
				record.getAppliedEpoch() <= epoch && epoch <= record.Transition.To.Epoch {
				return name
			}
		}
	}
	return ""
}

func (f *observedSite) checkSingleName() *refusal {
	if f.otherName == "" {
		return nil
	}
	return refusePermanently(
		"give site "+f.otherName+" the new addresses with cutover resume --replace-plan, and rename it afterwards",
		"site %s has the keyspace of site %s, at other addresses", f.site.Name, f.otherName)
}
