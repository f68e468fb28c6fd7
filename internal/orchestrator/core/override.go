package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// overrideEpochStep exceeds the epochs that a log may have forgotten, so that an override outranks an unreachable cluster.
	overrideEpochStep = 100
	// An override's epoch is at least the seconds since overrideEpochOrigin, the start of 2026, so it also outranks an earlier
	// override that nobody reports. maxClockEpoch keeps the group epochs that derive from it below replication.MaxReportedEpoch.
	overrideEpochOrigin = 1_767_225_600
	maxClockEpoch       = 1_000_000_000
	// MinOverrideInterval is the time after which the clock gives an override of either cluster a higher epoch.
	MinOverrideInterval = 2 * time.Second
)

// getOverrideEpoch returns the epoch of a takeover that is decided without knowing the site's current one.
// The source's are even and the target's odd, so two of them never tie.
func (f *siteFacts) getOverrideEpoch(now time.Time, cluster *clusterFacts) replication.Epoch {
	highest := max(f.record.Transition.To.Epoch, f.source.getEpoch(), f.target.getEpoch(), f.getRecordedEpoch())
	epoch := max(highest+overrideEpochStep, replication.Epoch(min(max(now.Unix()-overrideEpochOrigin, 0), maxClockEpoch)))
	return epoch + (epoch+replication.Epoch(cluster.role))%2
}

// checkProof fails while writes wait for evidence that only a missing party or the operator can give.
// Its next command is the override.
func (f *siteFacts) checkProof() *refusal {
	if failed := f.checkPlanIsCurrent(); failed != nil && f.needsAdoption() {
		return failed
	}
	// A site that has no record yet waits for nothing, unless its writes need both clusters.
	isNewSite := f.record.Transition.To.Epoch == 0 && !f.record.IsUnproven && f.configuration.Mode != replication.ModeSync
	for _, cluster := range []*clusterFacts{f.primary, f.standby} {
		other := f.getOtherCluster(cluster)
		if !cluster.isHealthy() || !f.holdsCopy(cluster, cluster.latest) || isNewSite && cluster.latest.Control.IsUsable() {
			continue
		}
		next := fmt.Sprintf("bring back cluster %s; or %s, which continues without the writes that only %s holds, after you have stopped its nodes",
			other.Name, formatRecoverCommand(cluster.Name), other.Name)
		switch {
		case other.isHealthy():
			isPrimaryLost := !f.needsAdoption() && !f.dependsOnBothClusters() && other == f.primary && !f.holdsCopy(other, other.latest)
			if isPrimaryLost || f.needsAdoption() && f.getObservedConfiguration().Epoch == 0 {
				return refuseTemporarily(fmt.Sprintf("restore the disks of cluster %s; or %s", other.Name, describeOverride(cluster)),
					"cluster %s has lost the keyspace, and the copy on cluster %s may be incomplete", other.Name, cluster.Name)
			}
		case f.needsAdoption() && !f.isSolePrimary(cluster, cluster.latest):
			return refuseTemporarily(next, "the orchestrator's log may be old, and it decides nothing until it has heard from cluster %s", other.Name)
		case f.dependsOnBothClusters() && !cluster.latest.Control.IsUsable(), cluster == f.primary && f.awaitsStandby():
			return refuseTemporarily(next, "cluster %s has restarted, and serves nothing until its disks have been compared with cluster %s", cluster.Name, other.Name)
		}
	}
	return nil
}

// describeOverride says what a takeover by cluster loses. A former primary shares only those changes that the other cluster has acknowledged.
func describeOverride(cluster *clusterFacts) string {
	command, end, shared := formatRecoverCommand(cluster.Name), cluster.latest.GetCopy().History.Position, cluster.latest.Acknowledged
	if shared.Sequence >= end.Sequence {
		return fmt.Sprintf("%s, which continues without any write after revision %d", command, end.Revision)
	}
	return fmt.Sprintf("%s, which continues from a fork: it may lack any write after revision %d, and brings back its own up to revision %d", command, shared.Revision, end.Revision)
}

