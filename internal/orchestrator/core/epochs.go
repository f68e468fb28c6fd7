package core

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// confirmTransition records that the decided epoch's primary has applied it. The standby's
// copy of a Reattach also proves that, and is the only proof if the primary is lost since.
func (t *tick) confirmTransition() {
	decided := t.record.Transition.To
	isApplied := t.primary.latest.Control.Configuration == decided && t.holdsCopy(t.primary, t.primary.latest) ||
		t.isPending(replication.Reattach) && t.standby.latest.Control.Configuration == decided
	if !t.record.Applied && !t.needsReconciliation() && isApplied {
		t.next.Applied = true
		t.decide(DecisionApplied, "cluster %s applied epoch %d", decided.Primary, decided.Epoch)
	}
}

// decideTransition decides the next epoch. No cluster hears of it until it is committed.
func (t *tick) decideTransition(
	kind replication.TransitionKind, from replication.Epoch, primary *observedCluster, mode replication.Mode,
	reason string,
) {
	to := replication.Configuration{Epoch: t.record.Transition.To.Epoch + 1, Primary: primary.Name, Mode: mode}
	t.next.Transition, t.next.Applied = replication.Transition{Kind: kind, From: from, To: to}, false
	t.next.Keyspace, t.next.MayLackRollback = t.getKeyspace(), false
	t.next.IsCancelled = t.record.IsCancelled && mode == replication.ModeStandalone
	t.decide(DecisionKind(GetTransitionName(kind)), "%s", reason)
}

// sendDecided sends the committed transition and seed until the clusters show them.
func (t *tick) sendDecided() {
	if t.needsReconciliation() {
		return
	}
	if !t.record.Applied {
		t.sendTransition()
	}
	if t.isSeedPending() && t.checkPrimary() == nil {
		link := replication.Link{
			SeedID: t.record.Seed, Keyspace: t.getKeyspace(),
			Members:        t.listMembers(),
			RetentionBytes: getLinkRetentionBytes(t.primary.latest, *t.settings.RetentionBytes),
		}
		command := replication.Command{OpenLink: &replication.SeedCommand{Configuration: t.configuration, Link: link}}
		t.executeCommand(&t.linkSender, uint64(link.SeedID), repeatInterval, t.primary, command)
	}
}

// getExecutor returns the cluster that executes the decided transition.
func (f *observedSite) getExecutor() *observedCluster {
	if kind := f.record.Transition.Kind; kind == replication.Promote || kind == replication.Rollback {
		return f.standby
	}
	return f.primary
}

func (t *tick) sendTransition() {
	transition, executor := t.record.Transition, t.getExecutor()
	switch transition.Kind {
	case replication.Takeover:
		if t.standby.isHealthy() && t.isStalePrimary(t.standby) {
			return // It is being fenced.
		}
		if t.lacksWatermark(executor.latest) {
			return // Its disks have been replaced since the decision.
		}
	case replication.Reattach:
		// Sync mode without a working source would block writes, so the gate must still pass.
		if t.checkCutover() != nil {
			return
		}
		t.needsPreparation = true
	case replication.Retire:
		// A Reattach that this Retire superseded may have been executed first.
		transition.From = max(transition.From, executor.getEpoch())
	}
	if executor.getEpoch() < transition.To.Epoch {
		t.executeCommand(&t.transitionSender, uint64(transition.To.Epoch), repeatInterval, executor,
			replication.Command{Transition: &transition, MinRevision: t.getMinRevision(executor)})
	}
}

func (f *observedSite) listMembers() []replication.Member {
	source := replication.Member{Name: f.source.Name, Instance: f.record.Instances[RoleSource]}
	target := replication.Member{Name: f.target.Name, Instance: f.record.Instances[RoleTarget]}
	if control := &f.primary.latest.Control; control.GetFeatureVersion() >= version.Version5 {
		previous := control.Link.GetMember(source.Name)
		source.FirstInstance = cmp.Or(previous.FirstInstance, previous.Instance)
	}
	for _, bridge := range f.site.Bridges {
		source.Relays = append(source.Relays, bridge.SourceRelay)
		target.Relays = append(target.Relays, bridge.TargetRelay)
	}
	return []replication.Member{source, target}
}
