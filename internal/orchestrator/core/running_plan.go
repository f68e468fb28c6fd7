package core

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// isIdle reports whether the site has neither a migration nor a step in progress. Otherwise its plan is running.
func (s SiteState) isIdle() bool {
	decided := s.Record.Transition.To
	return s.Record.Operation == nil && (decided.Epoch == 0 || decided.Mode == replication.ModeStandalone && s.Record.Applied)
}

// findPlanConflict says why submission is refused on all of its sites, or returns "". A step that
// stops or undoes a migration is never refused for its plan: it runs under the running one.
func (s State) findPlanConflict(submission Submission) string {
	if submission.ReplacePlan || submission.Step.isStopping() {
		return ""
	}
	for _, name := range submission.Sites {
		site := s.Sites[name]
		planned, _ := submission.Plan.GetSite(name) // checkStructure found it.
		if site.isIdle() || site.namesOtherClusters(planned) {
			continue
		}
		if failed := checkPlanIsRunning(site.getPlan(), plan.SitePlan{Site: planned, Settings: submission.Plan.Settings}); failed != nil {
			return failed.reason + "; nothing changed; next: repeat the command with the running plan, or with --replace-plan"
		}
	}
	return ""
}

func checkPlanIsRunning(running, given plan.SitePlan) *refusal {
	differences := running.ListDifferences(given)
	if len(differences) == 0 {
		return nil
	}
	return refusePermanently("use the running plan, or replace it with cutover resume --replace-plan",
		"this plan would change the running plan of site %s (%s)", running.Name, formatList(differences))
}

func (s SiteState) getPlan() plan.SitePlan { return plan.SitePlan{Site: s.Site, Settings: s.Settings} }

// getPrimaryCluster returns the one of site's clusters whose role the decided primary has.
func (s SiteState) getPrimaryCluster(site plan.Site) plan.Cluster {
	if s.Record.Transition.To.Primary == s.Site.Target.Name {
		return site.Target
	}
	return site.Source
}

// countPrimaryEndpoints returns how many endpoints of the site's primary cluster lists.
func (s SiteState) countPrimaryEndpoints(cluster plan.Cluster) int {
	isOther := func(address string) bool { return !slices.Contains(cluster.Endpoints, address) }
	return len(slices.DeleteFunc(slices.Clone(s.getPrimaryCluster(s.Site).Endpoints), isOther))
}

// namesOtherClusters reports whether planned describes another migration than the stored one.
func (s SiteState) namesOtherClusters(planned plan.Site) bool {
	return planned.Source.Name != s.Site.Source.Name || planned.Target.Name != s.Site.Target.Name || s.countPrimaryEndpoints(s.getPrimaryCluster(planned)) == 0
}

func (s SiteState) describeMigrationConflict() string {
	return fmt.Sprintf("site %s is migrating from %s to %s with its primary at %v, and this plan names other clusters; "+
		"next: cutover retire or cutover cancel, with the earlier plan", s.Site.Name, s.Site.Source.Name, s.Site.Target.Name, s.getPrimaryCluster(s.Site).Endpoints)
}

// checkPlan reports whether planned replaces the stored plan, or else why the step cannot run under that either.
func (s SiteState) checkPlan(submission Submission, planned plan.Site) (takesPlan bool, conflict string) {
	lacksPrimary := s.Record.Transition.To.Epoch > 0 && s.countPrimaryEndpoints(planned.Source)+s.countPrimaryEndpoints(planned.Target) == 0
	switch primary := s.getPrimaryCluster(s.Site); {
	case !s.isIdle() && s.namesOtherClusters(planned):
		conflict = s.describeMigrationConflict()
	case lacksPrimary && !submission.ReplacePlan:
		conflict = fmt.Sprintf("the primary of site %s is cluster %s at %v, which this plan lacks; nothing changed; "+
			"next: use a plan with that cluster, or --replace-plan if all of its addresses have changed", s.Site.Name, primary.Name, primary.Endpoints)
	default:
		return submission.ReplacePlan || s.isIdle(), ""
	}
	if submission.Step.isStopping() && !submission.ReplacePlan {
		return false, ""
	}
	return false, conflict
}

// storePlan follows checkPlan. A site with other clusters is a new migration, whose state is adopted afresh.
func (s *SiteState) storePlan(submission Submission, planned plan.Site) {
	if s.namesOtherClusters(planned) {
		s.Record = s.Record.newSuccessor()
	}
	if !planned.Source.Equal(s.Site.Source) || !planned.Target.Equal(s.Site.Target) {
		s.Record.EarlierPlanSeed = s.Record.Seed
	}
	s.Site, s.Settings, s.IsInactive = planned, submission.Plan.ApplyDefaults(), false
}

// newSuccessor returns the record with which the next migration of the keyspace starts.
func (r Record) newSuccessor() Record {
	if r.Transition.To.Epoch > 0 {
		r.EarlierKeyspace, r.EarlierEpoch = r.Keyspace, r.getAppliedEpoch()
	}
	return Record{EarlierKeyspace: r.EarlierKeyspace, EarlierEpoch: r.EarlierEpoch, StepSerial: r.StepSerial}
}

// replaceRenamedSites makes site the successor of any other name for its clusters, or says why it cannot be.
// Two machines for the same clusters would refuse each other's commands.
func (s State) replaceRenamedSites(site *SiteState, replacesPlan bool) (next State, conflict string) {
	for _, name := range s.ListActiveSites() {
		other := s.Sites[name]
		sharedCount := other.countPrimaryEndpoints(site.Site.Source) + other.countPrimaryEndpoints(site.Site.Target)
		if name == site.Site.Name || sharedCount <= len(other.getPrimaryCluster(other.Site).Endpoints)/2 {
			continue
		}
		if !other.isIdle() && !replacesPlan || site.Record.Transition.To.Epoch > 0 {
			return s, fmt.Sprintf("site %s has the primary of site %s; nothing changed; next: use the name %s, or rename it to a new name with --replace-plan", site.Site.Name, name, name)
		}
		other.endOperation(OutcomeInterrupted, fmt.Sprintf("the site was renamed to %s; next: cutover status", site.Site.Name))
		other.Record, other.IsInactive = other.Record.newSuccessor(), true
		successor := other.Record
		successor.Operation = site.Record.Operation
		site.Record, site.Paused, other.Paused = successor, site.Paused || other.Paused, false
		s = s.replaceSite(other)
	}
	return s, ""
}

// ListActiveSites returns the sorted names of the sites that the orchestrator drives.
func (s State) ListActiveSites() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Sites)), func(name string) bool { return s.Sites[name].IsInactive })
}
