package metrics

import (
	"fmt"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// The name of a bridge's lag histogram, and the values of its label "direction".
const (
	MirrorLagName    = "cutover_bridge_mirror_lag_seconds"
	DirectionForward = "source_to_target"
	DirectionReverse = "target_to_source"
)

// MirrorLag counts mirrored changes by the time from reading them until the standby acknowledged them.
type MirrorLag struct{ histograms *prometheus.HistogramVec }

// NewMirrorLag returns empty histograms with 20 buckets for each factor of 10, from 1 ms to 10 s.
func NewMirrorLag(siteName string) *MirrorLag {
	var bounds []float64
	for step := range 81 {
		bounds = append(bounds, math.Round(1000*math.Pow(10, float64(step)/20))/1e6)
	}
	return &MirrorLag{prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: MirrorLagName, Help: "Time from reading a change until the standby acknowledged it.",
		ConstLabels: prometheus.Labels{"site": siteName}, Buckets: bounds,
	}, []string{"direction"})}
}

// NewObserver returns the function that counts a batch of one direction.
func (l *MirrorLag) NewObserver(direction string) func(changeCount int, lag time.Duration) {
	histogram := l.histograms.WithLabelValues(direction)
	return func(changeCount int, lag time.Duration) {
		for range changeCount {
			histogram.Observe(lag.Seconds())
		}
	}
}

// Bridge is the Snapshot of a bridge: what it sees of its site's clusters.
type Bridge struct {
	Site           plan.Site
	Source, Target cluster.View
	// Lag may be nil.
	Lag *MirrorLag
	// Gateway describes the requests of stock etcd clients.
	Gateway admission.GroupLoad
}

func (b Bridge) checkReady() error {
	target, found := b.Target.GetLeader()
	if !found {
		return fmt.Errorf("no leader of cluster %s is reachable", b.Site.Target.Name)
	}
	isRetired := target.Control.IsPrimary(target.Cluster) &&
		target.Control.Configuration.Mode == replication.ModeStandalone
	if _, found := b.Source.GetLeader(); !found && !isRetired {
		return fmt.Errorf("no leader of cluster %s is reachable", b.Site.Source.Name)
	}
	return nil
}

func (b Bridge) writeMetrics(output sampleWriter) {
	if b.Lag != nil {
		b.Lag.histograms.Collect(output.output)
	}
	site := output.addLabel("site", b.Site.Name)
	writeGatewayLoad(site, b.Gateway.ShedCount, b.Gateway.QueueDelay)
	for name, view := range map[kv.ClusterName]cluster.View{
		b.Site.Source.Name: b.Source, b.Site.Target.Name: b.Target,
	} {
		w := site.addLabel("cluster", string(name))
		_, found := view.GetLeader()
		w.writeFlag("bridge_reaches_leader", "Whether the cluster's leader answers this bridge.", found)
		w.writeGauge("bridge_reachable_nodes", "Nodes of the cluster that answer this bridge.",
			float64(len(view.GetRecent())))
	}
}
