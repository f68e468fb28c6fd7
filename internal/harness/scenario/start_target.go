package scenario

import "slices"

// deferredTargets are the event targets whose processes a start_target step starts.
var deferredTargets = []string{
	TargetNewLeader, TargetNewFollower, TargetNewCluster, TargetOrchestrator, TargetOrchestratorCluster, TargetMirror,
	TargetClusterLink,
}

// DefersTarget reports whether the target, the bridges and the orchestrators start only in a start_target step.
func (s *Scenario) DefersTarget() bool { return s.findStartTarget() >= 0 }

func (s *Scenario) findStartTarget() int {
	return slices.IndexFunc(s.Steps, func(step Step) bool { return step.Action == StepStartTarget })
}

// checkStartTarget checks that start_target comes once, and that nothing before it needs the processes that it starts.
func (s *Scenario) checkStartTarget(steps cursor) {
	startIndex := s.findStartTarget()
	var timeUntilStart Seconds
	for index, at := range slices.Backward(steps.getItems()) {
		step := &s.Steps[index]
		if index >= startIndex {
			at.check(index == startIndex || step.Action != StepStartTarget, "repeats start_target, which steps[%d] has",
				startIndex)
			continue
		}
		at.check(!slices.Contains(commandActions, step.Action),
			"is %s, which needs the orchestrators, but they start only in steps[%d] (start_target)", step.Action,
			startIndex)
		timeUntilStart += step.Duration
		for eventIndex, eventAt := range at.getField("events").getItems() {
			event := &step.Events[eventIndex]
			for _, target := range slices.Compact([]string{event.Target, event.AtPointTarget}) {
				eventAt.check(!slices.Contains(deferredTargets, target) || event.Offset.Min > timeUntilStart,
					"needs %s, which does not run until steps[%d] (start_target), %v s after this step begins; move "+
						"the event to that step or a later one",
					target, startIndex, timeUntilStart)
			}
		}
	}
}
