package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// A plan may drop a retired source. The orchestrator keeps it, in order to fence it if its old disks return, so a
// Machine always has both clusters. Only the observed state for status, preflight and clients can lack the source.
// Whatever answers at its addresses with a later epoch is no part of the site, and counts as no answer.

const droppedSourceRemedy = "use a plan with the source and the bridges"

var errSourceDropped = errors.New("the running plan has dropped the source, so the orchestrator ignores this node; " +
	"if it belongs to the site, run cutover resume with a plan that names it")

// RestoreSources returns submission with the stored source in each selected site that has none.
func (s State) RestoreSources(submission Submission) (Submission, error) {
	submission.Plan, submission.SitesWithoutSource, submission.RestoredSites = new(*submission.Plan), nil, nil
	submission.Plan.Sites = slices.Clone(submission.Plan.Sites)
	for index, planned := range submission.Plan.Sites {
		restored, hasSource := s.Sites[planned.Name].restoreSource(planned)
		if !hasSource && slices.Contains(submission.Sites, planned.Name) {
			if s.Sites[planned.Name].Site.IsEtcd() {
				return submission,
					fmt.Errorf("site %s has no source, and the orchestrator cannot drop one of version etcd; "+
						"nothing changed; "+
						"next: %s; after a retire, the site needs no orchestrator until its next migration",
						planned.Name,
						droppedSourceRemedy)
			}
			return submission, fmt.Errorf("site %s has no source, "+
				"and the orchestrator has recorded no retire in favor of cluster %s; "+
				"nothing changed; next: %s; after a retire, one cutover resume with it suffices", planned.Name,
				planned.Target.Name, droppedSourceRemedy)
		}
		if hasSource && !planned.HasSource() {
			submission.SitesWithoutSource = append(submission.SitesWithoutSource, planned.Name)
		}
		submission.Plan.Sites[index] = restored
	}
	return submission, nil
}

// restoreSource adds the source of s to planned, if planned has dropped it and s was retired to planned's target.
func (s SiteState) restoreSource(planned plan.Site) (_ plan.Site, hasSource bool) {
	if !planned.HasSource() && s.isRetired() && planned.Target.Name == s.Site.Target.Name && !s.Site.IsEtcd() {
		planned.Source = s.Site.Source
	}
	return planned, planned.HasSource()
}

// isRetired reports whether the target has become the standalone primary.
func (s SiteState) isRetired() bool {
	decided := s.Record.Transition.To
	return s.Record.Applied && decided.Mode == replication.ModeStandalone && decided.Primary == s.Site.Target.Name
}

// ignoresSourceStatus reports whether status, from an address of site's source, shows an epoch after the plan dropped
// that cluster. Only an override can make a dropped source the decided primary.
func (r Record) ignoresSourceStatus(site plan.Site, status *replication.Status) bool {
	return r.SourceDropEpoch != 0 && r.Transition.To.Primary != site.Source.Name && status != nil &&
		max(status.Control.Configuration.Epoch, status.Control.LaterEpoch) > r.SourceDropEpoch
}

// filterSourceViews returns views without any status if one of them is ignored, because a command to any node reaches
// the whole cluster.
func (r Record) filterSourceViews(site plan.Site, views []NodeView) []NodeView {
	if !slices.ContainsFunc(views, func(view NodeView) bool {
		return view.Age <= maxStatusAge && r.ignoresSourceStatus(site, view.Status)
	}) {
		return views
	}
	filtered := make([]NodeView, len(views))
	for index, view := range views {
		filtered[index] = NodeView{Address: view.Address, Age: view.Age, Err: errSourceDropped}
	}
	return filtered
}

// CheckDroppedSource fails if site has no source although it needs one. Its status would then be misleading.
func CheckDroppedSource(site plan.Site, observation Observation) error {
	if failed := newObservedSite(site, plan.Settings{}, Record{}, observation).checkDroppedSource(); failed != nil {
		return fmt.Errorf("site %s: %s", site.Name, failed)
	}
	return nil
}

func (f *observedSite) checkDroppedSource() *refusal {
	control := &f.target.latest.Control
	isStandalone := control.Configuration.Primary == f.target.Name &&
		control.Configuration.Mode == replication.ModeStandalone
	if f.site.HasSource() || !f.target.isHealthy() || !control.HoldsCopy() || isStandalone {
		return nil
	}
	return refusePermanently(droppedSourceRemedy, "the plan has no source, and cluster %s is no standalone primary",
		f.target.Name)
}
