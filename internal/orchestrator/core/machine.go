package core

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// reproposeInterval is how long a decision may stay unapplied before it is proposed again.
	reproposeInterval = 200 * time.Millisecond
	// resendInterval is how long a command may stay unanswered before it is sent again.
	resendInterval = 400 * time.Millisecond
	// repeatInterval separates an answered command from its repetition; it covers one status poll.
	repeatInterval = 100 * time.Millisecond
	// maxTickGap is the longest gap between two ticks that counts as continuous observation.
	maxTickGap = time.Second
)

// CommandID pairs a Result with its Command.
type CommandID uint64

// Command is a call to make on one cluster. One of Execute, Scan, Inspect and Hook is set.
type Command struct {
	ID      CommandID
	Cluster Role
	// Execute goes to any node of the cluster. A route update is not logged by itself, so the
	// driver first confirms with a quorum that the site's Version is still that of the Input.
	Execute *replication.Command
	// Scan, and an Execute with a ForwardingTopology, go to the node at NodeIndex.
	Scan      *replication.ScanRequest
	NodeIndex int
	// Inspect asks for Result.Findings about both clusters.
	Inspect bool
	// Hook goes to no cluster. Its Result has no Err if it passes.
	Hook *HookCall
}

// Result is the answer to a Command. Results may be lost, repeated or late.
type Result struct {
	ID   CommandID
	Scan *replication.ScanResult
	// Status is the answer to an Execute.
	Status   *replication.Status
	Findings []replication.Finding
	Err      error
}

// Input is everything that a tick depends on.
type Input struct {
	Now time.Time
	// ClockOffset is how far the median of the replicas' clocks is ahead of Now.
	ClockOffset time.Duration
	// State is the committed state. It must contain the machine's site.
	State       State
	Observation Observation
	// Results holds the results received since the previous tick.
	Results []Result
}

// Output is what the driver must do after a tick.
type Output struct {
	// Decision is to be proposed to the log. It may be lost.
	Decision *Decision
	// Commands follow from Input.State alone, never from Decision, so they may be sent at once.
	Commands []Command
	// Watermark is to be proposed to the log too.
	Watermark *SiteWatermark
	// Progress describes the running operation. Its ID is empty if there is none.
	Progress Progress
}

// Machine decides for one site during one leader's term. Everything that it
// remembers may be lost: a new Machine continues from the State and the clusters.
type Machine struct {
	siteName string
	term     Term

	lastTick      time.Time
	timers        map[timerKey]timer
	lastCommandID CommandID
	proposal      proposal

	transitionSender, linkSender, routeSender, preparationSender, registrationSender sender
	// restartSenders, diskProbeSenders and probes are indexed by Role.
	restartSenders, diskProbeSenders [2]sender
	probes                           [2]probe
	// So are fenceSenders and stepSenders.
	fenceSenders, stepSenders [2]sender
	// topologySenders is indexed by Role.
	topologySenders [2]sender
	// forwardingTopologyAt is when the retired nodes last got the topology directly.
	forwardingTopologyAt time.Time
	// sharedStallAt is when the disks of both clusters were last seen stalled.
	sharedStallAt time.Time
	// transientStallAt is when the gateways last reported a stall that needs no recovery.
	transientStallAt time.Time
	overload         overloadMemory
	// generation is that of the reconciliation in progress.
	generation replication.Generation
	// observed is the latest watermark, which the log may still lack.
	observed            Watermark
	watermarkProposedAt time.Time

	rates        rateTracker
	task         taskMemory
	verification *verification
}

// proposal identifies the latest decision that was handed to the driver.
type proposal struct {
	version uint64
	kind    DecisionKind
	time    time.Time
}

// NewMachine returns the machine of site for the leader of term. It needs
// replacing when a submission changes the site's clusters.
func NewMachine(site string, term Term) *Machine {
	return &Machine{siteName: site, term: term, timers: map[timerKey]timer{}}
}

// tick holds the variables of one call of Tick.
type tick struct {
	*Machine
	*observedSite
	now time.Time
	// medianTime is the median of the replicas' clocks.
	medianTime time.Time
	elapsed    time.Duration
	state      State
	durable    SiteState
	// electing is true if either cluster is electing a leader or has just done so.
	electing bool
	// failedGate is the one that blocks the operation, or nil.
	failedGate *refusal
	// operationAge is for how long this machine has been running the operation.
	operationAge time.Duration
	// isMovingForward is true once the tick has turned to a step that a pause holds.
	isMovingForward bool
	// isPreview is true if the tick's output will be discarded.
	isPreview bool
	// needsPreparation is true if the tick is working toward sync mode or a handover.
	needsPreparation bool

	// next is the record to decide. Its Operation is a copy that may be modified.
	next     Record
	decision Decision
	output   Output
}

