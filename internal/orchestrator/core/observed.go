package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// observedSite is what the gates know about a site at one moment.
type observedSite struct {
	site         plan.Site
	settings     plan.Settings
	capabilities plan.Capabilities
	record       Record
	// watermark is zero without an orchestrator.
	watermark Watermark
	// otherName is the result of State.findOtherName, and empty without an orchestrator.
	otherName string

	source, target *observedCluster
	gateways       []NodeView
	// configuration is the decided one, except that an unapplied Reattach does not count.
	// Without a decision it is the observed one.
	configuration    replication.Configuration
	primary, standby *observedCluster
}

func newObservedSite(site plan.Site, settings plan.Settings, record Record, observation Observation) *observedSite {
	f := &observedSite{
		site: site, settings: settings, capabilities: site.GetCapabilities(), record: record,
		gateways: observation[RoleGateway],
		source: summarizeCluster(site.Source, RoleSource,
			record.filterSourceViews(site, observation[RoleSource])),
		target:        summarizeCluster(site.Target, RoleTarget, observation[RoleTarget]),
		configuration: record.Transition.To,
	}
	if f.isPending(replication.Reattach) {
		f.configuration.Epoch, f.configuration.Mode = record.Transition.From, replication.ModeAsync
	}
	if record.Transition.To.Epoch == 0 {
		f.configuration = f.getObservedConfiguration()
	}
	f.primary, f.standby = f.source, f.target
	if f.configuration.Primary == f.target.Name || !site.HasSource() {
		f.primary, f.standby = f.target, f.source
	}
	return f
}

// isPending reports whether a transition of kind is decided and not yet applied.
func (f *observedSite) isPending(kind replication.TransitionKind) bool {
	return !f.record.Applied && f.record.Transition.Kind == kind
}

// isTransitionPending reports whether a step must wait until a decided transition is applied.
func (f *observedSite) isTransitionPending() bool {
	return f.record.Transition.To.Epoch > 0 && !f.record.Applied && !f.isPending(replication.Reattach)
}

// getKeyspace returns the id of the site's keyspace, or 0 if it is unknown. Outside a migration the source defines it.
func (f *observedSite) getKeyspace() kv.KeyspaceID {
	if restored := f.findSoleRestoredCopy(); restored != nil {
		return restored.getLink().Keyspace
	}
	keyspace, decided := f.source.getLink().Keyspace, f.record.Transition.To
	if f.isSourceFencedBackup() {
		keyspace = 0
	}
	if decided.Mode != replication.ModeStandalone || decided.Primary == f.target.Name || keyspace == 0 {
		// Release v0.1.0 recorded no keyspace. A source that knows of no seed has then lost the one that was seeded.
		if f.record.Seed != 0 && f.source.getLink().SeedID == 0 && f.target.getLink().SeedID != 0 {
			keyspace = 0
		}
		keyspace = cmp.Or(f.record.Keyspace, keyspace)
	}
	// A restore drops the link's members. Only an override makes a fenced cluster serve.
	isFencedRestore := f.target.getPhase() == replication.PhaseFenced &&
		f.target.latest.Control.Restore != replication.RestoreRecord{}
	if link := f.target.getLink(); keyspace == 0 &&
		(link.GetMember(f.source.Name).Name != "" || !f.site.HasSource() || isFencedRestore) {
		return link.Keyspace
	}
	return keyspace
}

// isSourceFencedBackup reports whether the source is fenced at an earlier epoch than the target, which was seeded from
// it. Its keyspace id then means nothing, because a backup of release v0.1.0 gets a new one.
func (f *observedSite) isSourceFencedBackup() bool {
	member := f.target.getLink().GetMember(f.source.Name)
	// Another instance with a link of its own may be the source of another site.
	isMember := member.Name != "" &&
		(f.source.getLink().SeedID == 0 || member.Instance != 0 && member.Instance == f.source.latest.Instance)
	return isMember && f.source.getPhase() == replication.PhaseFenced && f.source.getEpoch() < f.target.getEpoch()
}

