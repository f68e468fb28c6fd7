package scenario

import (
	"math/rand/v2"
	"slices"
)

// StepAction names what a Step does.
type StepAction string

// The step actions.
const (
	StepWait     StepAction = "wait"
	StepSeed     StepAction = "seed"
	StepVerify   StepAction = "verify"
	StepCutover  StepAction = "cutover"
	StepPromote  StepAction = "promote"
	StepRollback StepAction = "rollback"
	StepRetire   StepAction = "retire"
	StepPause    StepAction = "pause"
	StepResume   StepAction = "resume"
	// StepStartTarget starts the target, the bridges and the orchestrators under load.
	StepStartTarget StepAction = "start_target"
	// StepRecover runs "cutover recover --primary" for the cluster that Target names.
	StepRecover StepAction = "recover"
	// StepBackup runs "cutover backup".
	StepBackup StepAction = "backup"
	// StepRestore cuts off all clients, takes a backup, erases both clusters, and runs "cutover restore" on the source.
	StepRestore StepAction = "restore"
)

// commandActions are the steps that an orchestrator executes.
var commandActions = []StepAction{
	StepSeed, StepVerify, StepCutover, StepPromote, StepRollback, StepRetire, StepPause, StepResume, StepRecover,
}

// AllGroups is the step target that selects every group.
const AllGroups = "all"

// Step is one command to the orchestrator, a wait, the start of the target, a backup or a restore.
type Step struct {
	Action   StepAction `yaml:"action"`
	Target   string     `yaml:"target"`
	Duration Seconds    `yaml:"duration_s"`
	Timeout  Seconds    `yaml:"timeout_s"`
	Events   []Event    `yaml:"events"`
	// ExpectRefusal issues the command once, and passes only if it is refused.
	ExpectRefusal bool `yaml:"expect_refusal"`
	// RefusalPattern is a regular expression that the refusal's message must match.
	RefusalPattern string `yaml:"refusal_pattern"`
	// KeepProcesses leaves the source, the bridges and the orchestrators running after a retire.
	KeepProcesses bool `yaml:"keep_processes"`
}

// EventAction names what an Event does.
type EventAction string

// The event actions.
const (
	EventBurst     EventAction = "burst"
	EventKill      EventAction = "kill"
	EventPause     EventAction = "pause"
	EventPartition EventAction = "partition"
	EventDelay     EventAction = "delay"
	EventCompact   EventAction = "compact"
	// EventStop sends SIGTERM, and restarts the target once it has exited and the duration has passed.
	EventStop EventAction = "stop"
	// EventLimitCPU confines the processes of the target together to CoreCount cores.
	EventLimitCPU EventAction = "limit_cpu"
	// EventLimitNetwork makes the traffic of all clients share one link of MegabitsPerSecond.
	EventLimitNetwork EventAction = "limit_network"
	// EventDestroy kills the target and erases its data, with no restart.
	EventDestroy EventAction = "destroy"
	// EventWipe restarts the target with an empty data directory.
	EventWipe EventAction = "wipe"
	// EventRestoreOldDisk copies the data directory when the event starts, and
	// restarts the target from that copy when it ends.
	EventRestoreOldDisk EventAction = "restore_old_disk"
	// EventCorruptDisk restarts the target after overwriting bytes in its files.
	EventCorruptDisk EventAction = "corrupt_disk"
	// EventBackup emulates a snapshot of the volumes of a whole Raft group.
	EventBackup EventAction = "backup"
	// EventRestoreBackup restarts the target from its latest EventBackup.
	EventRestoreBackup EventAction = "restore_backup"
	// EventReset aborts each TCP connection of the target, so that both ends get ECONNRESET.
	EventReset EventAction = "reset"
	// EventFillQuota holds the NOSPACE alarm on an etcd cluster.
	EventFillQuota EventAction = "fill_quota"
	// EventBulkDelete deletes KeyCount keys outside the keyspaces in one request.
	EventBulkDelete EventAction = "bulk_delete"
)

