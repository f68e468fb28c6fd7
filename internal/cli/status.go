package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	statusWatchInterval = time.Second
	maxEtcdHostRowCount = 20
)

// statusReport is the output of status, in both forms.
type statusReport struct {
	Time time.Time `json:"time"`
	// Either OrchestratorLeader or OrchestratorError is set.
	OrchestratorLeader string            `json:"orchestrator_leader,omitempty"`
	OrchestratorError  string            `json:"orchestrator_error,omitempty"`
	Sites              []core.SiteStatus `json:"sites"`
	// ExpiringCertificates covers the certificates of listCertificates.
	ExpiringCertificates []string `json:"expiring_certificates,omitempty"`

	replicas core.OrchestratorView
}

// checkHealth returns the worst problem in r, or nil.
func (r statusReport) checkHealth() (alert error) {
	for _, site := range r.Sites {
		problem := fmt.Errorf("site %s has an %s: %s", site.Name, site.Health.Level, site.Health.Reason)
		if site.Health.Level == core.HealthOutage {
			return withExitCode(exitCodeOutage, problem)
		}
		if site.Health.Level == core.HealthAlert {
			alert = problem
		}
	}
	if len(r.ExpiringCertificates) > 0 {
		return cmp.Or(alert, errors.New("a certificate expires soon"))
	}
	return alert
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show who accepts writes, the mirror's lag and where each group is",
		Long: `Show who accepts writes, the mirror's lag, where each group is, and what to do next.
It reads the clusters directly, so it answers while the orchestrator or a cluster is down.
It waits up to 2.2 s for an unresponsive node, and needs round trips below 500 ms.

In JSON, "writes_blocked" and "rollback_blocked" are absent while all is well, and an unknown
"lag_ns" or "lag_revisions" is null. A rollback with nothing to undo is "unnecessary".
"step_warning" describes an undone or stalled step, "restore" the latest restore, and
"lock_delay_ns" the remaining lock delay. "alerts" lists the ALERT lines, and "health" has
the worst problem. A count that is marked partial is a lower bound. Every field whose name ends
in _ns is in nanoseconds.`,
		Example: "  cutover status --plan plan.yaml --watch\n  cutover status --plan plan.yaml --json",
		Args:    cobra.NoArgs,
	}
	options := addPlanFlags(command)
	watch := command.Flags().Bool("watch", false, "print the status every second; with --json, one object a line")
	isCheck := command.Flags().Bool("check", false,
		"exit with 3 if a site's writes are blocked or it migrates without an orchestrator, and with 1 for an alert")
	command.MarkFlagsMutuallyExclusive("watch", "check")
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(true)
		if err != nil {
			return err
		}
		if err := checkEtcdFiles(sites); err != nil {
			return err
		}
		credentials, err := loadOperatorCredentials(command, migration)
		if err != nil {
			return err
		}
		dial := certs.NewDialer(credentials, network.DialTCP, migration)
		ctx, output := command.Context(), command.OutOrStdout()
		observers, stop := startObservers(ctx, sites, dial)
		defer stop()
		client := orchestrator.NewClient(migration, dial)
		defer client.Close()
		for {
			for index, site := range sites {
				if err := core.CheckDroppedSource(site, observers[index].GetObservation()); err != nil {
					return withExitCode(exitCodeMisuse, err)
				}
			}
			report := collectStatus(ctx, client, migration, sites, observers)
			certificates := listCertificates(credentials, report.replicas, observers...)
			report.ExpiringCertificates = core.ListExpiring(certificates, report.Time, 0)
			switch {
			case ctx.Err() != nil:
				return nil
			case options.asJSON && *watch:
				err = json.NewEncoder(output).Encode(report)
			case options.asJSON:
				err = printIndentedJSON(output, report)
			default:
				err = writeStatusText(output, report)
			}
			if err == nil && *isCheck {
				err = report.checkHealth()
			}
			if err != nil || !*watch {
				return err
			}
			wakeup.Sleep(ctx, statusWatchInterval)
		}
	}
	return command
}

