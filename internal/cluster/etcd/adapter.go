package etcd

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"reflect"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	// statusPollInterval is the default time between two polls of a member or a gateway.
	statusPollInterval = 50 * time.Millisecond
	// reopenInterval separates two attempts to read the plan's TLS files.
	reopenInterval = time.Second
)

var sides = []protocol.Side{protocol.Source, protocol.Target}

// Adapter shows the two etcd clusters and the gateways of a site as the orchestrator expects any clusters.
type Adapter struct {
	// PollInterval may be changed before Run.
	PollInterval time.Duration
	Files        *CertificateFiles

	site plan.Site
	dial network.DialFunc
	// started is closed once Run has set either openErr, which mutex guards, or the fields below it.
	started     chan struct{}
	openErr     error
	ctx         context.Context
	connections *Connections
	monitor     *Monitor
	director    Director
	// counted is indexed by protocol.Side. Each is closed after the first count.
	counted [2]chan struct{}

	mutex sync.Mutex
	// servers holds the members and the gateways by address.
	servers map[string]*polledServer
	// counts and jobs are indexed by protocol.Side.
	counts [2]contentCounts
	jobs   [2]*job
}

// polledServer holds the latest answers of a member or a gateway.
type polledServer struct {
	// view.Status has only the server's own fields.
	view       cluster.NodeView
	receivedAt time.Time
	metrics    memberMetrics
	gateway    GatewayStatus
	// certificate is nil without TLS.
	certificate *x509.Certificate
}

// job is a command in progress. It outlasts the calls of Execute, which the orchestrator repeats.
type job struct {
	command replication.Command
	cancel  context.CancelFunc
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// NewAdapter does not connect yet. dial must add no TLS.
func NewAdapter(site plan.Site, dial network.DialFunc) *Adapter {
	a := &Adapter{Files: NewCertificateFiles(site), PollInterval: statusPollInterval, site: site,
		started: make(chan struct{}),
		servers: map[string]*polledServer{}, counted: [2]chan struct{}{make(chan struct{}), make(chan struct{})}}
	for _, addresses := range [][]string{site.Source.Endpoints, site.Target.Endpoints, site.ListGateways()} {
		for _, address := range addresses {
			a.servers[address] = &polledServer{view: cluster.NodeView{Address: address}, receivedAt: time.Now()}
		}
	}
	a.dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if server := a.servers[address]; server != nil {
			server.view.DialErr = err
		}
		return connection, err
	}
	return a
}

// openSite reports whether the plan's TLS files could be read. Otherwise every view shows the error.
func (a *Adapter) openSite(ctx context.Context) bool {
	connections, err := OpenSite(a.site, a.dial)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ctx, a.connections, a.openErr = ctx, connections, err
	if err == nil {
		a.director.Site, a.director.sharedProofs = connections.Site, &processProofs
		a.monitor = NewMonitor(connections.Site, [2]kv.ClusterName{a.site.Source.Name, a.site.Target.Name})
	}
	for _, server := range a.servers {
		server.view.Err = err
	}
	return err == nil
}

// Run polls until ctx ends.
func (a *Adapter) Run(ctx context.Context) {
	isOpen := a.openSite(ctx)
	close(a.started)
	for ; !isOpen; isOpen = a.openSite(ctx) {
		if !wakeup.Sleep(ctx, reopenInterval) {
			return
		}
	}
	connections := a.connections
	defer connections.Close()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.monitor.ScanStrays(ctx) })
	for _, side := range sides {
		group.Go(func() { a.monitor.Poll(ctx, side, a.PollInterval) })
		group.Go(func() { a.pollCounts(ctx, side) })
		group.Go(func() { a.director.CheckMembers(ctx, side) })
		for _, polled := range connections.Clients[side].members {
			group.Go(func() { a.pollMember(ctx, side, polled) })
			group.Go(func() { a.pollMetrics(ctx, side, polled.address) })
		}
	}
	for _, address := range a.site.ListGateways() {
		group.Go(func() { a.pollGateway(ctx, address) })
	}
}

// recordPoll calls update under the mutex, unless the poll of address has failed with err.
func (a *Adapter) recordPoll(address string, err error, update func(*polledServer)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	server := a.servers[address]
	if err == nil {
		server.view.RecordReplyGap(time.Since(server.receivedAt), a.PollInterval)
		server.receivedAt = time.Now()
		update(server)
	}
	server.view.Err = err
}

// getView needs a.mutex.
func (a *Adapter) getView(address string) cluster.NodeView {
	view := a.servers[address].view
	view.Age = time.Since(a.servers[address].receivedAt)
	return view
}

func (a *Adapter) waitForStart(ctx context.Context) error {
	select {
	case <-a.started:
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return a.openErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Execute runs command on side, and returns the status after it. A command that outlasts ctx continues until Run ends
// or another command replaces it, and a repeated call waits for it again.
func (a *Adapter) Execute(ctx context.Context, side protocol.Side, command *replication.Command,
) (*replication.Status, error) {
	if err := a.waitForStart(ctx); err != nil {
		return nil, err
	}
	if command.Freeze != 0 {
		if err := a.monitor.FreezeSource(ctx, command.Freeze); err != nil {
			return nil, err
		}
	} else if effect := GetEffect(command); effect != nil {
		running := a.startJob(side, *effect)
		select {
		case <-running.done:
		case <-ctx.Done():
			return nil, fmt.Errorf("the command is still running: %w", ctx.Err())
		}
		if running.err != nil {
			return nil, running.err
		}
	} else if err := a.director.AcceptGeneration(ctx, side, command.Generation); err != nil {
		return nil, err
	}
	if err := a.monitor.Refresh(ctx, side); err != nil {
		return nil, err
	}
	return new(a.monitor.DescribeCluster(side)), nil
}

// GetEffect returns command without what etcd does not store, or nil if it then has only an orchestrator generation.
func GetEffect(command *replication.Command) *replication.Command {
	effect := *command
	effect.LastStep, effect.MinRevision = replication.StepSummary{}, 0
	if effect == (replication.Command{Generation: command.Generation}) {
		return nil
	}
	return &effect
}

func (a *Adapter) startJob(side protocol.Side, command replication.Command) *job {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if running := a.jobs[side]; running != nil {
		if reflect.DeepEqual(running.command, command) {
			return running
		}
		running.cancel()
	}
	ctx, cancel := context.WithCancel(a.ctx)
	started := &job{command: command, cancel: cancel, done: make(chan struct{})}
	a.jobs[side] = started
	go func() {
		defer close(started.done)
		defer cancel()
		started.err = a.director.Execute(ctx, side, &command)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.jobs[side] == started {
			a.jobs[side] = nil
		}
	}()
	return started
}
