package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// isIdle reports whether the site has neither a migration nor a step in progress. Otherwise its plan is running.
func (s SiteState) isIdle() bool {
	decided := s.Record.Transition.To
	return s.Record.Operation == nil &&
		(decided.Epoch == 0 || decided.Mode == replication.ModeStandalone && s.Record.Applied)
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
		if failed := checkPlanIsRunning(site.getPlan(),
			plan.SitePlan{Site: planned, Settings: submission.Plan.Settings}); failed != nil {
			return failed.reason +
				"; nothing changed; next: repeat the command with the running plan, or with --replace-plan"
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
	return planned.Source.Name != s.Site.Source.Name || planned.Target.Name != s.Site.Target.Name ||
		s.countPrimaryEndpoints(s.getPrimaryCluster(planned)) == 0
}

// beginsOtherMigration is namesOtherClusters, except for a plan with the new addresses of a restored cluster.
func (s SiteState) beginsOtherMigration(submission Submission, planned plan.Site) bool {
	return s.namesOtherClusters(planned) && !slices.Contains(submission.RestoredSites, planned.Name)
}

func (s SiteState) describeMigrationConflict() string {
	return fmt.Sprintf(
		"site %s is migrating from %s to %s with its primary at %v, and this plan names other clusters; "+
			"next: cutover retire or cutover cancel, with the earlier plan", s.Site.Name, s.Site.Source.Name,
		s.Site.Target.Name, s.getPrimaryCluster(s.Site).Endpoints)
}

// checkPlan reports whether planned replaces the stored plan, or else why the step cannot run under that either.
func (s SiteState) checkPlan(submission Submission, planned plan.Site) (takesPlan bool, conflict string) {
	lacksPrimary := s.Record.Transition.To.Epoch > 0 &&
		s.countPrimaryEndpoints(planned.Source)+s.countPrimaryEndpoints(planned.Target) == 0
	switch primary := s.getPrimaryCluster(s.Site); {
	case !s.isIdle() && s.beginsOtherMigration(submission, planned):
		conflict = s.describeMigrationConflict()
	case lacksPrimary && !submission.ReplacePlan:
		conflict = fmt.Sprintf("the primary of site %s is cluster %s at %v, which this plan lacks; nothing changed; "+
			"next: use a plan with that cluster, or --replace-plan if all of its addresses have changed", s.Site.Name,
			primary.Name, primary.Endpoints)
	default:
		return submission.ReplacePlan || s.isIdle(), ""
	}
	if submission.Step.isStopping() && !submission.ReplacePlan {
		return false, ""
	}
	return false, conflict
}

// storePlan follows checkPlan. A site with other clusters is a new migration, whose state is reconciled afresh.
func (s *SiteState) storePlan(submission Submission, planned plan.Site) {
	if s.beginsOtherMigration(submission, planned) {
		s.Record = s.Record.newSuccessor()
	}
	if !planned.Source.Equal(s.Site.Source) || !planned.Target.Equal(s.Site.Target) {
		s.Record.EarlierPlanSeed, s.Record.IsCancelled = s.Record.Seed, false
	}
	if s.isRetired() && slices.Contains(submission.SitesWithoutSource, planned.Name) {
		s.Record.SourceDropEpoch = cmp.Or(s.Record.SourceDropEpoch, s.Record.Transition.To.Epoch)
	} else {
		s.Record.SourceDropEpoch = 0
	}
	s.Site, s.Settings, s.IsInactive = planned, submission.Plan.ApplyDefaults(), false
}

// newSuccessor returns the record with which the next migration of the keyspace starts.
func (r Record) newSuccessor() Record {
	if r.Transition.To.Epoch > 0 {
		r.EarlierKeyspace, r.EarlierEpoch, r.IsEpochInherited = r.Keyspace, r.getAppliedEpoch(), false
	}
	return Record{
		EarlierKeyspace: r.EarlierKeyspace, EarlierEpoch: r.EarlierEpoch, IsEpochInherited: r.IsEpochInherited,
		StepSerial: r.StepSerial,
	}
}

// replaceRenamedSites makes site the successor of any other name for its clusters, or says why it cannot be.
// Two machines for the same clusters would refuse each other's commands.
func (s State) replaceRenamedSites(site *SiteState, replacesPlan bool) (next State, conflict string) {
	for _, name := range s.ListActiveSites() {
		other := s.Sites[name]
		if name == site.Site.Name || !other.hasPrimaryIn(site.Site) {
			continue
		}
		// Log format 2 kept both names of a renamed site. A name with the latest epoch may replace the other.
		epoch := site.Record.Transition.To.Epoch
		isDuplicate := other.hasPrimaryIn(s.Sites[site.Site.Name].Site) && other.Record.Transition.To.Epoch <= epoch
		if !other.isIdle() && !replacesPlan || epoch > 0 && !isDuplicate {
			return s,
				fmt.Sprintf("site %s has the primary of site %s; nothing changed; next: use the name %s, or rename "+
					"it to a new name with --replace-plan", site.Site.Name, name, name)
		}
		other.endOperation(Progress{
			Outcome: OutcomeInterrupted,
			Message: fmt.Sprintf("the site was renamed to %s; next: cutover status", site.Site.Name),
		})
		if epoch == 0 {
			successor := other.Record.newSuccessor()
			successor.Operation, successor.IsEpochInherited = site.Record.Operation, successor.EarlierEpoch != 0
			if !other.namesOtherClusters(site.Site) {
				successor.PendingGroupBake, successor.LacksBaseline = other.Record.PendingGroupBake,
					other.Record.LacksBaseline
				successor.HasPendingBake, successor.PendingBakeBaseline = other.Record.HasPendingBake,
					other.Record.PendingBakeBaseline
			}
			site.Record, site.Watermark = successor, other.Watermark
		}
		other.Record, other.IsInactive = other.Record.newSuccessor(), true
		site.Paused, other.Paused = site.Paused || other.Paused, false
		s = s.replaceSite(other)
	}
	return s, ""
}

// hasPrimaryIn reports whether planned lists most endpoints of the site's primary.
func (s SiteState) hasPrimaryIn(planned plan.Site) bool {
	return s.countPrimaryEndpoints(planned.Source)+
		s.countPrimaryEndpoints(planned.Target) > len(s.getPrimaryCluster(s.Site).Endpoints)/2
}

// resolveRenamedSites gives the sites of a stopping step the names under which they are migrating.
func (s State) resolveRenamedSites(submission Submission) (State, Submission) {
	if submission.ReplacePlan || !submission.Step.isStopping() {
		return s, submission
	}
	submission.Plan, submission.Sites = new(*submission.Plan), slices.Clone(submission.Sites)
	submission.Plan.Sites = slices.Clone(submission.Plan.Sites)
	for planIndex, planned := range submission.Plan.Sites {
		index, name := slices.Index(submission.Sites, planned.Name), s.findRunningName(planned, submission.ID)
		if _, err := submission.Plan.GetSite(name); index < 0 || err == nil {
			continue
		}
		alias := s.getStoredSite(submission, planned)
		alias.RunningName, submission.Sites[index], submission.Plan.Sites[planIndex].Name = name, name, name
		s = s.replaceSite(alias)
	}
	return s, submission
}

func (s State) findRunningName(planned plan.Site, id OperationID) string {
	stored, isKnown := s.Sites[planned.Name]
	if _, found := stored.FindProgress(id); found || !stored.isIdle() {
		return planned.Name
	}
	for _, name := range s.ListActiveSites() {
		other := s.Sites[name]
		if !other.isIdle() && other.hasPrimaryIn(planned) &&
			(!isKnown || stored.IsInactive || other.hasPrimaryIn(stored.Site)) {
			return name
		}
	}
	return s.GetOperationSite(planned.Name, id)
}

// FindOrchestration returns the state of the site with the name of planned, or else of the one whose primary it lists,
// or nil.
func FindOrchestration(sites []SiteStatus, planned plan.Site) *Orchestration {
	var renamed *Orchestration
	for _, site := range sites {
		switch running := site.Orchestration; {
		case site.Name == planned.Name:
			return running
		case running != nil && (SiteState{Site: running.Site, Record: running.Record}).hasPrimaryIn(planned):
			renamed = running
		}
	}
	return renamed
}

// GetOperationSite returns the name of the site that took the operation id, which was submitted for the site called
// name.
func (s State) GetOperationSite(name string, id OperationID) string {
	runningName := s.Sites[name].RunningName
	_, isOwn := s.Sites[name].FindProgress(id)
	if _, found := s.Sites[runningName].FindProgress(id); found && !isOwn {
		return runningName
	}
	return name
}

// getStoredSite returns the state of planned, which is inactive if its name is new.
func (s State) getStoredSite(submission Submission, planned plan.Site) SiteState {
	if stored, isKnown := s.Sites[planned.Name]; isKnown {
		return stored
	}
	return SiteState{Site: planned, Settings: submission.Plan.ApplyDefaults(), IsInactive: true}
}

// ListActiveSites returns the sorted names of the sites that the orchestrator drives.
func (s State) ListActiveSites() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Sites)), func(name string) bool {
		return s.Sites[name].IsInactive
	})
}
