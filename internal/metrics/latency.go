package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvanne/cutover/kv"
)

// NodeLatency holds the histograms of a node. Its methods are safe for concurrent use.
type NodeLatency struct {
	requests                *prometheus.HistogramVec
	reads, writes, renewals prometheus.Observer
	logSyncs                prometheus.Histogram
}

// NewNodeLatency returns empty histograms whose bounds double from 125 µs to 16 s.
func NewNodeLatency(cluster kv.ClusterName) *NodeLatency {
	newOptions := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{
			Name: "cutover_node_" + name, Help: help, ConstLabels: prometheus.Labels{"cluster": string(cluster)},
			Buckets: prometheus.ExponentialBuckets(125e-6, 2, 18),
		}
	}
	requests := prometheus.NewHistogramVec(
		newOptions("request_duration_seconds", "Time that the store took for a request, failed ones included."),
		[]string{"kind"})
	return &NodeLatency{
		requests: requests, reads: requests.WithLabelValues("read"), writes: requests.WithLabelValues("write"),
		renewals: requests.WithLabelValues("renewal"),
		logSyncs: prometheus.NewHistogram(newOptions("log_sync_duration_seconds",
			"Time to write and sync a batch of the Raft log.")),
	}
}

// ObserveRequest counts request under its kind.
func (l *NodeLatency) ObserveRequest(request *kv.Request, duration time.Duration) {
	histogram := l.reads
	if request.Renew != nil {
		histogram = l.renewals
	} else if request.IsWrite() {
		histogram = l.writes
	}
	histogram.Observe(duration.Seconds())
}

// ObserveLogSync counts one batch of the log.
func (l *NodeLatency) ObserveLogSync(duration time.Duration) { l.logSyncs.Observe(duration.Seconds()) }

// writeMetrics writes nothing for nil.
func (l *NodeLatency) writeMetrics(writer sampleWriter) {
	if l != nil {
		l.requests.Collect(writer.output)
		l.logSyncs.Collect(writer.output)
	}
}
