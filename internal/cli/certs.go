package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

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
machine and pass as --identity. Keys are ECDSA P-256, have mode 0600, and are never
overwritten. A certificate is signed again only if it lacks a host or is in the last
quarter of its life, or with --renew.

--read, --write and --read-all limit the clients that the arguments name. A renewal, and
a new key after --revoke, keep the limits. To change them, revoke the client first.

--revoke lists the key of each argument in every directory's revoked.pem, and deletes it.
A running process reads its directory again each second.`,
		Example: "  cutover certs --plan plan.yaml\n" +
			"  cutover certs --plan plan.yaml operator/alice client/site-1/billing\n" +
			"  cutover certs --plan plan.yaml client/site-1/search --write /search/ --read /config/\n" +
			"  cutover certs --plan plan.yaml --revoke operator/alice",
	}
	planPath := command.Flags().String("plan", "plan.yaml", "plan `file`")
	directory := command.Flags().String("dir", "", "`directory` of the certificate tree (default: the plan's certs)")
	hosts := command.Flags().StringSlice("host", nil,
		"further `names` or IP addresses under which etcd clients reach the nodes and gateways, such as a load "+
			"balancer's")
	lifetime := command.Flags().Duration("lifetime", certs.Lifetime, "how long a new certificate is valid")
	forcesRenewal := command.Flags().Bool("renew", false, "sign the certificates again, with the same keys")
	revokes := command.Flags().Bool("revoke", false, "revoke the identities that the arguments name, servers included")
	var limits limitOptions
	limits.addFlags(command)
	for _, issuingFlag := range []string{"host", "lifetime", "renew", "read", "write", "read-all", "unlimited"} {
		command.MarkFlagsMutuallyExclusive("revoke", issuingFlag)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		migration, err := plan.Load(*planPath)
		if err != nil {
			return err
		}
		root := cmp.Or(*directory, migration.Certs)
		if root == "" {
			return errors.New("the plan names no certificate tree; add the line \"certs: certs\" to it, or pass --dir")
		}
		if *revokes {
			return revokeIdentities(command.OutOrStdout(), root, arguments)
		}
		if *lifetime < time.Hour {
			return fmt.Errorf("--lifetime is %s, expected at least 1h", *lifetime)
		}
		requests, err := listCertificateRequests(migration, arguments)
		if err == nil {
			err = limits.applyToRequests(requests)
		}
		if err != nil {
			return err
		}
		authority, err := certs.OpenAuthority(root)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		for _, request := range requests {
			if role := request.Identity.Role; role == security.RoleNode || role == security.RoleBridge ||
				role == security.RoleGateway {
				request.Hosts = append(request.Hosts, *hosts...)
			}
			request.Lifetime, request.ForcesRenewal = *lifetime, *forcesRenewal
			isSigned, err := authority.Issue(request)
			if err != nil {
				return errors.Join(table.Flush(), err)
			}
			action := "kept"
			if isSigned {
				action = "issued"
			}
			line, err := describeIdentityDirectory(certs.GetDirectory(root, request.Identity))
			if err != nil {
				return errors.Join(table.Flush(), err)
			}
			fmt.Fprintf(table, "%s\t%s\n", action, line)
		}
		return table.Flush()
	}
	return command
}

// revokeIdentities checks every argument before it changes anything.
func revokeIdentities(output io.Writer, root string, arguments []string) error {
	if len(arguments) == 0 {
		return errors.New("--revoke needs an identity, such as client/SITE/NAME")
	}
	var identities []security.Identity
	for _, argument := range slices.Compact(slices.Sorted(slices.Values(arguments))) {
		identity, err := security.ParseIdentity(argument)
		if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Join(certs.GetDirectory(root, identity), security.CertificateFile)); err != nil {
			return fmt.Errorf("%s has no certificate to revoke: %w; nothing changed", identity, err)
		}
		identities = append(identities, identity)
	}
	authority, err := certs.OpenAuthority(root)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if err := authority.Revoke(identity); err != nil {
			return err
		}
		printLine(output, "revoked  %s", identity)
	}
	printLine(output, "next: copy each directory's %s to its machines; cutover certs issues new keys",
		security.RevocationFile)
	return authority.CheckSoleIssuer()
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
			return nil, fmt.Errorf("%s is a server's identity; add the server to the plan, "+
				"and run cutover certs without arguments", identity)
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
