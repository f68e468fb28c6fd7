package clienttest

import (
	"cmp"
	"context"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/internal/wire/etcdapi"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
)

// Keyspace is the keyspace of every Site, and ForeignKeyspace that of a Foreign node.
const (
	Keyspace        kv.KeyspaceID = 1111
	ForeignKeyspace kv.KeyspaceID = 2222
)

// SequencesPerRevision is the ratio of Update.Sequence to Update.Progress.
const SequencesPerRevision = 10

// Faults is what is wrong with a node.
type Faults struct {
	// Paused holds every request and update.
	Paused bool
	// NotServing clears Notice.Serving, and Unseeded also Notice.Assignment.
	NotServing, Unseeded bool
	// Lagging holds the events and the CaughtUp of watches, but sends heartbeats.
	Lagging bool
	// Foreign shows ForeignKeyspace in place of Keyspace, and Restored the Notice of a source before the migration.
	Foreign, Restored bool
	// Credit, unless 0, replaces kv.MaxCredit.
	Credit int64
	// AnnouncedDelay is the kv.Flow.Delay.
	AnnouncedDelay time.Duration
}

// Node is one mock node. It implements kv.Service.
type Node struct {
	Address string
	Cluster int
	// Kill closes the listener and the connections, and waits until the node has stopped serving.
	Kill func()

	site               *Site
	format             codec.Format
	faults             Faults
	sessions           map[*session]struct{}
	openedCount        int
	attachMessageCount int
}

func startNode(site *Site, cluster int, format codec.Format) *Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	reservePort(site.ctx, listener)
	ctx, cancel := context.WithCancel(site.ctx)
	stopped := make(chan struct{})
	kill := func() {
		cancel()
		<-stopped
	}
	node := &Node{
		Address: listener.Addr().String(), Cluster: cluster, Kill: kill, site: site, format: format,
		sessions: map[*session]struct{}{},
	}
	registerEtcd := func(server grpc.ServiceRegistrar) {
		etcdapi.Register(server, node, etcdapi.Member{
			Cluster: string(clusterNames[cluster]), Name: node.Address,
			GetStatus: func() etcdapi.MemberStatus { return etcdapi.MemberStatus{Leader: node.Address} },
		})
	}
	site.goroutines.Go(func() {
		defer close(stopped)
		if err := wireserver.Serve(ctx, format, listener,
			wireserver.Backend{Service: node, RegisterGRPC: registerEtcd}); err != nil {
			panic(err)
		}
	})
	return node
}

// reservePort holds a connection to listener until ctx ends. The kernel then gives the port of a killed
// node to no other listener, through which this site's clients would reach the site of a parallel test.
func reservePort(ctx context.Context, listener net.Listener) {
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		panic(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		panic(err)
	}
	context.AfterFunc(ctx, func() {
		dialed.Close()
		accepted.Close()
	})
}

// SetFaults replaces the node's faults.
func (n *Node) SetFaults(faults Faults) { n.site.updateState(func() { n.faults = faults }) }

// Do implements kv.Service.
func (n *Node) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	for {
		n.site.mutex.Lock()
		isPaused, interceptor := n.faults.Paused, n.site.interceptor
		n.site.mutex.Unlock()
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case isPaused:
			time.Sleep(5 * time.Millisecond)
		case interceptor == nil:
			return n.site.store.executeRequest(request)
		default:
			return interceptor(ctx, n, request, func() (*kv.Response, error) {
				return n.site.store.executeRequest(request)
			})
		}
	}
}

// Open implements kv.Service.
func (n *Node) Open(hello kv.Hello) (kv.Session, error) {
	s := &session{node: n, hello: hello, wake: make(chan struct{}, 1), closed: make(chan struct{})}
	s.stream = n.site.store.hub.NewStream(func() { wakeup.SendSignal(s.wake) })
	n.site.mutex.Lock()
	defer n.site.mutex.Unlock()
	n.sessions[s] = struct{}{}
	n.openedCount++
	return s, nil
}

