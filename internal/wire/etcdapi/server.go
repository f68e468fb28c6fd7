// Package etcdapi serves etcd's v3 gRPC API over a kv.Service, so that unmodified etcd
// clients work. docs/etcd-api.md lists what is supported and what differs from etcd.
package etcdapi

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/etcdlock"
	"github.com/zorvanne/cutover/kv"
)

const (
	// reportedVersion is the etcd release whose behavior this package follows. Kubernetes
	// needs at least 3.5.13 for progress requests, and clientv3 3.7 at least 3.6.
	reportedVersion = "3.6.0"
	// headerTerm is the Raft term of every header. Clients take a falling term for a stale server, and the terms
	// of two clusters are not comparable. It exceeds any real term, and is exact as a JSON number.
	headerTerm = 1<<53 - 1
	// statusCacheDuration bounds how often requests call Member.GetStatus while there is a leader and a keyspace ID.
	statusCacheDuration = 50 * time.Millisecond
	// healthCheckInterval is how often a stream checks whether it must end.
	healthCheckInterval = 250 * time.Millisecond
	// leaderlessTimeout ends a require-leader stream. It outlasts several elections.
	leaderlessTimeout             = 3 * time.Second
	defaultProgressNotifyInterval = 10 * time.Minute
	// A write times out early by its timeout over deadlineMarginDivisor, and by at most maxDeadlineMargin.
	deadlineMarginDivisor = 50
	maxDeadlineMargin     = 100 * time.Millisecond
)

// Member describes the process that serves the API.
type Member struct {
	// Cluster determines the cluster ID of a keyspace that has no ID, as in data of v0.1.0 before its first seed.
	Cluster, Name string
	// ClientURLs are the addresses of this process, such as "http://10.0.0.1:2379".
	ClientURLs []string
	// SiteURLs are the addresses of all the site's v1 nodes and gateways. MemberList fails without them, unless
	// AreAddedURLsComplete is set and returns true.
	SiteURLs             []string
	AreAddedURLsComplete func() bool
	// ListAddedURLs, if set, returns the addresses of nodes that SiteURLs may lack, because they were added later.
	ListAddedURLs func() []string
	// IsRetired, if set, reports whether one of SiteURLs belongs to a retired node, which MemberList omits.
	IsRetired func(siteURL string) bool
	// GetName, if set, returns the Name of the process at one of SiteURLs, or "" if that is unknown.
	GetName func(siteURL string) string
	// GetStatus must not block.
	GetStatus func() MemberStatus
	// WriteSnapshot, if set, writes a backup to output.
	WriteSnapshot func(ctx context.Context, output io.Writer) error
	// ProgressNotifyInterval is the period of progress_notify; 0 means 10 minutes, as in etcd.
	ProgressNotifyInterval time.Duration
}

// MemberStatus is a process's own view of its cluster.
type MemberStatus struct {
	// Leader is the leader's name. If it is empty, require-leader calls fail.
	Leader string
	// Keyspace is the cluster ID, which is thus the same on every node and gateway of a site.
	Keyspace                        kv.KeyspaceID
	Term, AppliedIndex, CommitIndex uint64
	Revision                        kv.Revision
	DataBytes                       int64
}

type statusSample struct {
	status MemberStatus
	time   time.Time
}

// server implements etcd's services. The methods that it does not define return Unimplemented.
type server struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedClusterServer
	pb.UnimplementedAuthServer

	service      kv.Service
	member       Member
	memberID     uint64
	cachedStatus atomic.Pointer[statusSample]
}

// Register adds etcd's services and gRPC's health service to registrar.
func Register(registrar grpc.ServiceRegistrar, service kv.Service, member Member) {
	if member.ProgressNotifyInterval <= 0 {
		member.ProgressNotifyInterval = defaultProgressNotifyInterval
	}
	s := &server{service: service, member: member, memberID: getMemberID(member.Name)}
	pb.RegisterKVServer(registrar, s)
	pb.RegisterWatchServer(registrar, s)
	pb.RegisterLeaseServer(registrar, s)
	pb.RegisterMaintenanceServer(registrar, s)
	pb.RegisterClusterServer(registrar, s)
	pb.RegisterAuthServer(registrar, s)
	etcdlock.Register(registrar)
	healthpb.RegisterHealthServer(registrar, healthServer{})
}

func getMemberID(name string) uint64 {
	if name == "" {
		return 0
	}
	return xxh3.HashString(name)
}

func (s *server) getRecentStatus() MemberStatus {
	sample := s.cachedStatus.Load()
	if sample == nil || sample.status.Leader == "" || sample.status.Keyspace == 0 ||
		time.Since(sample.time) > statusCacheDuration {
		sample = &statusSample{status: s.member.GetStatus(), time: time.Now()}
		s.cachedStatus.Store(sample)
	}
	return sample.status
}

func (s *server) newHeader(revision kv.Revision) *pb.ResponseHeader {
	recent := s.getRecentStatus()
	if recent.Keyspace == 0 {
		recent.Keyspace = kv.KeyspaceID(xxh3.HashString(s.member.Cluster))
	}
	return &pb.ResponseHeader{
		ClusterId: uint64(recent.Keyspace), MemberId: s.memberID, Revision: int64(revision), RaftTerm: headerTerm,
	}
}

