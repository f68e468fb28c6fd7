package scenario

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/zorvanne/cutover/kv"
)

const (
	maxSiteCount     = 32
	maxKeyspaceCount = 1024
	// maxWriteBatchSize keeps the keys of one write below kv.MaxRequestBytes.
	maxWriteBatchSize = 20_000
	maxNameBytes      = 128
)

// validate checks s against the document at root, and fills in defaults and derived fields.
func (s *Scenario) validate(root cursor) {
	siteCount := root.getField("site_count")
	setDefault(siteCount, &s.SiteCount, 1)
	siteCount.check(s.SiteCount >= 1 && s.SiteCount <= maxSiteCount, "must be from 1 to %d, got %d", maxSiteCount,
		s.SiteCount)
	err := s.checkGatewayCount()
	root.getField("gateway_count").check(err == nil, "%v", err)
	root.getField("compaction_interval_s").checkNotNegative(float64(s.CompactionInterval))
	root.getField("restore_delay_s").checkNotNegative(float64(s.RestoreDelay))
	root.getField("restore_delay_s").checkUnused(s.IsStockEtcd || s.RestoreDelay == 0, "a scenario without stock_etcd")

	keyspaces := root.getField("keyspaces")
	s.KeyspaceNames = keyspaces.listKeys()
	if !keyspaces.check(len(s.KeyspaceNames) <= maxKeyspaceCount, "must have at most %d entries", maxKeyspaceCount) {
		return
	}
	for _, name := range s.KeyspaceNames {
		if at := keyspaces.getField(name); at.check(s.Keyspaces[name] != nil, "has no fields") {
			checkName(at, name)
			s.Keyspaces[name].validate(at)
		}
	}
	groups := root.getField("groups")
	s.GroupNames = groups.listKeys()
	groups.check(len(s.GroupNames) > 0, "must have at least one group")
	for _, name := range s.GroupNames {
		if at := groups.getField(name); at.check(s.Groups[name] != nil, "has no fields") {
			checkName(at, name)
			at.check(name != AllGroups && name != kv.GatewayGroup &&
				!slices.Contains(slices.Concat(linkTargets, processTargets), name),
				"has a name that is reserved for a target")
			err := kv.ValidateGroupName(name)
			at.check(err == nil || name == AllGroups, "has an invalid name: %v", err)
			s.validateGroup(at, s.Groups[name])
		}
	}
	steps := root.getField("steps")
	steps.check(len(s.Steps) > 0, "must have at least one step")
	for i, at := range steps.getItems() {
		s.validateStep(at, &s.Steps[i])
	}
	s.checkBackups(steps)
	s.checkStartTarget(steps)
	if s.IsStockEtcd {
		s.checkStockEtcd(root)
	}
	root.getField("plan").getField("promote_first").checkUnused(!s.Plan.PromoteFirst,
		"a scenario, whose steps set the order")
	root.getField("plan").getField("bake_time").checkUnused(s.Plan.BakeTime == nil ||
		*s.Plan.BakeTime == 0, "a scenario, which has wait steps instead")
	err = s.Plan.Validate()
	root.getField("plan").check(err == nil, "is invalid: %v", err)
	s.Limits.validate(root.getField("limits"))
}

func checkName(at cursor, name string) {
	isForbidden := func(r rune) bool { return r == '/' || unicode.IsControl(r) }
	at.check(name != "" && len(name) <= maxNameBytes && !strings.ContainsFunc(name, isForbidden),
		"must have a name of 1 to %d bytes without a slash or a control character", maxNameBytes)
}

func (k *Keyspace) validate(at cursor) {
	at.getField("key_count").checkPresent()
	prefixCount := at.getField("prefix_count")
	setDefault(prefixCount, &k.PrefixCount, 1)
	prefixCount.check(k.PrefixCount >= 1, "must be at least 1")
	at.getField("zipf_exponent").checkNotNegative(k.ZipfExponent)

	valueBytes := at.getField("value_bytes")
	setDefault(valueBytes, &k.ValueBytes, map[Count]float64{16: 1})
	totalWeight := 0.0
	for _, size := range slices.Sorted(maps.Keys(k.ValueBytes)) {
		valueBytes.check(size <= kv.MaxRequestBytes, "has size %d, above the request limit of %d bytes", size,
			kv.MaxRequestBytes)
		valueBytes.checkNotNegative(k.ValueBytes[size])
		totalWeight += k.ValueBytes[size]
	}
	valueBytes.check(totalWeight > 0, "must have a size with a weight above 0")
}

