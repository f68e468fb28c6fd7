package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
)

// generatorRuntimeSetting keeps a collection from stopping a generator for tens of seconds. To shrink the stack of a
// goroutine that waits for a mutex, Go 1.26 visits all later waiters, and in an overload over 10,000 wait for the
// history's. See journal/bugs/bug-generator-loses-stock-leases.md.
const generatorRuntimeSetting = "GODEBUG=gcshrinkstackoff=1"

// generatorPool holds the generators of all sites, which are all local or all remote.
type generatorPool struct {
	controllers workload.Controllers
	children    []*testbed.Child
	// hostControllers has one remote generator for each address that they connected from.
	hostControllers []hostController
	// streams holds each generator's reply stream.
	streams []io.Closer
	closing atomic.Bool
}

// startGenerators starts or accepts the generators and assigns them to the sites round-robin.
func (r *run) startGenerators(ctx context.Context) (err error) {
	var shares []workload.Share
	if r.options.RemoteGeneratorCount > 0 {
		err = r.acceptGenerators(ctx)
	} else {
		// PlanShares gives the generators' threads about half of the cores.
		shares = workload.PlanShares(r.scenario, cmp.Or(2*r.options.GeneratorCoreCount,
			runtime.GOMAXPROCS(0))/len(r.sites))
		err = r.startLocalGenerators(shares)
	}
	if err != nil {
		return err
	}
	for index, controller := range r.generators.controllers {
		s := r.sites[index%len(r.sites)]
		s.generators = append(s.generators, controller)
	}
	for _, s := range r.sites {
		if r.options.RemoteGeneratorCount > 0 {
			shares = workload.DivideShares(r.scenario, len(s.generators))
		}
		for index, controller := range s.generators {
			err := controller.Configure(ctx, workload.ShardConfig{
				Scenario: r.scenario, Site: s.Site, SiteIndex: s.index, Index: index, Count: len(s.generators),
				HistoryShard: 1 + index*len(r.sites) + s.index, Share: shares[index], Seed: r.random.Uint64(),
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// startLocalGenerators starts a process for each of shares at each site.
func (r *run) startLocalGenerators(shares []workload.Share) error {
	count := len(shares) * len(r.sites)
	if count >= history.MaxShardCount {
		return fmt.Errorf("the load needs %d generator processes; the limit is %d", count, history.MaxShardCount-1)
	}
	logDirectory := filepath.Join(r.directory, testbed.LogDirectory)
	if err := os.MkdirAll(logDirectory, 0o700); err != nil {
		return err
	}
	pool := &r.generators
	for index := range count {
		name := fmt.Sprintf("generator-%d", index+1)
		arguments := []string{
			"generator", "--dir", r.getHistoryDirectory(), "--threads",
			fmt.Sprint(shares[index/len(r.sites)].ThreadCount),
		}
		if r.plan.Certs != "" {
			arguments = append(arguments, "--identity",
				certs.GetDirectory(r.plan.Certs, certs.GetDefaultClient(r.sites[index%len(r.sites)].Name)))
		}
		if r.testbed != nil {
			address, err := r.testbed.AddDebugAddress(name)
			if err != nil {
				return err
			}
			arguments = append(arguments, "--debug-listen", address)
		}
		replies, replyWriter := io.Pipe()
		child, err := testbed.StartChild(r.options.Binary, arguments,
			filepath.Join(logDirectory, name+".log"), func(output io.Reader) { _, _ = io.Copy(replyWriter, output) },
			generatorRuntimeSetting)
		if err != nil {
			return err
		}
		go func() {
			defer replyWriter.Close()
			<-child.Exited()
			if !pool.closing.Load() {
				r.abort(child.DescribeExit(name))
			}
		}()
		pool.children, pool.streams = append(pool.children, child), append(pool.streams, replies)
		pool.controllers = append(pool.controllers, workload.NewController(name, child.Stdin, replies))
		if r.generatorCores != nil {
			if err := child.SetCores(r.generatorCores); err != nil {
				return fmt.Errorf("set the CPU affinity of %s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *run) acceptGenerators(ctx context.Context) error {
	listener, err := r.policy.Listen(network.ClassControl, r.options.GeneratorAddress, security.ProtocolHTTP,
		security.Identity{Role: security.RoleClient})
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	r.progress.printLine("waiting for %d generators: run cutover generator --connect %s",
		r.options.RemoteGeneratorCount, listener.Addr())
	pool := &r.generators
	controllers := make(workload.Controllers, r.options.RemoteGeneratorCount)
	for slices.Contains(controllers, nil) {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		index, err := r.findGeneratorIndex(controllers, connection)
		if err != nil {
			r.progress.printLine("refused a generator: %v", err)
			connection.Close()
			continue
		}
		network.MarkInUse(connection)
		pool.streams = append(pool.streams, connection)
		controllers[index] = workload.NewController("generator at "+connection.RemoteAddr().String(), connection,
			connection)
		pool.addHost(connection, controllers[index])
	}
	pool.controllers = controllers
	return nil
}

func (p *generatorPool) addHost(connection net.Conn, controller *workload.Controller) {
	peer, err := netip.ParseAddrPort(connection.RemoteAddr().String())
	if err == nil && !slices.ContainsFunc(p.hostControllers, func(host hostController) bool {
		return host.address == peer.Addr()
	}) {
		p.hostControllers = append(p.hostControllers, hostController{address: peer.Addr(), controller: controller})
	}
}

// findGeneratorIndex returns a free index of controllers. With TLS it belongs to the site of the generator's
// certificate.
func (r *run) findGeneratorIndex(controllers workload.Controllers, connection net.Conn) (int, error) {
	peer, err := security.GetPeer(connection)
	if err != nil {
		return 0, err
	}
	for index, controller := range controllers {
		if controller == nil && (peer.Site == "" || peer.Site == r.sites[index%len(r.sites)].Name) {
			return index, nil
		}
	}
	return 0, fmt.Errorf("the site of %s needs no further generator", peer)
}

// completeHistories stops the clients, and brings remote history files into directory.
func (p *generatorPool) completeHistories(ctx context.Context, directory string) error {
	if err := p.controllers.Close(ctx); err != nil || len(p.children) > 0 {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for _, controller := range p.controllers {
		tasks.Go(func() error { return controller.FetchHistory(ctx, directory) })
	}
	return tasks.Wait()
}

// close kills the local generators. Remote ones exit when their connection closes.
func (p *generatorPool) close() {
	p.closing.Store(true)
	for _, stream := range p.streams {
		stream.Close()
	}
	for _, child := range p.children {
		child.Kill()
	}
}
