package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who ordered each step, its outcome, and each epoch change",
		Long: `List who ordered each step, its outcome, and each epoch change. Each site keeps its latest
2,048 records, and 512 bytes of each text. Without TLS a record has no identity. An order
from a monitor is refused, and appears only in the log of the orchestrator's leader.`,
		Example: "  cutover audit --plan plan.yaml --site site-1",
		Args:    cobra.NoArgs,
	}
	options := addPlanFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		migration, sites, err := options.loadSites(true)
		if err != nil {
			return err
		}
		dial, err := newOperatorDialer(command, migration)
		if err != nil {
			return err
		}
		client := orchestrator.NewClient(migration, dial)
		defer client.Close()
		records := []core.AuditRecord{}
		for _, site := range sites {
			siteRecords, err := client.GetAudit(command.Context(), site.Name)
			if err != nil {
				return err
			}
			records = append(records, siteRecords...)
		}
		slices.SortStableFunc(records, func(a, b core.AuditRecord) int { return a.Time.Compare(b.Time) })
		if options.asJSON {
			return printIndentedJSON(command.OutOrStdout(), records)
		}
		return writeAuditText(command.OutOrStdout(), records)
	}
	return command
}

func writeAuditText(writer io.Writer, records []core.AuditRecord) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tIDENTITY\tADDRESS\tSITE\tSTEP\tOUTCOME\tMESSAGE")
	for _, record := range records {
		printLine(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s", record.Time.Format(time.RFC3339), cmp.Or(record.Identity, "-"),
			cmp.Or(record.Address, "-"), record.Site, record.Step, record.Outcome, record.Message)
	}
	return table.Flush()
}
