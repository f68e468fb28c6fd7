// Package core holds the orchestrator's decisions as two pure state machines.
// State is the replicated part, which the log's entries advance. Machine is the
// leader's part: it turns a State, an Observation and the time into decisions to
// commit and commands to send. Neither has goroutines, a clock or I/O.
package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// maxHistoryCount bounds the finished operations that a site remembers.
const maxHistoryCount = 128

// Term is a Raft term of the orchestrator's own group.
type Term uint64

// State is the replicated state. It is immutable: Apply returns a new one.
type State struct {
	// Term is the latest term whose leader has claimed the log.
	Term  Term                 `json:"term"`
	Sites map[string]SiteState `json:"sites"`
}

// SiteState is the durable state of one site.
type SiteState struct {
	// Version counts the entries that changed more than this site's History and Audit.
	Version  uint64        `json:"version"`
	Site     plan.Site     `json:"site"`
	Settings plan.Settings `json:"settings"`
	Paused   bool          `json:"paused"`
	Record   Record        `json:"record"`
	// Watermark is no part of Record, so raising it makes no decision stale.
	Watermark Watermark `json:"watermark,omitzero"`
	// ImmediateStepCount is how many of the latest versions only paused or resumed the site.
	ImmediateStepCount uint64 `json:"immediate_step_count,omitempty"`
	// IsInactive is true if the site was renamed, or all of its steps were refused. Nothing is decided or sent for it.
	IsInactive bool `json:"is_inactive,omitempty"`
	// RunningName is the site that last took a stopping step submitted under this name.
	RunningName string `json:"running_name,omitempty"`
	// Replaced returns if the running operation is refused. A step that replaces that operation or its plan clears it.
	Replaced *IdleState `json:"replaced,omitempty"`
	// IsPlanProvisional is true from a step that stores another plan on an idle site, until a step is accepted under
	// that plan or the earlier one returns. Only an entry with DefersPlan sets it.
	IsPlanProvisional bool `json:"is_plan_provisional,omitempty"`
	// FormerClusters is oldest first. No step, refusal or rename removes one.
	FormerClusters []FormerCluster `json:"former_clusters,omitempty"`
	// History holds the latest finished operations, oldest first.
	History []Progress `json:"history"`
	// Audit is in log order.
	Audit []AuditRecord `json:"audit,omitempty"`
}

// Record is the part of a site's state that decisions replace.
type Record struct {
	// Transition is the latest decided epoch change. To.Epoch is 0 until the clusters'
	// state has been reconciled. Invariant: To.Epoch increases with each change of it.
	Transition replication.Transition `json:"transition"`
	// Applied is true once the primary of Transition.To was seen at its epoch.
	Applied bool `json:"applied"`
	// Seed is the latest decided seed. It is sent only while the primary is at SeedEpoch.
	Seed      replication.SeedID `json:"seed"`
	SeedEpoch replication.Epoch  `json:"seed_epoch"`
	// VerifiedSeed is the seed whose latest comparison passed, and MismatchedSeed
	// the one whose latest comparison found different keys.
	VerifiedSeed   replication.SeedID `json:"verified_seed"`
	MismatchedSeed replication.SeedID `json:"mismatched_seed"`
	// Keyspace is the one that is being migrated, or 0 until the clusters' state has been reconciled.
	Keyspace kv.KeyspaceID `json:"keyspace,omitempty"`
	// EarlierKeyspace had reached EarlierEpoch under the site's previous plan, so no lower epoch of it is reconciled.
	EarlierKeyspace kv.KeyspaceID     `json:"earlier_keyspace,omitempty"`
	EarlierEpoch    replication.Epoch `json:"earlier_epoch,omitempty"`
	// IsEpochInherited is true if EarlierEpoch was recorded under another site name. It then does not prevent an init.
	IsEpochInherited bool `json:"is_epoch_inherited,omitempty"`
	// SourceDropEpoch is the epoch at which the running plan dropped the retired source, or 0 if that plan names it.
	SourceDropEpoch replication.Epoch `json:"source_drop_epoch,omitempty"`
	// Instances holds, by Role, the clusters that Seed was decided for.
	Instances [2]replication.InstanceID `json:"instances,omitzero"`
	// EarlierPlanSeed is the latest seed that was decided under a plan with other endpoints.
	EarlierPlanSeed replication.SeedID `json:"earlier_plan_seed,omitempty"`
	// StepSerial accompanies every command; see replication.StepSummary.
	StepSerial uint64 `json:"step_serial,omitempty"`
	// IsResumed is true from a resume until the next restart, pause or reconciliation. It outranks a pause that only
	// the clusters know.
	IsResumed bool `json:"is_resumed,omitempty"`
	// IsUnverified is true from a restart of the orchestrator's quorum, whose disks may be old, until the next
	// reconciliation.
	IsUnverified bool `json:"is_unproven,omitempty"`
	// IsCopied accompanies IsUnverified if the disks are known to be copies.
	IsCopied bool `json:"is_copied,omitempty"`
	// MayLackPlan is true from a reconciliation that found the log older than the clusters, until a step confirms or
	// replaces its plan.
	MayLackPlan bool `json:"may_lack_plan,omitempty"`
	// Generation accompanies every command. Each reconciliation raises it.
	Generation replication.Generation `json:"ballot,omitempty"`
	// MayLackRollback is true if a reconciliation in this sync epoch found the source without its state.
	// The source may have executed a forced rollback that the log has forgotten.
	MayLackRollback bool `json:"may_lack_rollback,omitempty"`
	// HasPendingBake is true from a run's promote, or a reconciled one, until a promote's bake passes.
	// PendingBakeBaseline, if known, precedes that promote.
	HasPendingBake      bool          `json:"has_pending_bake,omitempty"`
	PendingBakeBaseline *HealthLevels `json:"pending_bake_baseline,omitempty"`
	// PendingGroupBake lists a group from the start of its move by a run, or the reconciliation of its move, until its
	// bake passes or it moves back.
	PendingGroupBake *GroupBake `json:"pending_group_bake,omitempty"`
	// LacksBaseline is true once a bake has had a baseline from after its move or promote, until everything has moved
	// back.
	LacksBaseline bool `json:"lacks_baseline,omitempty"`
	// MovedRoutes holds the route of each planned group after its latest finished move to the target.
	MovedRoutes *replication.Routes `json:"moved_routes,omitempty"`
	// IsCancelled is true from the end of a cancel until the next attach, or a plan with other endpoints. A replica of
	// v0.3.0 drops it; no entry's effect depends on it.
	IsCancelled bool `json:"is_cancelled,omitempty"`
	// LastRecovery describes the latest automatic action since the last cancel. A replica of v0.3.0 drops its time; no
	// entry's effect depends on that.
	LastRecovery            string     `json:"last_recovery,omitempty"`
	LastRecoveryUnixSeconds int64      `json:"last_recovery_unix_seconds,omitempty"`
	Operation               *Operation `json:"operation,omitempty"`
}

