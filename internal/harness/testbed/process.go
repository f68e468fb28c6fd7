package testbed

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/network/fault"
)

// Process is one server across its restarts. Faults may overlap: each is
// counted, and the process recovers when the last one of a kind has ended.
type Process struct {
	Spec
	binary        string
	reportFailure func(error)
	// cores is nil for all cores of this process.
	cores *unix.CPUSet
	// gate applies the network faults of an etcd member.
	gate fault.Gate
	// openProxies is nil unless the process is an etcd member behind proxies.
	openProxies func() error

	mutex sync.Mutex
	// child is nil while the process is down.
	child       *Child
	endedUsage  Usage
	killCount   int
	pauseCount  int
	terminated  bool
	isDeferred  bool
	coreLimits  []int
	network     map[fault.Class]networkFault
	armedPoints map[string][]*Trigger
	// proxyListeners are open while the child runs.
	proxyListeners []net.Listener
}

type networkFault struct {
	partitionCount int
	delay          time.Duration
}

// start starts the child and gives it the faults that are active. The caller holds the mutex.
func (p *Process) start() error {
	binary, arguments := p.binary, append(slices.Clone(p.Arguments), "--supervised")
	if p.Etcd != nil {
		binary, arguments = p.Etcd.Binary, p.Arguments
	}
	if p.openProxies != nil {
		if err := p.openProxies(); err != nil {
			return err
		}
	}
	child, err := StartChild(binary, arguments, p.LogPath, p.readReports)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child = child
	go func() {
		<-child.Exited()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.child != child {
			return
		}
		p.stop()
		// A child that outlives the start of a kill is one that Stop has signalled.
		if p.killCount == 0 || !child.hasStoppedCleanly() {
			p.reportFailure(child.DescribeExit(p.Name))
		}
	}()
	if len(p.network) > 0 {
		p.sendNetworkFaults()
	}
	for point, triggers := range p.armedPoints {
		if len(triggers) > 0 {
			p.sendCommand(fault.Command{Point: point, Action: triggers[0].action})
		}
	}
	if len(p.coreLimits) > 0 || p.cores != nil {
		p.applyCoreLimit()
	}
	if p.pauseCount > 0 {
		child.SendSignal(syscall.SIGSTOP)
	}
	return nil
}

// startUnlessDown starts the child unless it is killed, terminated or deferred. The caller holds the mutex.
func (p *Process) startUnlessDown() {
	if p.killCount > 0 || p.terminated || p.isDeferred {
		return
	}
	if err := p.start(); err != nil {
		p.reportFailure(err)
	}
}

// stop kills the child, if any. The caller holds the mutex.
func (p *Process) stop() {
	if p.child != nil {
		p.child.Kill()
		p.endedUsage = p.getUsageLocked()
		p.child = nil
	}
	for _, listener := range p.proxyListeners {
		listener.Close()
	}
	p.proxyListeners = nil
}

func (p *Process) readReports(output io.Reader) {
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		var report fault.Report
		if json.Unmarshal(scanner.Bytes(), &report) == nil && report.Point != "" {
			// stop waits for this reader with the mutex held.
			go p.handleReport(report)
		}
	}
	_, _ = io.Copy(io.Discard, output)
}

func (p *Process) sendCommand(command fault.Command) {
	if p.child != nil {
		// A write fails only if the child has ended, which start's goroutine reports.
		_ = json.NewEncoder(p.child.Stdin).Encode(command)
	}
}

func (p *Process) sendNetworkFaults() {
	all := p.network[fault.AllClasses]
	if p.Etcd != nil {
		p.gate.SetBlocked(all.partitionCount > 0)
		p.gate.SetDelay(all.delay)
		return
	}
	for _, class := range []fault.Class{fault.ClassClient, fault.ClassPeer, fault.ClassLink, fault.ClassControl} {
		own := p.network[class]
		p.sendCommand(fault.Command{
			Class: class, Partition: new(all.partitionCount+own.partitionCount > 0), Delay: new(all.delay + own.delay),
		})
	}
}

// GetUsage returns the CPU time of all the process's runs and the highest of their memory peaks.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getUsageLocked()
}

func (p *Process) getUsageLocked() Usage {
	if p.child == nil {
		return Usage{CPUTime: p.endedUsage.CPUTime, PeakMemoryBytes: p.endedUsage.PeakMemoryBytes}
	}
	usage := p.child.GetUsage()
	usage.CPUTime, usage.PeakMemoryBytes = p.endedUsage.CPUTime+usage.CPUTime,
		max(p.endedUsage.PeakMemoryBytes, usage.PeakMemoryBytes)
	return usage
}

// getPID returns 0 while the process is down.
func (p *Process) getPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child == nil {
		return 0
	}
	return p.child.command.Process.Pid
}

