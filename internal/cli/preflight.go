package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
)

const relayDialTimeout = time.Second

func newPreflightCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preflight",
		Short: "Check that each site can be migrated, and change nothing",
		Long: `Check versions, names, quorums, the target's contents, disk space, the bridges and
the orchestrator, and count what would move. The exit code is 1 if a check fails.`,
		Example: "  cutover preflight --plan plan.yaml",
		Args:    cobra.NoArgs,
	}
	options := addPlanFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return options.reportPreflight(command, core.Step{Action: core.ActionPreflight})
	}
	return command
}

// reportPreflight prints the checks of the selected sites and the tasks that step would run.
func (o *planOptions) reportPreflight(command *cobra.Command, step core.Step) error {
	migration, sites, err := o.loadSites(true)
	if err != nil {
		return err
	}
	credentials, err := loadOperatorCredentials(command, migration)
	if err != nil {
		return err
	}
	dial := certs.NewDialer(credentials, network.DialTCP, migration)
	ctx := command.Context()
	observers, stop := startObservers(ctx, sites, dial)
	defer stop()
	client := orchestrator.NewClient(migration, dial)
	defer client.Close()
	orchestratorCheck, replicas := checkOrchestrator(ctx, client), client.DescribeReplicas(ctx)
	var reports []core.PreflightReport
	for index, site := range sites {
		inspectionContext, cancel := context.WithTimeout(ctx, core.InspectionTimeout)
		findings, err := observers[index].Inspect(inspectionContext)
		cancel()
		report := core.RunPreflight(site, migration.Settings, observers[index].GetObservation(), step)
		report.AddFindings(findings, err)
		report.Checks = append(report.Checks, observers[index].ListClients(ctx, site).CheckClients()...)
		if site.IsEtcd() {
			site.Bridges = nil // They listen on no address.
		}
		if o.rollout != nil {
			report.AddRollout(*o.rollout, index, observers[index].GetObservation())
		}
		report.Checks = slices.Concat([]core.Check{orchestratorCheck},
			checkCertificates(listCertificates(credentials, replicas, observers[index])), checkBridges(ctx, site),
			report.Checks)
		// With TLS a relay admits only the nodes.
		if migration.Certs == "" {
			report.Checks = append(report.Checks,
				checkRelayDestinations(ctx, site, observers[index].GetObservation())...)
		}
		reports = append(reports, report)
	}
	return o.printReports(command, reports, "preflight failed; nothing changed")
}

// printReports returns an error with the text failure if a check has failed.
func (o *planOptions) printReports(command *cobra.Command, reports []core.PreflightReport, failure string) (err error) {
	if o.asJSON {
		err = printIndentedJSON(command.OutOrStdout(), reports)
	} else {
		err = writePreflightText(command.OutOrStdout(), reports)
	}
	if err == nil && slices.ContainsFunc(reports, core.PreflightReport.HasFailed) {
		return errors.New(failure)
	}
	return err
}

func checkOrchestrator(ctx context.Context, client *orchestrator.Client) core.Check {
	_, leader, err := client.FindLeader(ctx)
	if err != nil {
		return core.Check{Name: "orchestrator", Severity: core.SeverityFailed, Message: err.Error()}
	}
	return core.Check{Name: "orchestrator", Severity: core.SeverityPassed, Message: "replica " + leader.Name + " leads"}
}

// checkBridges only warns, because this machine may lack the nodes' route to the relays.
func checkBridges(ctx context.Context, site plan.Site) []core.Check {
	var checks []core.Check
	for _, bridge := range site.Bridges {
		check := core.Check{
			Name: "bridge", Severity: core.SeverityPassed,
			Message: bridge.Name + " accepts connections on both relay addresses",
		}
		if err := cmp.Or(dialRelay(ctx, bridge.SourceRelay), dialRelay(ctx, bridge.TargetRelay)); err != nil {
			check.Severity, check.Message = core.SeverityWarning,
				fmt.Sprintf("%s is unreachable from here: %v", bridge.Name, err)
		}
		checks = append(checks, check)
	}
	return checks
}

// checkRelayDestinations returns a failure for each relay that leads to another cluster than the planned one.
func checkRelayDestinations(ctx context.Context, site plan.Site, observation core.Observation) (failures []core.Check) {
	clusters := [2]plan.Cluster{core.RoleSource: site.Source, core.RoleTarget: site.Target}
	for _, bridge := range site.Bridges {
		for role, address := range [2]string{core.RoleSource: bridge.SourceRelay, core.RoleTarget: bridge.TargetRelay} {
			reply, err := confirmThroughRelay(ctx, clusters[role], address)
			if err != nil || reply.Cluster == "" {
				continue // Other checks report an unreachable bridge or cluster.
			}
			isOtherInstance := func(view core.NodeView) bool {
				return view.Status != nil && view.Status.IsLeader && view.Status.Instance.DiffersFrom(reply.Instance)
			}
			if expected := clusters[1-role].Name; reply.Cluster != expected ||
				slices.ContainsFunc(observation[1-role], isOtherInstance) {
				failures = append(failures,
					core.Check{Name: "bridge", Severity: core.SeverityFailed, Message: fmt.Sprintf(
						"relay %s leads to a cluster named %s, which is not this plan's cluster %s; next: restart %s "+
							"with this plan", address, reply.Cluster, expected, bridge.Name)})
			}
		}
	}
	return failures
}

func confirmThroughRelay(ctx context.Context, caller plan.Cluster, address string) (*replication.Confirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, relayDialTimeout)
	defer cancel()
	client := wire.NewEndpointClient(caller.Version, address, network.DialTCP)
	defer client.Close()
	return client.Confirm(ctx, &replication.Empty{})
}

func dialRelay(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, relayDialTimeout)
	defer cancel()
	connection, err := network.DialTCP(ctx, address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func writePreflightText(writer io.Writer, reports []core.PreflightReport) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	for _, report := range reports {
		printLine(table, "site %s", report.Site)
		for _, check := range report.Checks {
			printLine(table, "  %s\t%s\t%s", check.Severity, check.Name, check.Message)
		}
		if len(report.Tasks) > 0 {
			fmt.Fprintln(table, "would run")
		}
		for _, task := range report.Tasks {
			printLine(table, "  %s\t%s", task.Task, task.Effect)
		}
	}
	return table.Flush()
}
