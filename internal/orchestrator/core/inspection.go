package core

import (
	"cmp"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// InspectionTimeout bounds one Command.Inspect, which reads all keys of each member of a cluster in turn. That takes
// about 90 s for 2,000,000 keys under load.
const InspectionTimeout = 20 * time.Minute

// inspection is one Command.Inspect, for a site without plan.Capabilities.ReportsSettings.
type inspection struct {
	id     CommandID
	sent   time.Time
	result *Result
}

func (i *inspection) receiveResult(result Result) {
	if result.ID == i.id {
		i.result = &result
	}
}

// inspectClusters returns the inspection's checks once they are known, and the first that has failed.
func (t *tick) inspectClusters(pending *inspection) (checks []Check, failed *refusal, isDone bool) {
	switch {
	case t.capabilities.ReportsSettings:
		return nil, nil, true
	case pending.id == 0:
		pending.id, pending.sent = t.sendCommand(Command{Inspect: true}), t.now
		return nil, nil, false
	case pending.result == nil && t.now.Sub(pending.sent) <= InspectionTimeout:
		return nil, nil, false
	case pending.result == nil:
		return nil, refusePermanently("cutover preflight", "the clusters' inspection did not finish in %s",
			InspectionTimeout), true
	case pending.result.Err != nil:
		return nil,
			refusePermanently("cutover preflight", "the clusters could not be inspected: %v", pending.result.Err), true
	}
	checks, failed = convertFindings(pending.result.Findings)
	return checks, failed, true
}

func convertFindings(findings []replication.Finding) (checks []Check, firstFailure *refusal) {
	for _, finding := range findings {
		check := Check{Name: finding.Name, Severity: SeverityPassed, Message: finding.Message}
		if finding.IsWarning {
			check.Severity = SeverityWarning
		}
		if finding.Remedy != "" {
			check.Severity, check.Message = SeverityFailed,
				refusePermanently(finding.Remedy, "%s", finding.Message).String()
			firstFailure = cmp.Or(firstFailure,
				refusePermanently(finding.Remedy, "%s: %s", finding.Name, finding.Message))
		}
		checks = append(checks, check)
	}
	return checks, firstFailure
}

// AddFindings puts the results of an inspection, or its error, before the report's other checks.
func (r *PreflightReport) AddFindings(findings []replication.Finding, err error) {
	checks, _ := convertFindings(findings)
	if err != nil {
		checks = append(checks, Check{Name: "inspection", Severity: SeverityFailed, Message: err.Error()})
	}
	r.Checks = append(checks, r.Checks...)
}

// listSnapshotChecks is listChecks for a site whose standby need not run before its seed.
func (f *observedSite) listSnapshotChecks() (checks []Check, firstFailure *refusal) {
	var list checkList
	list.addGate("identity", f.checkIdentity(), "the nodes of each cluster agree on its id")
	list.addQuorumGate(f.primary)
	if list.firstFailure != nil {
		return list.checks, list.firstFailure
	}
	list.addGate("primary", f.checkPrimary(), "cluster %s accepts writes at epoch %d (%s)", f.primary.Name,
		f.configuration.Epoch, f.configuration.Mode)
	if f.standby.hasQuorum() || f.primary.getLink().State == replication.LinkFollowing {
		list.addQuorumGate(f.standby)
		list.addGate("standby", f.checkStandbyIsErasable(), "cluster %s is %s and holds no write of its own",
			f.standby.Name, f.standby.getPhase())
	} else {
		list.addGate("standby", nil, "cluster %s serves no copy yet; the seed says how to start it, and then checks it",
			f.standby.Name)
	}
	var unserved *refusal
	if problem := f.primary.latest.Adapter.GatewayProblem; problem != "" {
		unserved = refuseTemporarily("start the gateways, and move every client to them", "%s", problem)
	}
	list.addGate("gateways", unserved, "the gateways reach cluster %s; every client must use them from the seed on, "+
		"which etcd does not show", f.primary.Name)
	list.addBridgeWarnings(f)
	if failed := f.checkGateways(); failed != nil {
		list.addWarning("gateways", "%s", failed.reason)
	}
	if f.hasCurrentCopy() {
		list.addGate("mirror", f.checkMirror(), "lag is %s", roundDuration(f.getLag()))
	}
	list.addGate("scope", nil, "%s leases and %s keys (%s) would move",
		f.primary.formatCount(f.primary.latest.LeaseCount), f.primary.formatCount(f.primary.latest.KeyCount),
		FormatBytes(f.primary.latest.DataBytes))
	return list.checks, list.firstFailure
}
