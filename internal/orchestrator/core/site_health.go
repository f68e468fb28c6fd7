package core

import (
	"cmp"
	"fmt"
	"slices"
)

// HealthLevel grades a site.
type HealthLevel string

// The levels.
const (
	HealthOK HealthLevel = "ok"
	// HealthWarning means that the site serves, but with less redundancy than planned, or not as its last step left it.
	HealthWarning HealthLevel = "warning"
	// HealthAlert means that the site has an Alert.
	HealthAlert HealthLevel = "alert"
	// HealthOutage means that writes are blocked, or that no recovery would run if they were.
	HealthOutage HealthLevel = "outage"
)

// SiteHealth is a site's worst problem. The status command, its exit code and the dashboard only format it.
type SiteHealth struct {
	Level  HealthLevel `json:"level"`
	Reason string      `json:"reason,omitempty"`
}

// assessHealth grades status, whose other fields must be complete.
func (f *observedStatus) assessHealth(status *SiteStatus) SiteHealth {
	switch outage := f.orchestrator.describeOutage(); {
	case status.WritesBlocked != "":
		return SiteHealth{HealthOutage, "writes are blocked"}
	case status.IsMigrating && outage != "":
		return SiteHealth{HealthOutage, "migrating without an orchestrator: " + outage}
	case len(status.Alerts) > 0:
		var kinds []string
		for _, alert := range status.Alerts {
			kinds = append(kinds, string(alert.Kind))
		}
		return SiteHealth{HealthAlert, formatList(kinds)}
	}
	if reason := cmp.Or(f.describeLostServers(), describeLostRollback(status), status.StepWarning); reason != "" {
		return SiteHealth{HealthWarning, reason}
	}
	if count := f.orchestrator.LostReplicaCount; count > 0 && status.IsMigrating {
		return SiteHealth{HealthWarning, fmt.Sprintf("no answer from %d of the orchestrator's replicas", count)}
	}
	return SiteHealth{Level: HealthOK}
}

// describeLostServers ignores the servers that the site does not need in its phase, and returns "" if none is lost.
func (f *observedSite) describeLostServers() string {
	clusters := []*observedCluster{f.primary}
	if !f.isStandalone() && !f.needsRestore() {
		clusters = append(clusters, f.standby)
	}
	var problems []string
	for _, cluster := range clusters {
		if count := cluster.countReadyNodes(); count < len(cluster.Endpoints) {
			problems = append(problems,
				fmt.Sprintf("cluster %s has %d of %d nodes ready", cluster.Name, count, len(cluster.Endpoints)))
		}
	}
	if !f.isStandalone() || f.isRetired() {
		problems = slices.Concat(problems, listGatewayProblems(f.describeGateways(f.site.ListAllGateways())))
	}
	if !f.isStandalone() {
		problems = append(problems, f.describeSilentBridges()...)
	}
	return formatList(problems)
}

func describeLostRollback(status *SiteStatus) string {
	switch {
	case !status.IsMigrating:
		return ""
	case status.RollbackBlocked != "":
		return fmt.Sprintf("rollback is %s", status.Rollback)
	case status.RollbackWarning != "":
		return "rollback is conditional"
	case !status.IsMirroring:
		return "the mirror is " + status.Link
	}
	return ""
}
