package etcd

import (
	"context"
	"errors"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// inspectV2Target refuses what the source accepts or holds, and a v2 cluster does not. The target need not run.
func (i *inspection) inspectV2Target(ctx context.Context) {
	if len(i.members[protocol.Source]) == 0 {
		return
	}
	i.checkV2Limit("request limit", "--max-request-bytes", kv.MaxRequestBytes,
		func(l memberLimits) int64 { return l.requestBytes })
	i.checkV2Limit("transaction limit", "--max-txn-ops", kv.MaxTxnOps,
		func(l memberLimits) int64 { return l.operationCount })
	switch leaseIDs, err := i.Clusters[protocol.Source].ListLeaseIDs(ctx); {
	case err != nil:
		i.fail("leases", "cutover preflight", "the source's leases could not be counted: %v", err)
	case len(leaseIDs) > replication.MaxLeaseCount:
		i.fail("leases", "revoke the unused ones", "the source has %d leases, and v2 holds at most %d", len(leaseIDs),
			replication.MaxLeaseCount)
	default:
		i.pass("leases", "v2 can hold the source's %d leases", len(leaseIDs))
	}
	var failures []error
	for _, address := range i.planned[protocol.Target].Endpoints {
		if err := i.inspectV2Node(ctx, i.Clients[protocol.Target].v2Nodes[address]); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 { // The target need not run before its seed.
		i.warn("target", "the version and the size limit of %d of its nodes are unchecked: %v", len(failures),
			failures[0])
	}
}

// checkV2Limit requires that no member of the source accepts more than v2Limit, which no flag of v2 raises.
func (i *inspection) checkV2Limit(name, flag string, v2Limit int64, getLimit func(memberLimits) int64) {
	for _, inspected := range i.members[protocol.Source] {
		if limit := getLimit(inspected.limits); limit > v2Limit {
			i.fail(name, "restart the source's members without that flag, once no client needs it",
				"%s has %s %d, and v2 accepts at most %d", inspected.address, flag, limit, v2Limit)
			return
		}
	}
	i.pass(name, "v2 accepts what the source's %s does", flag)
}

// inspectV2Node returns an error if node does not answer.
func (i *inspection) inspectV2Node(ctx context.Context, node *v2Node) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// An import copies no free page.
	size := i.members[protocol.Source][0].status.DbSizeInUse
	switch own, err := node.readStatus(ctx); {
	case errors.Is(err, kv.ErrIncompatible):
		i.fail("identity", "correct the plan", "%s is not usable as a node of the v2 target: %v", node.address, err)
	case err != nil:
		return err
	case own.BuildVersion < version.Version4:
		i.fail("version", "upgrade it", "node %s supports only feature version %d, expected %d", own.Node,
			own.BuildVersion, version.Version4)
	case size > own.MaxDatabaseBytes/100*maxQuotaPercent:
		i.fail("quota", "raise its --max-database-bytes, or compact the source",
			"the source's database of %d bytes exceeds %d%% of the limit of node %s, which is %d", size,
			maxQuotaPercent, own.Node, own.MaxDatabaseBytes)
	default:
		i.pass("quota", "the source's database of %d bytes fits the limit of node %s, which is %d", size, own.Node,
			own.MaxDatabaseBytes)
	}
	return nil
}