// isAsyncPrimaryLost reports whether writes wait for a primary that only the operator can give up, and none of whose nodes is starting.
func (f *siteFacts) isAsyncPrimaryLost() bool {
	return f.configuration.Mode == replication.ModeAsync && !f.primary.hasQuorum() && f.primary.countVoters() == len(f.primary.fresh) &&
		f.standby.isHealthy() && f.holdsCopy(f.standby, f.standby.latest)
}

// checkVouching is checkProof and checkCopyExists, and also fails while a restarted cluster waits for an orchestrator that cannot answer it.
func (f *statusFacts) checkVouching() *refusal {
	const resume = "cutover resume, which gives the orchestrator the plan"
	for _, cluster := range []*clusterFacts{f.primary, f.standby} {
		control := &cluster.latest.Control
		if !control.IsUnproven() || control.Phase != replication.PhaseReady || control.CanResumeAlone(cluster.Name) {
			continue
		}
		const reason = "cluster %s has restarted, and serves nothing until the orchestrator vouches for its disks"
		if !f.orchestrator.HasLeader {
			return refuseTemporarily(fmt.Sprintf("start the orchestrator; or %s --without-orchestrator, which ends the migration "+
				"and continues without the writes that only %s holds, after you have stopped its nodes", formatRecoverCommand(cluster.Name), f.getOtherCluster(cluster).Name), reason, cluster.Name)
		}
		if f.orchestrator.Orchestration == nil {
			return refuseTemporarily(resume, reason, cluster.Name)
		}
	}
	switch {
	case f.orchestrator.HasLeader && f.orchestrator.Orchestration != nil || f.configuration.Mode != replication.ModeSync:
		return cmp.Or(f.checkProof(), f.checkCopyExists())
	case f.describeWriteBlock() == "":
		return nil
	case f.orchestrator.HasLeader:
		return refuseTemporarily(resume, "writes are blocked, and no recovery runs because the orchestrator does not know the site")
	}
	return refuseTemporarily("start the orchestrator, with empty data directories if its disks are lost", "writes are blocked, and no recovery runs without an orchestrator")
}

// NewStandaloneTakeover returns the override for a site without an orchestrator: the unproven cluster
// named name leaves the migration as a standalone primary. It fails if the other cluster is seen to be the primary.
// The command is nil if an earlier override has had that effect.
func NewStandaloneTakeover(now time.Time, site plan.Site, observation Observation, name kv.ClusterName) (Role, *replication.Command, error) {
	f := newSiteFacts(site, plan.Settings{}, Record{}, observation)
	cluster, failed := f.findCluster(name)
	if failed = cmp.Or(failed, cluster.checkHealth(), f.checkOverridePlan(cluster)); failed != nil {
		return 0, nil, errors.New(failed.reason)
	}
	switch other, control := f.getOtherCluster(cluster), &cluster.latest.Control; {
	case control.IsPrimary(name) && control.Configuration.Mode == replication.ModeStandalone &&
		cluster.getEpoch() > overrideEpochStep && cluster.getEpoch() > other.getEpoch():
		return cluster.role, nil, nil
	case !control.HoldsCopy() || control.IsUsable():
		return 0, nil, fmt.Errorf("cluster %s is %s, expected unproven or fenced", name, describePhase(cluster.latest))
	case other.latest.Control.IsPrimary(other.Name):
		return 0, nil, fmt.Errorf("cluster %s is running as the primary of epoch %d; stop its nodes first", other.Name, other.getEpoch())
	case !other.isHealthy() && f.findWitness(other) != "":
		return 0, nil, fmt.Errorf("%s reaches cluster %s, which may be the primary and gives this command no quorum of statuses; %w", f.findWitness(other), other.Name, ErrOtherClusterMayRun)
	}
	to := replication.Configuration{Epoch: f.getOverrideEpoch(now, cluster), Primary: name}
	return cluster.role, &replication.Command{Transition: &replication.Transition{Kind: replication.Takeover, From: cluster.getEpoch(), To: to}}, nil
}

// ErrOtherClusterMayRun ends a refusal that can be transient, because a node's contact age begins at its start.
var ErrOtherClusterMayRun = errors.New("stop its nodes first")

