// Package matrix generates and runs the fault matrix: each fault on each role, in each
// phase of a migration, at a random time and at each named fault point.
package matrix

import (
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/bridge"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/store"
)

// Phase is the part of a migration in which a fault starts.
type Phase string

// The phases.
const (
	PhaseSeed     Phase = "seed"
	PhaseMove     Phase = "move"
	PhasePromote  Phase = "promote"
	PhaseSync     Phase = "sync"
	PhaseRollback Phase = "rollback"
	PhaseRetire   Phase = "retire"
)

// Fault is one cell of the matrix.
type Fault struct {
	Phase  Phase                `json:"phase"`
	Action scenario.EventAction `json:"action"`
	Target string               `json:"target"`
	// Point is empty for a fault at a random time. Otherwise the fault starts when PointTarget reaches it.
	Point       string `json:"point,omitempty"`
	PointTarget string `json:"point_target,omitempty"`
}

// String describes the fault in the terms of a scenario file.
func (f Fault) String() string {
	if f.Point == "" {
		return fmt.Sprintf("%s: %s %s at a random time", f.Phase, f.Action, f.Target)
	}
	return fmt.Sprintf("%s: %s %s when %s reaches %s", f.Phase, f.Action, f.Target, f.PointTarget, f.Point)
}

const (
	oldLeader, oldFollower     = scenario.TargetOldLeader, scenario.TargetOldFollower
	newLeader, newFollower     = scenario.TargetNewLeader, scenario.TargetNewFollower
	mirror, orchestratorLeader = scenario.TargetMirror, scenario.TargetOrchestrator
)

var (
	phases      = []Phase{PhaseSeed, PhaseMove, PhasePromote, PhaseSync, PhaseRollback, PhaseRetire}
	roles       = []string{oldLeader, oldFollower, newLeader, newFollower, mirror, orchestratorLeader}
	actions     = []scenario.EventAction{scenario.EventKill, scenario.EventPause, scenario.EventPartition}
	diskActions = []scenario.EventAction{scenario.EventWipe, scenario.EventRestoreOldDisk, scenario.EventCorruptDisk}
)

// point is a fault point that each of reachedBy reaches in a phase.
type point struct {
	name      string
	reachedBy []string
	// hitsAllRoles also fails each other role when reachedBy[0] reaches the point.
	hitsAllRoles bool
}

func newSharedPoint(name string, reachedBy ...string) point { return point{name, reachedBy, true} }
func newLocalPoint(name string, reachedBy ...string) point  { return point{name, reachedBy, false} }

var pointsByPhase = map[Phase][]point{
	PhaseSeed: {
		newLocalPoint("orchestrator.decided.attach", orchestratorLeader),
		newLocalPoint(store.PointTransitionProposed, oldLeader),
		newLocalPoint(store.PointEpochApplied, oldLeader, oldFollower),
		newLocalPoint("orchestrator.sent.attach", orchestratorLeader),
		newLocalPoint("orchestrator.sent.open_link", orchestratorLeader),
		newLocalPoint(store.PointSeedChunkRead, oldFollower),
		newSharedPoint(bridge.PointSeedChunkCopied, mirror),
		newLocalPoint(store.PointSeedChunkStaged, newLeader, newFollower),
		newSharedPoint(store.PointSeedStaged, newLeader, newFollower),
		newSharedPoint("orchestrator.sent.scan", orchestratorLeader),
		newLocalPoint("orchestrator.decided.verified", orchestratorLeader),
	},
	PhaseMove: {
		newLocalPoint("orchestrator.decided.move", orchestratorLeader),
		newLocalPoint("orchestrator.sent.admit", orchestratorLeader),
		newSharedPoint(orchestrator.PointMidMove, orchestratorLeader),
		newSharedPoint(orchestrator.PointBeforeFence, orchestratorLeader),
		newLocalPoint("orchestrator.sent.fence", orchestratorLeader),
	},
	PhasePromote: listHandoverPoints("promote", []string{oldLeader, oldFollower}, []string{newLeader, newFollower}),
	PhaseSync:    {newSharedPoint(store.PointAwaitingVisibility, newLeader, newFollower)},
	PhaseRollback: append(listHandoverPoints("rollback", []string{newLeader, newFollower},
		[]string{oldLeader, oldFollower}), newLocalPoint(orchestrator.PointMidMove, orchestratorLeader)),
	PhaseRetire: {
		newSharedPoint("orchestrator.decided.retire", orchestratorLeader),
		newLocalPoint(store.PointTransitionProposed, newLeader),
		newSharedPoint(store.PointEpochApplied, newLeader, newFollower),
		newLocalPoint("orchestrator.sent.retire", orchestratorLeader),
	},
}

