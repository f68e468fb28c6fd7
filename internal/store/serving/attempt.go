// Package serving holds a node's decisions: where a request is executed and what it waits for, whether the
// node is healthy, and which mirrored changes it proposes. It does no I/O and reads no clock.
// Package store is its driver, and the simulation has another.
package serving

import (
	"cmp"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxStandbyReadWait is how long a read waits for the mirror before it is forwarded instead. A forwarded
	// read costs about three local ones, so forwarding makes a lag worse if CPU is its cause; see journal/overload.md.
	maxStandbyReadWait = 300 * time.Millisecond
	// refusalRetryDelay is the wait before a request that met no primary is routed again, unless the node's role
	// changes sooner.
	refusalRetryDelay = 10 * time.Millisecond
)

// LocalOrigin is the sender epoch of a request that came straight from a client.
const LocalOrigin replication.Epoch = 0

// Action is what a driver does next for a request.
type Action uint8

// The actions. The driver calls Attempt.Continue after each, except the last three.
const (
	// PassBarrier waits for a read barrier of the node's own cluster.
	PassBarrier Action = iota
	// Confirm waits for a Confirm of the other cluster that is sent after this step, or for a change of role.
	Confirm
	// ConfirmAndPassBarrier does both in parallel.
	ConfirmAndPassBarrier
	// AwaitVisibility waits until Step.Sequence is visible, the role changes or Step.Timeout passes.
	AwaitVisibility
	// Propose commits the request and waits for its visibility. The driver continues only if it is refused or
	// abandoned.
	Propose
	// Forward sends the request to the other cluster. The driver continues only if it is refused or the role changes.
	Forward
	// Read answers at the visible position of the view that the driver last passed.
	Read
	// Fail answers with Step.Error.
	Fail
	// Retry begins another Attempt once the role has changed or Step.Timeout has passed.
	Retry
)

// Step is an Action with its arguments.
type Step struct {
	Action   Action
	Sequence replication.Sequence
	// Timeout is 0 for a wait without a limit.
	Timeout time.Duration
	Error   *kv.Error
}

// Outcome is what the driver knows after a Step.
type Outcome struct {
	View *state.View
	// HasRoleChanged is true if the node has had another state.Role since the Attempt began.
	HasRoleChanged bool
	// Confirmation is the reply to the step's Confirm, or nil if that failed.
	Confirmation *replication.Confirmation
}

// stage names the step that an Attempt waits for.
type stage uint8

const (
	stageExecution stage = iota
	stageEmptyBarrier
	stagePrimaryBarrier
	stageConfirmation
	stageBothClusters
	stageRelease
)

// Attempt takes one request through a node, under one role.
type Attempt struct {
	Request *kv.Request
	// SenderEpoch is the epoch of the cluster that forwarded Request, or LocalOrigin.
	SenderEpoch replication.Epoch

	view         *state.View
	stage        stage
	confirmation *replication.Confirmation
	sequence     replication.Sequence
}

// BeginWrite returns the first step of a write or a renewal.
func (a *Attempt) BeginWrite(v *state.View) Step {
	a.view, a.stage, a.confirmation = v, stageExecution, nil
	if v.IsPrimary() && v.Control.IsOutdated() {
		return Step{Action: Retry, Timeout: refusalRetryDelay}
	}
	if v.IsPrimary() {
		return Step{Action: Propose}
	}
	return a.routeToPrimary()
}

// BeginRead returns the first step of a read. canStandbyRead is that of the node's latest Verdict.
func (a *Attempt) BeginRead(v *state.View, isRecovering, canStandbyRead bool) Step {
	a.view, a.stage, a.confirmation = v, stageExecution, nil
	isUsable := v.IsReady() && !v.IsSuperseded()
	switch {
	case isUsable && v.Control.IsOutdated():
		return Step{Action: Retry, Timeout: refusalRetryDelay}
	case isUsable && a.Request.Monotonic && v.GetVisible().Revision >= a.Request.Floor && !isRecovering:
		return Step{Action: Read}
	case v.IsAuthoritative():
		return a.enterStage(stagePrimaryBarrier, PassBarrier)
	case !v.IsPrimary() && (!isUsable || a.SenderEpoch != LocalOrigin || !canStandbyRead):
		return a.routeToPrimary()
	case v.Control.Configuration.Mode == replication.ModeSync:
		return a.enterStage(stageBothClusters, ConfirmAndPassBarrier)
	}
	return a.enterStage(stageConfirmation, Confirm)
}

func (a *Attempt) enterStage(next stage, action Action) Step {
	a.stage = next
	return Step{Action: action}
}

