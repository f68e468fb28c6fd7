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

// StandaloneTakeover is the override for a site without an orchestrator.
type StandaloneTakeover struct {
	// Cluster executes Takeover, and leaves the migration as a standalone primary.
	Cluster  Role
	Takeover *replication.Command
	// Fence, unless nil, must first have taken effect on the cluster Other; see CheckFenced.
	Other Role
	Fence *replication.Command
	// Delay must pass before either command is sent; see replication.GetEpochDelay.
	Delay time.Duration
}

// CheckFenced returns nil if status, the answer to o.Fence, shows that the other cluster cannot become the primary.
func (o *StandaloneTakeover) CheckFenced(status *replication.Status) error {
	if control := &status.Control; control.Phase != replication.PhaseEmpty &&
		(control.Phase != replication.PhaseFenced || control.LaterEpoch < o.Takeover.Transition.To.Epoch) {
		return fmt.Errorf("cluster %s is %s at epoch %d, expected fenced", status.Cluster, describePhase(status),
			control.Configuration.Epoch)
	}
	return nil
}

// NewStandaloneTakeover returns the commands of step, an ActionRecover with a Primary that is unverified or fenced.
// The result is nil if an override or restore has made that cluster the standalone primary, with a sufficient delay.
func NewStandaloneTakeover(
	now time.Time, site plan.Site, observation Observation, step Step,
) (*StandaloneTakeover, error) {
	if !site.HasSource() {
		return nil,
			fmt.Errorf("the plan has no source, which may hold newer data than cluster %s; use the plan that has it",
				step.Primary)
	}
	f := newObservedSite(site, plan.Settings{}, Record{}, observation)
	cluster, failed := f.findCluster(step.Primary)
	failed = cmp.Or(failed, cluster.checkHealth(), f.checkOverridePlan(cluster))
	if failed != nil {
		return nil, errors.New(failed.reason)
	}
	other, control := f.getOtherCluster(cluster), &cluster.latest.Control
	hasLostHistory := control.LockDelayTTL != 0 || control.LockDelayEnd != 0
	isOverridden := hasLostHistory && control.IsPrimary(cluster.Name) &&
		control.Configuration.Mode == replication.ModeStandalone && cluster.getEpoch() > other.getEpoch()
	switch {
	case isOverridden && !f.needsLongerLockDelay(cluster, step):
		return nil, nil
	case !isOverridden && control.IsUsable() && !control.IsPrimary(cluster.Name) &&
		!other.latest.Control.IsPrimary(other.Name):
		return nil, fmt.Errorf("cluster %s runs as the standby, expected it to be unproven or fenced; restart all its "+
			"nodes first", cluster.Name)
	case !isOverridden && (!control.HoldsCopy() || control.IsUsable()):
		return nil, fmt.Errorf("cluster %s is %s, expected unproven or fenced", cluster.Name,
			describePhase(cluster.latest))
	case other.latest.Control.IsPrimary(other.Name):
		return nil, fmt.Errorf("cluster %s is running as the primary of epoch %d; stop its nodes first", other.Name,
			other.getEpoch())
	}
	if failed := f.checkStatement(cluster, step.Destroyed); failed != nil {
		return nil, fmt.Errorf("%s --without-orchestrator", failed)
	}
	if failed := f.checkNoWitness(cluster, step.Destroyed); failed != nil {
		return nil, fmt.Errorf("%s; %w", failed.reason, ErrOtherClusterMayRun)
	}
	if failed := f.checkLockDelay(cluster, step); failed != nil {
		return nil, fmt.Errorf("%s", failed)
	}
	transition := replication.Transition{
		Kind: replication.Takeover, From: cluster.getEpoch(), LongestTTL: step.getLongestTTL(),
		To: replication.Configuration{Epoch: f.getOverrideEpoch(now, cluster), Primary: cluster.Name},
	}
	override := &StandaloneTakeover{Cluster: cluster.role, Takeover: &replication.Command{Transition: &transition},
		Other: other.role, Delay: replication.GetEpochDelay(now, f.getHighestEpoch())}
	if other.isHealthy() && (f.holdsCopy(other, other.latest) || other.latest.Control.IsRestoring()) {
		override.Fence = newOverrideFence(other.latest, transition.To.Epoch)
	}
	return override, nil
}

// describeStandaloneOverride returns the command and the effect of a takeover by the cluster called name, or "" if
// NewStandaloneTakeover would refuse it. The time only sets the takeover's epoch.
func (f *observedSite) describeStandaloneOverride(name kv.ClusterName) string {
	observation := Observation{RoleSource: f.source.views, RoleTarget: f.target.views, RoleGateway: f.gateways}
	direct := newObservedSite(f.site, plan.Settings{}, Record{}, observation)
	cluster, _ := direct.findCluster(name)
	step := direct.newOverride(cluster)
	if override, err := NewStandaloneTakeover(time.Time{}, f.site, observation, step); override == nil || err != nil {
		return ""
	}
	return fmt.Sprintf("cutover %s --without-orchestrator, which ends the migration and continues without the writes "+
		"that only %s holds%s", step, direct.getOtherCluster(cluster).Name, cluster.describeLockDelay())
}
