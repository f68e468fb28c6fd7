// Package forwarding lets a v1 node outlive its cluster. Its Service passes clients either to the node's own store
// or, in the same protocol, to the site's gateways, and changes sides without ending a connection or a stream.
package forwarding

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/gateway"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

const (
	tickInterval = 50 * time.Millisecond
	// maxSwitchWeight paces the switches that no move does. A session counts 1, and 1 for each watch.
	maxSwitchWeight = 2500
	// idleCloseDelay lets the target's clients learn of a retire from their next progress notice, and close their idle
	// sessions themselves. Before that they would all dial again.
	idleCloseDelay = kv.ProgressInterval + kv.MaxHeartbeatInterval
)

// Node is the store of the process.
type Node interface {
	kv.Service
	replication.BackupSource
	GetControl() *replication.Control
	GetInstance() replication.InstanceID
	IsServing() bool
	// CloseLibrarySessions makes the node's library clients and gateways dial again.
	CloseLibrarySessions(keepsIdle bool)
}

// Config describes the Service of one node.
type Config struct {
	Cluster kv.ClusterName
	Node    Node
	// Dial connects to a gateway.
	Dial network.DialFunc
	// Stored is what Save last got in any process of this node, or nil. Save must be atomic and durable.
	Stored []byte
	Save   func([]byte) error
	Logger *slog.Logger
}

// Service implements kv.Service.
type Service struct {
	config Config
	record *recordKeeper
	queue  *admission.Queue
	// link is nil unless a gateway has accepted the node.
	link atomic.Pointer[link]
	// problem is the latest failure to reach a gateway.
	problem atomic.Pointer[string]
	current atomic.Pointer[decision]
	// servedAt is when the node was last seen serving. It belongs to updateDecision.
	servedAt time.Time

	mutex    sync.Mutex
	sessions map[*session]struct{}
}

// decision is immutable. Without a link, its policy forwards nothing.
type decision struct {
	policy
	link *link
	// active belongs to the side that gets the requests of stock clients, and inactive to the other.
	active, inactive sideRequests
}

// New returns a Service that passes everything to the node until Run has been called.
func New(config Config) *Service {
	s := &Service{
		config: config, record: newRecordKeeper(config), queue: admission.NewQueue(), sessions: map[*session]struct{}{},
	}
	s.current.Store(&decision{active: sideRequests{}.renew(time.Now())})
	return s
}

// Run follows the node and the gateways until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.queue.Run(ctx) })
	tasks.Go(func() { wakeup.RunEvery(ctx, tickInterval, s.record.saveIfChanged) })
	tasks.Go(func() { s.maintainLink(ctx) })
	wakeup.RunEvery(ctx, tickInterval, func() {
		s.updateDecision()
		s.switchSessions()
	})
	return nil
}

func (s *Service) updateDecision() {
	own, now := s.config.Node.GetControl(), time.Now()
	s.record.mergeOwnState(own)
	next := &decision{link: s.link.Load()}
	next.rules = s.GetRules().Replace(s.record.listEtcdGroups())
	next.isLocalServing = s.config.Node.IsServing()
	if next.isLocalServing {
		s.servedAt = now
	}
	if next.link != nil {
		site := next.link.site.Load()
		next.cluster, next.routes = s.config.Cluster, selectRoutes(own, site)
		next.isRetired = isRetired(s.config.Cluster, s.config.Node.GetInstance(), own, site)
		next.isGatewayServing = next.link.pool.IsServing()
		next.hasBypass = next.isGatewayServing && next.link.getVerifiedAt().After(s.servedAt)
	}
	previous := s.publishDecision(next, now)
	if next.isRetired != previous.isRetired {
		s.config.Logger.Info("changed which clients are forwarded to the gateways", "forwards_all", next.isRetired)
	}
	if next.isRetired {
		// Each tick repeats this, because a session may have been opening during the previous one.
		s.config.Node.CloseLibrarySessions(now.Sub(s.servedAt) < idleCloseDelay)
	}
}