// routeToPrimary handles a request that this cluster cannot execute. A request crosses between the clusters at most
// once.
func (a *Attempt) routeToPrimary() Step {
	v, isLocal := a.view, a.SenderEpoch == LocalOrigin
	switch epoch := v.Control.Configuration.Epoch; {
	case isLocal && v.Control.Phase == replication.PhaseEmpty:
		// The state machine is also empty until the log has been replayed.
		return a.enterStage(stageEmptyBarrier, PassBarrier)
	case isLocal && v.Control.Link.State != replication.LinkNone:
		return a.enterStage(stageExecution, Forward)
	case isLocal && v.Control.Phase == replication.PhaseFenced:
		return newFailure(kv.NewError(kv.CodeUnavailable,
			"cluster %s is fenced: another cluster holds a newer copy of its keyspace", v.Name))
	case !isLocal && (epoch >= a.SenderEpoch || !v.IsReady() || v.IsSuperseded()):
		return newFailure(kv.NewError(kv.CodeRefused, "cluster %s is not the primary at epoch %d", v.Name, epoch))
	}
	// This is an unverified primary without a link, or the sender has sealed and its epoch change is on the way here.
	return Step{Action: Retry}
}

func newFailure(err *kv.Error) Step { return Step{Action: Fail, Error: err} }

// Continue returns the step after the one that ended with outcome.
func (a *Attempt) Continue(outcome Outcome) Step {
	latest := outcome.View
	switch {
	case a.stage == stagePrimaryBarrier && latest.IsAuthoritative():
		if a.Request.Floor > latest.Position.Revision {
			return newFailure(state.NewMinRevisionError(latest.Name, a.Request.Floor, latest.Position.Revision))
		}
		return Step{Action: Read}
	case outcome.HasRoleChanged || a.stage == stageExecution || a.stage == stagePrimaryBarrier:
		return Step{Action: Retry, Timeout: refusalRetryDelay}
	case a.stage == stageEmptyBarrier:
		return newFailure(kv.NewEmptyClusterError(latest.Name))
	case a.stage == stageRelease:
		return a.readIfCurrent(latest)
	}
	a.confirmation = cmp.Or(a.confirmation, outcome.Confirmation)
	if a.confirmation == nil {
		return a.abandonLocalRead()
	}
	if a.stage == stageConfirmation && !a.view.IsSoleAuthority(a.confirmation) {
		return a.enterStage(stageBothClusters, PassBarrier)
	}
	return a.awaitConfirmedSequence(latest)
}

func (a *Attempt) awaitConfirmedSequence(latest *state.View) Step {
	var canAnswer bool
	a.sequence, canAnswer = latest.GetReadSequence(a.confirmation)
	if !canAnswer {
		return a.abandonLocalRead()
	}
	if latest.GetVisible().Sequence >= a.sequence {
		return a.readIfCurrent(latest)
	}
	a.stage = stageRelease
	if a.view.IsPrimary() {
		// A primary has nowhere to forward the read to.
		return Step{Action: AwaitVisibility, Sequence: a.sequence}
	}
	return Step{Action: AwaitVisibility, Sequence: a.sequence, Timeout: maxStandbyReadWait}
}

func (a *Attempt) readIfCurrent(latest *state.View) Step {
	if latest.GetVisible().Sequence >= a.sequence && a.Request.Floor > latest.Position.Revision {
		// This copy is current, so a retry here would only hold the request's slot.
		return newFailure(state.NewMinRevisionError(latest.Name, a.Request.Floor, latest.Position.Revision))
	}
	if visible := latest.GetVisible(); visible.Sequence < a.sequence || visible.Revision < a.Request.Floor {
		return a.abandonLocalRead()
	}
	return Step{Action: Read}
}

// abandonLocalRead handles a linearizable read that this cluster's copy cannot answer now.
func (a *Attempt) abandonLocalRead() Step {
	if a.view.IsPrimary() {
		// The standby of a sync primary has stopped following, and a transition will end this.
		return Step{Action: Retry, Timeout: refusalRetryDelay}
	}
	return a.routeToPrimary()
}

// CheckForward returns the error with which a node at v refuses a forwarded request, or nil.
func CheckForward(v *state.View, request *replication.ForwardRequest) *kv.Error {
	switch {
	case request.Request == nil || request.Epoch == LocalOrigin:
		return kv.NewError(kv.CodeInvalidRequest, "a forwarded request needs a request and the sender's epoch")
	case v.Control.Link.Keyspace != request.Keyspace:
		// The sender retries through the relay that its probes prefer.
		return kv.NewError(kv.CodeRefused, "cluster %s holds keyspace %d, but the forwarded request is for keyspace %d",
			v.Name, v.Control.Link.Keyspace, request.Keyspace)
	}
	return nil
}

// NewForward returns what a node at v sends to the other cluster for request.
func NewForward(v *state.View, request *kv.Request) *replication.ForwardRequest {
	return &replication.ForwardRequest{
		Epoch: v.Control.Configuration.Epoch, Request: request, Keyspace: v.Control.Link.Keyspace,
	}
}

// NeedsCloseStandby reports whether command may be proposed only after a confirmation that satisfies IsStandbyClose.
func NeedsCloseStandby(v *state.View, command *replication.Command) bool {
	transition := command.Transition
	return transition != nil && transition.Kind == replication.Promote &&
		v.Control.Configuration.Epoch < transition.To.Epoch
}

// IsStandbyClose reports whether the cluster that sent confirmation holds everything in v.
func IsStandbyClose(v *state.View, confirmation *replication.Confirmation) bool {
	return v.SharesStream(confirmation) && confirmation.Position.Sequence >= v.Position.Sequence
}
