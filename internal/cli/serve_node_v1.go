package cli

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/gateway/forwarding"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// v1Frontend is what a v1 node has in front of its store: etcd's API, and forwarding to the gateways.
type v1Frontend struct {
	options         nodeOptions
	listener        net.Listener
	node            measuredNode
	service         *forwarding.Service
	etcdClients     *etcdconn.Table
	memberNameByURL sync.Map
}

func newV1Frontend(
	options nodeOptions, listener net.Listener, node measuredNode, diskStore *disk.Store, logger *slog.Logger,
) (*v1Frontend, error) {
	stored, err := os.ReadFile(filepath.Join(options.dataDirectory, forwarding.FileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	credentials := options.policy.Credentials
	service := forwarding.New(forwarding.Config{
		Cluster: kv.ClusterName(options.cluster), Node: node, Stored: stored, Logger: logger,
		Dial: credentials.WrapDialer(network.NewDialer(network.ClassLink),
			certs.ListGatewayPatterns(credentials.GetIdentity().Site)...),
		Save: func(contents []byte) error { return diskStore.SaveFile(forwarding.FileName, contents) },
	})
	return &v1Frontend{options: options, listener: listener, node: node, service: service}, nil
}

// extendBackend puts f in front of backend, and returns the tasks that must run beside it.
func (f *v1Frontend) extendBackend(backend *wireserver.Backend) []func(context.Context) error {
	getNodeStatus, member := backend.Status, f.newMember()
	backend.Service, f.etcdClients = f.service, backend.EtcdClients
	backend.Endpoint = v1Endpoint{f.node.Node, f.service}
	backend.RegisterGRPC = func(server grpc.ServiceRegistrar) { etcdapi.Register(server, f.service, member) }
	backend.Status = func(request *replication.StatusRequest) *replication.Status {
		for _, known := range request.EtcdMembers {
			if slices.Contains(f.options.etcdEndpoints, known.Address) {
				f.memberNameByURL.Store(security.GetURL(f.listener, known.Address), known.Name)
			}
		}
		status := getNodeStatus(request)
		f.etcdClients.FillStatus(status)
		f.service.FillStatus(status)
		return status
	}
	health := etcdconn.Health{
		Service: f.service, IsServing: f.service.IsServing, GetUnusableReason: f.getUnusableReason,
		GetRules:   f.service.GetRules,
		IsDegraded: f.node.IsDegraded,
	}
	return []func(context.Context) error{f.service.Run, func(ctx context.Context) error {
		f.etcdClients.Run(ctx, health)
		return nil
	}}
}

// v1Endpoint is the node's replication.Endpoint, with the command that concerns its forwarding.
type v1Endpoint struct {
	*store.Node
	service *forwarding.Service
}

// Execute implements replication.Endpoint.
func (e v1Endpoint) Execute(ctx context.Context, command *replication.Command) (*replication.Status, error) {
	if command.ForwardingTopology == nil {
		return e.Node.Execute(ctx, command)
	}
	e.service.MergeTopology(command.ForwardingTopology)
	return e.GetStatus(ctx, nil)
}

func (f *v1Frontend) getUnusableReason() string {
	if f.service.GetPool() != nil {
		return ""
	}
	return f.node.GetUnusableReason()
}

func (f *v1Frontend) newMember() etcdapi.Member {
	return etcdapi.Member{
		ProgressNotifyInterval: f.options.progressInterval,
		Cluster:                f.options.cluster, Name: f.options.name,
		ClientURLs:    []string{security.GetURL(f.listener, f.options.listen)},
		SiteURLs:      security.ListURLs(f.listener, f.options.etcdEndpoints...),
		ListAddedURLs: f.listVoterURLs,
		GetStatus:     f.getMemberStatus,
		WriteSnapshot: f.service.WriteSnapshot,
		IsRetired: func(siteURL string) bool {
			_, address, _ := strings.Cut(siteURL, "://")
			voterURLs := f.listVoterURLs()
			isRemoved := len(voterURLs) > 0 && !slices.Contains(voterURLs, siteURL) &&
				!f.service.IsGatewayAddress(address)
			return isRemoved || f.service.IsObsoleteAddress(address)
		},
		GetName: func(siteURL string) string {
			value, _ := f.memberNameByURL.Load(siteURL)
			name, _ := value.(string)
			return name
		},
	}
}

// listVoterURLs returns nil until the cluster's members have changed.
func (f *v1Frontend) listVoterURLs() (urls []string) {
	if !f.node.GetMembership().IsChanged {
		return nil
	}
	for _, voter := range f.node.GetView().Control.Topology.ListNodes(kv.ClusterName(f.options.cluster)) {
		url := security.GetURL(f.listener, voter.Address)
		f.memberNameByURL.Store(url, voter.Name)
		urls = append(urls, url)
	}
	return urls
}

func (f *v1Frontend) getMemberStatus() etcdapi.MemberStatus {
	raft, view := f.node.GetRaftState(), f.node.GetView()
	stats := view.Keys.GetStats()
	dataBytes := stats.LiveBytes + stats.HistoryBytes
	if pool := f.service.GetPool(); pool != nil {
		return pool.GetMemberStatus(f.options.name, f.etcdClients.GetOutage(), dataBytes)
	}
	return etcdapi.MemberStatus{
		Leader: raft.Leader, Keyspace: view.Control.Link.Keyspace, Term: raft.Term, AppliedIndex: raft.AppliedIndex,
		CommitIndex: raft.CommitIndex, Revision: view.GetVisible().Revision, DataBytes: dataBytes,
	}
}
