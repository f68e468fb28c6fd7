package cli

import (
	"cmp"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

func newCertsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "certs [client/SITE/NAME | operator/NAME | monitor/NAME]...",
		Short: "Issue a certificate authority and the certificates of a plan",
		Long: `Issue a certificate authority and every certificate that a plan needs, or else the
further ones that the arguments name. Each identity gets a directory to copy to its
machine and pass as --identity. A key is never overwritten. A certificate is signed
again only if it lacks a host or expires within 90 days.`,
		Example: "  cutover certs --plan plan.yaml\n  cutover certs --plan plan.yaml operator/alice client/site-1/billing",
	}
	planPath := command.Flags().String("plan", "plan.yaml", "plan `file`")
	directory := command.Flags().String("dir", "", "`directory` of the certificate tree (default: the plan's certs)")
	hosts := command.Flags().StringSlice("host", nil, "further `names` or IP addresses under which etcd clients reach the nodes and gateways, such as a load balancer's")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		migration, err := plan.Load(*planPath)
		if err != nil {
			return err
		}
		root := cmp.Or(*directory, migration.Certs)
		if root == "" {
			return errors.New("the plan names no certificate tree; add the line \"certs: certs\" to it, or pass --dir")
		}
		requests, err := listCertificateRequests(migration, arguments)
		if err != nil {
			return err
		}
		authority, err := certs.OpenAuthority(root)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		for _, request := range requests {
			if role := request.Identity.Role; role == security.RoleNode || role == security.RoleBridge || role == security.RoleGateway {
				request.Hosts = append(request.Hosts, *hosts...)
			}
			isSigned, err := authority.Issue(request)
			if err != nil {
				return errors.Join(table.Flush(), err)
			}
			action := "kept"
			if isSigned {
				action = "issued"
			}
			fmt.Fprintf(table, "%s\t%s\n", action, certs.GetDirectory(root, request.Identity))
		}
		return table.Flush()
	}
	return command
}

func listCertificateRequests(migration *plan.Plan, arguments []string) ([]certs.Request, error) {
	if len(arguments) == 0 {
		return certs.ListRequests(migration), nil
	}
	var requests []certs.Request
	for _, argument := range arguments {
		identity, err := security.ParseIdentity(argument)
		if err != nil {
			return nil, err
		}
		if identity.Check(security.Identity{Role: security.RoleClient}, certs.AnyOperator, certs.AnyMonitor) != nil {
			return nil, fmt.Errorf("%s is a server's identity; add the server to the plan, and run cutover certs without arguments", identity)
		}
		if identity.Site != "" {
			if _, err := migration.GetSite(identity.Site); err != nil {
				return nil, err
			}
		}
		requests = append(requests, certs.Request{Identity: identity})
	}
	return requests, nil
}