func (s *Service) listSessions() []*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

func (s *Service) switchSessions() {
	current, weight := s.current.Load(), 0
	for _, candidate := range s.listSessions() {
		isForwarded, watchCount := candidate.getState()
		hello := current.assignGroup(candidate)
		isForwardedNext := current.forwardsSession(&hello, isForwarded)
		if isForwardedNext == isForwarded && (!isForwarded || hello.Group == candidate.hello.Group) {
			continue
		}
		if err := candidate.switchSide(s.getSide(current, isForwardedNext), hello, isForwardedNext); err != nil {
			s.config.Logger.Warn("a session could not change sides", "client", candidate.hello.Address, "error", err)
		}
		weight += 1 + watchCount
		if weight >= maxSwitchWeight {
			return
		}
	}
}

// assignGroup returns the session's hello with its present group, because a stream can be older than the rules.
func (d *decision) assignGroup(s *session) kv.Hello {
	hello := s.hello
	if hello.Unmanaged && !hello.IsPoolSession() && d.link != nil {
		hello.Group = s.caller.FindGroup(d.link.pool.GetRules())
	}
	return hello
}

// GetRules returns the groups of the stock clients, or nil.
func (s *Service) GetRules() *etcdconn.Rules { return s.current.Load().rules }

func (s *Service) getSide(current *decision, isForwarded bool) kv.Service {
	if isForwarded {
		return current.link.admitted
	}
	return s.config.Node
}

// Open implements kv.Service.
func (s *Service) Open(hello kv.Hello) (kv.Session, error) {
	current := s.current.Load()
	isForwarded := current.forwardsSession(&hello, false)
	side, err := s.getSide(current, isForwarded).Open(hello)
	// A library client resumes its own watches, so its local session needs no cursors here.
	if err != nil || !isForwarded && !hello.Unmanaged {
		return side, err
	}
	opened := newSession(hello, side, isForwarded, s.removeSession)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[opened] = struct{}{}
	return opened, nil
}

func (s *Service) removeSession(closed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, closed)
}

// GetPool returns the connections to the gateways if they get the requests of stock clients, or else nil.
func (s *Service) GetPool() *gateway.Service {
	if current := s.current.Load(); current.forwardsRequest(&kv.Request{}) {
		return current.link.pool
	}
	return nil
}

// IsServing reports whether the side that gets the requests of stock clients is serving.
func (s *Service) IsServing() bool {
	if pool := s.GetPool(); pool != nil {
		return pool.IsServing()
	}
	return s.config.Node.IsServing()
}

// MergeTopology adopts topology if it is of the node's keyspace, and newer than the node's.
func (s *Service) MergeTopology(topology *replication.Topology) {
	s.record.mergeTopology(topology.Keyspace, topology)
}

// IsGatewayAddress reports whether the node knows a gateway at address.
func (s *Service) IsGatewayAddress(address string) bool {
	return slices.Contains(s.record.listGatewayAddresses(), address)
}

// IsObsoleteAddress reports whether the node is retired, and address is no gateway's.
func (s *Service) IsObsoleteAddress(address string) bool {
	return s.current.Load().isRetired && !s.IsGatewayAddress(address)
}

// FillStatus sets the fields of status that describe forwarding.
func (s *Service) FillStatus(status *replication.Status) {
	current := s.current.Load()
	report := &replication.Forwarding{IsRetired: current.isRetired}
	report.TopologyVersion, report.Problem = s.record.getSavedVersion()
	if problem := s.problem.Load(); problem != nil {
		report.Problem = *problem
	}
	if current.link != nil {
		if report.Problem == "" && s.record.hasPreviousGateways() {
			report.Problem = "no gateway of the newest topology has answered, so the node still uses the previous ones"
		}
		report.IsReady = report.Problem == "" && current.isGatewayServing && current.link.isVerified()
		status.LibraryHosts = current.link.pool.ListLibraryHosts()
	}
	status.Forwarding = report
}
