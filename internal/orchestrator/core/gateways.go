package core

import (
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// GatewayStatus describes one dedicated gateway.
type GatewayStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Problem says why it serves no client, and is empty if it does.
	Problem string `json:"problem,omitempty"`
	// Capacity is nil if it does not answer, or reports none.
	Capacity *replication.Capacity `json:"capacity,omitempty"`
}

func (f *observedSite) listDedicatedGateways() []NodeView {
	addresses := f.site.ListDedicatedGateways()
	return slices.DeleteFunc(slices.Clone(f.gateways), func(view NodeView) bool {
		return !slices.Contains(addresses, view.Address)
	})
}

func (f *observedSite) describeGateways(plannedGateways []plan.Gateway) (gateways []GatewayStatus) {
	for _, planned := range plannedGateways {
		var view NodeView
		if index := slices.IndexFunc(f.gateways, func(view NodeView) bool {
			return view.Address == planned.Address
		}); index >= 0 {
			view = f.gateways[index]
		}
		gateway := GatewayStatus{Name: planned.Name, Address: planned.Address}
		switch {
		case view.isAnswering():
			if view.Status.Capacity != (replication.Capacity{}) {
				gateway.Capacity = &view.Status.Capacity
			}
			gateway.Problem = f.findGatewayProblem(planned.Name, view.Status)
		case view.Err != nil:
			gateway.Problem = fmt.Sprintf("does not answer: %v", view.Err)
		default:
			gateway.Problem = "does not answer"
		}
		gateways = append(gateways, gateway)
	}
	return gateways
}

// findGatewayProblem says why status is not that of a serving gateway called name of this site, or returns "".
func (f *observedSite) findGatewayProblem(name string, status *replication.Status) string {
	switch keyspace := f.getKeyspace(); {
	case status.Node != name:
		return fmt.Sprintf("answers as %q", status.Node)
	case keyspace != 0 && status.Site != nil && status.Site.Link.Keyspace != keyspace:
		return fmt.Sprintf("serves keyspace %d, not %d", status.Site.Link.Keyspace, keyspace)
	case !status.Serving:
		return "reaches no serving node"
	}
	return ""
}

func listGatewayProblems(gateways []GatewayStatus) (problems []string) {
	for _, gateway := range gateways {
		if gateway.Problem != "" {
			problems = append(problems, gateway.Name+" "+gateway.Problem)
		}
	}
	return problems
}

// checkGateways fails if a dedicated gateway serves no client, or keeps a healthy standby from sync mode, or if a
// retired node has no gateway to forward to.
func (f *observedSite) checkGateways() *refusal {
	planned, all := f.site.Gateways, f.site.ListAllGateways()
	if f.isRetired() && len(listGatewayProblems(f.describeGateways(all))) == len(all) &&
		f.source.countNodes(func(status *replication.Status) bool { return status.Forwarding != nil }) > 0 {
		planned = all
	}
	problems := listGatewayProblems(f.describeGateways(planned))
	if len(problems) == 0 {
		if problem := f.standby.latest.Adapter.GatewayProblem; problem != "" && f.hasCurrentCopy() &&
			f.standby.isHealthy() {
			return refuseTemporarily("restore the gateway's connection, or stop it",
				"%s, which prevents a promote, a reattach and a rollback", problem)
		}
		return nil
	}
	return refuseTemporarily("check their logs and /readyz, or remove them from the plan",
		"%d of %d gateways serve no client: %s", len(problems), len(planned), formatList(problems))
}
