package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	progressInterval = time.Second
	// setupProgressInterval is the time between two lines while no load is running.
	setupProgressInterval = 5 * time.Second
)

// progressPrinter writes lines that start with the time since the run began.
type progressPrinter struct {
	output io.Writer
	start  time.Time

	mutex sync.Mutex
	// phase is the current step, and detail the orchestrator's account of it.
	phase, detail string
	isLoadRunning bool
	lastLineAt    time.Time
}

func newProgressPrinter(output io.Writer) *progressPrinter {
	return &progressPrinter{output: output, start: time.Now()}
}

func (p *progressPrinter) printLine(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastLineAt = time.Now()
	fmt.Fprintf(p.output, "%6.1fs  %s\n", time.Since(p.start).Seconds(),
		strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}

func (p *progressPrinter) beginPhase(phase string) {
	p.setPhase(phase)
	p.printLine("%s", phase)
}

func (p *progressPrinter) setPhase(phase string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.phase, p.detail = phase, ""
}

func (p *progressPrinter) setDetail(detail string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.detail = detail
}

func (p *progressPrinter) setLoadRunning(isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isLoadRunning = isRunning
}

// printProgress prints the load's rates every second, and otherwise the first site's size.
func (r *run) printProgress(ctx context.Context) {
	p := r.progress
	var previous time.Time
	for wakeup.Sleep(ctx, progressInterval) {
		p.mutex.Lock()
		phase, detail, isLoadRunning, lastLineAt := p.phase, p.detail, p.isLoadRunning, p.lastLineAt
		p.mutex.Unlock()
		if !isLoadRunning {
			if primary, err := r.sites[0].findPrimary(); err == nil && time.Since(lastLineAt) >= setupProgressInterval {
				p.printLine("%s: %d keys, %d leases", phase, primary.KeyCount, primary.LeaseCount)
			}
			continue
		}
		if previous.IsZero() {
			previous = r.manifest.LoadStart
		}
		seconds := time.Since(previous).Seconds()
		previous = time.Now()
		counts, err := r.generators.controllers.TakeProgress(ctx)
		if err != nil {
			// ctx also ends when the run is complete.
			if ctx.Err() == nil {
				r.abort(err)
			}
			return
		}
		p.printLine("%-26s %5.0f writes/s %6.0f reads/s %6.0f events/s  "+
			"longest write %4d ms (generator late %d ms)  %s", phase,
			float64(counts.WriteCount)/seconds, float64(counts.ReadCount)/seconds, float64(counts.EventCount)/seconds,
			counts.MaxWriteLatency.Milliseconds(), counts.MaxLateness.Milliseconds(), detail)
	}
}
