package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/bridge"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

func newServeBridgeCommand() *cobra.Command {
	var planPath, siteName, name string
	var progressInterval time.Duration
	command := &cobra.Command{
		Use: "bridge",
		Short: "Run one bridge, which seeds, mirrors and relays between a site's clusters, " +
			"and serves its etcd gateway",
		Example: "  cutover serve bridge --plan plan.yaml --site site-1 --name bridge-1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := plan.Load(planPath)
			if err != nil {
				return err
			}
			site, err := loaded.GetSite(siteName)
			if err != nil {
				return err
			}
			if _, err := site.GetBridge(name); err != nil {
				return err
			}
			if site.IsEtcd() {
				site.Target.Identity = getIdentityDirectory(command, loaded.Certs, certs.GetBridge(site.Name, name))
				return serveEtcdBridge(command.Context(), site, name)
			}
			policy, err := loadServerPolicy(command, loaded.Certs, certs.GetBridge(site.Name, name))
			if err != nil {
				return err
			}
			return serveBridge(command.Context(), site, name, policy, progressInterval)
		},
	}
	flags := command.Flags()
	flags.StringVar(&planPath, "plan", "", "plan file")
	flags.StringVar(&siteName, "site", "", "site in the plan (default: the only one)")
	flags.StringVar(&name, "name", "", "name of this bridge in the plan")
	addProgressIntervalFlag(command, &progressInterval)
	cobra.CheckErr(command.MarkFlagRequired("plan"))
	cobra.CheckErr(command.MarkFlagRequired("name"))
	return command
}

func serveBridge(
	ctx context.Context, site plan.Site, name string, policy security.Policy, progressInterval time.Duration,
) error {
	addresses, err := site.GetBridge(name)
	if err != nil {
		return err
	}
	sourceListener, err := policy.Listen(network.ClassLink, addresses.SourceRelay, security.ProtocolGRPC,
		certs.GetNode(site.Name, site.Source))
	if err != nil {
		return err
	}
	defer sourceListener.Close()
	targetListener, err := policy.Listen(network.ClassLink, addresses.TargetRelay, security.ProtocolGRPC,
		certs.GetNode(site.Name, site.Target))
	if err != nil {
		return err
	}
	defer targetListener.Close()

	dial := certs.NewSiteDialer(policy.Credentials, network.NewDialer(network.ClassLink), site)
	source := cluster.New(cluster.Address{Format: site.Source.Version, Endpoints: site.Source.Endpoints}, dial)
	target := cluster.New(cluster.Address{Format: site.Target.Version, Endpoints: site.Target.Endpoints}, dial)
	var plannedNames []string
	for _, planned := range site.Bridges {
		plannedNames = append(plannedNames, planned.Name)
		target.PlannedRelays += planned.SourceRelay + " "
		source.PlannedRelays += planned.TargetRelay + " "
	}
	etcdClients := &etcdconn.Table{IsGateway: true}
	source.NewStatusRequest = func() *replication.StatusRequest {
		return &replication.StatusRequest{EtcdMembers: gateway.ListMembers(site, source.GetView())}
	}
	lag, gatewayQueue := metrics.NewMirrorLag(site.Name), admission.NewQueue()
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.Bridge{
			Site: site, Source: source.GetView(), Target: target.GetView(), Lag: lag,
			Gateway: gatewayQueue.GetLoad(kv.GatewayGroup),
		}
	})
	return runTogether(ctx,
		func(ctx context.Context) error {
			bridge.Run(ctx, bridge.Config{
				Name: name, PlannedNames: plannedNames, Source: source, Target: target,
				Logger:            newServerLogger().With("site", site.Name, "bridge", name),
				ObserveForwardLag: lag.NewObserver(metrics.DirectionForward),
				ObserveReverseLag: lag.NewObserver(metrics.DirectionReverse),
			})
			return nil
		},
		func(ctx context.Context) error { return bridge.WatchFeatureVersion(ctx, source, target) },
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, site.Source.Version, sourceListener, wireserver.Backend{Relay: target})
		},
		func(ctx context.Context) error {
			return wireserver.Serve(ctx, site.Target.Version, targetListener, wireserver.Backend{Relay: source})
		},
		func(ctx context.Context) error {
			return serveGateway(ctx, site, addresses, policy, source, target, gatewayQueue, etcdClients,
				progressInterval)
		},
	)
}

// serveGateway only waits for ctx if the bridge has no gateway.
func serveGateway(ctx context.Context, site plan.Site, addresses plan.Bridge, policy security.Policy, source,
	target *cluster.Client, queue *admission.Queue, etcdClients *etcdconn.Table, progressInterval time.Duration,
) error {
	if addresses.Gateway == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := listenForGateway(policy, site.Name, addresses.Gateway)
	if err != nil {
		return err
	}
	defer listener.Close()
	dial := certs.NewDiscoveryDialer(policy.Credentials, network.NewDialer(network.ClassClient), site)
	return gateway.Serve(ctx, listener, gateway.Config{
		Site: site, Own: plan.Gateway{Name: addresses.Name, Address: addresses.Gateway}, Dial: dial,
		Source: source, Target: target, Queue: queue, EtcdClients: etcdClients, ProgressInterval: progressInterval,
		Logger: newServerLogger().With("site", site.Name, "gateway", addresses.Name),
	})
}
