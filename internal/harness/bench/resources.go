package bench

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/hoststat"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
)

// samplePauseFactor is the least ratio of the pause after a sample to its CPU time. It bounds the CPU that counting
// takes.
const samplePauseFactor = 20

// Resources are the kernel's counters over the load or over one step.
type Resources struct {
	// StolenCPUShare is that of the harness's host, from 0 to 1.
	StolenCPUShare float64 `json:"stolen_cpu_share"`
	// PacketsPerS counts TCP segments, received and sent. It is empty for an existing topology.
	PacketsPerS map[testbed.Role]float64 `json:"packets_per_s"`
	// Hosts lists the harness's host, and then those of the remote generators.
	Hosts []HostUsage `json:"hosts"`
}

// HostUsage covers all processes of one host.
type HostUsage struct {
	Name           string  `json:"name"`
	StolenCPUShare float64 `json:"stolen_cpu_share"`
	PacketsPerS    float64 `json:"packets_per_s"`
}

// StepReport holds the figures of one step.
type StepReport struct {
	history.StepResult
	Resources
}

// series holds samples of counters in time order.
type series[T any] []sample[T]

type sample[T any] struct {
	at       time.Time
	counters T
}

// getRate returns the increase of one counter a second from start to end. It takes
// the rate between two samples to be constant, and leaves out time that no samples enclose.
func (s series[T]) getRate(start, end time.Time, getCounter func(T) float64) float64 {
	var increase, seconds float64
	for index := 1; index < len(s); index++ {
		previous, next := s[index-1], s[index]
		interval := next.at.Sub(previous.at)
		if overlap := min(interval, end.Sub(previous.at)) - max(0, start.Sub(previous.at)); overlap > 0 {
			increase += (getCounter(next.counters) - getCounter(previous.counters)) * overlap.Seconds() /
				interval.Seconds()
			seconds += overlap.Seconds()
		}
	}
	return divideOrZero(increase, seconds)
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

// collectSeries samples until ctx ends, and once more. It ends early at an error.
func collectSeries[T any](ctx context.Context, readCounters func() (T, error)) (series[T], error) {
	// The thread's CPU time is then that of this goroutine.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var samples series[T]
	for {
		isLast, start, startCPUTime := ctx.Err() != nil, time.Now(), hoststat.GetThreadCPUTime()
		counters, err := readCounters()
		if err != nil {
			return samples, err
		}
		samples = append(samples, sample[T]{at: start, counters: counters})
		if isLast {
			return samples, nil
		}
		wakeup.Sleep(ctx, max(sampleInterval, samplePauseFactor*(hoststat.GetThreadCPUTime()-startCPUTime)))
	}
}

type hostSeries struct {
	name string
	series[hoststat.Counters]
}

// resourceSamples holds what sampleResources collected.
type resourceSamples struct {
	hosts   []hostSeries
	packets series[map[testbed.Role]float64]
}

// sampleResources samples the hosts and the local servers' sockets until loadCtx ends. ctx bounds the run.
func (r *run) sampleResources(ctx, loadCtx context.Context) resourceSamples {
	var samplers sync.WaitGroup
	reportError := func(subject string, err error) {
		if err != nil && ctx.Err() == nil {
			r.progress.printLine("stopped reading the counters of %s: %v", subject, err)
		}
	}
	hosts := make([]hostSeries, 1+len(r.generators.hostControllers))
	sampleHost := func(host *hostSeries, address string, readCounters func() (hoststat.Counters, error)) {
		samplers.Go(func() {
			samples, err := collectSeries(loadCtx, readCounters)
			host.name, host.series = address, samples
			if len(samples) > 0 {
				host.name = joinWords(samples[0].counters.Hostname, address)
			}
			reportError("host "+host.name, err)
		})
	}
	sampleHost(&hosts[0], "", hoststat.ReadCounters)
	for index, host := range r.generators.hostControllers {
		sampleHost(&hosts[1+index], host.address.String(), func() (hoststat.Counters, error) {
			return host.controller.ReadHostCounters(ctx)
		})
	}
	var packets series[map[testbed.Role]float64]
	if r.testbed != nil {
		var err error
		packets, err = collectSeries(loadCtx, r.testbed.NewPacketCounter(workload.LoopbackClients).Count)
		reportError("the sockets", err)
	}
	samplers.Wait()
	return resourceSamples{hosts: slices.DeleteFunc(hosts, func(host hostSeries) bool {
		return len(host.series) < 2
	}), packets: packets}
}

// hostController is one of the remote generators at an address.
type hostController struct {
	address    netip.Addr
	controller *workload.Controller
}

func (s *resourceSamples) summarize(start, end time.Time) Resources {
	resources := Resources{PacketsPerS: map[testbed.Role]float64{}, Hosts: []HostUsage{}}
	for index, host := range s.hosts {
		share := divideOrZero(
			host.getRate(start, end, func(counters hoststat.Counters) float64 { return counters.StolenSeconds }),
			host.getRate(start, end, func(counters hoststat.Counters) float64 { return counters.CPUSeconds }))
		if index == 0 {
			resources.StolenCPUShare = share
		}
		packetRate := host.getRate(start, end, func(counters hoststat.Counters) float64 {
			return counters.SegmentCount
		})
		resources.Hosts = append(resources.Hosts,
			HostUsage{Name: host.name, StolenCPUShare: share, PacketsPerS: packetRate})
	}
	if len(s.packets) > 1 {
		for role := range s.packets[len(s.packets)-1].counters {
			resources.PacketsPerS[role] = s.packets.getRate(start, end, func(totals map[testbed.Role]float64) float64 {
				return totals[role]
			})
		}
	}
	return resources
}

func (r *Report) writeResources(table io.Writer) {
	fmt.Fprintln(table, "\nHOST\tSTOLEN CPU\tPACKETS/S")
	for _, host := range r.Hosts {
		fmt.Fprintf(table, "%s\t%.1f%%\t%.0f\n", host.Name, 100*host.StolenCPUShare, host.PacketsPerS)
	}
	if len(r.PacketsPerS) == 0 {
		return
	}
	fmt.Fprintln(table, "\nSTEP: PACKETS/S\tSOURCE\tTARGET\tBRIDGE\tGATEWAY\tGENERATOR\tSTOLEN CPU")
	for _, step := range r.Steps {
		rates := step.PacketsPerS
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f%%\n", joinWords(step.Action, step.Target),
			rates[testbed.RoleSource], rates[testbed.RoleTarget], rates[testbed.RoleBridge], rates[testbed.RoleGateway],
			rates[testbed.RoleGenerator], 100*step.StolenCPUShare)
	}
}