// HasDuration is false for an action that has nothing to undo.
func (a EventAction) HasDuration() bool {
	return !slices.Contains([]EventAction{EventCompact, EventDestroy, EventBackup, EventReset, EventBulkDelete}, a)
}

// The event targets other than groups.
const (
	TargetOldLeader           = "old_leader"
	TargetOldFollower         = "old_follower"
	TargetOldCluster          = "old_cluster"
	TargetNewLeader           = "new_leader"
	TargetNewFollower         = "new_follower"
	TargetNewCluster          = "new_cluster"
	TargetOrchestrator        = "orchestrator"
	TargetOrchestratorCluster = "orchestrator_cluster"
	TargetMirror              = "mirror"
	TargetAllProcesses        = "all_processes"
	TargetOneGateway          = "one_gateway"
	TargetAllGateways         = "all_gateways"
	TargetClusterLink         = "cluster_link"
	// TargetGatewayLink is the traffic between one gateway and the nodes.
	TargetGatewayLink = "gateway_link"
)

var processTargets = []string{
	TargetOldLeader, TargetOldFollower, TargetOldCluster, TargetNewLeader, TargetNewFollower, TargetNewCluster,
	TargetOrchestrator, TargetOrchestratorCluster, TargetMirror, TargetAllProcesses, TargetOneGateway,
	TargetAllGateways,
}

var (
	linkTargets    = []string{TargetClusterLink, TargetGatewayLink}
	gatewayTargets = []string{TargetOneGateway, TargetAllGateways, TargetGatewayLink}
)

// Event is a fault or a change of load, scheduled relative to the start of its step.
type Event struct {
	Action   EventAction `yaml:"action"`
	Target   string      `yaml:"target"`
	Offset   Offset      `yaml:"offset_s"`
	Duration Seconds     `yaml:"duration_s"`
	// Fraction is the share of the target group's clients that the event affects.
	Fraction       float64 `yaml:"fraction"`
	RateMultiplier float64 `yaml:"rate_multiplier"`
	// Overload marks a burst that is meant to exceed capacity.
	Overload          bool    `yaml:"overload"`
	DelayMS           float64 `yaml:"delay_ms"`
	CoreCount         Count   `yaml:"core_count"`
	MegabitsPerSecond float64 `yaml:"mbit_per_s"`
	KeyCount          Count   `yaml:"key_count"`
	// AtPoint names a fault point. The event starts when a process of AtPointTarget
	// (by default Target) reaches it.
	AtPoint       string `yaml:"at_point"`
	AtPointTarget string `yaml:"at_point_target"`
}

// HitsProcesses reports whether the event's target is a process or a link.
func (e *Event) HitsProcesses() bool {
	return e.HitsLink() || slices.Contains(processTargets, e.Target)
}

// HitsLink reports whether the event's target is only some traffic of its processes.
func (e *Event) HitsLink() bool { return slices.Contains(linkTargets, e.Target) }

// HasEvent reports whether matches is true for any event of s.
func (s *Scenario) HasEvent(matches func(Event) bool) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return slices.ContainsFunc(step.Events, matches) })
}

// GetOverloadMultiplier returns the highest rate multiplier of the bursts with overload on group, and whether there is
// one.
func (s *Scenario) GetOverloadMultiplier(group string) (multiplier float64, found bool) {
	for _, step := range s.Steps {
		for _, event := range step.Events {
			if event.Overload && event.Target == group {
				multiplier, found = max(multiplier, event.RateMultiplier), true
			}
		}
	}
	return multiplier, found
}

// LimitsNetwork reports whether s has an EventLimitNetwork.
func (s *Scenario) LimitsNetwork() bool {
	return s.HasEvent(func(event Event) bool { return event.Action == EventLimitNetwork })
}

// Offset is a range of seconds. In a file it is a number or [min, max].
type Offset struct{ Min, Max Seconds }

// Sample draws uniformly from the range.
func (o Offset) Sample(random *rand.Rand) Seconds {
	return o.Min + Seconds(random.Float64())*(o.Max-o.Min)
}
