package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

const (
	identityFlag = "identity"
	insecureFlag = "insecure"
	bindHostFlag = "bind-host"
)

func addIdentityFlag(flags *pflag.FlagSet) {
	flags.String(identityFlag, "",
		"use mutual TLS with the ca.crt, tls.crt and tls.key in this `directory` (with a plan, the default is in "+
			"its certs tree)")
}

func addInsecureFlag(flags *pflag.FlagSet) {
	flags.Bool(insecureFlag, false, "allow listening beyond loopback without TLS")
}

// getIdentityDirectory returns --identity, or else the directory of identity in the tree at root. "" means plaintext.
func getIdentityDirectory(command *cobra.Command, root string, identity security.Identity) string {
	directory, _ := command.Flags().GetString(identityFlag) // A command without the flag has no override.
	return cmp.Or(directory, certs.GetDirectory(root, identity))
}

// loadPolicy returns the policy of a process whose certificate must match one of expected.
// The tree at root, if any, supplies the default for --identity: the first of expected.
func loadPolicy(command *cobra.Command, root string, expected ...security.Identity) (security.Policy, error) {
	insecure, _ := command.Flags().GetBool(insecureFlag) // A command without the flag is never insecure.
	credentials, err := security.Load(getIdentityDirectory(command, root, expected[0]), expected...)
	bindHost, _ := command.Flags().GetString(bindHostFlag) // Only servers have the flag.
	return security.Policy{Credentials: credentials, Insecure: insecure, BindHost: bindHost, Logger: newServerLogger()},
		err
}

// loadServerPolicy is loadPolicy for a server, which follows changes to its certificates and exports their expiry.
func loadServerPolicy(command *cobra.Command, root string, expected ...security.Identity) (security.Policy, error) {
	policy, err := loadPolicy(command, root, expected...)
	followCredentials(command.Context(), policy.Credentials, policy.Logger)
	return policy, err
}

// followCredentials reloads the server's credentials, unless nil, until ctx ends, and exports their expiry.
func followCredentials(ctx context.Context, credentials *security.Credentials, logger *slog.Logger) {
	if credentials != nil {
		exporter.AddCredentials(ctx, credentials)
		go credentials.FollowFiles(ctx, logger)
	}
}

func loadOperatorCredentials(command *cobra.Command, migration *plan.Plan) (*security.Credentials, error) {
	policy, err := loadPolicy(command, migration.Certs, certs.DefaultOperator, certs.AnyOperator, certs.AnyMonitor)
	return policy.Credentials, err
}

// newOperatorDialer returns the dialer with which a command reaches the orchestrators and nodes of migration.
func newOperatorDialer(command *cobra.Command, migration *plan.Plan) (network.DialFunc, error) {
	credentials, err := loadOperatorCredentials(command, migration)
	return certs.NewDialer(credentials, network.DialTCP, migration), err
}

// findPlannedIdentity returns the root of the certificates in the --plan of a bridge or a gateway, and the identity of
// its --name. The root is "" without a plan.
func findPlannedIdentity(command *cobra.Command) (root string, identity security.Identity, err error) {
	getFlag := func(name string) string {
		value, _ := command.Flags().GetString(name) // A node or an orchestrator has no plan.
		return value
	}
	options := gatewayOptions{planPath: getFlag("plan"), siteName: getFlag("site"), name: getFlag("name")}
	if options.planPath == "" {
		return "", security.Identity{Role: security.RoleNode}, nil
	}
	site, root, err := options.loadSite()
	return root, options.getIdentity(site), err
}

// listenForDebug is plaintext on loopback. Elsewhere it admits operators and monitors, with the server's identity.
func listenForDebug(command *cobra.Command, address string) (net.Listener, error) {
	var policy security.Policy
	var err error
	if !security.IsLoopback(address) {
		root, identity, planErr := findPlannedIdentity(command)
		if planErr != nil {
			return nil, planErr
		}
		policy, err = loadPolicy(command, root, identity, security.Identity{Role: security.RoleNode},
			security.Identity{Role: security.RoleBridge}, security.Identity{Role: security.RoleGateway},
			certs.Orchestrator)
	}
	// Nobody else dials this address by name, so the flag gives the host to listen on.
	policy.BindHost = ""
	if err = cmp.Or(err, policy.CheckAddress(address)); err != nil {
		return nil, fmt.Errorf("--debug-listen: %w", err)
	}
	listener, err := network.ListenForDebug(address)
	if err != nil {
		return nil, err
	}
	if policy.Credentials != nil {
		// The server's own credentials log the changes.
		go policy.Credentials.FollowFiles(command.Context(), slog.New(slog.DiscardHandler))
	}
	return policy.WrapListener(listener, security.ProtocolHTTP, certs.AnyOperator, certs.AnyMonitor), nil
}
