package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

const (
	// Limits from these values on are not told apart.
	maxProbedRequestBytes   = 16 << 20
	maxProbedOperationCount = 4096
	// grpcOverheadBytes is what etcd adds to --max-request-bytes for gRPC's own limit.
	grpcOverheadBytes = 512 << 10
	// defaultOperationCount is etcd's --max-txn-ops, which the transactions of the reconciliation need.
	defaultOperationCount = 128
	// maxQuotaPercent leaves room for the history that accumulates while a seed holds the compactions.
	maxQuotaPercent = 80
)

// memberLimits holds the values of a member's flags. quotaBytes is 0 if it is unknown.
type memberLimits struct{ quotaBytes, requestBytes, operationCount int64 }

var retentionPattern = regexp.MustCompile(`(?:^| )--?auto-compaction-retention[= ](\S+)`)

// readLimits finds the limits with reads that exceed them, because etcd reports none but the quota.
func (i *inspection) readLimits(ctx context.Context, side protocol.Side) error {
	for index := range i.members[side] {
		inspected := &i.members[side][index]
		metrics, err := i.readMetrics(ctx, side, inspected.address)
		if err != nil {
			i.warn("quota", "the quota of %s is unknown: %v", inspected.address, err)
		}
		requestBytes, sizeErr := inspected.probeRequestBytes(ctx)
		operationCount, countErr := inspected.probeOperationCount(ctx)
		if err := errors.Join(sizeErr, countErr); err != nil {
			return fmt.Errorf("probe the limits of %s: %w", inspected.address, err)
		}
		inspected.limits = memberLimits{metrics.quotaBytes, requestBytes, operationCount}
	}
	return nil
}

func (m *member) probeRequestBytes(ctx context.Context) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &pb.RangeRequest{Key: make([]byte, maxProbedRequestBytes+grpcOverheadBytes), Serializable: true}
	_, err := pb.NewKVClient(m).Range(ctx, request)
	if _, limit, isRefusal := ParseSizeRefusal(err); isRefusal {
		return limit - grpcOverheadBytes, nil
	}
	return maxProbedRequestBytes, err
}

// probeOperationCount fills the branch that does not run.
func (m *member) probeOperationCount(ctx context.Context) (_ int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{
		RequestRange: &pb.RangeRequest{Key: []byte{0}, Serializable: true}}}
	count := sort.Search(maxProbedOperationCount, func(count int) bool {
		_, callErr := pb.NewKVClient(m).Txn(ctx, &pb.TxnRequest{Failure: slices.Repeat([]*pb.RequestOp{read}, count+1)})
		if !errors.Is(callErr, rpctypes.ErrGRPCTooManyOps) {
			err = errors.Join(err, callErr)
		}
		return callErr != nil
	})
	return int64(count), err
}

// findLowest returns the member of side with the lowest known limit, and that limit or 0.
func (i *inspection) findLowest(side protocol.Side, getLimit func(memberLimits) int64) (address string, lowest int64) {
	for _, inspected := range i.members[side] {
		if limit := getLimit(inspected.limits); limit > 0 && (lowest == 0 || limit < lowest) {
			address, lowest = inspected.address, limit
		}
	}
	return address, lowest
}

func (i *inspection) compareClusters(ctx context.Context) {
	source, target := i.members[protocol.Source], i.members[protocol.Target]
	if len(source) == 0 {
		return
	}
	i.checkQuotas()
	i.compareLimit("request limit", "--max-request-bytes", 0, func(l memberLimits) int64 { return l.requestBytes })
	i.compareLimit("transaction limit", "--max-txn-ops", defaultOperationCount,
		func(l memberLimits) int64 { return l.operationCount })
	if i.Clients[protocol.Target].v2Nodes == nil {
		i.checkGatewayLimit()
	}
	for _, side := range sides {
		i.checkCompaction(ctx, side)
	}
	if len(target) == 0 {
		return
	}
	sourceVersion, targetVersion := getMinorVersion(source[0].status.Version), getMinorVersion(target[0].status.Version)
	switch {
	case source[0].status.Header.ClusterId == target[0].status.Header.ClusterId:
		i.fail("identity", "correct the plan", "the source and the target are the same cluster, %x",
			source[0].status.Header.ClusterId)
	case targetVersion < sourceVersion:
		i.fail("version", "run the target on a later release",
			"the target runs etcd %s, which cannot restore a snapshot of the source's %s", targetVersion, sourceVersion)
	}
}

