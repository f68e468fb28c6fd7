package core

import (
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// A snapshot of a standalone source's volumes cannot show that a migration has followed it. So the source stores that
// one may follow, and after a restart waits for the orchestrator. See journal/witnesses.md.

// sendRegistration keeps the source's Control.RegisteredEpoch current.
func (t *tick) sendRegistration() {
	if registration, isDue := t.getDueRegistration(); isDue {
		t.executeCommand(&t.registrationSender, uint64(registration.Epoch), repeatInterval, t.source,
			replication.Command{Registration: &registration})
	}
}

// getDueRegistration returns the registration that a standalone source lacks. A new one requires a target that
// answers: no migration begins without one, and a restarted orchestrator could not verify the source.
func (t *tick) getDueRegistration() (registration replication.Registration, isDue bool) {
	status := t.source.latest
	control := &status.Control
	if t.needsReconciliation() || !t.isStandalone() || t.primary != t.source || !t.source.isHealthy() ||
		!t.isExpectedPrimary(t.source, status) || control.GetFeatureVersion() < version.Version5 {
		return registration, false
	}
	if t.durable.isCancelled() {
		return registration, control.IsRegistered()
	}
	registration.Epoch = control.Configuration.Epoch
	return registration, !control.IsRegistered() && t.target.isHealthy()
}

// isUnmigratedSource reports whether the source, which reported status, the log and a target without a quorum all
// show that no migration has begun. A seed is on most of the target's disks, so its missing members need not answer.
func (f *observedSite) isUnmigratedSource(status *replication.Status) bool {
	control := &status.Control
	vacantCount := f.target.countNodes(func(node *replication.Status) bool {
		return node.WasVacantAtStart && node.Control.IsVacant()
	})
	return control.IsRegistered() && control.ClaimsAuthority(f.source.Name) && f.isStandalone() &&
		control.Configuration == f.record.Transition.To && !f.target.hasQuorum() &&
		vacantCount == len(f.target.recent) && vacantCount >= f.target.getQuorumSize()
}

// isCancelled reports whether no seed has followed a cancel, after which the orchestrator may be stopped.
func (s SiteState) isCancelled() bool {
	if running := s.Record.Operation; running != nil &&
		(running.Step.Action == ActionCancel || running.hasTask(taskSeed)) {
		return running.Step.Action == ActionCancel
	}
	if s.Record.IsCancelled {
		return true
	}
	// A leader or a replica of v0.3.0 leaves only the history.
	for _, finished := range slices.Backward(s.History) {
		if finished.Outcome != OutcomeRefused {
			return finished.Step.Action == ActionCancel
		}
	}
	return false
}