// checkKeyspace checks the keyspace field of the object at the cursor.
func (s *Scenario) checkKeyspace(at cursor, name string, selectsKey bool) {
	field := at.getField("keyspace")
	if checkOneOf(field, name, s.KeyspaceNames...) && s.Keyspaces[name] != nil && selectsKey {
		field.check(s.Keyspaces[name].KeyCount > 0, "names %q, whose key_count is 0, so no key can be selected", name)
	}
}

func (s *Scenario) validateGroup(at cursor, group *Group) {
	if s.IsStockEtcd {
		setDefault(at.getField("client"), &group.Client, ClientEtcd)
	} else {
		setDefault(at.getField("client"), &group.Client, ClientLibrary)
	}
	if field := at.getField("client"); field.isPresent() {
		checkOneOf(field, group.Client, ClientLibrary, ClientEtcd)
	}
	at.getField("client_count").checkPositive(float64(group.ClientCount))
	if lifetime := at.getField("client_lifetime_s"); lifetime.isPresent() {
		lifetime.checkPositive(float64(group.ClientLifetime))
	}
	if timeout := at.getField("request_timeout_s"); timeout.isPresent() {
		timeout.checkPositive(float64(group.RequestTimeout))
	}
	for i, item := range at.getField("operations").getItems() {
		s.validateOperation(item, &group.Operations[i], group)
	}
	for i, item := range at.getField("watches").getItems() {
		watch := group.Watches[i]
		checkOneOf(item.getField("scope"), watch.Scope, ScopeKey, ScopePrefix, ScopeKeyspace)
		s.checkKeyspace(item, watch.Keyspace, watch.Scope == ScopeKey)
		item.getField("watch_count").checkPresent()
		if rate := item.getField("max_events_per_s"); rate.isPresent() {
			rate.checkPositive(watch.MaxEventRate)
		}
	}
	for i, item := range at.getField("leases").getItems() {
		s.checkKeyspace(item, group.Leases[i].Keyspace, false)
		item.getField("lease_count").checkPresent()
		item.getField("ttl_s").checkPositive(float64(group.Leases[i].TTL))
	}
}

func (s *Scenario) validateOperation(at cursor, operation *Operation, group *Group) {
	kind := operation.Type
	if !checkOneOf(at.getField("type"), kind, Get, Range, Put, CAS, Delete, Lock) {
		return
	}
	s.checkKeyspace(at, operation.Keyspace, kind != Range)
	if rate := at.getField("rate_per_s"); rate.checkPresent() {
		rate.checkNotNegative(operation.Rate)
	}
	batchSize := at.getField("batch_size")
	setDefault(batchSize, &operation.BatchSize, 1)
	if kind == Range || kind == Put || kind == Delete {
		batchSize.check(operation.BatchSize >= 1, "must be at least 1")
		batchSize.check(kind == Range || operation.BatchSize <= maxWriteBatchSize, "must be at most %d for a write",
			maxWriteBatchSize)
	} else {
		batchSize.checkUnused(operation.BatchSize == 1, kind)
	}
	if kind != Lock {
		at.getField("duration_s").checkUnused(operation.Duration == 0, kind)
		return
	}
	at.getField("duration_s").checkNotNegative(float64(operation.Duration))
	at.check(group.GetLeaseCount() > 0, "is a lock, which needs a lease, but the group has none")
	if keyspace := s.Keyspaces[operation.Keyspace]; keyspace != nil {
		keyspace.HoldsLocks = true
	}
}

