// Package metrics serves a process's Prometheus metrics and health endpoints. Every value but the
// histograms is read from the process's status when it is requested.
package metrics

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
)

// The paths that an Exporter serves.
const (
	MetricsPath = "/metrics"
	LivePath    = "/livez"
	ReadyPath   = "/readyz"
	SpacePath   = "/spacez"
)

// Snapshot is the state of a process at one moment.
type Snapshot interface {
	// checkReady returns why the process cannot do its job, or nil.
	checkReady() error
	writeMetrics(output sampleWriter)
}

// Exporter serves the snapshots of one process. Its zero value reports a process that is starting.
type Exporter struct {
	getSnapshot atomic.Pointer[func() Snapshot]
	// credentials has each *security.Credentials of AddCredentials as a key.
	credentials sync.Map
	// listFiles is that of SetCertificateFiles.
	listFiles atomic.Pointer[func() []replication.Certificate]
}

// SetSource makes every later request call getSnapshot.
func (e *Exporter) SetSource(getSnapshot func() Snapshot) { e.getSnapshot.Store(&getSnapshot) }

func (e *Exporter) takeSnapshot() Snapshot {
	if getSnapshot := e.getSnapshot.Load(); getSnapshot != nil {
		return (*getSnapshot)()
	}
	return starting{}
}

// AddRoutes adds those paths to routes.
func (e *Exporter) AddRoutes(routes *http.ServeMux) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{e}, collectors.NewGoCollector(), collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes.Handle("GET "+MetricsPath,
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}))
	routes.HandleFunc("GET "+LivePath, func(writer http.ResponseWriter, _ *http.Request) {
		e.takeSnapshot() // A deadlocked process blocks here, and the probe times out.
		fmt.Fprintln(writer, "live")
	})
	routes.HandleFunc("GET "+ReadyPath, func(writer http.ResponseWriter, _ *http.Request) {
		if err := e.takeSnapshot().checkReady(); err != nil {
			http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	routes.HandleFunc("GET "+SpacePath, func(writer http.ResponseWriter, _ *http.Request) {
		if node, isNode := e.takeSnapshot().(Node); isNode {
			if err := node.checkSpace(); err != nil {
				http.Error(writer, "full: "+err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		fmt.Fprintln(writer, "not full")
	})
}

type starting struct{}

func (starting) checkReady() error { return errors.New("the process is starting") }

func (starting) writeMetrics(sampleWriter) {}

// checkRaftMember is the readiness of a member of any Raft group.
func checkRaftMember(leader string, recovering bool) error {
	switch {
	case recovering:
		return errors.New("it has not caught up with its Raft group")
	case leader == "":
		return errors.New("its Raft group has no leader")
	}
	return nil
}

type collector struct{ exporter *Exporter }

// Describe sends nothing, because the set of metrics depends on the snapshot.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	snapshot, writer := c.exporter.takeSnapshot(), sampleWriter{output: output}
	writer.writeFlag("ready", "Whether "+ReadyPath+" succeeds.", snapshot.checkReady() == nil)
	snapshot.writeMetrics(writer)
	c.exporter.writeCertificate(writer)
	writeDenials(writer)
	writeBudget(writer.addLabel("budget", "clients"), budget.ProcessSet.Clients.GetUsage())
	writeBudget(writer.addLabel("budget", "forwarded"), budget.ProcessSet.Forwarded.GetUsage())
}

func writeBudget(writer sampleWriter, usage budget.Usage) {
	writer.writeCounter("budget_evictions_total",
		"Connections closed because they read too slowly for the memory budget.", usage.EvictedCount)
	for kind, usedBytes := range usage.Used {
		pool := writer.addLabel("pool", budget.Kind(kind).String())
		pool.writeGauge("budget_used_bytes", "Memory held for connections, beyond their allowances.",
			float64(usedBytes))
		pool.writeGauge("budget_limit_bytes", "Size of the pool.", float64(usage.Limits[kind]))
	}
}

// sampleWriter sends samples that share labels. Names get the prefix "cutover_".
type sampleWriter struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w sampleWriter) addLabel(name, value string) sampleWriter {
	if !utf8.ValidString(value) {
		value = strconv.Quote(value) // Clients choose group names, and Prometheus requires UTF-8.
	}
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return sampleWriter{w.output, labels}
}

func (w sampleWriter) writeSample(name, help string, kind prometheus.ValueType, value float64) {
	w.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("cutover_"+name, help, nil, w.labels), kind, value)
}

func (w sampleWriter) writeGauge(name, help string, value float64) {
	w.writeSample(name, help, prometheus.GaugeValue, value)
}

func (w sampleWriter) writeCounter(name, help string, value int64) {
	w.writeSample(name, help, prometheus.CounterValue, float64(value))
}

func (w sampleWriter) writeFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}