// listHandoverPoints returns the points of a transition that moves write authority.
// from and to each name a cluster's leader and follower.
func listHandoverPoints(transition string, from, to []string) []point {
	return []point{
		newSharedPoint("orchestrator.decided."+transition, orchestratorLeader),
		newLocalPoint(store.PointTransitionProposed, from[0]),
		newSharedPoint(store.PointEpochApplied, from...),
		newSharedPoint(bridge.PointEpochChangeRead, mirror),
		newSharedPoint(store.PointEpochApplied, to...),
		newLocalPoint(bridge.PointEpochChangeApplied, mirror),
		newLocalPoint("orchestrator.sent."+transition, orchestratorLeader),
	}
}

// listGatewayFaults returns the cells of one phase for clients behind gateways: each fault of a gateway at a random
// time and at the phase's first shared point, and each fault of a node, whose failure a gateway must pass on.
func listGatewayFaults(phase Phase) []Fault {
	faults := []Fault{{Phase: phase, Action: scenario.EventPartition, Target: scenario.TargetGatewayLink}}
	for _, action := range append(slices.Clip(actions), scenario.EventStop) {
		faults = append(faults, Fault{Phase: phase, Action: action, Target: scenario.TargetOneGateway})
	}
	shared := pointsByPhase[phase][slices.IndexFunc(pointsByPhase[phase], func(p point) bool { return p.hitsAllRoles })]
	for _, fault := range faults {
		fault.Point, fault.PointTarget = shared.name, shared.reachedBy[0]
		faults = append(faults, fault)
	}
	for _, role := range []string{oldLeader, oldFollower, newLeader, newFollower} {
		for _, action := range actions {
			faults = append(faults, Fault{Phase: phase, Action: action, Target: role})
		}
	}
	return faults
}

// listEtcdFaults returns the cells of one phase between unmodified etcd clusters, which have no fault points.
func listEtcdFaults(phase Phase) (faults []Fault) {
	for _, role := range []string{oldLeader, newLeader, mirror, orchestratorLeader, scenario.TargetOneGateway} {
		for _, action := range actions {
			faults = append(faults, Fault{Phase: phase, Action: action, Target: role})
		}
	}
	return append(faults, Fault{Phase: phase, Action: scenario.EventPartition, Target: scenario.TargetGatewayLink})
}

// listEtcdLoadFaults returns the cells of one phase that leave every process running. A v2 target has no alarm.
func listEtcdLoadFaults(phase Phase, isTargetV2 bool) []Fault {
	faults := []Fault{{Phase: phase, Action: scenario.EventBulkDelete, Target: "none"},
		{Phase: phase, Action: scenario.EventFillQuota, Target: scenario.TargetOldCluster}}
	if !isTargetV2 {
		faults = append(faults, Fault{Phase: phase, Action: scenario.EventFillQuota, Target: scenario.TargetNewCluster})
	}
	for _, role := range []string{oldLeader, newLeader, mirror, scenario.TargetOneGateway} {
		faults = append(faults, Fault{Phase: phase, Action: scenario.EventReset, Target: role})
	}
	return faults
}

// listFaults returns every cell of one phase.
func listFaults(phase Phase) []Fault {
	var faults []Fault
	for _, role := range roles {
		for _, action := range actions {
			faults = append(faults, Fault{Phase: phase, Action: action, Target: role})
			for _, p := range pointsByPhase[phase] {
				if slices.Contains(p.reachedBy, role) {
					faults = append(faults, Fault{phase, action, role, p.name, role})
				} else if p.hitsAllRoles {
					faults = append(faults, Fault{phase, action, role, p.name, p.reachedBy[0]})
				}
			}
		}
		for _, action := range diskActions {
			if role != mirror { // A bridge has no disk.
				faults = append(faults, Fault{Phase: phase, Action: action, Target: role})
			}
		}
	}
	return faults
}
