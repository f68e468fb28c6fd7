package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

// checkAttemptCount bounds the attempts of a check, which a compaction, an election or a busy member may interrupt.
const checkAttemptCount = 5

// maxHashedLeaderBytes bounds the database of a leader that is asked for its hash. etcd applies no write while it reads
// every event for that.
const maxHashedLeaderBytes = 32 << 20

// supportedVersions is in ascending order.
var supportedVersions = []string{"3.4", "3.5", "3.6", "3.7"}

// inspection checks what the polls do not show. It changes nothing, and skips the members that do not answer.
type inspection struct {
	*Connections
	findings []replication.Finding
	// members is indexed by protocol.Side.
	members [2][]inspectedMember
}

type inspectedMember struct {
	*member
	index  int
	status *pb.StatusResponse
	limits memberLimits
}

// Inspect returns the findings about both clusters. It hashes one member of each at a time, which can take minutes.
func (a *Adapter) Inspect(ctx context.Context) ([]replication.Finding, error) {
	if err := a.waitForStart(ctx); err != nil {
		return nil, err
	}
	i, target := inspection{Connections: a.connections}, inspection{Connections: a.connections}
	var task sync.WaitGroup
	hasV2Target := i.Clients[protocol.Target].v2Nodes != nil
	if !hasV2Target {
		task.Go(func() { target.inspectCluster(ctx, protocol.Target) })
	}
	i.inspectCluster(ctx, protocol.Source)
	task.Wait()
	i.findings, i.members[protocol.Target] = append(i.findings, target.findings...), target.members[protocol.Target]
	if hasV2Target {
		i.inspectV2Target(ctx)
	}
	i.compareClusters(ctx)
	return i.findings, ctx.Err()
}

func (i *inspection) pass(name, format string, arguments ...any) {
	i.findings = append(i.findings, replication.Finding{Name: name, Message: fmt.Sprintf(format, arguments...)})
}

func (i *inspection) warn(name, format string, arguments ...any) {
	i.pass(name, format, arguments...)
	i.findings[len(i.findings)-1].IsWarning = true
}

func (i *inspection) fail(name, remedy, format string, arguments ...any) {
	i.pass(name, format, arguments...)
	i.findings[len(i.findings)-1].Remedy = remedy
}

func (i *inspection) inspectCluster(ctx context.Context, side protocol.Side) {
	name := i.planned[side].Name
	var uncheckedErr error
	for index, candidate := range i.Clients[side].members {
		callContext, cancel := context.WithTimeout(ctx, 2*callTimeout)
		status, err := pb.NewMaintenanceClient(candidate).Status(callContext, &pb.StatusRequest{})
		// No user has an empty name, so this only tells whether authentication is enabled.
		_, authErr := pb.NewAuthClient(candidate).Authenticate(callContext, &pb.AuthenticateRequest{})
		cancel()
		if errors.Is(authErr, rpctypes.ErrGRPCAuthFailed) {
			i.fail("authentication", "etcdctl auth disable, and restrict access with client certificates",
				"cluster %s has etcd's own authentication enabled, whose users and roles the mirror cannot carry", name)
			return
		}
		switch {
		case err != nil: // The check of the quorum reports it.
		case errors.Is(authErr, rpctypes.ErrGRPCAuthNotEnabled):
			i.members[side] = append(i.members[side], inspectedMember{member: candidate, index: index, status: status})
		default:
			uncheckedErr = fmt.Errorf("%s: %w", candidate.address, authErr)
		}
	}
	if len(i.members[side]) == 0 {
		if uncheckedErr != nil {
			i.fail("authentication", "cutover preflight", "cluster %s could not be checked: %v", name, uncheckedErr)
		}
		return
	}
	i.pass("authentication", "cluster %s does not use etcd's own authentication", name)
	if !i.checkReleases(ctx, side) || !i.checkMetrics(ctx, side) {
		i.members[side] = nil
		return
	}
	for _, check := range []struct {
		name string
		run  func(context.Context, protocol.Side) error
	}{
		{"alarms", i.checkAlarms}, {"members", i.checkMembership}, {"members", i.compareHashes},
		{"reserved keys", i.checkReservedKeys}, {"limits", i.readLimits}, {"peers", i.checkPeers},
		{"v2 API", i.checkV2API},
	} {
		findingCount := len(i.findings)
		err := check.run(ctx, side)
		for count := 1; err != nil && count < checkAttemptCount && wakeup.Sleep(ctx, stallTimeout); count++ {
			i.findings = i.findings[:findingCount]
			err = check.run(ctx, side)
		}
		if err != nil {
			i.fail(check.name, "cutover preflight", "cluster %s could not be checked: %v", name, err)
		}
	}
}

// checkReleases reports whether every member may get the other checks' transactions.
func (i *inspection) checkReleases(ctx context.Context, side protocol.Side) bool {
	for _, inspected := range i.members[side] {
		err := checkRelease(inspected.status.Version)
		if err == nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		isAdmitted := side == protocol.Source && inspected.admitRelease(callContext, inspected.status.Version) == nil
		cancel()
		if !isAdmitted {
			i.fail("version", "upgrade one member at a time", "%s: %v", inspected.address, err)
			return false
		}
		i.warn("version", "%s: %v", inspected.address, err)
	}
	return true
}

