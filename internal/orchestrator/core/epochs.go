package core

import (
	"github.com/zorvanne/cutover/internal/replication"
)

// needsAdoption reports whether the log is empty or older than the clusters.
func (f *siteFacts) needsAdoption() bool {
	decided := f.record.Transition.To.Epoch
	return decided == 0 || f.getObservedConfiguration().Epoch > decided
}

// checkAdoption passes if the observed configuration is certainly the newest.
// One cluster proves that only as an async or standalone primary: from sync mode,
// either cluster can advance without the other. No cluster validates an adoption, so it needs
// the leader's own status: the followers may not have applied the newest epoch.
func (f *siteFacts) checkAdoption() *refusal {
	observed := f.getObservedConfiguration()
	for _, cluster := range []*clusterFacts{f.source, f.target} {
		isSolePrimary := observed.Mode != replication.ModeSync && observed.Primary == cluster.Name
		if isSolePrimary && cluster.isLeaderObserved() && cluster.getEpoch() == observed.Epoch {
			return nil
		}
	}
	for _, cluster := range []*clusterFacts{f.source, f.target} {
		if failed := cluster.checkHealth(); failed != nil {
			return refuseTemporarily(failed.next, "the site's current epoch cannot be determined: %s", failed.reason)
		}
		if !cluster.isLeaderObserved() {
			return refuseTemporarily("make that node reachable at an endpoint of the plan, or stop it",
				"the site's current epoch cannot be determined: there is no status for %q, the leader of cluster %s", cluster.leaderName, cluster.Name)
		}
	}
	if observed.Primary != f.source.Name && observed.Primary != f.target.Name {
		return refuseTemporarily("check whether the plan swaps source and target; a new source needs `cutover init`",
			"cluster %s is %s with primary %q, expected it to be the primary", f.source.Name, f.source.getPhase(), observed.Primary)
	}
	return nil
}

// adoptClusters records the clusters' configuration as decided.
func (t *tick) adoptClusters() {
	if !t.needsAdoption() || t.checkAdoption() != nil {
		return
	}
	observed := t.getObservedConfiguration()
	primary := t.source
	if observed.Primary == t.target.Name {
		primary = t.target
	}
	t.next.Transition = replication.Transition{To: observed}
	t.next.Applied = primary.getEpoch() == observed.Epoch
	if !t.next.Applied {
		// The other cluster has sealed: a handover is in the change stream.
		t.next.Transition.From, t.next.Transition.Kind = observed.Epoch-1, replication.Promote
		if primary == t.source {
			t.next.Transition.Kind = replication.Rollback
		}
	}
	t.decide(DecisionAdopt, "the clusters are at epoch %d (%s, %s)", observed.Epoch, observed.Primary, observed.Mode)
}

// confirmTransition records that the decided epoch's primary has applied it. The standby's
// copy of a Reattach also proves that, and is the only proof if the primary is lost since.
func (t *tick) confirmTransition() {
	decided := t.record.Transition.To
	isApplied := t.primary.latest.Control.Configuration == decided ||
		t.isPending(replication.Reattach) && t.standby.latest.Control.Configuration == decided
	if !t.record.Applied && !t.needsAdoption() && isApplied {
		t.next.Applied = true
		t.decide(DecisionApplied, "cluster %s applied epoch %d", decided.Primary, decided.Epoch)
	}
}

// decideTransition decides the next epoch. No cluster hears of it until it is committed.
func (t *tick) decideTransition(kind replication.TransitionKind, from replication.Epoch, primary *clusterFacts, mode replication.Mode, reason string) {
	to := replication.Configuration{Epoch: t.record.Transition.To.Epoch + 1, Primary: primary.Name, Mode: mode}
	t.next.Transition, t.next.Applied = replication.Transition{Kind: kind, From: from, To: to}, false
	t.decide(DecisionKind(GetTransitionName(kind)), "%s", reason)
}

// sendDecided sends the committed transition and seed until the clusters show them.
func (t *tick) sendDecided() {
	if t.needsAdoption() {
		return
	}
	if !t.record.Applied {
		t.sendTransition()
	}
	if t.isSeedPending() && t.checkPrimary() == nil {
		link := replication.Link{
			SeedID: t.record.Seed, Keyspace: t.durable.Keyspace,
			Members: t.listMembers(), RetentionBytes: t.settings.RetentionBytes,
		}
		command := replication.Command{OpenLink: &replication.SeedCommand{Configuration: t.configuration, Link: link}}
		t.executeCommand(&t.linkSender, uint64(link.SeedID), repeatInterval, t.primary, command)
	}
}

func (t *tick) sendTransition() {
	transition, executor := t.record.Transition, t.primary
	switch transition.Kind {
	case replication.Promote, replication.Rollback:
		executor = t.standby
	case replication.Reattach:
		// Sync mode without a working source would block writes, so the gate must still pass.
		if t.checkCutover() != nil {
			return
		}
	case replication.Retire:
		// A Reattach that this Retire superseded may have been executed first.
		transition.From = max(transition.From, executor.getEpoch())
	}
	if executor.getEpoch() < transition.To.Epoch {
		t.executeCommand(&t.transitionSender, uint64(transition.To.Epoch), repeatInterval, executor, replication.Command{Transition: &transition})
	}
}

func (f *siteFacts) listMembers() []replication.Member {
	source, target := replication.Member{Name: f.source.Name}, replication.Member{Name: f.target.Name}
	for _, bridge := range f.site.Bridges {
		source.Relays = append(source.Relays, bridge.SourceRelay)
		target.Relays = append(target.Relays, bridge.TargetRelay)
	}
	return []replication.Member{source, target}
}
