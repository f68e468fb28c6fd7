package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const commandInit = "cutover init"

// Targets for errors.Is on the result of CheckInit.
var (
	// ErrInitialized means that the source already holds a keyspace.
	ErrInitialized = errors.New("nothing changed")
	// ErrSourceUnavailable means that the source cannot execute a command now.
	ErrSourceUnavailable = errors.New("the source is unavailable")
	// ErrEmptinessUnknown means that a party that might know the site's keyspace has not answered.
	ErrEmptinessUnknown = errors.New("the site may already have a keyspace")
)

// CheckInit returns nil if a keyspace may be created on the source of site, because no party holds or knows one.
func CheckInit(site plan.Site, observation Observation, orchestrator OrchestratorView) error {
	f := newObservedSite(site, plan.Settings{}.ApplyDefaults(), Record{}, observation)
	if failed := f.checkIdentity(); failed != nil {
		return errors.New(failed.reason)
	}
	if f.source.latest.Control.IsRestoring() {
		return fmt.Errorf("cluster %s %s", f.source.Name, replication.UnfinishedRestoreAdvice)
	}
	if keyspace, found := f.source.findKeyspace(); found {
		return fmt.Errorf("cluster %s already holds keyspace %d; %w", f.source.Name, keyspace, ErrInitialized)
	}
	// A node looks empty until it has replayed its log.
	if failed := f.source.checkHealth(); failed != nil {
		return fmt.Errorf("%w: %s", ErrSourceUnavailable, failed.reason)
	}
	if keyspace, found := f.target.findKeyspace(); found {
		return fmt.Errorf(
			"cluster %s holds the site's keyspace %d, and a second keyspace on cluster %s would split the clients; "+
				"see %s for the next step",
			f.target.Name, keyspace, f.source.Name, commandStatus)
	}
	if known := orchestrator.Orchestration; known != nil &&
		(known.Transition.To.Epoch != 0 || known.EarlierEpoch != 0 && !known.IsEpochInherited) {
		return fmt.Errorf(
			"the orchestrator has recorded epoch %d of this site's keyspace; restore a cluster from a backup; "+
				"or, to start without its data, give the site another name in the plan, repeat init, and then run "+
				"cutover resume --replace-plan",
			cmp.Or(known.Transition.To.Epoch, known.EarlierEpoch))
	}
	if failed := f.target.checkHealth(); failed != nil {
		return fmt.Errorf("%w: %s", ErrEmptinessUnknown, failed.reason)
	}
	if !orchestrator.HasLeader {
		return fmt.Errorf("%w: no orchestrator leader answers", ErrEmptinessUnknown)
	}
	return nil
}

// findKeyspace returns the keyspace of any node that has ever reported one. A cluster does not lose it while its disks
// last.
func (c *observedCluster) findKeyspace() (keyspace kv.KeyspaceID, found bool) {
	for _, view := range c.views {
		if view.Status != nil && view.Status.Control.Phase != replication.PhaseEmpty {
			keyspace, found = max(keyspace, view.Status.Control.Link.Keyspace), true
		}
	}
	return keyspace, found
}

// checkCopyExists fails if the orchestrator knows the site's keyspace, the primary is empty, and the standby shows no
// copy either.
func (f *observedSite) checkCopyExists() *refusal {
	isEmpty := func(c *observedCluster) bool { return c.isHealthy() && c.getPhase() == replication.PhaseEmpty }
	// Before a reconciliation, a cluster that does not answer may be the primary.
	lacksStandby := isEmpty(f.standby) || !f.standby.hasQuorum() && !f.needsReconciliation()
	if cmp.Or(f.record.Keyspace, f.record.EarlierKeyspace) == 0 || !isEmpty(f.primary) || !lacksStandby {
		return nil
	}
	var standbyNote string
	if f.site.HasSource() {
		standbyNote = fmt.Sprintf(", and cluster %s shows no copy", f.standby.Name)
	}
	return refuseTemporarily(fmt.Sprintf("check --data-dir of the nodes of cluster %s, or run cutover restore",
		f.primary.Name),
		"cluster %s has lost the keyspace%s", f.primary.Name, standbyNote)
}