// checkEtcdFiles fails if this machine cannot use the tls files of an etcd cluster, which would read as its outage.
func checkEtcdFiles(sites []plan.Site) error {
	for _, site := range sites {
		for _, cluster := range site.ListClusters() {
			if _, err := cluster.TLS.LoadClientConfig(); err != nil {
				return fmt.Errorf("the tls files of cluster %s of site %s: %w", cluster.Name, site.Name, err)
			}
		}
	}
	return nil
}

// startObservers polls the sites until stop is called. It returns after the first answers.
func startObservers(
	ctx context.Context, sites []plan.Site, dial network.DialFunc,
) (observers []*orchestrator.Observer, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, site := range sites {
		observer := orchestrator.NewObserver(site, dial)
		observers = append(observers, observer)
		group.Go(func() { observer.Run(ctx) })
	}
	for _, observer := range observers {
		observer.WaitForAnswers(ctx)
	}
	return observers, func() {
		cancel()
		group.Wait()
	}
}

func collectStatus(
	ctx context.Context, client *orchestrator.Client, migration *plan.Plan, sites []plan.Site,
	observers []*orchestrator.Observer,
) statusReport {
	var report statusReport
	var logStall *core.LogStall
	var knownSites []core.SiteStatus
	replicaViews := make(chan core.OrchestratorView, 1)
	go func() { replicaViews <- client.DescribeReplicas(ctx) }()
	if status, err := client.GetStatus(ctx); err != nil {
		report.OrchestratorError = err.Error()
	} else {
		report.OrchestratorLeader, logStall, knownSites = status.Leader, status.LogStall, status.Sites
	}
	view := <-replicaViews
	view.HasLeader, view.LogStall = report.OrchestratorError == "", logStall
	report.Time, report.replicas = time.Now(), view
	for index, site := range sites {
		view.Orchestration = core.FindOrchestration(knownSites, site)
		observation := observers[index].GetObservation()
		if site.IsEtcd() {
			addLeaderKnowledge(observation, knownSites, view.Orchestration)
		}
		status := core.DescribeSite(site, migration.Settings, observation, view)
		if len(migration.Sites) > 1 {
			status.AddSiteFlag()
		}
		report.Sites = append(report.Sites, status)
	}
	return report
}

// addLeaderKnowledge gives observation of an etcd site what the orchestrator knows from before this command began.
// etcd does not record when it wrote a revision, so the command's own lag is at most its age. Nor has the command seen
// that a member which is silent now was idle earlier in the term.
func addLeaderKnowledge(observation core.Observation, knownSites []core.SiteStatus, orchestration *core.Orchestration) {
	for _, known := range knownSites {
		if orchestration == nil || known.Orchestration != orchestration {
			continue
		}
		for role, cluster := range []core.ClusterStatus{core.RoleSource: known.Source, core.RoleTarget: known.Target} {
			for _, node := range observation[role] {
				status := node.Status
				if status != nil && status.Lag > 0 {
					status.Lag = max(status.Lag, known.MinLag)
				}
				if status != nil && cluster.Healthy && cluster.Name == status.Cluster {
					status.Adapter.Obstacle, status.Adapter.BlocksTakeover = cluster.Obstacle, cluster.BlocksTakeover
				}
			}
		}
	}
}