// findWitness names a party that is in contact with cluster, or returns "".
func (f *siteFacts) findWitness(cluster *clusterFacts) string {
	other := f.getOtherCluster(cluster)
	if age := other.getContactAge(); age > 0 && age <= maxStatusAge {
		return fmt.Sprintf("cluster %s", other.Name)
	}
	for _, gateway := range f.listFreshGateways() {
		if cluster == f.target && len(cluster.fresh) == 0 && gateway.Status.ReachesOnlyTarget {
			return "the gateway at " + gateway.Address
		}
	}
	return ""
}

// checkOverridePlan fails if a takeover by cluster could reach, or outrank, a cluster that the plan does not describe.
func (f *siteFacts) checkOverridePlan(cluster *clusterFacts) *refusal {
	if cluster == f.source && f.predatesPreviousRetire() {
		return cluster.checkSingleInstance()
	}
	return cmp.Or(cluster.checkSingleInstance(), f.checkNoLaterMigration(), f.checkTargetIsNotRetired())
}

// checkTargetIsNotRetired fails if the target was the source of a migration to a cluster that has the name of this plan's source.
// This plan's source is never the primary in sync mode, and has its own instance.
func (f *siteFacts) checkTargetIsNotRetired() *refusal {
	control := &f.target.latest.Control
	if control.Phase != replication.PhaseFenced || control.Configuration.Primary != f.source.Name || f.target.getEpoch() <= f.source.getEpoch() {
		return nil
	}
	isOtherSource := f.source.latest.Control.HoldsCopy() && control.Link.CheckMember(f.source.Name, f.source.getInstance()) != nil
	isRetiredStandby := control.LaterEpoch > f.target.getEpoch()
	if control.Configuration.Mode != replication.ModeSync && !isOtherSource && !isRetiredStandby {
		return nil
	}
	return refusePermanently("use the plan of the latest migration", "cluster %s was retired after epoch %d of another migration", f.target.Name, f.target.getEpoch())
}

// findCluster returns the source, with a refusal, if name is that of neither cluster.
func (f *siteFacts) findCluster(name kv.ClusterName) (*clusterFacts, *refusal) {
	switch name {
	case f.source.Name:
		return f.source, nil
	case f.target.Name:
		return f.target, nil
	}
	return f.source, refusePermanently("cutover status", "the site's clusters are %s and %s, not %q", f.source.Name, f.target.Name, name)
}

// runTakeover is the operator's override: the cluster named name becomes the sole primary, whatever it lacks.
func (t *tick) runTakeover(name kv.ClusterName) {
	cluster, unknown := t.findCluster(name)
	quarantine := t.checkQuarantine()
	isServing := !t.needsAdoption() && t.checkPrimary() == nil
	switch {
	case unknown != nil:
		t.blockTask(unknown)
	case isServing && cluster == t.primary:
		t.finishTask("cluster %s is the primary at epoch %d", name, t.configuration.Epoch)
	case t.record.Operation.TaskStarted:
		t.blockTask(refuseTemporarily(commandStatus, "cluster %s has not taken over yet%s", name, t.transitionSender.describeError()))
	case isServing && quarantine != nil && !quarantine.permanent:
		t.blockTask(quarantine)
	case isServing && quarantine == nil:
		t.blockTask(refusePermanently("cutover promote, or cutover rollback all", "cluster %s is a working primary, and %s holds nothing that it lacks", t.primary.Name, name))
	case !cluster.isHealthy():
		t.blockTask(cluster.checkHealth())
	case !t.holdsCopy(cluster, cluster.latest):
		t.blockTask(refusePermanently("cutover status", "cluster %s is %s, and holds no copy of the site's keyspace", name, cluster.getPhase()))
	default:
		t.startTask()
		t.decideTakeover(cluster, operatorReason)
		if t.needsAdoption() {
			t.raiseBallot()
			t.next.Transition.To.Epoch = t.getOverrideEpoch(t.now, cluster)
			t.adoptLastStep(t.source.latest, t.target.latest)
			t.endAdoption()
			t.next.LastRecovery = fmt.Sprintf("takeover at epoch %d: %s", t.next.Transition.To.Epoch, operatorReason)
		}
	}
}