// isForeign reports whether status, which cluster gave, shows data from outside this migration.
func (f *observedSite) isForeign(cluster *observedCluster, status *replication.Status) bool {
	keyspace := f.getKeyspace()
	return !status.Control.IsVacant() &&
		(status.Control.Link.Keyspace != keyspace || keyspace == 0 && cluster == f.target)
}

func (f *observedSite) isTargetForeign() bool { return f.isForeign(f.target, f.target.latest) }

func (f *observedSite) holdsCopy(cluster *observedCluster, status *replication.Status) bool {
	return status.Control.HoldsCopy() && !f.isForeign(cluster, status)
}

// getObservedConfiguration returns the newest configuration that a node of the site has applied.
func (f *observedSite) getObservedConfiguration() replication.Configuration {
	return f.getNewestConfiguration(f.source.latest, f.target.latest)
}

// getNewestConfiguration ignores a fenced cluster, whose history may have been abandoned.
func (f *observedSite) getNewestConfiguration(source, target *replication.Status) (newest replication.Configuration) {
	for index, status := range []*replication.Status{source, target} {
		control := &status.Control
		if control.Configuration.Epoch > newest.Epoch && control.Phase != replication.PhaseFenced &&
			!f.isForeign([]*observedCluster{f.source, f.target}[index], status) {
			newest = control.Configuration
		}
	}
	return newest
}

func (f *observedSite) isStandalone() bool { return f.configuration.Mode == replication.ModeStandalone }

func (f *observedSite) isRetired() bool { return f.isStandalone() && f.primary == f.target }

func (f *observedSite) isDetached() bool {
	return f.configuration.Mode == replication.ModeAsync && f.primary == f.target
}

// isDetachedByPlan reports whether the source is detached, and would be without any failure.
func (f *observedSite) isDetachedByPlan() bool {
	return f.isDetached() && f.settings.AsyncReverseMirror
}

// hasCurrentCopy reports whether the standby holds the primary's seed and follows it.
func (f *observedSite) hasCurrentCopy() bool {
	link := f.primary.getLink()
	return !f.isStandalone() && !f.isSeedPending() && link.State == replication.LinkFollowing &&
		f.standby.latest.Control.IsUsable() && f.standby.getLink().SeedID == link.SeedID && f.checkQuarantine() == nil
}

// isSeedPending reports whether the primary has yet to open the decided seed.
func (f *observedSite) isSeedPending() bool {
	return f.record.SeedEpoch == f.configuration.Epoch && f.record.Seed > f.primary.getLink().SeedID
}

func (f *observedSite) isVerified() bool {
	return f.hasCurrentCopy() && f.record.VerifiedSeed == f.primary.getLink().SeedID
}

func (f *observedSite) isMismatched() bool {
	return f.hasCurrentCopy() && f.record.MismatchedSeed == f.primary.getLink().SeedID
}

func (f *observedSite) getLag() time.Duration { return max(f.primary.getLag(), f.standby.getLag()) }

func (f *observedSite) getRoute(group string) replication.Route {
	return f.primary.latest.Control.Routes.Get(group)
}

func (f *observedSite) getOtherCluster(cluster *observedCluster) *observedCluster {
	if cluster == f.source {
		return f.target
	}
	return f.source
}

// isRoutedTo reports whether group is fenced at cluster.
func (f *observedSite) isRoutedTo(group string, cluster *observedCluster) bool {
	route := f.getRoute(group)
	return route.Home == cluster.Name && route.MovingTo == ""
}

// listUnplannedGroups returns the sorted groups that have clients or a route but are not in the plan.
func (f *observedSite) listUnplannedGroups() []string {
	groups := slices.Concat(f.source.listActiveGroups(), f.target.listActiveGroups())
	for _, route := range f.primary.latest.Control.Routes.Groups {
		groups = append(groups, route.Group)
	}
	slices.Sort(groups)
	return slices.DeleteFunc(slices.Compact(groups), func(group string) bool {
		return slices.Contains(f.site.ListGroups(), group)
	})
}

// listUnplannedRoutes returns listUnplannedGroups, and then the name of the default route.
// A takeover points that route at the new primary.
func (f *observedSite) listUnplannedRoutes() []string {
	return append(f.listUnplannedGroups(), kv.AllGroups)
}