func writeStatusText(writer io.Writer, report statusReport) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	orchestratorState := "replica " + report.OrchestratorLeader + " leads"
	if report.OrchestratorError != "" {
		orchestratorState = "DOWN, so no step or recovery runs: " + report.OrchestratorError
	}
	printLine(table, "%s  orchestrator: %s", report.Time.Format(time.TimeOnly), orchestratorState)
	for _, warning := range report.ExpiringCertificates {
		printLine(table, "ALERT %s", warning)
	}
	for _, site := range report.Sites {
		printLine(table, "\nsite %s", site.Name)
		writeSiteSummary(table, site)
		writeClusterTable(table, site)
		writeGatewayTable(table, site.Gateways)
		writeGroupTable(table, site)
		writeEtcdHostTable(table, site.EtcdHosts, maxEtcdHostRowCount)
		if site.Next != "" {
			printLine(table, "next: %s", site.Next)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func writeSiteSummary(table io.Writer, site core.SiteStatus) {
	if site.Health.Level != core.HealthOK {
		printLine(table, "  health\t%s: %s", site.Health.Level, site.Health.Reason)
	}
	writes := fmt.Sprintf("%s, epoch %d, %s", site.Primary, site.Epoch, site.Mode)
	if site.Mode == core.Unknown {
		writes = fmt.Sprintf("unknown, epoch %d or later", max(1, site.Epoch))
	}
	if site.WritesBlocked != "" {
		writes += "; BLOCKED: " + site.WritesBlocked
	}
	printLine(table, "  writes\t%s", writes)
	if site.Keyspace != 0 {
		printLine(table, "  keyspace\t%d", site.Keyspace)
	}
	if site.Restore.UnixMicroseconds != 0 {
		printLine(table, "  restore\tthe keyspace %s", core.DescribeRestore(site.Restore))
	}
	if site.LockDelay > 0 {
		printLine(table, "  locks\tdelayed for another %s, because writes may have been lost",
			max(time.Second, site.LockDelay.Round(time.Second)))
	}

	mirror := site.Link
	if site.IsMirroring {
		mirror += fmt.Sprintf(", seed %d, lag %d revisions (%s), %s retained", site.Seed, *site.LagRevisions,
			site.Lag.Round(time.Millisecond), core.FormatBytes(site.RetainedBytes))
		if site.Verified {
			mirror += ", verified"
		} else if site.Orchestration != nil {
			mirror += ", unverified"
		}
	}
	printLine(table, "  mirror\t%s", mirror)

	rollback := string(site.Rollback)
	switch {
	case site.RollbackBlocked != "":
		rollback += ": " + site.RollbackBlocked
	case site.Rollback == core.RollbackUnnecessary:
		rollback = "nothing to undo"
	}
	if site.RollbackWarning != "" {
		rollback += "; WARNING: " + site.RollbackWarning
	}
	printLine(table, "  rollback\t%s", rollback)
	if site.Orchestration != nil {
		writeOrchestration(table, site.Orchestration, site.StepWarning)
	}
	for _, alert := range site.Alerts {
		printLine(table, "  ALERT\t%s: %s; next: %s", alert.Kind, alert.Message, alert.Next)
	}
}

func writeOrchestration(table io.Writer, orchestration *core.Orchestration, stepWarning string) {
	if decided := orchestration.Transition; !orchestration.Applied && decided.To.Epoch > 0 {
		printLine(table, "  decided\t%s to epoch %d, not yet applied by %s", decided.Kind, decided.To.Epoch,
			decided.To.Primary)
	}
	if orchestration.Paused {
		fmt.Fprintln(table, "  paused\tuntil cutover resume")
	}
	if running := orchestration.Running; running != nil {
		printLine(table, "  running\t%s: %s", running.Step, formatProgress(*running))
	} else if finished := cmp.Or(orchestration.GetLastStep(), orchestration.Finished); finished != nil {
		printLine(table, "  last step\t%s %s: %s", finished.Step, finished.Outcome, finished.Message)
	}
	if stepWarning != "" {
		printLine(table, "  \t%s", stepWarning)
	}
	if orchestration.LastRecovery != "" {
		printLine(table, "  last recovery\t%s", orchestration.DescribeLastRecovery())
	}
}

func writeClusterTable(table io.Writer, site core.SiteStatus) {
	fmt.Fprintln(table, "\n  CLUSTER\tVERSION\tPHASE\tNODES\tLEADER\tREVISION\tKEYS\tLEASES")
	isDropped := func(cluster core.ClusterStatus) bool { return cluster.Name == "" }
	clusters := slices.DeleteFunc([]core.ClusterStatus{site.Source, site.Target}, isDropped)
	for _, cluster := range clusters {
		var revision, keyCount, leaseCount any = "-", "-", "-"
		if cluster.HasAnswered() {
			revision = cluster.Revision
		}
		if !cluster.LacksCounts {
			keyCount, leaseCount = cluster.KeyCount, cluster.LeaseCount
		}
		printLine(table, "  %s\t%s\t%s\t%d/%d\t%s\t%v\t%v\t%v", cluster.Name, cluster.Version, cluster.Phase,
			cluster.ReadyNodeCount, cluster.NodeCount, cmp.Or(cluster.Leader, "none"), revision, keyCount, leaseCount)
	}
	for _, cluster := range clusters {
		for _, problem := range cluster.Problems {
			printLine(table, "  %s: %s", cluster.Name, problem)
		}
	}
}

func writeGatewayTable(table io.Writer, gateways []core.GatewayStatus) {
	if len(gateways) > 0 {
		fmt.Fprintln(table, "\n  GATEWAY\tADDRESS\tCONNECTIONS\tCORES\tSTATE")
	}
	for _, gateway := range gateways {
		connections, cores := "-", "-"
		if capacity := gateway.Capacity; capacity != nil {
			connections = fmt.Sprintf("%d/%d", capacity.ConnectionCount, capacity.MaxConnectionCount)
			cores = core.FormatCores(capacity.Millicores) + "/" + core.FormatCores(capacity.MaxMillicores)
		}
		printLine(table, "  %s\t%s\t%s\t%s\t%s", gateway.Name, gateway.Address, connections, cores,
			cmp.Or(gateway.Problem, "serving"))
	}
}

func writeGroupTable(table io.Writer, site core.SiteStatus) {
	if len(site.Groups) > 0 {
		fmt.Fprintln(table, "\n  GROUP\tON SOURCE\tON TARGET\tUNRESPONSIVE\tWATCHES\tROUTE")
	}
	for _, group := range site.Groups {
		route := cmp.Or(string(group.Home), core.Unknown)
		if group.MovingTo != "" {
			route += fmt.Sprintf(" -> %s, %d%% admitted", group.MovingTo, group.Admitted/10)
		}
		if !group.Planned {
			route += " (not in the plan)"
		}
		formatCount := func(count int64, isPartial bool) string {
			return core.MarkLowerBound(fmt.Sprint(count), isPartial)
		}
		printLine(table, "  %s\t%s\t%s\t%s\t%s\t%s", quote.FormatShellWord(group.Group),
			formatCount(group.SourceClientCount, group.IsSourceCountPartial),
			formatCount(group.TargetClientCount, group.IsTargetCountPartial),
			formatCount(group.UnresponsiveCount, group.IsPartial()), formatCount(group.WatchCount, group.IsPartial()),
			route)
	}
}

// writeEtcdHostTable lists the hosts with the most connections to the source first.
func writeEtcdHostTable(table io.Writer, hosts []core.EtcdHost, maxRowCount int) {
	if len(hosts) > 0 {
		fmt.Fprintln(table, "\n  ETCD CLIENTS OF\tLIBRARY\tON SOURCE\tON GATEWAYS\tGROUP")
	}
	hosts = slices.SortedStableFunc(slices.Values(hosts), func(a, b core.EtcdHost) int {
		return cmp.Compare(b.SourceCount, a.SourceCount)
	})
	if len(hosts) > maxRowCount {
		others := core.EtcdHost{Host: fmt.Sprintf("%d more hosts", len(hosts)-maxRowCount),
			IsSourceUnknown: hosts[0].IsSourceUnknown}
		for _, host := range hosts[maxRowCount:] {
			others.SourceCount += host.SourceCount
			others.GatewayCount += host.GatewayCount
		}
		hosts = append(hosts[:maxRowCount], others)
	}
	for _, host := range hosts {
		sourceCount := fmt.Sprint(host.SourceCount)
		if host.IsSourceUnknown {
			sourceCount = "-"
		}
		printLine(table, "  %s\t%s\t%s\t%d\t%s", host.Host, host.Library, sourceCount, host.GatewayCount, host.Group)
	}
}
