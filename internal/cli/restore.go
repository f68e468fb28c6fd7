package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

type restoreOptions struct {
	*clusterOptions
	backup.Options
	cluster, destroyed, directory string
	timeout                       time.Duration
}

// restoreResult is the output of --json.
type restoreResult struct {
	Cluster  kv.ClusterName    `json:"cluster"`
	Keyspace kv.KeyspaceID     `json:"keyspace"`
	Epoch    replication.Epoch `json:"epoch"`
	Revision kv.Revision       `json:"revision"`
	// LockDelay includes what remained of an earlier delay at the time of the backup.
	LockDelay time.Duration  `json:"lock_delay_ns,omitempty"`
	Backup    backup.Summary `json:"backup"`
}

func addRestoreFlags(command *cobra.Command) *restoreOptions {
	options := &restoreOptions{clusterOptions: addClusterFlags(command)}
	flags := command.Flags()
	flags.StringVar(&options.cluster, "cluster", "", "`name` of the plan's empty cluster to load")
	flags.StringVar(&options.destroyed, "destroyed", "",
		"state that the site's other cluster, with this `name`, will never run with its data again")
	flags.BoolVar(&options.IsSoleCluster, "sole-cluster", false,
		"state that no cluster of this keyspace runs or will return, other than those of --endpoints or the plan")
	flags.TimeVar(&options.BackupTime, "backup-time", time.Time{}, []string{time.RFC3339},
		"the `time` when the backup was taken, in RFC 3339, if it records none or a wrong one")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second, "timeout for the clusters' first answers")
	command.MarkFlagsOneRequired("cluster", "endpoints")
	command.MarkFlagsMutuallyExclusive("endpoints", "cluster")
	command.MarkFlagsMutuallyExclusive("endpoints", "destroyed")
	command.RunE = options.runRestore
	return options
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | --from-data-dir DIRECTORY}",
		Short: "Load a backup into an empty cluster, and lose every later write",
		Long: `Load a backup, a snapshot of etcd 3.4 to 3.7, or a stopped node's data directory into a running
empty cluster of any size and version. That cluster becomes the site's standalone primary.

Every write since the backup is lost. Revisions continue above all that were assigned, and the
history is compacted. Every lease is revoked, and puts with a lease wait for twice --longest-ttl.

It is refused unless the site's other cluster answers, is not the primary and holds nothing that
the backup lacks, or is named in --destroyed. An interrupted restore can be repeated.
It is also refused if:
  - FILE is corrupt, or is an etcd member's db file: start that member and save a snapshot;
  - etcd's authentication is enabled in it: disable that on a copy, and save the copy;
  - a key and its value exceed 1.5 MiB, or the data exceeds a node's database limit or free disk;
  - FILE holds another keyspace than the plan pins;
  - a cluster outside the plan runs as the primary or, without --sole-cluster, may be it;
  - the cluster holds a keyspace, or one of its nodes is down or not listed;
  - the other cluster holds a copy and has a node of v0.2.0, which cannot be fenced;
  - the clocks of the nodes and of this command differ by over 5 s, or precede the backup;
  - a lease in the backup has a TTL above --longest-ttl.

--from-data-dir needs a directory of v0.2.0 or later, which it does not modify, and twice its
size in $TMPDIR. A file-by-file copy of a running node is often incomplete, and is then refused.
The log's last entries take effect even if they were not committed, with new revisions.`,
		Example: "  cutover restore site-1.db --plan plan.yaml --cluster old\n" +
			"  cutover restore --from-data-dir copy/n1 --endpoints 127.0.0.1:2379 --protocol v1 --sole-cluster",
		Args: cobra.MaximumNArgs(1),
	}
	options := addRestoreFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.directory, "from-data-dir", "",
		"load this data `directory` of a stopped node, instead of FILE")
	flags.DurationVar(&options.LongestTTL, "longest-ttl", replication.DefaultLongestTTL,
		"the longest TTL of any lease, in the backup or since")
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Load the last snapshot of a stopped cluster, with its revisions, history and leases",
		Long: `Load a snapshot of etcd 3.4 to 3.7, or a backup, into a running empty cluster of any size and
version. Revisions, history and leases are kept, and each lease has its full TTL again. After a
backup of this store, new revisions continue at the clock, as after a restart.

The command is your statement that nothing was written after the snapshot, and that its cluster
will not serve again. Otherwise revisions would be reused, and a lock could have two holders:
use "cutover restore" then. The refusals are those of that command.

After a snapshot of etcd 3.4 or 3.5, a watch from exactly the compaction revision ends as
compacted, because etcd may have discarded the deletes of that revision.`,
		Example: "  cutover import etcd.db --endpoints 127.0.0.1:2379 --protocol v1",
		Args:    cobra.ExactArgs(1),
	}
	addRestoreFlags(command).IsImport = true
	return command
}

