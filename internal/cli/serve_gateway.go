package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/bridge"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

type gatewayOptions struct {
	planPath, siteName, name, listen string
	keyspace                         uint64
	inheritedIdentity                string
	progressInterval                 time.Duration
	// cluster replaces the plan.
	cluster plan.Cluster
}

func newServeGatewayCommand() *cobra.Command {
	var options gatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run one gateway, which takes the connections of clients off the nodes",
		Long: `Serve library sessions, etcd's API and the v1 protocol in front of a site's clusters. A gateway
stores nothing, so any machine can run one. Give it a plan, or the one cluster that remains after a retire.`,
		Example: "  cutover serve gateway --plan plan.yaml --name gateway-1\n" +
			"  cutover serve gateway --name old-1 --listen 127.0.0.1:2379 --cluster target --version v2 \\\n" +
			"    --endpoints 127.0.0.1:3379,127.0.0.1:3381,127.0.0.1:3383",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return serveStandaloneGateway(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.planPath, "plan", "", "plan file")
	flags.StringVar(&options.siteName, "site", "", "site in the plan (default: the only one)")
	flags.StringVar(&options.name, "name", "", "name of this gateway")
	flags.StringVar(&options.listen, "listen", "",
		"host:port to listen on (default: the address of the plan's gateway called --name)")
	flags.StringVar((*string)(&options.cluster.Name), "cluster", "", "without a plan, the name of the cluster")
	flags.Var(&options.cluster.Version, "version", "without a plan, the cluster's store version: v1 or v2")
	flags.StringSliceVar(&options.cluster.Endpoints, "endpoints", nil, "without a plan, host:port of every node")
	flags.Uint64Var(&options.keyspace, "keyspace", 0, "without a plan, serve no keyspace with another `id`")
	flags.StringVar(&options.inheritedIdentity, "inherited-identity", "",
		"show clients the retired nodes' certificate in this `directory`, which names their addresses")
	addProgressIntervalFlag(command, &options.progressInterval)
	cobra.CheckErr(command.MarkFlagRequired("name"))
	command.MarkFlagsOneRequired("plan", "endpoints")
	command.MarkFlagsMutuallyExclusive("plan", "endpoints")
	command.MarkFlagsMutuallyExclusive("plan", "keyspace")
	command.MarkFlagsMutuallyExclusive("site", "endpoints")
	command.MarkFlagsRequiredTogether("cluster", "version", "endpoints")
	return command
}

// loadSite also returns the root of the plan's certificates, if any.
func (o *gatewayOptions) loadSite() (site plan.Site, certsRoot string, err error) {
	if o.planPath == "" {
		for _, endpoint := range o.cluster.Endpoints {
			if _, _, err := net.SplitHostPort(endpoint); err != nil {
				return site, "", fmt.Errorf("--endpoints: %w; expected host:port", err)
			}
		}
		return plan.Site{Keyspace: kv.KeyspaceID(o.keyspace), Target: o.cluster}, "", nil
	}
	loaded, err := plan.Load(o.planPath)
	if err != nil {
		return site, "", err
	}
	site, err = loaded.GetSite(o.siteName)
	return site, loaded.Certs, err
}

// getIdentity returns the default identity, which is that of the bridge if site has one of that name.
func (o *gatewayOptions) getIdentity(site plan.Site) security.Identity {
	if _, err := site.GetBridge(o.name); err == nil {
		return certs.GetBridge(site.Name, o.name)
	}
	return certs.GetGateway(site.Name, o.name)
}

// findInSite returns the gateway's entry in site, or else its flags, and its default identity.
func (o *gatewayOptions) findInSite(site plan.Site) (plan.Gateway, security.Identity, error) {
	own, identity := plan.Gateway{Name: o.name, Address: o.listen}, o.getIdentity(site)
	for _, planned := range site.ListAllGateways() {
		if planned.Name == o.name {
			own = planned
		}
	}
	if own.Address == "" {
		return own, identity, fmt.Errorf("--listen is required, because no plan has a gateway called %q", o.name)
	}
	return own, identity, nil
}

func serveStandaloneGateway(command *cobra.Command, options gatewayOptions) error {
	site, certsRoot, err := options.loadSite()
	if err != nil {
		return err
	}
	own, identity, err := options.findInSite(site)
	if err != nil {
		return err
	}
	if site.IsEtcd() {
		site.Target.Identity = cmp.Or(site.Target.Identity, getIdentityDirectory(command, certsRoot, identity))
		return serveEtcdGateway(command, options, site, own)
	}
	policy, err := loadServerPolicy(command, certsRoot,
		append([]security.Identity{identity}, certs.ListGatewayPatterns(site.Name)...)...)
	if err != nil {
		return err
	}
	if site.Name == "" {
		site.Name = policy.Credentials.GetIdentity().Site
	}
	if options.inheritedIdentity != "" {
		if policy.Credentials == nil {
			return errors.New("--inherited-identity needs --identity, or a plan with certs")
		}
		err := policy.Credentials.Inherit(options.inheritedIdentity,
			security.Identity{Role: security.RoleNode, Site: site.Name})
		if err != nil {
			return fmt.Errorf("--inherited-identity: %w", err)
		}
	}
	// The site's bridges and gateways poll the status at the address of a retired node.
	listener, err := listenForGateway(policy, site.Name, cmp.Or(options.listen, own.Address),
		certs.ListGatewayPatterns(site.Name)...)
	if err != nil {
		return err
	}
	defer listener.Close()

	dial := certs.NewDiscoveryDialer(policy.Credentials, network.NewDialer(network.ClassLink), site)
	source := cluster.New(cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}, dial)
	target := cluster.New(cluster.Address{Format: site.Target.Version, Endpoints: site.Target.Endpoints}, dial)
	exportMetrics := func(getStatus func() *replication.Status, getProxyStatus func() proxy.Status) {
		exporter.SetSource(func() metrics.Snapshot {
			return metrics.Gateway{Site: site.Name, Status: getStatus(), Proxy: getProxyStatus()}
		})
	}
	// The polls outlast the signal, as the clients do.
	pollContext, stopPolling := context.WithCancel(context.WithoutCancel(command.Context()))
	defer stopPolling()
	go source.Run(pollContext)
	go target.Run(pollContext)
	logger := newServerLogger().With("site", site.Name, "gateway", options.name)
	return runTogether(command.Context(),
		func(ctx context.Context) error { return bridge.WatchFeatureVersion(ctx, source, target) },
		func(ctx context.Context) error {
			return gateway.Serve(ctx, listener, gateway.Config{
				Site: site, Own: own, IsDedicated: true, Dial: dial, Source: source, Target: target,
				Queue:       admission.NewQueue(),
				EtcdClients: &etcdconn.Table{IsGateway: true}, ProgressInterval: options.progressInterval,
				Logger:    logger,
				OnServing: exportMetrics,
			})
		},
	)
}

// listenForGateway admits the nodes of every cluster of the site, because a retired one is in no later plan.
func listenForGateway(policy security.Policy, site, address string, others ...security.Identity) (net.Listener, error) {
	accepted := append([]security.Identity{
		{Role: security.RoleClient, Site: site}, {Role: security.RoleNode, Site: site},
		certs.Orchestrator, certs.AnyOperator, certs.AnyMonitor,
	}, others...)
	return policy.Listen(network.ClassClient, address, security.ProtocolGRPC, accepted...)
}