func (s *Scenario) validateStep(at cursor, step *Step) {
	for i, item := range at.getField("events").getItems() {
		s.validateEvent(item, &step.Events[i])
	}
	action := step.Action
	if !checkOneOf(at.getField("action"), action,
		append([]StepAction{StepWait, StepStartTarget, StepBackup, StepRestore}, commandActions...)...) {
		return
	}
	if target := at.getField("target"); action == StepCutover || action == StepRollback {
		checkOneOf(target, step.Target, append([]string{AllGroups}, s.GroupNames...)...)
	} else if action == StepRecover {
		checkOneOf(target, step.Target, TargetOldCluster, TargetNewCluster)
	} else {
		target.checkUnused(step.Target == "" || step.Target == AllGroups, action)
	}
	if pattern := at.getField("refusal_pattern"); pattern.isPresent() {
		pattern.checkUnused(step.ExpectRefusal, "a step without expect_refusal")
		_, err := regexp.Compile(step.RefusalPattern)
		pattern.check(err == nil, "must be a regular expression: %v", err)
	}
	at.getField("keep_processes").checkUnused(!step.KeepProcesses || action == StepRetire, action)
	at.getField("expect_refusal").checkUnused(!step.ExpectRefusal || slices.Contains(commandActions, action), action)
	if action == StepRestore || action == StepRecover {
		hasLeases := slices.ContainsFunc(slices.Collect(maps.Values(s.Groups)), func(g *Group) bool {
			return g != nil && len(g.Leases) > 0
		})
		at.check(!hasLeases, "is a %s, which revokes every lease, but a group has leases", action)
		at.check(s.SiteCount == 1, "is a %s, which needs site_count 1, got %d", action, s.SiteCount)
	}
	duration, timeout := at.getField("duration_s"), at.getField("timeout_s")
	if action != StepWait {
		timeout.checkPositive(float64(step.Timeout))
		duration.checkUnused(step.Duration == 0, action)
		return
	}
	if duration.checkPresent() {
		duration.checkNotNegative(float64(step.Duration))
	}
	if timeout.isPresent() {
		timeout.checkPositive(float64(step.Timeout))
	}
}

// checkBackups checks that an earlier step takes the backup that each restore_backup event needs.
func (s *Scenario) checkBackups(steps cursor) {
	var earlier []Event
	for stepIndex, step := range steps.getItems() {
		events := s.Steps[stepIndex].Events
		for index, at := range step.getField("events").getItems() {
			hasBackup := slices.ContainsFunc(earlier, func(other Event) bool {
				return other.Action == EventBackup && other.Target == events[index].Target
			})
			at.check(events[index].Action != EventRestoreBackup ||
				hasBackup, "restores %s, but no earlier step has a backup event with that target", events[index].Target)
		}
		earlier = append(earlier, events...)
	}
}

// listTargets returns the targets that action accepts.
func (s *Scenario) listTargets(action EventAction) []string {
	switch action {
	case EventBurst:
		return s.GroupNames
	case EventKill, EventPause:
		return slices.Concat(processTargets, s.GroupNames)
	case EventPartition, EventDelay:
		return slices.Concat(processTargets, s.GroupNames, linkTargets)
	case EventRestoreOldDisk, EventCorruptDisk:
		return slices.DeleteFunc(slices.Clone(processTargets), func(target string) bool {
			return target == TargetMirror || slices.Contains(gatewayTargets, target)
		})
	case EventBackup, EventRestoreBackup:
		return []string{TargetOldCluster, TargetNewCluster, TargetOrchestratorCluster}
	case EventFillQuota:
		return []string{TargetOldCluster, TargetNewCluster}
	default:
		return processTargets
	}
}

