// Package testbed runs a topology of real server processes on this machine's
// loopback interface, and injects faults into them.
package testbed

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/plan"
)

// Config describes a topology: three orchestrators and, for each site, five
// source nodes, five target nodes, two bridges and GatewayCount gateways.
type Config struct {
	// Binary is the path of the cutover binary.
	Binary string
	// Directory receives the plan, logs and data. It must not hold the data of another topology.
	Directory string
	SiteCount int
	Groups    []string
	Settings  plan.Settings
	// IsMinimal gives each cluster one node and each site one bridge. It has no effect on the size of an etcd cluster.
	IsMinimal bool
	// GatewayCount is the number of dedicated gateways at each site. With 0, the bridges run gateways.
	GatewayCount int
	EtcdGroups   []plan.EtcdGroup
	// Etcd, unless nil, replaces each cluster by three members of unmodified etcd, which needs gateways and has no
	// groups.
	// The target is started when a seed asks for it. Log, unless nil, gets a line for each such restore.
	Etcd *EtcdPrograms
	Log  func(format string, arguments ...any)
	// RestoreDelay is the time from the end of each snapshot to its restore.
	RestoreDelay time.Duration
	// ProxiesEtcd lets Partition and Delay work on etcd members, at the cost of a proxy in this process.
	ProxiesEtcd bool
	// Cores, unless nil, holds the only cores that the processes run on.
	Cores *unix.CPUSet
	// TLS issues certificates into CertsDirectory, and makes every process use them.
	TLS bool
	// DefersTarget makes Start leave all processes but the sources and the gateways to StartDeferred.
	DefersTarget bool
}

// Testbed is a running topology whose processes end with this one.
type Testbed struct {
	Plan *plan.Plan
	// Processes lists the replicas of each cluster in the order of its endpoints in Plan.
	Processes Processes
	layout    *layout

	// tasks holds the operator and the proxies, which stopTasks ends.
	tasks     sync.WaitGroup
	stopTasks context.CancelFunc
}

// Start starts all processes and initializes each source, without waiting for all of them to serve; see
// Monitor.WaitUntilReady. reportFailure is called, and must not block, when a process exits unexpectedly.
func Start(config Config, reportFailure func(error)) (*Testbed, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	t, err := startProcesses(config, func(err error) {
		cancel(err)
		reportFailure(err)
	})
	if err != nil {
		return nil, err
	}
	if err := initializeSources(ctx, t.Plan); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func startProcesses(config Config, reportFailure func(error)) (*Testbed, error) {
	layout, err := createLayout(config)
	if err != nil {
		return nil, err
	}
	t := &Testbed{Plan: &layout.plan, layout: layout}
	ctx, cancel := context.WithCancel(context.Background())
	t.stopTasks = cancel
	for _, spec := range layout.specs {
		process := &Process{
			Spec: spec, binary: config.Binary, reportFailure: reportFailure, cores: config.Cores,
			isDeferred: config.DefersTarget && spec.Role != RoleSource && spec.Role != RoleGateway,
			network:    map[fault.Class]networkFault{}, armedPoints: map[string][]*Trigger{},
		}
		process.isDeferred = process.isDeferred || spec.awaitsSnapshot()
		t.Processes = append(t.Processes, process)
	}
	if config.ProxiesEtcd {
		t.addEtcdProxies(ctx)
	}
	for _, process := range t.Processes {
		if process.isDeferred {
			continue
		}
		process.mutex.Lock()
		err := process.start()
		process.mutex.Unlock()
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
	}
	if config.Etcd != nil {
		o := operator{binary: config.Binary, directory: layout.directory, plan: t.Plan,
			restoreDelay: config.RestoreDelay, replaceCluster: t.replaceCluster, log: config.Log}
		if o.log == nil {
			o.log = func(string, ...any) {}
		}
		t.tasks.Go(func() {
			if err := o.run(ctx); err != nil {
				reportFailure(err)
			}
		})
	}
	return t, nil
}

// StartDeferred starts the processes that Config.DefersTarget left out. One that a fault has killed starts when that
// fault ends.
func (t *Testbed) StartDeferred() {
	t.Processes.updateAll(func(p *Process) {
		if p.isDeferred && !p.awaitsSnapshot() {
			p.isDeferred = false
			p.startUnlessDown()
		}
	})
}

// Select returns one site's processes of the given roles. The orchestrators belong to site 0.
func (t *Testbed) Select(siteIndex int, roles ...Role) Processes {
	var selected Processes
	for _, process := range t.Processes {
		if process.SiteIndex == siteIndex && slices.Contains(roles, process.Role) {
			selected = append(selected, process)
		}
	}
	return selected
}

// AddDebugAddress reserves an address for a process that the caller starts, and lists it in DebugFile.
func (t *Testbed) AddDebugAddress(name string) (string, error) {
	if err := t.layout.ports.reserveAddresses(1); err != nil {
		return "", err
	}
	t.layout.debugAddresses[name] = t.layout.ports.takeAddress()
	return t.layout.debugAddresses[name], t.layout.writeDebugFile()
}

// GetDebugAddress returns the address at which the process named name serves its metrics.
func (t *Testbed) GetDebugAddress(name string) string { return t.layout.debugAddresses[name] }

// Close kills every process and removes their data. The logs stay.
func (t *Testbed) Close() error {
	// The operator must end first, because it starts processes.
	t.stopTasks()
	t.tasks.Wait()
	t.Processes.Terminate()
	t.layout.ports.releaseBlocks()
	return os.RemoveAll(filepath.Join(t.layout.directory, DataDirectory))
}
