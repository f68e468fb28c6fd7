package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
)

func newClientsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clients",
		Short: "Name each client, and say which may be unable to follow a move",
		Long: `List each library client with its identity, address and node, and the stock etcd clients by host.
It reads the nodes and gateways directly. The exit code is 3 if a node's clients are missing.`,
		Example: "  cutover clients --plan plan.yaml --group billing\n" +
			"  cutover clients --plan plan.yaml --problems --json",
		Args: cobra.NoArgs,
	}
	options := addPlanFlags(command)
	group := command.Flags().String("group", "", "list only the group with this `name`")
	onlyProblems := command.Flags().Bool("problems", false, "list only the clients that may be unable to follow a move")
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(true)
		if err != nil {
			return err
		}
		dial, err := newOperatorDialer(command, migration)
		if err != nil {
			return err
		}
		observers, stop := startObservers(command.Context(), sites, dial)
		defer stop()
		var inventories []core.Inventory
		unlistedCount := 0
		for index, site := range sites {
			inventory := observers[index].ListClients(command.Context(), site)
			inventory.Clients = slices.DeleteFunc(inventory.Clients, func(entry core.ClientEntry) bool {
				return *group != "" && entry.Group != *group || *onlyProblems && entry.Problem == ""
			})
			inventory.EtcdHosts = slices.DeleteFunc(inventory.EtcdHosts, func(host core.EtcdHost) bool {
				return *group != "" && cmp.Or(host.Group, kv.GatewayGroup) != *group || *onlyProblems
			})
			inventories, unlistedCount = append(inventories, inventory), unlistedCount+len(inventory.UnlistedNodes)
		}
		if options.asJSON {
			err = printIndentedJSON(command.OutOrStdout(), inventories)
		} else {
			err = writeInventoryText(command.OutOrStdout(), inventories, *group != "" || *onlyProblems)
		}
		if err == nil && unlistedCount > 0 {
			return withExitCode(exitCodeOutage, fmt.Errorf("the list lacks the clients of %d nodes", unlistedCount))
		}
		return err
	}
	return command
}

func writeInventoryText(writer io.Writer, inventories []core.Inventory, isFiltered bool) error {
	table, suffix := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0), ""
	if isFiltered {
		suffix = " match"
	}
	for _, inventory := range inventories {
		printLine(table, "site %s: %d library clients%s", inventory.Site, len(inventory.Clients), suffix)
		if len(inventory.Clients) > 0 {
			fmt.Fprintln(table, "  GROUP\tIDENTITY\tADDRESS\tNODE\tPATH\tSTATE\tWATCHES\tPROBLEM")
		}
		for _, entry := range inventory.Clients {
			path := "direct"
			if entry.UsesGateway {
				path = "gateway"
			}
			printLine(table, "  %s\t%s\t%s\t%s/%s\t%s\t%s\t%d\t%s", quote.FormatShellWord(entry.Group),
				cmp.Or(entry.Identity, "-"),
				entry.Address, entry.Cluster, entry.Node, path, entry.State, entry.WatchCount,
				cmp.Or(entry.Problem, "-"))
		}
		writeEtcdHostTable(table, inventory.EtcdHosts, len(inventory.EtcdHosts))
		for _, problem := range inventory.UnlistedNodes {
			printLine(table, "  not listed: %s", problem)
		}
	}
	return table.Flush()
}