func (s *Scenario) validateEvent(at cursor, event *Event) {
	action := event.Action
	if !checkOneOf(at.getField("action"), action, EventBurst, EventKill, EventPause, EventPartition, EventDelay,
		EventStop,
		EventLimitCPU, EventLimitNetwork, EventCompact, EventDestroy, EventWipe, EventRestoreOldDisk, EventCorruptDisk,
		EventBackup, EventRestoreBackup, EventReset, EventFillQuota, EventBulkDelete) {
		return
	}
	at.check(s.IsStockEtcd || action != EventFillQuota && action != EventBulkDelete, "is a %s, which needs stock_etcd",
		action)
	if target := at.getField("target"); action == EventCompact || action == EventLimitNetwork ||
		action == EventBulkDelete {
		target.checkUnused(event.Target == "" || event.Target == "none", action)
		event.Target = ""
	} else {
		checkOneOf(target, event.Target, s.listTargets(action)...)
	}
	offset := at.getField("offset_s")
	offset.check(event.Offset.Min >= 0 && event.Offset.Min <= event.Offset.Max && event.Offset.Max <= maxNumber,
		"must satisfy 0 <= min <= max <= %g, got [%v, %v]", maxNumber, event.Offset.Min, event.Offset.Max)

	if duration := at.getField("duration_s"); !action.HasDuration() {
		duration.checkUnused(event.Duration == 0, action)
	} else if duration.checkPresent() {
		duration.checkNotNegative(float64(event.Duration))
	}
	fraction := at.getField("fraction")
	setDefault(fraction, &event.Fraction, 1)
	if s.Groups[event.Target] != nil {
		fraction.check(event.Fraction >= 0 && event.Fraction <= 1, "must be from 0 to 1, got %v", event.Fraction)
	} else {
		fraction.checkUnused(event.Fraction == 1, "a target that is not a group")
	}
	checkParameter := func(name string, value float64, owner EventAction) {
		if field := at.getField(name); action != owner {
			field.checkUnused(!field.isPresent(), action)
		} else if field.checkPresent() {
			field.checkNotNegative(value)
		}
	}
	checkParameter("rate_multiplier", event.RateMultiplier, EventBurst)
	checkParameter("delay_ms", event.DelayMS, EventDelay)
	checkLimit := func(name string, value float64, owner EventAction) {
		if field := at.getField(name); action == owner {
			field.checkPositive(value)
		} else {
			field.checkUnused(!field.isPresent(), action)
		}
	}
	checkLimit("core_count", float64(event.CoreCount), EventLimitCPU)
	checkLimit("key_count", float64(event.KeyCount), EventBulkDelete)
	checkLimit("mbit_per_s", event.MegabitsPerSecond, EventLimitNetwork)
	at.getField("overload").checkUnused(!event.Overload || action == EventBurst, action)
	pointTarget := at.getField("at_point_target")
	if point := at.getField("at_point"); point.isPresent() {
		point.check(event.AtPoint != "" && !strings.ContainsFunc(event.AtPoint, unicode.IsSpace),
			"must be a name without spaces")
		offset.checkUnused(event.Offset == Offset{}, "an event with at_point")
		if slices.Contains(processTargets, event.Target) && !pointTarget.isPresent() {
			event.AtPointTarget = event.Target
		} else {
			checkOneOf(pointTarget, event.AtPointTarget, processTargets...)
		}
	} else {
		pointTarget.checkUnused(!pointTarget.isPresent(), "an event without at_point")
	}
}

func (l *Limits) validate(at cursor) {
	for _, name := range at.listKeys() {
		field := at.getField(name)
		field.check(field.isPresent(), "has no value; remove the field to set no limit")
	}
	checkLimit := func(name string, value *float64) {
		if value != nil {
			at.getField(name).checkNotNegative(*value)
		}
	}
	checkLimit("max_write_latency_ms", l.MaxWriteLatencyMS)
	checkLimit("p99_write_latency_ms", l.P99WriteLatencyMS)
	checkLimit("max_read_latency_ms", l.MaxReadLatencyMS)
	checkLimit("max_staleness_ms", l.MaxStalenessMS)
	checkLimit("max_fault_latency_ms", l.MaxFaultLatencyMS)
	checkLimit("max_lease_expiry_delay_ms", l.MaxLeaseExpiryDelayMS)
	for _, name := range []string{"max_compacted_watch_count", "max_failed_write_count"} {
		if field := at.getField(name); field.isPresent() {
			field.check(field.node.Decode(new(Count)) == nil, "must be a whole number from 0 to %d", maxCount)
		}
	}
}
