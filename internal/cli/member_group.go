package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

// groupMember is a node of a cluster or a replica of the orchestrator.
type groupMember interface {
	getView(ctx context.Context) (memberView, error)
	declareDestroyed(ctx context.Context, declaration consensus.Declaration) error
}

// memberView is what one member knows of its Raft group.
type memberView struct {
	name           string
	connectedPeers []string
	wait           consensus.JoinWait
	// isStarting is true if the member is recovering and knows no leader.
	isStarting bool
}

// isWaiting reports whether the member waits for a missing one.
func (v memberView) isWaiting() bool { return len(v.wait.MissingMembers) > 0 }

// isUndecided reports whether the member has yet to learn whether it must wait for another.
func (v memberView) isUndecided() bool {
	return v.isStarting && !v.isWaiting() && !v.wait.NeedsRestore
}

type nodeMember struct {
	client *wire.EndpointClient
	// cluster is empty if any cluster may answer.
	cluster kv.ClusterName
}

func (m nodeMember) getView(ctx context.Context) (memberView, error) {
	status, err := m.client.GetStatus(ctx, nil)
	if err != nil {
		return memberView{}, err
	}
	if m.cluster != "" && status.Cluster != m.cluster {
		return memberView{},
			fmt.Errorf("node %s belongs to cluster %s, expected %s", status.Node, status.Cluster, m.cluster)
	}
	wait := consensus.JoinWait{MissingMembers: status.MissingMembers, NeedsRestore: status.NeedsRestore}
	return memberView{
		name: status.Node, connectedPeers: status.ConnectedPeers, wait: wait,
		isStarting: status.Recovering && status.Leader == "",
	}, nil
}

func (m nodeMember) declareDestroyed(ctx context.Context, declaration consensus.Declaration) error {
	_, err := m.client.Execute(ctx, &replication.Command{Declaration: new(replication.Declaration(declaration))})
	return err
}

type replicaMember struct {
	client  *orchestrator.Client
	address string
}

func (m replicaMember) getView(ctx context.Context) (memberView, error) {
	replica, err := m.client.GetReplica(ctx, m.address)
	return memberView{
		name: replica.Name, connectedPeers: replica.ConnectedPeers, wait: replica.JoinWait,
		isStarting: replica.IsRecovering && replica.Leader == "",
	}, err
}

func (m replicaMember) declareDestroyed(ctx context.Context, declaration consensus.Declaration) error {
	return m.client.DeclareDestroyed(ctx, m.address, declaration)
}

// memberGroupOptions selects one Raft group.
type memberGroupOptions struct {
	planOptions
	cluster, protocol string
	endpoints         []string
	isOrchestrator    bool
}

// addMemberGroupFlags also adds --orchestrator if acceptsOrchestrator.
func addMemberGroupFlags(command *cobra.Command, acceptsOrchestrator bool) *memberGroupOptions {
	var options memberGroupOptions
	flags, selectors := command.Flags(), []string{"cluster", "endpoints"}
	flags.StringVar(&options.path, "plan", defaultPlanPath, "plan `file`")
	flags.StringVar(&options.site, "site", "", "`name` of the site of --cluster; required if the plan has several")
	flags.StringVar(&options.cluster, "cluster", "", "`name` of a cluster in the plan")
	if acceptsOrchestrator {
		flags.BoolVar(&options.isOrchestrator, "orchestrator", false,
			"the orchestrator's replicas, instead of --cluster")
		selectors = append(selectors, "orchestrator")
	}
	flags.StringSliceVar(&options.endpoints, "endpoints", nil,
		"comma-separated `addresses` of all nodes of one cluster, instead of --plan")
	flags.StringVar(&options.protocol, "protocol", "", "protocol of --endpoints: v1 or v2")
	addIdentityFlag(flags)
	command.MarkFlagsOneRequired(selectors...)
	command.MarkFlagsMutuallyExclusive(selectors...)
	command.MarkFlagsMutuallyExclusive("plan", "endpoints")
	command.MarkFlagsRequiredTogether("endpoints", "protocol")
	return &options
}

// selectedGroup is the result of memberGroupOptions. migration is nil with --endpoints, and cluster then has no name.
type selectedGroup struct {
	migration *plan.Plan
	site      plan.Site
	cluster   plan.Cluster
	dial      network.DialFunc
}

func (o *memberGroupOptions) selectGroup(command *cobra.Command) (group selectedGroup, err error) {
	if command.Flags().Changed("endpoints") {
		format, formatError := codec.ParseFormat(o.protocol)
		policy, policyError := loadPolicy(command, "", certs.AnyOperator)
		if err := errors.Join(withExitCode(exitCodeMisuse, formatError), policyError); err != nil {
			return group, err
		}
		dial := policy.Credentials.WrapDialer(network.DialTCP, security.Identity{Role: security.RoleNode})
		return selectedGroup{cluster: plan.Cluster{Version: format, Endpoints: o.endpoints}, dial: dial}, nil
	}
	migration, sites, err := o.loadSites(o.isOrchestrator)
	if err != nil {
		return group, err
	}
	group.migration, group.site = migration, sites[0]
	if group.dial, err = newOperatorDialer(command, migration); err != nil || o.isOrchestrator {
		return group, err
	}
	var names []kv.ClusterName
	for _, group.cluster = range group.site.ListClusters() {
		names = append(names, group.cluster.Name)
		if group.cluster.Name == kv.ClusterName(o.cluster) {
			return group, refuseEtcdSite(group.site, "use etcdctl member, or --endpoints for a v2 target")
		}
	}
	return group,
		withExitCode(exitCodeMisuse,
			fmt.Errorf("--cluster is %q; site %s has the clusters %q", o.cluster, group.site.Name, names))
}

func (o *memberGroupOptions) connectMembers(
	command *cobra.Command,
) (members []groupMember, closeAll func(), err error) {
	group, err := o.selectGroup(command)
	if err != nil {
		return nil, nil, err
	}
	if !o.isOrchestrator {
		members, closeAll = connectNodes(group.cluster, group.dial)
		return members, closeAll, nil
	}
	client := orchestrator.NewClient(group.migration, group.dial)
	for _, address := range group.migration.Orchestrators {
		members = append(members, replicaMember{client: client, address: address})
	}
	return members, client.Close, nil
}

func connectNodes(planned plan.Cluster, dial network.DialFunc) (members []groupMember, closeAll func()) {
	for _, endpoint := range planned.Endpoints {
		client := wire.NewEndpointClient(planned.Version, endpoint, dial)
		members = append(members, nodeMember{client: client, cluster: planned.Name})
	}
	return members, func() {
		for _, member := range members {
			member.(nodeMember).client.Close()
		}
	}
}