// isRecreated reports whether the source holds another keyspace than the record's, and the target is empty.
func (f *observedSite) isRecreated() bool {
	return f.record.Keyspace != 0 && f.source.acceptsWritesAlone() &&
		f.source.getLink().Keyspace != f.record.Keyspace &&
		f.target.isHealthy() && f.target.getPhase() == replication.PhaseEmpty
}

// acceptsWritesAlone reports whether the cluster acknowledges writes without the other one.
func (c *observedCluster) acceptsWritesAlone() bool {
	return c.countNodes(func(status *replication.Status) bool {
		return status.Serving && status.Control.IsPrimary(c.Name) &&
			status.Control.Configuration.Mode != replication.ModeSync
	}) > 0
}

// checkSingleKeyspace passes if the site has exactly one keyspace, and at most one cluster that assigns its revisions.
func (f *observedSite) checkSingleKeyspace() *refusal {
	source, target := f.source.getLink().Keyspace, f.target.getLink().Keyspace
	switch {
	case f.source.isHealthy() && f.source.getPhase() == replication.PhaseEmpty &&
		f.target.getPhase() == replication.PhaseEmpty:
		return refusePermanently(commandInit+", if the site is new", "cluster %s holds no keyspace", f.source.Name)
	case source != 0 && target != 0 && source != target:
		return refusePermanently(
			"check the plan's endpoints; only if one cluster's data is disposable, restart its nodes with empty "+
				"data directories",
			"cluster %s holds keyspace %d, but cluster %s holds keyspace %d", f.source.Name, source, f.target.Name,
			target)
	case f.source.acceptsWritesAlone() && f.target.acceptsWritesAlone():
		return refuseTemporarily(commandStatus,
			"both clusters accept writes: %s is the primary of epoch %d, and %s of epoch %d",
			f.source.Name, f.source.getEpoch(), f.target.Name, f.target.getEpoch())
	}
	return f.checkKeyspacePin()
}

// checkKeyspacePin fails if the primary holds another keyspace than the plan pins.
func (f *observedSite) checkKeyspacePin() *refusal {
	pin, actual := f.site.Keyspace, f.primary.getLink().Keyspace
	if pin == 0 || actual == 0 || actual == pin || !f.capabilities.TracksHistory {
		return nil
	}
	return refusePermanently("check the plan's endpoints; if that is the site's data, change the pin in the plan and "+
		"in every client, and restart the bridges and gateways",
		"cluster %s holds keyspace %d, but the plan pins keyspace %d, so pinned clients and gateways refuse it",
		f.primary.Name, actual, pin)
}

// getInstance returns the instance of the nodes that have caught up with their cluster, or 0.
func (c *observedCluster) getInstance() (instance replication.InstanceID) {
	for _, status := range c.recent {
		if !status.Recovering {
			instance = max(instance, status.Instance)
		}
	}
	return instance
}

// checkSingleInstance fails if the cluster's endpoints lead to two clusters of one name. A command could reach either.
func (c *observedCluster) checkSingleInstance() *refusal {
	voters := slices.DeleteFunc(slices.Clone(c.views), func(view NodeView) bool {
		return !c.isRecent(view) || view.Status.Recovering || view.Status.Instance == 0
	})
	for _, view := range voters {
		if first := voters[0]; view.Status.Instance != first.Status.Instance {
			return refuseTemporarily("correct the plan, then cutover preflight",
				"%s and %s belong to two different clusters named %s, with keyspaces %d and %d",
				first.Address, view.Address, c.Name, first.Status.Control.Link.Keyspace,
				view.Status.Control.Link.Keyspace)
		}
	}
	return nil
}
