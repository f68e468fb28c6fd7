package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// snapshotReport is the output of snapshot, in both forms.
type snapshotReport struct {
	File     string             `json:"file"`
	Seed     replication.SeedID `json:"seed"`
	Revision kv.Revision        `json:"revision"`
	// MinEtcdVersion is the earliest on which etcd supports the restore. It is empty for a snapshot of v2.
	MinEtcdVersion string `json:"min_etcd_version,omitempty"`
	// Cluster is the one to restore.
	Cluster kv.ClusterName  `json:"cluster"`
	Members []restoreMember `json:"members,omitempty"`
	// ImportCommand replaces Members for a v2 cluster.
	ImportCommand []string `json:"import_command,omitempty"`
}

type restoreMember struct {
	Endpoint string `json:"endpoint"`
	// Command is a program and its arguments.
	Command []string `json:"command"`
}

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot FILE",
		Short: "Save the snapshot from which the standby of a migration from etcd is seeded",
		Long: `Save the one snapshot of the primary from which the seed of a site with version etcd
continues, and print how to restore it. Run it when "run", "seed" or "status" asks for it.
Running it again starts a new seed, and makes the earlier file useless. That is refused
while the standby follows, or holds writes that a restore would erase. Keep the standby
running until this command has checked it. From then on it refuses every write.`,
		Example: "  cutover snapshot --plan plan.yaml seed.db",
		Args:    cobra.ExactArgs(1),
	}
	options := addPlanFlags(command)
	destroyed := command.Flags().String("destroyed", "",
		"state that the data of this `cluster`, the standby, is lost, so it need not answer")
	acceptsOlder := command.Flags().Bool("accept-older-standby", false,
		"continue although the standby runs an earlier minor version of etcd than the primary")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		migration, sites, err := options.loadSites(false)
		if err != nil {
			return err
		}
		site := sites[0]
		if site.GetCapabilities().InstallsSeeds {
			return fmt.Errorf("the bridges seed a cluster of version %s by themselves; for a backup, see cutover "+
				"backup --help", site.Target.Version)
		}
		saving := etcd.SnapshotOptions{Destroyed: kv.ClusterName(*destroyed), AcceptsOlderStandby: *acceptsOlder}
		connections, err := openEtcdSite(command, migration, site)
		if err != nil {
			return err
		}
		defer connections.Close()
		saved, err := connections.SaveSnapshot(command.Context(), arguments[0], saving)
		if err != nil {
			return err
		}
		report := newSnapshotReport(arguments[0], saved, []plan.Cluster{site.Source, site.Target}[saved.Standby],
			getIdentityDirectory(command, migration.Certs, certs.DefaultOperator))
		if options.asJSON {
			return printIndentedJSON(command.OutOrStdout(), report)
		}
		writeSnapshotText(command.OutOrStdout(), report)
		return nil
	}
	return command
}

// openEtcdSite reaches a v2 target with the operator's own identity, because no other may freeze it.
func openEtcdSite(command *cobra.Command, migration *plan.Plan, site plan.Site) (*etcd.Connections, error) {
	if site.Target.Version != codec.V2 {
		return etcd.OpenSite(site, network.DialTCP)
	}
	credentials, err := loadOperatorCredentials(command, migration)
	if err != nil {
		return nil, err
	}
	site.Target.Identity = ""
	return etcd.OpenSite(site, certs.NewSiteDialer(credentials, network.DialTCP, site))
}

// newSnapshotReport takes the operator's identity directory, or "" for plaintext.
func newSnapshotReport(path string, saved etcd.SavedSnapshot, standby plan.Cluster, identity string) snapshotReport {
	report := snapshotReport{File: path, Seed: saved.Seed, Revision: saved.Revision, Cluster: standby.Name,
		MinEtcdVersion: saved.EtcdVersion}
	if standby.Version == codec.V2 {
		report.ImportCommand = []string{"cutover", "import", path, "--endpoints", strings.Join(standby.Endpoints, ","),
			"--protocol", standby.Version.String()}
		if identity != "" {
			report.ImportCommand = append(report.ImportCommand, "--"+identityFlag, identity)
		}
		return report
	}
	scheme := "https://"
	if standby.PeerTLS == (plan.TLSFiles{}) {
		scheme = "http://"
	}
	var names, peers []string
	for index, peer := range standby.Peers {
		names = append(names, fmt.Sprintf("%s-%d", standby.Name, index+1))
		peers = append(peers, names[index]+"="+scheme+peer)
	}
	// The token changes the cluster's id, so a member that was not restored cannot join the others.
	token := fmt.Sprintf("%s-seed-%d", standby.Name, saved.Seed)
	for index, endpoint := range standby.Endpoints {
		report.Members = append(report.Members, restoreMember{Endpoint: endpoint, Command: []string{
			"etcdutl", "snapshot", "restore", path, "--name", names[index], "--data-dir", names[index] + ".etcd",
			"--initial-advertise-peer-urls", scheme + standby.Peers[index],
			"--initial-cluster", strings.Join(peers, ","), "--initial-cluster-token", token,
		}})
	}
	return report
}

func writeSnapshotText(writer io.Writer, report snapshotReport) {
	printLine(writer, "saved seed %d at revision %d in %s", report.Seed, report.Revision, report.File)
	printLine(writer, "1. Keep the bridges running, and stop every member of cluster %s that holds data.",
		report.Cluster)
	if report.ImportCommand != nil {
		printLine(writer, "2. Run every node with cutover serve node --version v2 --cluster %s and an empty "+
			"--data-dir. Do not run cutover init.", quote.FormatShellWord(string(report.Cluster)))
		printLine(writer, "3. Import the file. No client may use the cluster before the retire.")
		printLine(writer, "   %s", formatCommand(report.ImportCommand))
		printLine(writer, "The seed continues by itself after the import; next: cutover status --watch")
		return
	}
	printLine(writer, "2. Copy the file to each member's machine, and restore it there. Names and data directories "+
		"are yours to choose.")
	if report.MinEtcdVersion != "" {
		printLine(writer, "   Use etcd %s or later.", report.MinEtcdVersion)
	}
	for _, member := range report.Members {
		printLine(writer, "   # for %s", member.Endpoint)
		printLine(writer, "   %s", formatCommand(member.Command))
	}
	printLine(writer,
		"3. Start each member with that --name and --data-dir, and without automatic compaction. No client may use it.")
	printLine(writer, "The seed continues by itself once all %d run; next: cutover status --watch", len(report.Members))
}

func formatCommand(arguments []string) string {
	words := make([]string, len(arguments))
	for index, argument := range arguments {
		words[index] = quote.FormatShellWord(argument)
	}
	return strings.Join(words, " ")
}

// refuseEtcdSite fails for a command that needs the nodes of v1 or v2. alternative says what to do instead.
func refuseEtcdSite(site plan.Site, alternative string) error {
	if site.IsEtcd() {
		return fmt.Errorf("this command does not apply to site %s, which has version etcd; %s", site.Name, alternative)
	}
	return nil
}
