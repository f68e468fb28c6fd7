package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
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
	process := &bridgeProcess{site: site, own: addresses, policy: policy, lag: metrics.NewMirrorLag(site.Name)}
	planned := process.newClients(site)
	process.clients.Store(&planned)
	etcdClients, gatewayQueue := &etcdconn.Table{IsGateway: true}, admission.NewQueue()
	exporter.SetSource(func() metrics.Snapshot {
		current := process.clients.Load()
		return metrics.Bridge{
			Site: site, Source: current.source.GetView(), Target: current.target.GetView(), Lag: process.lag,
			Gateway: gatewayQueue.GetLoad(kv.GatewayGroup),
		}
	})
	return runTogether(ctx, planned.runPolls, process.followMembers,
		func(ctx context.Context) error {
			return serveGateway(ctx, site, addresses, policy, planned.source, planned.target, gatewayQueue, etcdClients,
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