type session struct {
	node   *Node
	hello  kv.Hello
	stream *watch.Stream
	wake   chan struct{}
	closed chan struct{}

	report          kv.Report
	notice          *kv.Notice
	updateRequested bool
	sentAt          time.Time
}

func (s *session) wakeReceiver() { wakeup.SendSignal(s.wake) }

func (s *session) Send(message *kv.SessionMessage) error {
	s.stream.Cancel(message.Cancel)
	if err := s.stream.Attach(message.Attach); err != nil {
		return err
	}
	s.node.site.mutex.Lock()
	defer s.node.site.mutex.Unlock()
	if len(message.Attach) > 0 {
		s.node.attachMessageCount++
	}
	if message.Report != nil {
		s.report = *message.Report
	}
	s.updateRequested = s.updateRequested || message.RequestProgress
	s.wakeReceiver()
	return nil
}

func (s *session) Receive(ctx context.Context) (*kv.Update, error) {
	for {
		update, delay := s.pollUpdate()
		if update != nil {
			return update, nil
		}
		select {
		case <-s.wake:
		case <-time.After(delay):
		case <-s.closed:
			return nil, kv.ErrUnavailable
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// pollUpdate returns the next update, or else the time until the next heartbeat.
func (s *session) pollUpdate() (*kv.Update, time.Duration) {
	site := s.node.site
	site.mutex.Lock()
	defer site.mutex.Unlock()
	faults := s.node.faults
	if faults.Paused {
		return nil, time.Hour
	}
	var update kv.Update
	if !faults.Lagging && !faults.Unseeded {
		update = s.stream.Poll()
		update.Sequence = kv.ChangeSequence(update.Progress * SequencesPerRevision)
	}
	notice := kv.Notice{Cluster: clusterNames[s.node.Cluster], Empty: faults.Unseeded}
	if !faults.Unseeded {
		notice.Assignment, notice.Serving, notice.Linked = site.assignment, !faults.NotServing, site.linked
		notice.Keyspace, notice.ClusterEpoch = Keyspace, 2
	}
	if site.topology.Version != 0 {
		notice.SessionCount = 1 // Without one, a client spreads its reaction over 16 s.
	}
	if faults.Foreign {
		notice.Keyspace = ForeignKeyspace
	}
	if faults.Restored {
		// Below feature version 3 a restart raises the group epochs, so they outrank those of the migration.
		notice.Assignment, notice.Linked, notice.ClusterEpoch = kv.Assignment{Cluster: notice.Cluster, Epoch: 1 << 32},
			false, 1
	}
	if s.notice == nil || *s.notice != notice {
		s.notice, update.Notice = &notice, &notice
	}
	update.Topology = s.hello.Topology.Advance(&site.topology)
	interval := s.hello.GetIdleInterval()
	if s.report.Active {
		interval = kv.ActiveHeartbeatInterval
	}
	delay := time.Until(s.sentAt.Add(interval))
	if delay > 0 && !s.updateRequested && update.Notice == nil && update.Topology == nil &&
		len(update.Watches)+len(update.CaughtUp)+len(update.Ended) == 0 {
		return nil, delay
	}
	s.updateRequested, s.sentAt = false, time.Now()
	return &update, 0
}

// GetFlow implements muxserver.FlowSource.
func (s *session) GetFlow(kv.Flow, admission.SessionLoad) kv.Flow {
	s.node.site.mutex.Lock()
	defer s.node.site.mutex.Unlock()
	return kv.Flow{
		Credit: cmp.Or(s.node.faults.Credit, kv.MaxCredit), HeartbeatInterval: kv.ActiveHeartbeatInterval,
		Delay: s.node.faults.AnnouncedDelay,
	}
}

func (s *session) Close() {
	s.stream.Close()
	s.node.site.mutex.Lock()
	defer s.node.site.mutex.Unlock()
	if _, isOpen := s.node.sessions[s]; isOpen {
		delete(s.node.sessions, s)
		close(s.closed)
	}
}