// checkMetrics reports whether every member shows its proposals, without which side could never become the primary.
func (i *inspection) checkMetrics(ctx context.Context, side protocol.Side) bool {
	for _, inspected := range i.members[side] {
		_, err := i.httpClients[side].readProposalCounts(ctx, inspected.address)
		for count := 1; err != nil && count < checkAttemptCount && wakeup.Sleep(ctx, stallTimeout); count++ {
			_, err = i.httpClients[side].readProposalCounts(ctx, inspected.address)
		}
		if err != nil {
			i.fail("metrics", "restart it without --listen-client-http-urls, or let its proxy pass /metrics",
				"a promote or rollback needs /metrics at the client address %s: %v", inspected.address, err)
			return false
		}
	}
	i.pass("metrics", "the members of cluster %s serve /metrics", i.planned[side].Name)
	return true
}

// checkV2API refuses the API even without a listed key, because it hides the keys whose names start with "_".
func (i *inspection) checkV2API(ctx context.Context, side protocol.Side) error {
	if side != protocol.Source {
		return nil
	}
	for _, inspected := range i.members[side] {
		if getMinorVersion(inspected.status.Version) > "3.5" {
			continue // 3.6 has removed that API.
		}
		switch _, err := i.httpClients[side].getPage(ctx, inspected.address, "/v2/stats/store"); {
		case errors.Is(err, errPageNotFound):
		case err != nil:
			return err
		default:
			i.fail("v2 API", "move the keys and clients of /v2/keys to the v3 API, and restart without --enable-v2",
				"%s serves etcd's v2 API, whose keys no snapshot, mirror or gateway carries", inspected.address)
			return nil
		}
	}
	i.pass("v2 API", "cluster %s does not serve etcd's v2 API", i.planned[side].Name)
	return nil
}

// checkAlarms uses the statuses, because etcd's own list of alarms takes a log entry.
// A freeze is no fault of a standby, whose restore ends it.
func (i *inspection) checkAlarms(ctx context.Context, side protocol.Side) error {
	state, err := i.ReadState(ctx, side, 0)
	if err != nil {
		return err
	}
	isUnclaimedOrPrimary := side == protocol.Source && state.IsPrimary() || state.IsUnclaimedSource()
	for _, inspected := range i.members[side] {
		for _, text := range inspected.status.Errors {
			isFreeze := strings.Contains(text, fmt.Sprint(freezeMemberID))
			if strings.Contains(text, "alarm:") && (!isFreeze || isUnclaimedOrPrimary) {
				i.fail("alarms", "remove its cause, then etcdctl alarm disarm", "cluster %s has an alarm: %q",
					i.planned[side].Name, text)
				return nil
			}
		}
	}
	i.pass("alarms", "cluster %s has no alarm", i.planned[side].Name)
	return nil
}

func getMinorVersion(version string) string {
	return version[:max(0, strings.LastIndex(strings.Split(version, "-")[0], "."))]
}

func (i *inspection) checkMembership(ctx context.Context, side protocol.Side) error {
	planned, first := i.planned[side], i.members[side][0]
	var list pb.MemberListResponse
	err := i.Clients[side].invoke(ctx, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{}, &list)
	if err != nil {
		return err
	}
	if len(list.Members) != len(planned.Endpoints) || slices.ContainsFunc(list.Members, (*pb.Member).GetIsLearner) {
		i.fail("members", "list every member in the plan, and promote or remove each learner",
			"cluster %s has %d members, expected the plan's %d and no learner", planned.Name, len(list.Members),
			len(planned.Endpoints))
	}
	for _, inspected := range i.members[side] {
		switch version := getMinorVersion(inspected.status.Version); {
		case !slices.Contains(supportedVersions, version):
			i.fail("version", "run a supported release", "%s runs etcd %q, expected one of %s", inspected.address,
				inspected.status.Version, strings.Join(supportedVersions, ", "))
		case version != getMinorVersion(first.status.Version):
			i.fail("members", "finish that upgrade",
				"the members of cluster %s differ: %s runs etcd %q, and %s runs %q",
				planned.Name, first.address, first.status.Version, inspected.address, inspected.status.Version)
		}
	}
	return nil
}

