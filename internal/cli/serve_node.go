package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/gcpace"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// nodeHeapBytes is above the heap of a node at the planned load.
const nodeHeapBytes = 8 << 30

var errRoleFlagRemoved = errors.New(
	"the flag no longer exists; remove it. An existing data directory keeps its data, and a new source needs " +
		"`cutover init` once")

type nodeOptions struct {
	progressInterval                     time.Duration
	version                              codec.Format
	cluster, name, listen, dataDirectory string
	peers                                map[string]string
	etcdEndpoints                        []string
	policy                               security.Policy
	space                                store.Space
}

func newServeNodeCommand() *cobra.Command {
	var options nodeOptions
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a v1 or v2 cluster",
		Example: "  cutover serve node --version v1 --cluster source --name n1 --data-dir data/n1 \\\n" +
			"    --listen 127.0.0.1:2379 --peers n1=127.0.0.1:2380,n2=127.0.0.1:2381,n3=127.0.0.1:2382",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.policy, err = loadServerPolicy(command, "",
				security.Identity{Role: security.RoleNode, Name: options.cluster}); err != nil {
				return err
			}
			return serveNode(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.Var(&options.version, "version", "store version: v1 or v2")
	flags.StringVar(&options.cluster, "cluster", "", "name of the cluster, as in the plan")
	flags.StringVar(&options.name, "name", "", "name of this node in --peers")
	flags.Func("role", "", func(string) error { return errRoleFlagRemoved })
	cobra.CheckErr(flags.MarkHidden("role"))
	flags.StringVar(&options.listen, "listen", "127.0.0.1:2379", "host:port for clients, bridges and the orchestrator")
	flags.StringToStringVar(&options.peers, "peers", nil,
		"name=host:port of every node's Raft listener, this one included")
	flags.StringSliceVar(&options.etcdEndpoints, "etcd-endpoints", nil,
		"host:port of every v1 node and every gateway of the site; etcd's MemberList fails without it")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory for the log and checkpoints")
	addProgressIntervalFlag(command, &options.progressInterval)
	addSpaceFlags(flags, &options.space)
	for _, name := range []string{"version", "cluster", "name", "peers", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// listPeers orders the value of a --peers flag by name, and checks that it includes self.
func listPeers(addresses map[string]string, self string) ([]consensus.Peer, error) {
	var peers []consensus.Peer
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		peers = append(peers, consensus.Peer{Name: name, Address: addresses[name]})
	}
	if addresses[self] == "" {
		return nil, fmt.Errorf("--peers has no address for --name %q", self)
	}
	return peers, nil
}

func serveNode(ctx context.Context, options nodeOptions) error {
	if err := completeSpace(&options.space); err != nil {
		return err
	}
	for _, endpoint := range options.etcdEndpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("--etcd-endpoints: %w; expected host:port", err)
		}
	}
	peers, err := listPeers(options.peers, options.name)
	if err != nil {
		return err
	}
	gcpace.UseHugePages(nodeHeapBytes)
	gcpace.LimitMemory(options.space.MemoryBytes)
	logger := newServerLogger().With("cluster", options.cluster, "node", options.name)
	policy, credentials := options.policy, options.policy.Credentials
	if err := cmp.Or(policy.CheckAddress(options.listen),
		policy.CheckAddress(options.peers[options.name])); err != nil {
		return err
	}
	own := credentials.GetIdentity()
	siteClients, siteBridges := security.Identity{Role: security.RoleClient, Site: own.Site},
		security.Identity{Role: security.RoleBridge, Site: own.Site}
	diskStore, err := consensus.OpenDisk(ctx, options.version, options.dataDirectory, logger)
	if err != nil {
		return err
	}
	defer diskStore.Close()
	options.space.DiskBytes = diskStore.GetCapacityBytes()
	peerListener, err := policy.Listen(network.ClassPeer, options.peers[options.name], security.ProtocolGRPC, own)
	if err != nil {
		return err
	}
	defer peerListener.Close()
	listener, err := policy.Listen(network.ClassClient, options.listen, security.ProtocolGRPC,
		siteClients, siteBridges, security.Identity{Role: security.RoleGateway, Site: own.Site},
		certs.Orchestrator, certs.AnyOperator, certs.AnyMonitor)
	if err != nil {
		return err
	}
	defer listener.Close()

	// A leaving node ends its clients' connections as it does after a signal.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	node, err := store.Open(store.Config{
		Cluster: kv.ClusterName(options.cluster), Name: options.name,
		Peers: peers, PeerListener: peerListener,
		DialPeer: credentials.WrapDialer(network.NewDialer(network.ClassPeer), own),
		DialRelay: func(address string) store.RelayClient {
			return wire.NewEndpointClient(options.version, address,
				credentials.WrapDialer(network.NewDialer(network.ClassLink), siteBridges))
		},
		Disk: diskStore, Logger: logger, Space: options.space, OnLeaving: func() { stop(consensus.ErrRemoved) },
	})
	if err != nil {
		return err
	}
	latency := metrics.NewNodeLatency(kv.ClusterName(options.cluster))
	node.SetLogSyncObserver(latency.ObserveLogSync)
	measured := measuredNode{node, latency}
	var etcdClients etcdconn.Table
	backend := wireserver.Backend{
		Service: measured, Endpoint: node, GetRequiredVersion: diskStore.GetRequiredVersion, HasLink: node.HasLink,
		OlderGatewayCount: &node.OlderGatewayCount,
		EtcdClients:       &etcdClients, Logger: logger,
		Status: func(request *replication.StatusRequest) *replication.Status {
			status, _ := node.GetStatus(ctx, request) // A local call cannot fail.
			return status
		},
	}
	tasks := []func(context.Context) error{node.Run}
	if options.version == codec.V1 {
		frontend, err := newV1Frontend(options, listener, measured, diskStore, logger)
		if err != nil {
			return err
		}
		tasks = append(tasks, frontend.extendBackend(&backend)...)
	}
	exporter.SetSource(func() metrics.Snapshot {
		return metrics.Node{Status: backend.Status(&replication.StatusRequest{}), Latency: latency}
	})
	tasks = append(tasks, func(ctx context.Context) error {
		return wireserver.Serve(ctx, options.version, listener, backend)
	})
	serveContext, stopServing := etcdClients.NewServeContext(ctx)
	defer stopServing()
	if err = runTogether(serveContext, tasks...); err == nil && errors.Is(context.Cause(ctx), consensus.ErrRemoved) {
		return consensus.ErrRemoved
	}
	return err
}
