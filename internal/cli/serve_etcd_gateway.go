package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/gateway/etcdgateway"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
)

// serveEtcdGateway serves in front of two unmodified etcd clusters. It uses only the plan's files of etcd's own PKI.
func serveEtcdGateway(command *cobra.Command, options gatewayOptions, site plan.Site, own plan.Gateway) error {
	if options.inheritedIdentity != "" {
		return errors.New("--inherited-identity does not apply to version etcd; set gateway_tls in the plan")
	}
	credentials, err := security.LoadEtcdCredentials(site.GatewayTLS.CA, site.GatewayTLS.Cert, site.GatewayTLS.Key)
	if err != nil {
		return fmt.Errorf("gateway_tls: %w", err)
	}
	logger := newServerLogger().With("site", site.Name, "gateway", options.name)
	followCredentials(command.Context(), credentials, logger)
	bindHost, _ := command.Flags().GetString(bindHostFlag)
	address := security.Policy{BindHost: bindHost}.GetBindAddress(cmp.Or(options.listen, own.Address))
	isInsecure, _ := command.Flags().GetBool(insecureFlag)
	// The gateway's own certificate gives every client without limits full access to the members.
	if site.GatewayTLS.CA == "" && !isInsecure && !security.IsLoopback(address) {
		return fmt.Errorf(
			"refusing to listen on %s without client certificates, because it is not a loopback address; "+
				"set ca, cert and key in the plan's gateway_tls, or pass --insecure to accept anyone who can reach it",
			address)
	}
	connections, err := openServedEtcdSite(command.Context(), site, logger)
	if err != nil {
		return err
	}
	defer connections.Close()
	listener, err := network.ClassClient.Listen(address)
	if err != nil {
		return err
	}
	listener, tlsConfig := credentials.WrapEtcdListener(listener, site.Name, logger)
	files := exportCertificateFiles(site, options.name)
	server := etcdgateway.NewServer(etcdgateway.Config{
		SiteName: site.Name, Own: own, Gateways: site.Gateways, Clients: connections.Clients, TLS: tlsConfig,
		Migration: connections.Migration, ProgressInterval: options.progressInterval,
		Logger: logger, ListCertificates: files,
	})
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.EtcdGateway{Site: site, Status: server.GetStatus(), IsServing: server.IsServing()}
	})
	return server.Serve(command.Context(), listener)
}