// isMissingRequiredLeader reports whether the call has the require-leader metadata and there is no leader.
func (s *server) isMissingRequiredLeader(ctx context.Context) bool {
	return s.getRecentStatus().Leader == "" &&
		slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey),
			rpctypes.MetadataHasLeader)
}

// execute runs request for a unary call. Its errors are gRPC statuses. A serializable read is linearizable
// too: it carries no minimum revision, and its client may have seen a later one on any other node or gateway.
func (s *server) execute(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if err := s.checkRequiredLeader(ctx); err != nil {
		return nil, err
	}
	if err := request.Validate(); err != nil {
		return nil, convertError(err)
	}
	// clientv3 repeats a read, a grant or a revocation after any timeout.
	isRepeatable := !request.IsWrite() || request.Grant != nil || request.Revoke != nil
	// After DeadlineExceeded the npm package sends a write again, possibly with a new deadline, so a write times out
	// before that.
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !isRepeatable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx,
			deadline.Add(-min(time.Until(deadline)/deadlineMarginDivisor, maxDeadlineMargin)))
		defer cancel()
	}
	call := etcdconn.GetCall(ctx)
	request.Group = call.GetGroup()
	if err := holdDuringOutage(ctx, call); err != nil {
		return nil, err
	}
	response, err := s.sendAfterLockDelay(ctx, call, request)
	if isRepeatable {
		return response, err
	}
	return response, replaceUnavailable(ctx, err, "; the write may have taken effect")
}

// conditionTimer measures how long a condition has held without interruption.
type conditionTimer struct {
	since time.Time
}

// observeCondition returns for how long the condition has held, or 0 if it does not.
func (t *conditionTimer) observeCondition(holds bool, now time.Time) time.Duration {
	if !holds {
		t.since = time.Time{}
		return 0
	}
	if t.since.IsZero() {
		t.since = now
	}
	return now.Sub(t.since)
}

// Status answers from this process's own view, without a quorum.
func (s *server) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	current := s.member.GetStatus()
	// etcdctl divides by the size.
	current.DataBytes = max(current.DataBytes, 1)
	response := &pb.StatusResponse{
		Header: s.newHeader(current.Revision), Version: reportedVersion, StorageVersion: reportedVersion,
		DbSize: current.DataBytes, DbSizeInUse: current.DataBytes, DowngradeInfo: &pb.DowngradeInfo{},
		Leader: getMemberID(current.Leader), RaftTerm: current.Term, RaftIndex: current.CommitIndex,
		RaftAppliedIndex: current.AppliedIndex,
	}
	if current.Leader == "" {
		response.Errors = []string{rpctypes.ErrNoLeader.Error()}
	}
	return response, nil
}

// Alarm only lists the alarms, which `etcdctl endpoint health` needs. There are none: a full database resumes without
// being disarmed.
func (s *server) Alarm(ctx context.Context, request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.GetAction() != pb.AlarmRequest_GET {
		return s.UnimplementedMaintenanceServer.Alarm(ctx, request)
	}
	return &pb.AlarmResponse{Header: s.newHeader(0)}, nil
}

// MemberList lists this process, and then the other SiteURLs, each under its URL while its name is unknown. It never
// gives a partial list: clientv3 with AutoSyncInterval replaces its endpoints with the answer, and keeps them on an
// error.
func (s *server) MemberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if len(s.member.SiteURLs) == 0 && (s.member.AreAddedURLsComplete == nil || !s.member.AreAddedURLsComplete()) {
		return nil, errUnknownMembers
	}
	members := []*pb.Member{{ID: s.memberID, Name: s.member.Name, ClientURLs: s.listClientURLs(ctx)}}
	siteURLs := slices.Clip(s.member.SiteURLs)
	if s.member.ListAddedURLs != nil {
		isKnown := func(url string) bool { return slices.Contains(s.member.SiteURLs, url) }
		siteURLs = append(siteURLs, slices.DeleteFunc(s.member.ListAddedURLs(), isKnown)...)
	}
	for _, siteURL := range siteURLs {
		isRetired := s.member.IsRetired != nil && s.member.IsRetired(siteURL)
		name := siteURL
		if s.member.GetName != nil {
			name = cmp.Or(s.member.GetName(siteURL), siteURL)
		}
		switch {
		case isRetired || slices.Contains(members[0].ClientURLs, siteURL):
		case name == s.member.Name:
			members[0].ClientURLs = append(members[0].ClientURLs, siteURL)
		default:
			members = append(members, &pb.Member{ID: getMemberID(name), Name: name, ClientURLs: []string{siteURL}})
		}
	}
	return &pb.MemberListResponse{Header: s.newHeader(0), Members: members}, nil
}

// listClientURLs replaces a host such as 0.0.0.0, which no client can dial, with the address that the caller reached.
func (s *server) listClientURLs(ctx context.Context) []string {
	urls := slices.Clone(s.member.ClientURLs)
	caller, hasCaller := peer.FromContext(ctx)
	for index, text := range urls {
		if parsed, err := url.Parse(text); err == nil && hasCaller &&
			(parsed.Hostname() == "" || net.ParseIP(parsed.Hostname()).IsUnspecified()) {
			parsed.Host = caller.LocalAddr.String()
			urls[index] = parsed.String()
		}
	}
	return urls
}