// compareHashes hashes one member at a time, so that the others form a quorum without the one that it slows.
func (i *inspection) compareHashes(ctx context.Context, side protocol.Side) error {
	var revision int64
	for _, inspected := range i.members[side] {
		header, err := inspected.readHeaderWithTimeout(ctx)
		if err != nil {
			return fmt.Errorf("read from %s: %w", inspected.address, err)
		}
		revision = max(revision, header.Revision)
	}
	hashed, leader := splitLargeLeader(i.members[side])
	var first *pb.HashKVResponse
	for _, inspected := range hashed {
		var hash *pb.HashKVResponse
		err := inspected.runWithWatchdog(ctx, func(ctx context.Context) (err error) {
			hash, err = inspected.readHash(ctx, revision)
			return err
		})
		first = cmp.Or(first, hash)
		isDifferent := errors.Is(err, rpctypes.ErrGRPCFutureRev)
		switch {
		case isDifferent:
		case err != nil:
			return fmt.Errorf("hash %s: %w", inspected.address, err)
		case hash.CompactRevision != first.CompactRevision:
			return fmt.Errorf("hash %s: %w", inspected.address, rpctypes.ErrGRPCCompacted)
		}
		if isDifferent || hash.Hash != first.Hash {
			i.failDifferentMember(side, inspected.member, revision)
			return nil
		}
	}
	if leader != nil && len(hashed) > 0 {
		if isEqual, err := haveEqualKeys(ctx, leader, hashed[0].member, revision); err != nil {
			return fmt.Errorf("compare %s with %s: %w", leader.address, hashed[0].address, err)
		} else if !isEqual {
			i.failDifferentMember(side, leader, revision)
			return nil
		}
	}
	i.pass("members", "%d members of cluster %s run etcd %s, and have the same hash at revision %d",
		len(i.members[side]), i.planned[side].Name, getMinorVersion(i.members[side][0].status.Version), revision)
	return nil
}

func (i *inspection) failDifferentMember(side protocol.Side, different *member, revision int64) {
	i.fail("members", "replace the damaged member, as etcd's guide to data corruption describes",
		"the members of cluster %s differ: %s does not hold the same keys as the others at revision %d",
		i.planned[side].Name, different.address, revision)
}

// splitLargeLeader separates the leader from the other members, if its hash would stall the clients' writes.
func splitLargeLeader(members []inspectedMember) (others []inspectedMember, leader *member) {
	for _, inspected := range members {
		if status := inspected.status; leader == nil && status.Leader == status.Header.MemberId &&
			status.DbSize > maxHashedLeaderBytes {
			leader = inspected.member
		} else {
			others = append(others, inspected)
		}
	}
	return others, leader
}

// haveEqualKeys compares the keys that exist at revision, which follower has, but not their history.
func haveEqualKeys(ctx context.Context, leader, follower *member, revision int64) (bool, error) {
	if header, err := leader.readHeaderWithTimeout(ctx); err != nil || header.Revision < revision {
		return false, err
	}
	var isEqual bool
	err := leader.runWithWatchdog(ctx, func(ctx context.Context) error {
		return follower.runWithWatchdog(ctx, func(ctx context.Context) (err error) {
			isEqual, err = compareKeys(ctx, pb.NewKVClient(leader), pb.NewKVClient(follower), revision)
			return err
		})
	})
	return isEqual, err
}

func (m *member) readHeaderWithTimeout(ctx context.Context) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.readHeader(ctx)
}

// readHash follows a linearizable read, after which a member that lacks revision has diverged.
func (m *member) readHash(ctx context.Context, revision int64) (*pb.HashKVResponse, error) {
	if _, err := m.readHeaderWithTimeout(ctx); err != nil {
		return nil, err
	}
	hash, err := pb.NewMaintenanceClient(m).HashKV(ctx, &pb.HashKVRequest{Revision: revision})
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		// Earlier releases hash the compaction's own revision only as the current one.
		current, currentErr := pb.NewMaintenanceClient(m).HashKV(ctx, &pb.HashKVRequest{})
		if currentErr == nil && current.Header.Revision == revision {
			return current, nil
		}
	}
	return hash, err
}

func (i *inspection) checkReservedKeys(ctx context.Context, side protocol.Side) error {
	response, err := i.Clusters[side].Txn(ctx, protocol.NewForeignKeysRequest())
	if err != nil {
		return err
	}
	key := protocol.FindForeignKey(response)
	if key != nil {
		i.fail("reserved keys", "rename or delete it",
			"cluster %s holds the key %.100q, and every key from %q on is reserved",
			i.planned[side].Name, key, protocol.ReservedStart)
		return nil
	}
	i.pass("reserved keys", "cluster %s holds no other key in the reserved range", i.planned[side].Name)
	return nil
}

// checkPeers uses this process's peer_tls files and route, which the bridges are assumed to share.
func (i *inspection) checkPeers(ctx context.Context, side protocol.Side) error {
	planned := i.planned[side]
	for _, inspected := range i.members[side] {
		err := verifyPeer(ctx, inspected.member, inspected.status.Header.MemberId, planned.Peers[inspected.index])
		if errors.Is(err, errWrongPeer) {
			i.fail("peers", "correct the plan", "cluster %s: %v", planned.Name, err)
			return nil
		}
		if err != nil {
			return err
		}
	}
	transport, err := i.NewProposalTransport(side)
	if err != nil {
		i.warn("peers", "cannot check the peer addresses of cluster %s from here: %v", planned.Name, err)
		return nil
	}
	for _, inspected := range i.members[side] {
		if err := transport.probe(ctx, inspected.index, inspected.status.Header); err != nil {
			i.warn("peers", "the bridges must reach each peer address of cluster %s, and so must the orchestrators "+
				"once it is full; this process cannot: %v", planned.Name, err)
			return nil
		}
	}
	i.pass("peers", "the peer addresses of cluster %s accept proposals", planned.Name)
	return nil
}