// DescribeLastRecovery returns LastRecovery, with its time if that is known.
func (r Record) DescribeLastRecovery() string {
	if r.LastRecovery == "" || r.LastRecoveryUnixSeconds == 0 {
		return r.LastRecovery
	}
	return fmt.Sprintf("%s (%s)", r.LastRecovery, time.Unix(r.LastRecoveryUnixSeconds, 0).UTC().Format(time.RFC3339))
}

// getAppliedEpoch returns an epoch that the keyspace has certainly reached.
func (r Record) getAppliedEpoch() replication.Epoch {
	switch {
	case r.Applied:
		return r.Transition.To.Epoch
	case r.Transition.Kind == replication.ForcedRollback:
		return r.Transition.From - 1 // It may cancel a promote that was never executed.
	}
	return r.Transition.From
}

// DecisionKind labels a decision. Each transition has its own; see GetTransitionName.
type DecisionKind string

// The kinds of decision other than transitions.
const (
	DecisionReconcile DecisionKind = "adopt"
	DecisionApplied   DecisionKind = "applied"
	DecisionSeed      DecisionKind = "seed"
	DecisionVerified  DecisionKind = "verified"
	DecisionMove      DecisionKind = "move"
	// DecisionAdvance continues an operation with its next task, or ends it.
	DecisionAdvance DecisionKind = "advance"
)

// GetTransitionName returns the name of kind as an identifier, such as forced_rollback.
func GetTransitionName(kind replication.TransitionKind) string {
	return strings.ReplaceAll(kind.String(), " ", "_")
}

// Decision replaces a site's Record, if the site is still at Version.
type Decision struct {
	Term    Term         `json:"term"`
	Site    string       `json:"site"`
	Version uint64       `json:"version"`
	Kind    DecisionKind `json:"kind"`
	Reason  string       `json:"reason"`
	Record  Record       `json:"record"`
	// IgnoresPause is true if a pause would not have prevented the decision. It then stays valid across pauses and
	// resumes, and is ordered before them.
	IgnoresPause bool `json:"ignores_pause,omitempty"`
	// Pauses restores a pause that the log has lost.
	Pauses bool `json:"pauses,omitempty"`
	// PlansSync clears Settings.AsyncReverseMirror, as a plan that the log has lost did.
	PlansSync bool `json:"plans_sync,omitempty"`
	// Outcome, if set, ends the running operation with Message.
	Outcome Outcome `json:"outcome,omitempty"`
	Message string  `json:"message,omitempty"`
	Cause   Cause   `json:"cause,omitempty"`
}

