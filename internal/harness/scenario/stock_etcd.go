package scenario

import "slices"

// nodeTargets are the event targets that include nodes.
var nodeTargets = []string{
	TargetOldLeader, TargetOldFollower, TargetOldCluster, TargetNewLeader, TargetNewFollower, TargetNewCluster,
	TargetAllProcesses,
}

// HasNodeNetworkFault reports whether an event partitions or delays a node.
func (s *Scenario) HasNodeNetworkFault() bool {
	return s.HasEvent(func(event Event) bool {
		return (event.Action == EventPartition || event.Action == EventDelay) &&
			slices.Contains(nodeTargets, event.Target)
	})
}

// checkStockEtcd refuses what unmodified etcd clusters cannot do.
func (s *Scenario) checkStockEtcd(root cursor) {
	const context = "a scenario with stock_etcd"
	for _, name := range s.GroupNames {
		if at, group := root.getField("groups").getField(name), s.Groups[name]; group != nil {
			at.getField("client").check(group.Client == ClientEtcd, "must be %s in %s", ClientEtcd, context)
			at.getField("direct").checkUnused(!group.IsDirect, context)
		}
	}
	for index, at := range root.getField("steps").getItems() {
		step := &s.Steps[index]
		at.check(!slices.Contains([]StepAction{StepStartTarget, StepCutover, StepBackup, StepRestore}, step.Action),
			"is %s, which %s does not have", step.Action, context)
		at.getField("target").check(step.Action != StepRollback || step.Target == AllGroups,
			"must be %s in %s, where all clients move together", AllGroups, context)
		for index, at := range at.getField("events").getItems() {
			event := &step.Events[index]
			changesDisk := slices.Contains([]EventAction{
				EventWipe, EventRestoreOldDisk, EventCorruptDisk, EventBackup, EventRestoreBackup,
			}, event.Action)
			at.check(!changesDisk || !slices.Contains(nodeTargets, event.Target),
				"is a %s of an etcd member, from which etcd does not recover by itself", event.Action)
			at.check(!slices.Contains(nodeTargets, event.AtPointTarget),
				"waits for a fault point of %s, but etcd has none", event.AtPointTarget)
		}
	}
}
