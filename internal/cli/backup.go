package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const firstPollInterval = 5 * time.Millisecond

// clusterOptions names the clusters of a site by a plan, or one cluster by its endpoints.
type clusterOptions struct {
	*planOptions
	endpoints []string
	protocol  codec.Format
}

func addClusterFlags(command *cobra.Command) *clusterOptions {
	options := &clusterOptions{planOptions: addPlanFlags(command)}
	command.Flags().StringSliceVar(&options.endpoints, "endpoints", nil,
		"comma-separated `addresses` of one cluster's nodes, instead of --plan")
	command.Flags().Var(&options.protocol, "protocol", "protocol of --endpoints")
	command.MarkFlagsMutuallyExclusive("endpoints", "plan")
	command.MarkFlagsMutuallyExclusive("endpoints", "site")
	command.MarkFlagsRequiredTogether("endpoints", "protocol")
	return options
}

// loadSite returns the site and its dialer. With --endpoints the plan is nil, and the site has only a source without a
// name.
func (o *clusterOptions) loadSite(command *cobra.Command) (*plan.Plan, plan.Site, network.DialFunc, error) {
	if command.Flags().Changed("endpoints") {
		dial, err := newEndpointsDialer(command, o.endpoints)
		return nil, plan.Site{Source: plan.Cluster{Version: o.protocol, Endpoints: o.endpoints}}, dial, err
	}
	migration, sites, err := o.loadSites(false)
	if err == nil {
		err = refuseEtcdSite(sites[0],
			"use etcdctl snapshot save and etcdutl snapshot restore, or --endpoints for a v2 target")
	}
	if err != nil {
		return nil, plan.Site{}, nil, err
	}
	dial, err := newOperatorDialer(command, migration)
	return migration, sites[0], dial, err
}

// newEndpointsDialer checks the value of --endpoints, and returns the dialer with which an operator reaches those
// nodes.
func newEndpointsDialer(command *cobra.Command, endpoints []string) (network.DialFunc, error) {
	if len(endpoints) == 0 {
		return nil, errors.New("--endpoints is empty; expected host:port of the cluster's nodes")
	}
	for _, endpoint := range endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return nil, fmt.Errorf("--endpoints: %w; expected host:port", err)
		}
	}
	policy, err := loadPolicy(command, "", certs.AnyOperator)
	return policy.Credentials.WrapDialer(network.DialTCP, security.Identity{Role: security.RoleNode}), err
}

// startClients returns a running client of each cluster, once every node has answered a poll or failed to.
func startClients(
	ctx context.Context, dial network.DialFunc, clusters ...plan.Cluster,
) (clients []*cluster.Client, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, planned := range clusters {
		client := cluster.New(cluster.Address{Format: planned.Version, Endpoints: planned.Endpoints}, dial)
		clients = append(clients, client)
		group.Go(func() { client.Run(ctx) })
	}
	isUnpolled := func(node cluster.NodeView) bool { return node.Status == nil && node.Err == nil }
	for _, client := range clients {
		for slices.ContainsFunc(client.GetView().Nodes, isUnpolled) && ctx.Err() == nil {
			wakeup.Sleep(ctx, firstPollInterval)
		}
	}
	return clients, func() {
		cancel()
		group.Wait()
	}
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a consistent snapshot of a live site",
		Long: `Save a consistent snapshot of a live site, in etcd's snapshot format. It holds every write that
was acknowledged before the command began. FILE appears, with mode 0600, only once it is verified.
A failure leaves an earlier FILE as it was, and a killed command leaves FILE.*.part.

The command prefers a follower of the primary. A node sends two backups at once, each for up to an
hour, paced like a seed. It uses no disk, and keeps 16 bytes a key and any history that is compacted
meanwhile in memory. It ends a backup that is not read for 15 s.

"cutover restore" and "cutover import" load it, and so does "etcdutl snapshot restore".`,
		Example: "  cutover backup site-1.db --plan plan.yaml\n" +
			"  cutover backup site-1.db --endpoints 127.0.0.1:2379 --protocol v1",
		Args: cobra.ExactArgs(1),
	}
	options := addClusterFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		migration, site, dial, err := options.loadSite(command)
		if err != nil {
			return err
		}
		clients, stop := startClients(command.Context(), dial, site.Source, site.Target)
		defer stop()
		summary, err := backup.Save(arguments[0], func(output io.Writer) error {
			keyspace, err := chooseKeyspace(site, clients[0].GetView(), clients[1].GetView(), func() core.Record {
				return readRecord(command.Context(), migration, site, dial)
			})
			if err != nil {
				return err
			}
			return cluster.WriteBackup(command.Context(), output, keyspace, clients...)
		})
		if err != nil {
			return fmt.Errorf("backup failed, and %s is unchanged: %w", arguments[0], err)
		}
		cluster.ReportSavedBackup(command.Context(), summary.Keyspace, summary.TakenAt, clients...)
		return printSummary(command.OutOrStdout(), arguments[0], summary, options.asJSON)
	}
	command.AddCommand(newBackupVerifyCommand())
	return command
}