// Entry is one entry of the log. Exactly one of Claim, Submission, Decision, Watermark and Restart is set.
type Entry struct {
	Origin Origin `json:"origin,omitzero"`
	// Claim is the first entry of a leader. Decisions of earlier terms fail after it.
	Claim      Term        `json:"claim,omitempty"`
	Submission *Submission `json:"submission,omitempty"`
	Decision   *Decision   `json:"decision,omitempty"`
	// A replica of v0.2.0 ignores Watermark. No other entry's effect depends on it.
	Watermark *SiteWatermark `json:"watermark,omitempty"`
	// Refusals holds, by site, why the leader refuses Submission; see ReviewSubmission.
	Refusals map[string]string `json:"refusals,omitempty"`
	// DefersPlan makes the plan of Submission provisional on each idle site. It needs log format 4, because an earlier
	// replica would keep that plan after a refusal.
	DefersPlan bool `json:"defers_plan,omitempty"`
	// Restart records that the orchestrator's quorum has restarted, with too few running replicas to verify its disks.
	Restart bool `json:"restart,omitempty"`
	// IsFromCopies accompanies Restart if the quorum has started from copied directories.
	IsFromCopies bool `json:"is_from_copies,omitempty"`
}

// ErrStaleDecision reports a decision whose term or version has been superseded.
var ErrStaleDecision = errors.New("the decision is stale")

// Apply returns the state after entry. With an error it returns s unchanged.
func (s State) Apply(entry Entry) (State, error) {
	switch {
	case entry.Submission != nil:
		return s.applySubmission(entry)
	case entry.Decision != nil:
		return s.applyDecision(*entry.Decision, entry.Origin)
	case entry.Watermark != nil:
		return s.applyWatermark(*entry.Watermark), nil
	case entry.Restart:
		return s.applyRestart(entry.IsFromCopies), nil
	}
	s.Term = max(s.Term, entry.Claim)
	return s, nil
}

// applyRestart makes every site unverified, unless it is retired: no decision can have followed that.
func (s State) applyRestart(isFromCopies bool) State {
	for _, site := range s.Sites {
		decided := site.Record.Transition.To
		if isRetired := decided.Mode == replication.ModeStandalone &&
			decided.Primary == site.Site.Target.Name; !isRetired || !site.Record.Applied {
			site.Record.IsUnverified = true
			site.Record.IsResumed, site.Record.IsCopied = false, site.Record.IsCopied || isFromCopies
			if running := site.Record.Operation; running != nil {
				site.Record.Operation = new(*running)
				site.Record.Operation.PredatesRestart = true
			}
			s = s.replaceSite(site)
		}
	}
	return s
}

func (s State) applyDecision(decision Decision, origin Origin) (State, error) {
	site, found := s.Sites[decision.Site]
	if decision.IgnoresPause && site.hasOnlyPausedSince(decision.Version) {
		decision = site.rebaseDecision(decision)
	}
	if !found || decision.Term != s.Term || decision.Version != site.Version {
		return s, ErrStaleDecision
	}
	if err := site.Record.checkSuccessor(decision); err != nil {
		return s, err
	}
	if next := decision.Record.Transition; next != site.Record.Transition {
		step := fmt.Sprintf("%s: epoch %d, primary %s, %s", decision.Kind, next.To.Epoch, next.To.Primary, next.To.Mode)
		site.appendAudit(origin, step, OutcomeDecided, decision.Reason)
	}
	site.Watermark = site.getWatermarkAfter(decision)
	running := site.Record.Operation
	if decision.Outcome != "" {
		site.endOperation(Progress{Outcome: decision.Outcome, Cause: decision.Cause, Message: decision.Message})
		decision.Record.Operation = nil
	}
	site.Record, site.Paused = decision.Record, site.Paused || decision.Pauses
	site.Settings.AsyncReverseMirror = site.Settings.AsyncReverseMirror && !decision.PlansSync
	site.confirmProvisionalPlan(running, decision.Outcome)
	if site.Replaced != nil && decision.Outcome != "" {
		if decision.Outcome == OutcomeRefused && running != nil {
			s, site = s.undoRefusedStep(site, running.PredatesRestart)
		}
		site.Replaced = nil
	}
	return s.replaceSite(site), nil
}

// getBaseVersion returns the latest version that did more than pause or resume the site.
func (s SiteState) getBaseVersion() uint64 { return s.Version - s.ImmediateStepCount }

// getBaseSerial returns the StepSerial of getBaseVersion. It requires Record.countsSteps, so that each later version
// took one serial.
func (s SiteState) getBaseSerial() uint64 { return s.Record.StepSerial - s.ImmediateStepCount }