func (o *restoreOptions) runRestore(command *cobra.Command, arguments []string) error {
	switch {
	case (len(arguments) == 1) == (o.directory != ""):
		return errors.New("expected either FILE or --from-data-dir")
	case o.timeout <= 0:
		return fmt.Errorf("--timeout is %v; it must be positive", o.timeout)
	case !o.IsImport && o.LongestTTL <= 0:
		return fmt.Errorf("--longest-ttl is %v; it must be positive", o.LongestTTL)
	}
	ctx := command.Context()
	migration, site, dial, err := o.loadSite(command)
	if err != nil {
		return err
	}
	own, other, err := o.chooseClusters(site)
	if err != nil {
		return err
	}
	var archive *backup.Archive
	if o.directory != "" {
		archive, err = backup.OpenDirectory(ctx, o.directory)
	} else {
		archive, err = backup.Open(arguments[0])
	}
	if err != nil {
		return fmt.Errorf("%s refused: %w; %w", command.Name(), err, backup.ErrRefused)
	}
	defer archive.Close()
	clients, stop := startClients(ctx, dial, own, other)
	defer stop()
	if migration != nil {
		credentials, err := loadOperatorCredentials(command, migration)
		if err != nil {
			return err
		}
		o.Reports = collectReports(ctx, site, certs.NewDiscoveryDialer(credentials, network.DialTCP, site),
			readOrchestration(ctx, migration, site, dial), clients[1].GetView(), archive.GetTopology())
	}
	status, err := backup.Restore(ctx, archive, o.Options,
		backup.Site{Own: clients[0], Other: clients[1], AnswerTimeout: o.timeout})
	if errors.Is(err, backup.ErrRefused) {
		return fmt.Errorf("%s refused: %w", command.Name(), err)
	} else if err != nil {
		return fmt.Errorf("%s was interrupted, and can be repeated: %w", command.Name(), err)
	}
	return o.printResult(command, restoreResult{
		status.Cluster, status.Control.Link.Keyspace, status.Control.Configuration.Epoch, status.Position.Revision,
		status.LockDelay, archive.Summary,
	})
}

// chooseClusters completes o.Options from site.
func (o *restoreOptions) chooseClusters(site plan.Site) (own, other plan.Cluster, err error) {
	own, other = site.Source, site.Target
	o.IsTarget = site.Name != "" && o.cluster == string(site.Target.Name)
	if o.IsTarget {
		own, other = other, own
	}
	switch isSoleCluster := o.IsSoleCluster || o.IsImport; {
	case site.Name == "" && !isSoleCluster:
		return own, other,
			withExitCode(exitCodeMisuse,
				errors.New("--endpoints needs --sole-cluster; with another cluster, use --plan"))
	case !site.HasSource() && (!o.IsTarget || !isSoleCluster):
		return own, other, fmt.Errorf("the plan has no source, so pass --cluster %s --sole-cluster, "+
			"which states that no other cluster holds the site's data", site.Target.Name)
	case o.cluster != string(own.Name):
		return own, other,
			fmt.Errorf("--cluster is %q, but the site's clusters are %s and %s", o.cluster, own.Name, other.Name)
	case o.destroyed != "" && o.destroyed != string(other.Name):
		return own, other, fmt.Errorf("--destroyed is %q, but the site's other cluster is %s", o.destroyed, other.Name)
	}
	o.Cluster, o.Other, o.IsOtherDestroyed, o.Keyspace = own.Name, other.Name, o.destroyed != "", site.Keyspace
	return own, other, nil
}

func (o *restoreOptions) printResult(command *cobra.Command, result restoreResult) error {
	output, summary := command.OutOrStdout(), &result.Backup
	if o.asJSON {
		return printIndentedJSON(output, result)
	}
	printLine(output, "cluster %s is the standalone primary of keyspace %d, at epoch %d and revision %d",
		result.Cluster, result.Keyspace, result.Epoch, result.Revision)
	if o.IsImport {
		printLine(output, "imported %d keys and %d leases", summary.KeyCount, summary.LeaseCount)
		return nil
	}
	printLine(output,
		"restored %d keys of revision %d, and revoked %d leases with %d keys; locks are refused for at least %v",
		summary.KeyCount-summary.LeasedKeyCount, summary.Revision, summary.LeaseCount, summary.LeasedKeyCount,
		max(replication.GetLockDelay(o.LongestTTL), result.LockDelay.Truncate(time.Second)))
	return nil
}