// readRecord returns the orchestrator's record of site, or the zero value if that is unknown. migration may be nil.
func readRecord(ctx context.Context, migration *plan.Plan, site plan.Site, dial network.DialFunc) core.Record {
	if migration != nil {
		if running := readOrchestration(ctx, migration, site, dial); running != nil {
			return running.Record
		}
	}
	return core.Record{}
}

// chooseKeyspace returns the keyspace to back up. Without a pin that is the source's, unless another one answers too,
// or the orchestrator has begun a migration. A target's keyspace counts only with evidence that it is the site's.
func chooseKeyspace(site plan.Site, source, target cluster.View, readRecord func() core.Record) (kv.KeyspaceID, error) {
	var found []kv.KeyspaceID
	hasSourceCopy, isLinked := false, !site.HasSource()
	for index, node := range slices.Concat(source.Nodes, target.Nodes) {
		if node.Status != nil && node.Status.Control.HoldsCopy() {
			link := &node.Status.Control.Link
			if !slices.Contains(found, link.Keyspace) {
				found = append(found, link.Keyspace)
			}
			hasSourceCopy = hasSourceCopy || index < len(source.Nodes)
			isLinked = isLinked || link.GetMember(site.Source.Name).Name != ""
		}
	}
	if site.Keyspace != 0 || len(found) == 0 {
		return site.Keyspace, nil
	}
	record := readRecord()
	decided := record.Transition.To
	// Outside a migration the source defines the keyspace, so an import may have replaced the recorded one.
	isSourceAlone := decided.Mode == replication.ModeStandalone && decided.Primary != site.Target.Name
	if len(found) == 1 && hasSourceCopy && isSourceAlone {
		return found[0], nil
	}
	if recorded := cmp.Or(record.Keyspace, record.EarlierKeyspace); recorded != 0 {
		return recorded, nil
	}
	if len(found) == 1 && (hasSourceCopy || isLinked) {
		return found[0], nil
	}
	return 0, fmt.Errorf("the nodes hold the keyspaces %d, and nothing shows which is the site's; set the site's "+
		"keyspace in the plan, or pass the --endpoints of one cluster", found)
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify FILE",
		Short:   "Check and describe a backup, or a snapshot of etcd 3.4 to 3.7, without a cluster",
		Example: "  cutover backup verify site-1.db",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		archive, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		defer archive.Close()
		return printSummary(command.OutOrStdout(), arguments[0], archive.Summary, *asJSON)
	}
	return command
}

func printSummary(output io.Writer, path string, summary backup.Summary, asJSON bool) error {
	if asJSON {
		return printIndentedJSON(output, summary)
	}
	printLine(output, "%s is intact: %d bytes", path, summary.FileBytes)
	if summary.Cluster == "" {
		printLine(output, "origin    stock etcd")
	} else {
		printLine(output, "origin    cluster %s, keyspace %d, epoch %d, at %s",
			summary.Cluster, summary.Keyspace, summary.Epoch, summary.TakenAt.Format(time.RFC3339))
	}
	printLine(output, "revision  %d, compacted at %d", summary.Revision, summary.Compaction)
	printLine(output, "keys      %d, of which %d have a lease", summary.KeyCount, summary.LeasedKeyCount)
	printLine(output, "leases    %d, with TTLs up to %d s", summary.LeaseCount, summary.LongestTTLSeconds)
	if len(summary.Alarms) > 0 {
		printLine(output, "alarms    %s, which a restore or import drops", strings.Join(summary.Alarms, ", "))
	}
	return nil
}