// checkGatewayLimit only warns, because no client may need the higher limit.
func (i *inspection) checkGatewayLimit() {
	for _, inspected := range i.members[protocol.Source] {
		if limit := inspected.limits.requestBytes; limit > kv.MaxRequestBytes {
			i.warn("request limit", "%s has --max-request-bytes %d, but a gateway refuses a request above %d bytes",
				inspected.address, limit, kv.MaxRequestBytes)
			return
		}
	}
}

// mayBeConfiguredElsewhere reports whether a file replaces the flags of commandLine, or the environment supplies its
// addresses, and so probably its other settings too.
func mayBeConfiguredElsewhere(commandLine string) bool {
	return strings.Contains(commandLine, "-config-file") || !strings.Contains(commandLine, "-listen-client-urls")
}

func (i *inspection) checkQuotas() {
	// A snapshot copies the whole file, free pages included.
	size := i.members[protocol.Source][0].status.DbSize
	for _, side := range sides {
		address, quota := i.findLowest(side, func(l memberLimits) int64 { return l.quotaBytes })
		switch {
		case quota == 0:
		case size > quota/100*maxQuotaPercent:
			i.fail("quota", "raise it, or compact and defragment the source",
				"the source's database of %d bytes exceeds %d%% of the --quota-backend-bytes of %s, which is %d", size,
				maxQuotaPercent, address, quota)
		default:
			i.pass("quota",
				"the source's database of %d bytes fits the --quota-backend-bytes of cluster %s, which is %d",
				size, i.planned[side].Name, quota)
		}
	}
}

// compareLimit requires that the target accepts what the source does, and that both accept minimum.
func (i *inspection) compareLimit(name, flag string, minimum int64, getLimit func(memberLimits) int64) {
	for _, side := range sides {
		address, limit := i.findLowest(side, getLimit)
		switch {
		case limit == 0:
		case limit < minimum:
			i.fail(name, "restart it with a higher value", "%s has %s %d, expected at least %d", address, flag, limit,
				minimum)
		default:
			i.pass(name, "cluster %s has %s %d or more", i.planned[side].Name, flag, limit)
		}
		minimum = max(minimum, limit)
	}
}

// checkCompaction sees only the command line, and no environment variable or configuration file.
func (i *inspection) checkCompaction(ctx context.Context, side protocol.Side) {
	const name = "automatic compaction"
	for _, inspected := range i.members[side] {
		var variables struct{ Cmdline []string }
		page, err := i.httpClients[side].getPage(ctx, inspected.address, "/debug/vars")
		if err == nil {
			err = json.Unmarshal(page, &variables)
		}
		commandLine := strings.Join(variables.Cmdline, " ")
		match := retentionPattern.FindStringSubmatch(commandLine)
		isEnabled := match != nil && strings.ContainsAny(match[1], "123456789")
		switch {
		case err != nil || len(variables.Cmdline) == 0:
			i.warn(name, "%s does not show its command line; check that it has no --auto-compaction-retention",
				inspected.address)
		case !isEnabled && mayBeConfiguredElsewhere(commandLine):
			i.warn(name, "%s is configured by a file or the environment, which etcd does not show; check that it has "+
				"no auto-compaction-retention", inspected.address)
		case !isEnabled:
			continue
		case side == protocol.Target:
			i.fail(name, "restart it without that flag until the source is retired",
				"%s has --auto-compaction-retention %q, which would drop history that the primary still has",
				inspected.address, match[1])
		default:
			i.warn(name, "%s has --auto-compaction-retention %q; a seed must be restored and catch up within that, "+
				"and a rollback keeps no longer history", inspected.address, match[1])
		}
		return
	}
	if len(i.members[side]) > 0 {
		i.pass(name, "no member of cluster %s has --auto-compaction-retention on its command line; etcd does not "+
			"show ETCD_AUTO_COMPACTION_RETENTION", i.planned[side].Name)
	}
}