// IsHealthy reports whether the process is running, and neither stopping, paused nor partitioned.
func (p *Process) IsHealthy() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child != nil && p.killCount+p.pauseCount == 0 && p.network[fault.AllClasses].partitionCount == 0
}

// IsTerminated reports whether the process is down for good.
func (p *Process) IsTerminated() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.terminated
}

// IsDeferred reports whether the process still waits for Testbed.StartDeferred, or for its snapshot.
func (p *Process) IsDeferred() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isDeferred
}

// Processes is a set of processes that a fault hits together.
type Processes []*Process

// updateAll runs update on all processes concurrently, each under its mutex.
func (processes Processes) updateAll(update func(*Process)) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() {
			process.mutex.Lock()
			defer process.mutex.Unlock()
			update(process)
		})
	}
	group.Wait()
}

// Terminate kills the processes for good.
func (processes Processes) Terminate() {
	processes.updateAll(func(p *Process) {
		p.terminated = true
		p.stop()
	})
}

// shutdownTimeout outlasts a server's wait for its etcd clients.
const shutdownTimeout = 15 * time.Second

// Shutdown is Terminate after SIGTERM, which lets stock etcd clients finish their calls and leave.
func (processes Processes) Shutdown() {
	processes.updateAll(func(p *Process) {
		p.terminated = true
		if p.child != nil && p.pauseCount == 0 {
			p.child.peakMemoryBytes.Store(p.child.GetUsage().PeakMemoryBytes)
			p.child.SendSignal(syscall.SIGTERM)
			select {
			case <-p.child.Exited():
			case <-time.After(shutdownTimeout):
			}
		}
		p.stop()
	})
}

// Kill sends SIGKILL and waits for the exits. restart starts the processes again.
func (processes Processes) Kill() (restart func()) {
	processes.updateAll(func(p *Process) {
		p.killCount++
		p.stop()
	})
	return func() {
		processes.updateAll(func(p *Process) {
			p.killCount--
			p.startUnlessDown()
		})
	}
}

// Stop sends SIGTERM, and does not wait. restart waits for the exits, and starts the processes again.
// A process that exits with an error, or not within shutdownTimeout of restart, is reported as a failure.
func (processes Processes) Stop() (restart func()) {
	processes.updateAll(func(p *Process) {
		p.killCount++
		if p.child != nil {
			p.child.peakMemoryBytes.Store(p.child.GetUsage().PeakMemoryBytes)
			p.child.SendSignal(syscall.SIGTERM)
		}
	})
	return func() {
		processes.updateAll(func(p *Process) {
			if child := p.child; child != nil && p.pauseCount == 0 {
				select {
				case <-child.Exited():
					if !child.hasStoppedCleanly() {
						p.reportFailure(child.DescribeExit(p.Name))
					}
				case <-time.After(shutdownTimeout):
					p.reportFailure(fmt.Errorf("%s has not exited %v after SIGTERM", p.Name, shutdownTimeout))
				}
			}
			p.stop()
			p.killCount--
			p.startUnlessDown()
		})
	}
}

// Pause sends SIGSTOP. resume sends SIGCONT.
func (processes Processes) Pause() (resume func()) {
	addPauses := func(count int) {
		processes.updateAll(func(p *Process) {
			p.pauseCount += count
			switch {
			case p.child == nil:
			case p.pauseCount > 0:
				p.child.SendSignal(syscall.SIGSTOP)
			default:
				p.child.SendSignal(syscall.SIGCONT)
			}
		})
	}
	addPauses(1)
	return func() { addPauses(-1) }
}

// Partition drops the processes' traffic of class until heal is called.
func (processes Processes) Partition(class fault.Class) (heal func()) {
	processes.addNetworkFault(class, 1, 0)
	return func() { processes.addNetworkFault(class, -1, 0) }
}

// Delay adds delay to each direction of the processes' traffic of class until heal is called.
func (processes Processes) Delay(class fault.Class, delay time.Duration) (heal func()) {
	processes.addNetworkFault(class, 0, delay)
	return func() { processes.addNetworkFault(class, 0, -delay) }
}

func (processes Processes) addNetworkFault(class fault.Class, partitionCount int, delay time.Duration) {
	processes.updateAll(func(p *Process) {
		current := p.network[class]
		p.network[class] = networkFault{
			partitionCount: current.partitionCount + partitionCount, delay: current.delay + delay,
		}
		p.sendNetworkFaults()
	})
}

// waitUntilStopped returns once the child is in the stopped state or gone, or after stopTimeout.
func (p *Process) waitUntilStopped() {
	const stopTimeout = 5 * time.Second
	p.mutex.Lock()
	child := p.child
	p.mutex.Unlock()
	for deadline := time.Now().Add(stopTimeout); child != nil &&
		time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		if status, exists := readProcessStatus(child.command.Process.Pid); !exists || status.state == "T" {
			return
		}
	}
}