// Tick advances the machine. Call it every 20 to 50 ms, and after each result or new Version of the site.
// It makes at most one decision, in the order of urgency.
func (m *Machine) Tick(input Input) Output {
	if input.State.Sites[m.siteName].IsInactive {
		return Output{}
	}
	t := m.beginTick(input)
	stages := []func(){
		t.reconcileLogWithClusters, t.resumeRecovery, t.confirmTransition, t.recoverWrites, t.sendDecided,
		t.maintainSnapshotLink,
		t.maintainLink, t.advanceOperation, t.undoPreparation,
	}
	if t.capabilities.TracksHistory {
		t.advanceWatermark()
		t.fenceOutdatedClusters()
		t.sendLastStep()
		t.sendRegistration()
		t.sendTopology()
		stages = []func(){
			t.reconcileLogWithClusters, t.reconcileLateStep, t.confirmTransition, t.reconcileClusters, t.compareDisks,
			t.recoverWrites,
			t.sendDecided, t.quarantineFork, t.maintainLink, t.advanceOperation,
		}
	}
	for _, stage := range stages {
		stage()
		if t.hasDecided() {
			break
		}
	}
	t.stopUnusedTimers()
	t.requireBakeAfterPromote()
	t.proposeDecision()
	return t.output
}

func (m *Machine) beginTick(input Input) *tick {
	durable := input.State.Sites[m.siteName]
	t := &tick{
		Machine:      m,
		observedSite: newObservedSite(durable.Site, durable.Settings, durable.Record, input.Observation),
		now:          input.Now, elapsed: input.Now.Sub(m.lastTick), medianTime: input.Now.Add(input.ClockOffset),
		state: input.State, durable: durable, next: durable.Record,
	}
	if t.elapsed > maxTickGap {
		// This process was paused, so it has observed no condition continuously.
		clear(m.timers)
		t.elapsed = 0
	}
	m.lastTick, t.otherName = input.Now, input.State.findOtherName(t.observedSite)
	if operation := durable.Record.Operation; operation != nil {
		t.next.Operation = new(*operation)
		t.output.Progress, _ = durable.FindProgress(operation.ID)
	}
	for _, result := range input.Results {
		for _, sender := range []*sender{
			&m.transitionSender, &m.linkSender, &m.routeSender, &m.preparationSender, &m.restartSenders[RoleSource],
			&m.restartSenders[RoleTarget], &m.registrationSender,
		} {
			sender.receiveResult(result, t.now)
		}
		for role := range m.probes {
			m.probes[role].receiveResult(result, t.now)
			m.diskProbeSenders[role].receiveResult(result, t.now)
			m.fenceSenders[role].receiveResult(result, t.now)
			m.stepSenders[role].receiveResult(result, t.now)
			m.topologySenders[role].receiveResult(result, t.now)
		}
		m.task.inspection.receiveResult(result)
		for _, poll := range m.task.hooks {
			poll.receiveResult(result, t.now)
		}
		if m.verification != nil {
			m.verification.receiveResult(result)
		}
	}
	t.detectTransientStall()
	t.source.isOverloaded = t.detectOverload()
	sourceElecting, targetElecting := t.isElecting(t.source), t.isElecting(t.target)
	t.electing = sourceElecting || targetElecting
	t.source.isRewound, t.target.isRewound = t.detectRewind(t.source), t.detectRewind(t.target)
	if t.capabilities.ServesClients {
		t.source.uncountedNodes, t.target.uncountedNodes = t.detectUncountedNodes(t.source),
			t.detectUncountedNodes(t.target)
	}
	m.rates.addSample(t.now, t.observedSite)
	return t
}

func (t *tick) hasDecided() bool { return t.decision.Kind != "" }

// decide ends the tick with a decision to replace the record with t.next.
func (t *tick) decide(kind DecisionKind, format string, arguments ...any) {
	t.decision.Kind, t.decision.Reason = kind, fmt.Sprintf(format, arguments...)
}

func (t *tick) setLastRecovery(format string, arguments ...any) {
	t.next.LastRecovery, t.next.LastRecoveryUnixSeconds = fmt.Sprintf(format, arguments...), t.medianTime.Unix()
}

func (t *tick) proposeDecision() {
	t.decision.IgnoresPause = !t.isMovingForward
	isRepeat := t.proposal.version == t.durable.Version && t.proposal.kind == t.decision.Kind &&
		t.now.Sub(t.proposal.time) < reproposeInterval
	if !t.hasDecided() || isRepeat {
		return
	}
	t.proposal = proposal{version: t.durable.Version, kind: t.decision.Kind, time: t.now}
	t.decision.Term, t.decision.Site, t.decision.Version, t.decision.Record = t.term, t.durable.Site.Name,
		t.durable.Version, t.next
	t.output.Decision = &t.decision
}