// IsCommandCurrent reports whether command, which followed from the site at version, still does. A pause can only hold
// a route update, and none toward the source.
func (s SiteState) IsCommandCurrent(command *replication.Command, version uint64) bool {
	return version == s.Version || (command.Route == nil || command.Route.Destination == s.Site.Source.Name) &&
		s.hasOnlyPausedSince(version)
}

// hasOnlyPausedSince reports whether version has been superseded, but only by pauses and resumes.
func (s SiteState) hasOnlyPausedSince(version uint64) bool {
	return version >= s.getBaseVersion() && version < s.Version
}

// rebaseDecision returns decision with the effect of the pauses and resumes that have followed its version.
func (s SiteState) rebaseDecision(decision Decision) Decision {
	if decision.Record.countsSteps() {
		decision.Record.StepSerial += s.Version - decision.Version
	}
	decision.Record.MayLackPlan = decision.Record.MayLackPlan && !s.Record.IsResumed
	decision.PlansSync = decision.PlansSync && !s.Record.IsResumed
	decision.Version, decision.Record.IsResumed, decision.Pauses = s.Version, s.Record.IsResumed, false
	return decision
}

// checkSuccessor enforces one configuration per epoch, and the order of epochs and seeds.
func (r Record) checkSuccessor(decision Decision) error {
	current, next := r.Transition, decision.Record.Transition
	switch {
	case decision.Record.Seed < r.Seed:
		return fmt.Errorf("seed %d precedes the decided seed %d", decision.Record.Seed, r.Seed)
	case next == current:
		return nil
	case decision.Kind == DecisionReconcile && next.To.Epoch >= current.To.Epoch:
		return nil
	case next.To.Epoch <= current.To.Epoch:
		return fmt.Errorf("epoch %d does not follow the decided epoch %d", next.To.Epoch, current.To.Epoch)
	case next.Kind == replication.Takeover:
		return nil
	case next.To.Primary != current.To.Primary &&
		!slices.Contains([]replication.TransitionKind{
			replication.Promote, replication.Rollback, replication.ForcedRollback,
		}, next.Kind):
		return fmt.Errorf("%s cannot move authority from %s to %s", next.Kind, current.To.Primary, next.To.Primary)
	case next.Kind == replication.ForcedRollback &&
		(current.Kind == replication.Promote || current.Kind == replication.Rollback):
		return nil
	case next.Kind == replication.ForcedRollback && current.To.Mode != replication.ModeSync:
		return fmt.Errorf("a forced rollback cannot follow %s: the source may lack acknowledged writes", current.Kind)
	case next.Kind == replication.Retire && current.Kind == replication.Reattach:
		// One cluster executes both and stays primary, so either order is safe.
		return nil
	case !r.Applied:
		return fmt.Errorf("%s cannot be decided before epoch %d is applied", next.Kind, current.To.Epoch)
	}
	return nil
}

func (s State) replaceSite(site SiteState) State {
	site.Version, site.ImmediateStepCount = site.Version+1, 0
	return s.storeSite(site)
}

// storeSite keeps site.Version, so the decisions, commands and probes in flight stay valid.
func (s State) storeSite(site SiteState) State {
	sites := make(map[string]SiteState, len(s.Sites)+1)
	maps.Copy(sites, s.Sites)
	site.FormerClusters = s.Sites[site.Site.Name].listFormerClusters(site)
	sites[site.Site.Name] = site
	s.Sites = sites
	return s
}

// FindProgress returns the durable progress of the operation submitted as id.
func (s SiteState) FindProgress(id OperationID) (Progress, bool) {
	if operation := s.Record.Operation; operation != nil &&
		(operation.ID == id || slices.Contains(operation.Followers, id)) {
		return Progress{ID: id, Site: s.Site.Name, Step: operation.Step, Outcome: OutcomeRunning, Wave: operation.Wave,
			IsQueued:   operation.PreviousSite != "",
			TaskNumber: operation.TaskIndex + 1, TaskCount: len(operation.Tasks)}, true
	}
	for _, progress := range s.History {
		if progress.ID == id {
			return progress, true
		}
	}
	return Progress{}, false
}

// endOperation takes the Outcome, Cause and Message of result.
func (s *SiteState) endOperation(result Progress) {
	operation := s.Record.Operation
	if operation == nil {
		return
	}
	for _, id := range append([]OperationID{operation.ID}, operation.Followers...) {
		result.ID, result.Step, result.Wave = id, operation.Step, operation.Wave
		s.appendHistory(result)
	}
	s.completeAudit(result.Outcome, result.Message)
	s.Record.Operation = nil
}

func (s *SiteState) appendHistory(result Progress) {
	result.Site = s.Site.Name
	kept := s.History[max(0, len(s.History)+1-maxHistoryCount):]
	s.History = append(slices.Clip(kept), result)
}
