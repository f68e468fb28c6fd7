package bench

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator/dashboard"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
)

const statusInterval = 50 * time.Millisecond

// site is the harness's view of one site.
type site struct {
	plan.Site
	testbed.SiteMonitor
	index int
	// clientCredentials is nil without TLS.
	// dial connects to a node as that client, or to etcd's v2 target as a gateway.
	clientCredentials *client.Credentials
	dial              network.DialFunc
	harness           *workload.Harness
	generators        workload.Controllers
	// etcdReaders is parallel to listClusters, and holds nil unless the source is etcd.
	etcdReaders [2]*etcdReader
	// retireRevision is the primary's when the retire began, or 0. The source's leases expire by themselves after it.
	retireRevision kv.Revision

	leaderChangeCount, compactionCount atomic.Int64

	// shedCounter belongs to followStatus.
	shedCounter shedCounter
	// timeline belongs to recordTimeline while the load runs.
	timeline dashboard.Timeline

	mutex sync.Mutex
	// revisions is in time order.
	revisions []revisionSample
}

// loadCredentials reads the site's default client certificate from the tree at root, unless root is "".
func (s *site) loadCredentials(root string) error {
	identity := certs.GetDefaultClient(s.Name)
	credentials, err := certs.Load(root, identity)
	if credentials == nil {
		return err
	}
	s.dial = certs.NewSiteDialer(credentials, network.DialTCP, s.Site)
	if s.IsEtcd() {
		// A v2 target refuses clients until the retire.
		if credentials, err = certs.Load(root, certs.GetGateway(s.Name, s.Site.Gateways[0].Name)); err != nil {
			return err
		}
		s.dial = credentials.WrapDialer(network.DialTCP, certs.GetNode(s.Name, s.Site.Target))
	}
	s.clientCredentials, err = client.LoadCredentials(certs.GetDirectory(root, identity))
	return err
}

type revisionSample struct {
	at       time.Time
	revision kv.Revision
}

// siteCluster is one of a site's two clusters.
type siteCluster struct {
	plan.Cluster
	role testbed.Role
	site *site
	// etcd is nil unless the site's source is etcd.
	etcd *etcdReader
}

func (s *site) listClusters() [2]siteCluster {
	return [2]siteCluster{
		workload.SourceIndex: {s.Site.Source, testbed.RoleSource, s, s.etcdReaders[workload.SourceIndex]},
		workload.TargetIndex: {s.Site.Target, testbed.RoleTarget, s, s.etcdReaders[workload.TargetIndex]},
	}
}

func (c siteCluster) getView() cluster.View { return c.site.GetView(c.role) }

// followStatus counts leader changes and shed requests, and keeps the revisions of the last retention.
func (s *site) followStatus(ctx context.Context, retention time.Duration) {
	var terms [2]uint64
	for wakeup.Sleep(ctx, statusInterval) {
		s.shedCounter.recordView(s.GetView(testbed.RoleGateway))
		for i, member := range s.listClusters() {
			view := member.getView()
			s.shedCounter.recordView(view)
			if leader, found := view.GetLeader(); found && leader.Term > terms[i] {
				if terms[i] != 0 {
					s.leaderChangeCount.Add(1)
				}
				terms[i] = leader.Term
			}
		}
		if primary, err := s.findPrimary(); err == nil {
			now := time.Now()
			s.mutex.Lock()
			s.revisions = append(s.revisions, revisionSample{at: now, revision: primary.Visible.Revision})
			for len(s.revisions) > 1 && now.Sub(s.revisions[1].at) > retention {
				s.revisions = s.revisions[1:]
			}
			s.mutex.Unlock()
		}
	}
}

// getRevisionAt returns the revision that was current at a recent time, or 0 if it is not known.
func (s *site) getRevisionAt(at time.Time) kv.Revision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sample := range slices.Backward(s.revisions) {
		if !sample.at.After(at) {
			return sample.revision
		}
	}
	return 0
}

// findPrimary returns the status of the leader of the cluster that has write authority.
func (s *site) findPrimary() (*replication.Status, error) {
	var primary *replication.Status
	for _, member := range s.listClusters() {
		leader, found := member.getView().GetLeader()
		if found && leader.Control.IsPrimary(member.Name) &&
			(primary == nil || leader.Control.Configuration.Epoch > primary.Control.Configuration.Epoch) {
			primary = leader
		}
	}
	if primary == nil {
		return nil, errors.New("no cluster is the primary")
	}
	return primary, nil
}

// findNode returns a serving node that has reached revision, a follower if there is one.
func (c siteCluster) findNode(revision kv.Revision) (cluster.NodeView, bool) {
	var selected cluster.NodeView
	for _, node := range c.getView().Nodes {
		isUsable := node.IsRecent() && node.Status.Serving && node.Status.Control.Phase == replication.PhaseReady &&
			node.Status.Visible.Revision >= revision
		if isUsable && (selected.Status == nil || selected.Status.IsLeader) {
			selected = node
		}
	}
	return selected, selected.Status != nil
}

type sendFunc func(context.Context, *kv.Request) (*kv.Response, error)

// dialNode opens a connection that stays on one node, unlike the client library.
func (c siteCluster) dialNode(ctx context.Context, node cluster.NodeView) (send sendFunc, closeConnection func(),
	err error) {
	if c.Version == codec.Etcd {
		member := c.etcd.members[slices.Index(c.Endpoints, node.Address)]
		return func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			return workload.SendToEtcd(ctx, member, request)
		}, func() {}, nil
	}
	hello := kv.Hello{Client: kv.ClientID(time.Now().UnixNano()), Unmanaged: c.site.IsEtcd()}
	connection, err := wire.DialSession(ctx, c.Version, node.Address, hello, c.site.dial)
	if err != nil {
		return nil, nil, err
	}
	return connection.Do, func() { connection.Close() }, nil
}
